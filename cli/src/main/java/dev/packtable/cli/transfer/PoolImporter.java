package dev.packtable.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.PoolClient;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Imports the members of a pool, each as a fork of a member that the cluster already has. Thread-safe. */
public final class PoolImporter {
    private final ApiClient api;
    private final RepositoryImporter importer;
    private final ConflictPolicy policy;
    private final Jobs jobs;
    private final TransferBatch batch;
    private @Nullable LiveRepositories live;

    private PoolImporter(
            ApiClient api, RepositoryImporter importer, ConflictPolicy policy, Jobs jobs, TransferBatch batch) {
        this.api = api;
        this.importer = importer;
        this.policy = policy;
        this.jobs = jobs;
        this.batch = batch;
    }

    public static PoolImporter open(ApiClient api, ConflictPolicy policy, Jobs jobs, TransferBatch batch)
            throws IOException, InterruptedException {
        return new PoolImporter(api, RepositoryImporter.open(api), policy, jobs, batch);
    }

    /** Imports the selected members of {@code pool}, and reports each to the batch. */
    public void importPool(SourcePool pool, Predicate<RepositoryName> isSelected)
            throws IOException, InterruptedException {
        Queue<SourceRepository> pending = new ArrayDeque<>(pool.members());
        pending.removeIf(member -> !isSelected.test(member.name()));
        AtomicReference<@Nullable RepositoryName> parent = new AtomicReference<>();
        // Until one member is in the cluster, concurrent imports would each start a pool.
        while (parent.get() == null && !pending.isEmpty()) {
            runImport(pool, pending.remove(), parent);
        }
        jobs.forEach(pending, member -> runImport(pool, member, parent));
    }

    private void runImport(SourcePool pool, SourceRepository member, AtomicReference<@Nullable RepositoryName> parent)
            throws InterruptedException {
        batch.runTransfer(
                member.name().value(),
                () -> jobs.runJob(() -> {
                    if (parent.get() == null) {
                        findLiveMember(pool).ifPresent(parent::set);
                    }
                    return importMember(member, parent);
                }));
    }

    private String importMember(SourceRepository member, AtomicReference<@Nullable RepositoryName> parent)
            throws IOException, InterruptedException {
        RepositoryName liveName =
                member.id() == null ? null : getLive().nameById().get(member.id());
        if (liveName != null && (policy == ConflictPolicy.SKIP || !liveName.equals(member.name()))) {
            return "skipped: its ID is live as " + liveName;
        }
        Optional<JsonNode> existing = api.findRepository(member.name());
        if (existing.isPresent()) {
            if (ApiClient.getId(existing.get()).equals(member.id())) {
                // An earlier attempt can have succeeded without an answer, after the live repositories were listed.
                parent.compareAndSet(null, member.name());
            }
            return policy == ConflictPolicy.SKIP
                    ? "skipped: its name is in use"
                    : importer.updateRepository(member, existing.get(), policy);
        } else if (liveName != null) {
            return "skipped: it was renamed or deleted during the import";
        }
        String summary = importer.createRepository(member, parent.get());
        parent.compareAndSet(null, member.name());
        return summary;
    }

    private Optional<RepositoryName> findLiveMember(SourcePool pool) throws IOException, InterruptedException {
        if (pool.id() != null) {
            // In the cluster that the pool came from, it may by now have only members that the source lacks.
            for (PoolClient.Member member : new PoolClient(api, pool.id()).listMembers()) {
                RepositoryName name = ApiClient.getName(member.repository());
                if (!RepositoryImporter.isStagingName(name)) {
                    return Optional.of(name);
                }
            }
        }
        // Upstream is tried by name, so that the cut-over of one repository needs no listing of all.
        SourceRepository upstream = pool.members().getFirst();
        if (upstream.id() == null && pool.members().size() == 1) {
            return Optional.empty();
        } else if (upstream.id() == null && api.hasRepository(upstream.name())) {
            return Optional.of(upstream.name());
        }
        LiveRepositories repositories = getLive();
        return pool.members().stream()
                .map(member -> member.id() == null
                        ? member.name()
                        : repositories.nameById().get(member.id()))
                .filter(repositories.idByName()::containsKey)
                .findFirst();
    }

    private synchronized LiveRepositories getLive() throws IOException, InterruptedException {
        if (live == null) {
            live = LiveRepositories.read(api, "");
        }
        return live;
    }
}
