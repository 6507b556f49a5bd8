package dev.packtable.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.eclipse.jgit.lib.Constants.R_STASH;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.GitTransport;
import dev.packtable.cli.support.CommandException;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates or updates single repositories. Thread-safe. A new one is built under a staging name and renamed when it has been
 * read back. So nobody sees a partial import, and resuming needs no state outside the cluster.
 */
public final class RepositoryImporter {
    private static final String STAGING_PREFIX = "_import/";

    /** The default branch cannot be deleted, and a new fork may have to lose the one that it inherited. */
    private static final String STAGING_DEFAULT_BRANCH = "packtable-import";

    /** How the ref log marks the pushes of an import. */
    private static final String IMPORT_SUBJECT_PREFIX = "import:";

    private final ApiClient api;
    private final NavigableSet<String> stagingNames = new ConcurrentSkipListSet<>();

    private RepositoryImporter(ApiClient api) {
        this.api = api;
    }

    static RepositoryImporter open(ApiClient api) throws IOException, InterruptedException {
        RepositoryImporter importer = new RepositoryImporter(api);
        api.listRepositories(STAGING_PREFIX).forEach(name -> importer.stagingNames.add(name.value()));
        return importer;
    }

    public static boolean isStagingName(RepositoryName name) {
        return name.value().startsWith(STAGING_PREFIX);
    }

    /** Imports {@code source} into the pool of {@code parent}, or into a new pool if that is null. Returns a summary. */
    String createRepository(SourceRepository source, @Nullable RepositoryName parent)
            throws IOException, InterruptedException {
        SourceRepository.Content content = source.reader().run();
        Map<String, String> refs = selectRefs(content);
        RepositoryName stagingName = createStagingRepository(source, parent);
        try {
            GitTransport staging = new GitTransport(api, stagingName);
            Map<String, String> inheritedRefs = parent == null ? Map.of() : staging.listRefs();
            if (!inheritedRefs.equals(refs)) {
                printWarnings(source, new MirrorPush(content.git(), staging).pushRefs(inheritedRefs, refs));
                if (parent != null) {
                    // The log has the names and IDs of the inherited refs, and the parent can be someone else's private
                    // fork.
                    api.clearRefLog(stagingName);
                }
            }
            Map<String, Object> settings =
                    new HashMap<>(Map.of("name", source.name().value()));
            content.copySettings().forEachEntry(settings::put);
            if (parent == null && refs.isEmpty()) {
                // Unless it is set, the default branch of an empty repository follows the first push.
                settings.remove("default_branch", api.getRepository(stagingName).get("default_branch"));
            }
            api.updateRepository(stagingName, settings);
        } catch (CommandException e) {
            api.deleteRepositoryIfExists(stagingName);
            throw e;
        }
        stagingNames.remove(stagingName.value());
        return "imported " + refs.size() + " refs" + (parent == null ? "" : " into the pool of " + parent)
                + (content.refs().containsKey(R_STASH) ? ", but not " + R_STASH : "");
    }

    /** Compares {@code source} with {@code live}, the repository of its name, and applies {@code policy}. Returns a summary. */
    String updateRepository(SourceRepository source, JsonNode live, ConflictPolicy policy)
            throws IOException, InterruptedException {
        SourceRepository.Content content = source.reader().run();
        GitTransport target = new GitTransport(api, source.name());
        Map<String, String> refs = selectRefs(content);
        Map<String, String> liveRefs = target.listRefs();
        Map<String, Object> changes = listSettingChanges(content.description(), live);
        if (liveRefs.equals(refs) && (changes.isEmpty() || policy == ConflictPolicy.FAIL)) {
            return "already imported";
        } else if (source.id() != null && !source.id().equals(ApiClient.getId(live))) {
            throw new CommandException("another repository has its name, and was left unchanged");
        } else if (policy == ConflictPolicy.FAIL) {
            throw new CommandException("it already exists with different refs, and was left unchanged; see --update");
        } else if (policy == ConflictPolicy.UPDATE
                && api.hasRefLogSubject(source.name(), subject -> !subject.startsWith(IMPORT_SUBJECT_PREFIX))) {
            // The log is read after the refs, so a later push makes the compare-and-swap fail, or is left alone.
            throw new CommandException(
                    "it has taken pushes other than imports, and was left unchanged; --overwrite discards them");
        }
        if (!changes.isEmpty()) {
            api.updateRepository(source.name(), changes);
        }
        if (liveRefs.equals(refs)) {
            return "updated " + String.join(", ", changes.keySet());
        }
        printWarnings(source, new MirrorPush(content.git(), target).pushRefs(liveRefs, refs));
        return "updated to " + refs.size() + " refs";
    }

    /** Like stock git, the server accepts no ref directly under refs/. */
    private static Map<String, String> selectRefs(SourceRepository.Content content) {
        Map<String, String> refs = new HashMap<>(content.refs());
        refs.remove(R_STASH);
        return refs;
    }

    /** An update follows the source's default branch. It restricts access where the source does, and never widens it. */
    private static Map<String, Object> listSettingChanges(JsonNode source, JsonNode live) {
        Map<String, Object> changes = new HashMap<>();
        if (!source.required("default_branch").equals(live.required("default_branch"))) {
            changes.put("default_branch", source.required("default_branch"));
        }
        if (live.required("public").asBoolean() && !source.path("public").asBoolean(true)) {
            changes.put("public", false);
        }
        for (String key : List.of("hidden_ref_prefixes", "protected_ref_prefixes")) {
            List<JsonNode> livePrefixes = live.required(key).valueStream().toList();
            if (!source.required(key).valueStream().allMatch(livePrefixes::contains)) {
                changes.put(
                        key,
                        Stream.concat(
                                        livePrefixes.stream(),
                                        source.required(key).valueStream())
                                .distinct()
                                .toList());
            }
        }
        return changes;
    }

    /** Each attempt has a name of its own, so that it can never publish what a concurrent import is still building. */
    private RepositoryName createStagingRepository(SourceRepository source, @Nullable RepositoryName parent)
            throws IOException, InterruptedException {
        String id = source.id();
        String prefix = STAGING_PREFIX
                + UUID.nameUUIDFromBytes((id != null ? id : source.name().value()).getBytes(UTF_8)) + ".";
        for (String abandonedName : stagingNames.subSet(prefix, prefix + Character.MAX_VALUE)) {
            api.deleteRepositoryIfExists(new RepositoryName(abandonedName));
            stagingNames.remove(abandonedName);
        }
        RepositoryName name = new RepositoryName(prefix + UUID.randomUUID());
        Map<String, Object> fields = new HashMap<>();
        if (parent != null) {
            fields.put("default_branch", STAGING_DEFAULT_BRANCH);
        }
        if (id != null) {
            fields.put("id", id);
        }
        stagingNames.add(name.value());
        api.createRepository(name, parent, fields);
        return name;
    }

    private static void printWarnings(SourceRepository source, List<String> warnings) {
        warnings.forEach(warning -> System.out.println(source.name() + ": " + warning));
    }
}
