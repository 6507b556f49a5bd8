package dev.packtable.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.support.CommandException;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;

/** Imports the members of a pool, each as a fork of a member that the cluster already has. Thread-safe. */
public final class PoolImporter {
    private final ApiClient api;
    private final RepositoryImporter importer;
    private final RepositoryUpdater updater;
    private final ConflictPolicy policy;
    private final Jobs jobs;
    private final TransferBatch batch;
    private @Nullable LiveRepositories live;

    private PoolImporter(
            ApiClient api, RepositoryImporter importer, ConflictPolicy policy, Jobs jobs, TransferBatch batch) {
        this.api = api;
        this.importer = importer;
        this.updater = new RepositoryUpdater(api, policy);
        this.policy = policy;
        this.jobs = jobs;
        this.batch = batch;
    }

    public static PoolImporter open(ApiClient api, ConflictPolicy policy, Jobs jobs, TransferBatch batch)
            throws IOException, InterruptedException {
        return new PoolImporter(
                api,
                jobs.runJob(() -> RepositoryImporter.open(api, /* recordsProvenance= */ policy != ConflictPolicy.SKIP)),
                policy,
                jobs,
                batch);
    }

    /** Imports the selected members of {@code pool}, and reports each to the batch. Returns whether all succeeded. */
    public boolean importPool(SourcePool pool, Predicate<RepositoryName> isSelected)
            throws IOException, InterruptedException {
        Queue<SourceRepository> pending = new ArrayDeque<>(pool.members());
        pending.removeIf(member -> !isSelected.test(member.name()));
        AtomicReference<@Nullable TargetPool> target = new AtomicReference<>();
        AtomicBoolean isComplete = new AtomicBoolean(true);
        Jobs.Action<SourceRepository> memberImport = member -> {
            if (!batch.runTransfer(
                    member.name().value(), () -> jobs.runJob(() -> importMember(pool, member, target)))) {
                isComplete.set(false);
            }
        };
        // Until one member is in the cluster, concurrent imports would each start a pool.
        while (target.get() == null && !pending.isEmpty()) {
            memberImport.accept(pending.remove());
        }
        jobs.forEach(pending, memberImport);
        return isComplete.get();
    }

    private String importMember(SourcePool pool, SourceRepository member, AtomicReference<@Nullable TargetPool> target)
            throws IOException, InterruptedException {
        if (target.get() == null) {
            PoolLink.findTarget(api, pool).ifPresent(target::set);
        }
        JsonNode existing = api.findRepository(member.name()).orElse(null);
        boolean hasSourceId = existing != null && ApiClient.getId(existing).equals(member.id());
        if (hasSourceId && policy == ConflictPolicy.SKIP) {
            return "skipped: its ID is live as " + member.name();
        }
        RepositoryName liveName =
                hasSourceId || member.id() == null ? null : getLive().nameById().get(member.id());
        if (member.name().equals(liveName)) {
            throw new CommandException("it was renamed or deleted during the import");
        } else if (liveName != null && !policy.isUpdate()) {
            return "skipped: its ID is live as " + liveName;
        } else if (liveName != null) {
            throw createRenameError(liveName);
        } else if (existing != null && policy == ConflictPolicy.SKIP) {
            throw new CommandException("another repository has its name; rename or delete that one");
        } else if (existing != null) {
            String summary =
                    updater.updateRepository(member, ApiClient.getId(existing), ApiClient.getObjectFormat(existing));
            // A fork may have been detached, so only upstream determines the pool.
            if (policy == ConflictPolicy.ADOPT
                    && target.get() == null
                    && member.equals(pool.members().getFirst())) {
                PoolLink.linkToPool(api, pool, ApiClient.getPoolId(existing));
                target.set(new TargetPool(ApiClient.getPoolId(existing), member.name(), /* isNew= */ false));
            }
            return summary;
        } else if (policy.isUpdate()) {
            refuseRevival(member);
        }
        RepositoryImporter.Result result = importer.createRepository(pool, member, target.get());
        target.compareAndSet(null, new TargetPool(result.poolId(), member.name(), /* isNew= */ true));
        return result.summary();
    }

    /** Throws if {@code member}, whose name is unused, has been imported under that name before, or was deleted under any. */
    private void refuseRevival(SourceRepository member) throws IOException, InterruptedException {
        // A new repository can reuse the name. A source that has only moved keeps the name of its directory.
        Optional<Provenance> ofName = Provenance.read(api, member.name())
                .findValue()
                .filter(found -> policy == ConflictPolicy.ADOPT
                        || FilenameUtils.getName(found.origin()).equals(FilenameUtils.getName(member.origin())));
        List<Provenance> records = ofName.isPresent()
                ? List.of(ofName.get())
                : updater.listAllProvenance().stream()
                        .filter(found -> found.origin().equals(member.origin()))
                        .toList();
        for (Provenance record : records) {
            RepositoryName liveName = getLive().nameById().get(record.repositoryId());
            if (liveName != null && ofName.isPresent()) {
                throw createRenameError(liveName);
            } else if (liveName != null) {
                return;
            }
        }
        for (Provenance record : records) {
            if (record.published() || (record.hasRenameInFlight() && !hasStagingCopy(record.repositoryId()))) {
                throw new CommandException(
                        "it was deleted after its import; remove it from the source, or import it again"
                                + " with --only and without --update");
            }
        }
    }

    private boolean hasStagingCopy(String repositoryId) throws IOException, InterruptedException {
        return api.describeRepositories(RepositoryName.STAGING_PREFIX).stream()
                .map(ApiClient::getId)
                .anyMatch(repositoryId::equals);
    }

    private static CommandException createRenameError(RepositoryName liveName) {
        return new CommandException(
                "it was renamed to " + liveName + ", and was left unchanged; give it that name with --manifest");
    }

    private synchronized LiveRepositories getLive() throws IOException, InterruptedException {
        if (live == null) {
            live = LiveRepositories.read(api, "");
        }
        return live;
    }
}
