package dev.packtable.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.Endpoint;
import dev.packtable.cli.client.Git;
import dev.packtable.cli.support.CommandException;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Imports one repository. It is built under a staging name and renamed when its refs match the source. So nobody sees a
 * partial import, an existing repository is never written to, and resuming needs no state outside the cluster.
 */
final class RepositoryImporter {
    static final String STAGING_PREFIX = "_import/";

    /** The default branch cannot be deleted, and a new fork may have to lose the one that it inherited. */
    private static final String STAGING_DEFAULT_BRANCH = "packtable-import";

    private final Endpoint endpoint;
    private final ApiClient api;

    RepositoryImporter(Endpoint endpoint) throws IOException {
        this.endpoint = endpoint;
        this.api = new ApiClient(endpoint);
    }

    /** Imports {@code source} into the pool of {@code parent}, or into a new pool if that is null. Returns a summary. */
    String importRepository(RepositoryName name, Path source, @Nullable RepositoryName parent)
            throws IOException, InterruptedException {
        Git git = new Git(source, endpoint);
        Map<String, String> refs = git.listLocalRefs();
        if (api.hasRepository(name)) {
            if (!git.listRemoteRefs(name).equals(refs)) {
                throw new CommandException("it already exists with different refs, and was left unchanged");
            }
            return "already imported";
        }

        RepositoryName stagingName = new RepositoryName(
                STAGING_PREFIX + UUID.nameUUIDFromBytes(name.value().getBytes(UTF_8)));
        if (!api.hasRepository(stagingName)) {
            api.createRepository(stagingName, parent);
        }
        api.updateRepository(stagingName, Map.of("allow_force_push", true, "default_branch", STAGING_DEFAULT_BRANCH));
        new MirrorPush(git, api).pushRefs(stagingName, git.listRemoteRefs(stagingName), refs);

        Map<String, Object> settings = new HashMap<>(Map.of(
                "name",
                name.value(),
                "default_branch",
                git.findHeadBranch().orElse("main"),
                "allow_force_push",
                false));
        ExportMetadata.read(source).ifPresent(metadata -> settings.putAll(metadata.getSettings()));
        api.updateRepository(stagingName, settings);
        return "imported " + refs.size() + " refs" + (parent == null ? "" : " into the pool of " + parent);
    }
}
