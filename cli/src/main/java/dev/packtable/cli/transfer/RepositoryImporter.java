package dev.packtable.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.eclipse.jgit.lib.Constants.R_STASH;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.Endpoint;
import dev.packtable.cli.client.Git;
import dev.packtable.cli.support.CommandException;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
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
        Optional<ExportMetadata> metadata = ExportMetadata.read(source);
        if (metadata.filter(ExportMetadata::incomplete).isPresent()) {
            throw new CommandException("the export of " + source + " never completed");
        }
        Git git = new Git(source, endpoint);
        checkSource(git);
        String defaultBranch = git.findHeadBranch()
                .orElseThrow(() -> new CommandException("its HEAD is detached; point it to the default branch"));
        Map<String, String> refs = new HashMap<>(git.listLocalRefs());
        // Like stock git, the server accepts no ref directly under refs/.
        boolean hasStash = refs.remove(R_STASH) != null;
        if (api.hasRepository(name)) {
            if (!git.listRemoteRefs(name).equals(refs)) {
                throw new CommandException("it already exists with different refs, and was left unchanged");
            }
            return "already imported";
        }
        RepositoryName stagingName = prepareStagingRepository(name, parent);
        try {
            new MirrorPush(git, api).pushRefs(stagingName, git.listRemoteRefs(stagingName), refs);
        } catch (CommandException e) {
            // The server may have finished the same push of an interrupted run meanwhile.
            if (!git.listRemoteRefs(stagingName).equals(refs)) {
                throw e;
            }
        }
        if (parent != null) {
            // The log has the names and IDs of the inherited refs, and the parent can be someone else's private fork.
            api.clearRefLog(stagingName);
        }
        Map<String, Object> settings = new HashMap<>();
        settings.put("name", name.value());
        settings.put("default_branch", defaultBranch);
        settings.put("allow_force_push", false);
        metadata.map(ExportMetadata::getSettings).ifPresent(settings::putAll);
        api.updateRepository(stagingName, settings);
        return "imported " + refs.size() + " refs" + (parent == null ? "" : " into the pool of " + parent)
                + (hasStash ? ", but not " + R_STASH : "");
    }

    private static void checkSource(Git git) throws IOException, InterruptedException {
        if (!git.run("rev-parse", "--is-shallow-repository", "--show-object-format")
                .equals("false\nsha1")) {
            throw new CommandException("a shallow or SHA-256 repository cannot be imported");
        }
        // This fails on a broken ref, which a listing would silently omit.
        git.run("rev-list", "--all", "--max-count=0");
    }

    private RepositoryName prepareStagingRepository(RepositoryName name, @Nullable RepositoryName parent)
            throws IOException, InterruptedException {
        // An earlier attempt with another parent must not be resumed, since it inherited other refs.
        RepositoryName stagingName =
                new RepositoryName(STAGING_PREFIX + UUID.nameUUIDFromBytes((name + " " + parent).getBytes(UTF_8)));
        if (!api.hasRepository(stagingName)) {
            if (parent != null && !api.hasRepository(parent)) {
                throw new CommandException("its upstream " + parent + " was not imported");
            }
            api.createRepository(stagingName, parent);
        }
        api.updateRepository(stagingName, Map.of("allow_force_push", true, "default_branch", STAGING_DEFAULT_BRANCH));
        return stagingName;
    }
}
