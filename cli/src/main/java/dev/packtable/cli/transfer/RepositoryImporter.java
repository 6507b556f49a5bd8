package dev.packtable.cli.transfer;

import static dev.packtable.store.RepositoryName.STAGING_PREFIX;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.eclipse.jgit.lib.Constants.R_STASH;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.GitTransport;
import dev.packtable.cli.client.TransferRecord;
import dev.packtable.cli.support.CommandException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Creates single repositories. Thread-safe. A new one is built under a staging name and renamed when it has been
 * read back. So nobody sees a partial import, and resuming needs no state outside the cluster.
 */
public final class RepositoryImporter {
    private final ApiClient api;
    private final boolean recordsProvenance;
    private final NavigableSet<String> stagingNames = new ConcurrentSkipListSet<>();

    private RepositoryImporter(ApiClient api, boolean recordsProvenance) {
        this.recordsProvenance = recordsProvenance;
        this.api = api;
    }

    static RepositoryImporter open(ApiClient api, boolean recordsProvenance) throws IOException, InterruptedException {
        RepositoryImporter importer = new RepositoryImporter(api, recordsProvenance);
        api.listRepositories(STAGING_PREFIX).forEach(name -> importer.stagingNames.add(name.value()));
        return importer;
    }

    record Result(String poolId, String summary) {}

    /** Imports {@code source} into {@code target}, or into a new pool if that is null. */
    Result createRepository(SourcePool pool, SourceRepository source, @Nullable TargetPool target)
            throws IOException, InterruptedException {
        SourceRepository.Content content = source.reader().run();
        Map<String, String> refs = content.selectRefs();
        // Read first, so that of two concurrent imports only one can replace it.
        TransferRecord<Provenance> record = recordsProvenance ? Provenance.read(api, source.name()) : null;
        if (deleteAbandonedCopies(source)) {
            recordCancelledRename(record, _ -> true);
        }
        ObjectFormat format = ApiClient.getObjectFormat(content.description());
        JsonNode created = createStagingRepository(source, content, target);
        RepositoryName stagingName = ApiClient.getName(created);
        try {
            GitTransport staging = new GitTransport(api, stagingName, format);
            Map<String, String> inheritedRefs = target == null ? Map.of() : staging.listRefs();
            MirrorPush push = new MirrorPush(content.git(), staging, _ -> {});
            if (!inheritedRefs.equals(refs)) {
                source.printWarnings(push.pushRefs(inheritedRefs, refs));
                if (target != null) {
                    // The log has the names and IDs of the inherited refs, and the parent can be someone else's private
                    // fork.
                    api.clearRefLog(stagingName);
                }
            }
            Map<String, Object> settings =
                    new HashMap<>(Map.of("name", source.name().value()));
            content.copySettings().forEachEntry(settings::put);
            if (target == null && refs.isEmpty()) {
                // Unless it is set, the default branch of an empty repository follows the first push.
                settings.remove("default_branch", created.get("default_branch"));
            }
            if (target == null) {
                PoolLink.linkToPool(api, pool, ApiClient.getPoolId(created));
            } else {
                target.verifyInheritedHistory(push, Set.copyOf(refs.values()));
            }
            if (record != null) {
                Provenance provenance = source.createProvenance(ApiClient.getId(created), content);
                Provenance.copyBeforeReplacement(api, record, provenance.repositoryId());
                record.writeValue(provenance);
                api.updateRepository(stagingName, settings);
                record.writeValue(provenance.markPublished());
            } else {
                api.updateRepository(stagingName, settings);
            }
        } catch (CommandException e) {
            if (api.deleteRepositoryIfExists(stagingName)) {
                recordCancelledRename(record, ApiClient.getId(created)::equals);
            }
            throw e;
        }
        stagingNames.remove(stagingName.value());
        return new Result(
                ApiClient.getPoolId(created),
                "imported " + refs.size() + " refs"
                        + (target == null ? "" : " into the pool of " + target.getParentName())
                        + (content.refs().containsKey(R_STASH) ? ", but not " + R_STASH : ""));
    }

    /** Otherwise, an update would take the deleted copy for a repository that was deleted under its final name. */
    private static void recordCancelledRename(
            @Nullable TransferRecord<Provenance> record, Predicate<String> isDeletedId)
            throws IOException, InterruptedException {
        Provenance provenance = record == null ? null : record.findValue().orElse(null);
        if (record != null
                && provenance != null
                && provenance.hasRenameInFlight()
                && isDeletedId.test(provenance.repositoryId())) {
            record.writeValue(provenance.withRefs(List.of()));
        }
    }

    private static String getStagingPrefix(SourceRepository source) {
        return STAGING_PREFIX
                + UUID.nameUUIDFromBytes(
                        Objects.requireNonNullElse(source.id(), source.name().value())
                                .getBytes(UTF_8)) + ".";
    }

    /** Returns whether {@code source} had any. */
    private boolean deleteAbandonedCopies(SourceRepository source) throws IOException, InterruptedException {
        String prefix = getStagingPrefix(source);
        boolean hasDeleted = false;
        for (String abandonedName : stagingNames.subSet(prefix, prefix + Character.MAX_VALUE)) {
            hasDeleted |= api.deleteRepositoryIfExists(new RepositoryName(abandonedName));
            stagingNames.remove(abandonedName);
        }
        return hasDeleted;
    }

    /** Each attempt has a name of its own, so that it can never publish what a concurrent import is still building. */
    private JsonNode createStagingRepository(
            SourceRepository source, SourceRepository.Content content, @Nullable TargetPool target)
            throws IOException, InterruptedException {
        String id = source.id();
        RepositoryName name = new RepositoryName(getStagingPrefix(source) + UUID.randomUUID());
        Map<String, Object> fields = new HashMap<>();
        if (target != null) {
            // The default branch cannot be deleted, and the fork may have to lose any branch that it inherits.
            fields.putAll(DefaultBranch.createPlaceholder().toFields());
        } else {
            fields.putAll(ApiClient.formatCreationFields(ApiClient.getObjectFormat(content.description())));
            DefaultBranch branch = DefaultBranch.parse(content.description());
            if (content.refs().containsKey(branch.getRefName())) {
                // The push stores the tip of the default branch apart, for depth-1 clones.
                fields.putAll(branch.toFields());
            }
        }
        if (id != null) {
            fields.put("id", id);
        }
        stagingNames.add(name.value());
        return target == null ? api.createRepository(name, null, fields) : target.createFork(api, name, fields);
    }
}
