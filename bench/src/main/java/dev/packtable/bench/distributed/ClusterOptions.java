package dev.packtable.bench.distributed;

import dev.packtable.bench.host.FullHandshakeSocketFactory;
import dev.packtable.testkit.client.Endpoint;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The addresses and secrets of a running cluster. */
@SuppressWarnings("NullAway.Init")
final class ClusterOptions {
    @Option(
            names = "--frontends",
            required = true,
            split = ",",
            paramLabel = "URL",
            description = "Each with its port.")
    private List<URI> urls;

    @Option(names = "--token-file", required = true, paramLabel = "FILE", description = "The admin token.")
    private Path tokenFile;

    @Option(names = "--signing-key-file", required = true, paramLabel = "FILE", description = "The token signing key.")
    private Path signingKeyFile;

    @Option(names = "--ca-file", paramLabel = "FILE", description = "The certificate to trust. Required for HTTPS.")
    private @Nullable Path caFile;

    RemoteCluster openCluster() throws IOException {
        return openCluster(urls, tokenFile, signingKeyFile, caFile);
    }

    static RemoteCluster openCluster(List<URI> urls, Path tokenFile, Path signingKeyFile, @Nullable Path caFile)
            throws IOException {
        SocketFactory tlsSockets = caFile == null ? null : new FullHandshakeSocketFactory(caFile);
        String token = Files.readString(tokenFile).strip();
        return new RemoteCluster(
                urls.stream().map(url -> createEndpoint(url, token, tlsSockets)).toList(),
                Files.readString(signingKeyFile).strip());
    }

    static Endpoint createEndpoint(URI url, String token, @Nullable SocketFactory tlsSockets) {
        if (!url.toString().matches("https?://[^/]+:\\d+")) {
            throw new IllegalArgumentException("expected the URL http://HOST:PORT or https://HOST:PORT: " + url);
        }
        if (url.getScheme().equals("http")) {
            return new Endpoint(url, token, SocketFactory.getDefault());
        }
        if (tlsSockets == null) {
            throw new IllegalArgumentException("--ca-file is required for " + url);
        }
        return new Endpoint(url, token, tlsSockets);
    }
}
