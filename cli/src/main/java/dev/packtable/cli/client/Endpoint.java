package dev.packtable.cli.client;

import dev.packtable.cli.launcher.ClusterManifest;
import dev.packtable.cli.launcher.LocalNode;
import dev.packtable.store.RepositoryName;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A front end and the credentials for it.
 *
 * @param caFile the PEM certificates to trust, or null for the system's
 */
public record Endpoint(URI url, String token, @Nullable Path caFile) {
    public static Endpoint ofLocalNode(ClusterManifest manifest, LocalNode frontend) {
        return new Endpoint(frontend.url(), manifest.adminToken(), manifest.findCaFile());
    }

    public String getGitUrl(RepositoryName name) {
        return resolvePath("/" + name + ".git").toString();
    }

    URI resolvePath(String path) {
        return URI.create(url.toString().replaceFirst("/$", "") + path);
    }

    @Override
    public String toString() {
        return url.toString();
    }
}
