package dev.packtable.cli.client;

import dev.packtable.cli.launcher.LocalCluster;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.TextFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a front end. A token is never an argument, since other users can list those. */
public final class EndpointOptions {
    @Option(names = "--dir", paramLabel = "DIR", description = "Use a local cluster and its admin token.")
    private @Nullable Path clusterDirectory;

    @Option(
            names = "--url",
            paramLabel = "URL",
            defaultValue = "${env:PACKTABLE_URL}",
            description = "A front end. Default: the variable PACKTABLE_URL.")
    private @Nullable URI url;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Holds the token for --url. Default: the variable PACKTABLE_TOKEN.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            defaultValue = "${env:PACKTABLE_CA_FILE}",
            description = "PEM certificates to trust. Default: the variable PACKTABLE_CA_FILE.")
    private @Nullable Path caFile;

    public Endpoint resolveEndpoint() throws IOException {
        if (clusterDirectory != null) {
            LocalCluster cluster = LocalCluster.open(clusterDirectory);
            return Endpoint.ofLocalNode(cluster.readManifest(), cluster.findReadyFrontend());
        }
        if (url == null) {
            throw new CommandException("no cluster is selected; pass --dir for a local one, or --url");
        }
        if (url.getHost() == null || !url.toString().matches("https?://[^@?#]+")) {
            throw new CommandException("--url must have the form http[s]://HOST[:PORT], without credentials");
        }
        return new Endpoint(url, readToken(), caFile);
    }

    /** No error quotes the token, or the argument of {@code --token-file}, which may be a token by mistake. */
    private String readToken() {
        String token;
        try {
            token = tokenFile == null ? System.getenv("PACKTABLE_TOKEN") : TextFiles.readString(tokenFile);
        } catch (IOException e) {
            throw new CommandException("--token-file must name a readable file that holds the token", e);
        }
        if (token == null) {
            throw new CommandException("--url needs a token; pass --token-file or set PACKTABLE_TOKEN");
        }
        // PACKTABLE_TOKEN=$(cat FILE) keeps the file's byte order mark.
        token = token.replaceFirst("^\\x{FEFF}", "").strip();
        if (!token.matches("\\p{Print}+")) {
            throw new CommandException((tokenFile == null ? "PACKTABLE_TOKEN" : tokenFile)
                    + " must hold only the token, as one line of ASCII text");
        }
        return token;
    }
}
