package dev.packtable.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.cli.transfer.RepositoryLister;
import dev.packtable.cli.transfer.TransferBatch;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Copies all pools that a listing of the repositories leads to. Its heap grows with their number.
 *
 * <p>A listed name can be outdated, so it only serves to find pools, whose members are
 * read by an immutable key. Each repository is read at an instant of its own. A detach can therefore leave one in no pool
 * or in two, and a rename can leave two with one name. Further rounds read the pools concerned again.
 */
record ListingCopy(PoolCopier copier, ApiClient api, Jobs jobs) {
    /** Returns the cursor of the changes that the copies may lack, if the cluster has one. */
    Optional<String> copyAllPools(List<Snapshot.Pool> previousPools) throws IOException, InterruptedException {
        previousPools.forEach(copier::addBase);
        RepositoryLister lister = jobs.runJob(() -> RepositoryLister.open(api));
        Optional<String> cursor = jobs.runJob(() -> PoolChanges.findEndCursor(api));
        Map<String, RepositoryName> pending = jobs.runJob(() -> lister.listNamesById(""));
        Set<String> requiredIds = new HashSet<>(pending.keySet());
        Collection<String> poolIds =
                previousPools.stream().map(Snapshot.Pool::id).toList();
        try (TransferBatch batch = new TransferBatch(pending.size())) {
            for (int round = 1; round <= PoolCopier.MAX_ROUND_COUNT; round++) {
                copyPools(poolIds, pending, batch);
                batch.throwIfAnyFailed(PoolCopier.FAILURE_ADVICE);
                pending = jobs.runJob(() -> lister.listNamesById(""));
                if (round == 1) {
                    // What first appears in a later listing is new, and waiting for all of that would never end.
                    requiredIds.addAll(pending.keySet());
                }
                pending.keySet().retainAll(requiredIds);
                copier.listSkippedRepositoryIds().forEach(pending::remove);
                copier.streamIdsAndNames().forEach(pending::remove);
                poolIds = copier.findConflictingPools();
                if (pending.isEmpty() && poolIds.isEmpty()) {
                    return cursor;
                }
            }
        }
        throw new CommandException("no snapshot was added: after " + PoolCopier.MAX_ROUND_COUNT
                + " rounds, repositories " + pending.values() + " are in no copied pool, and pools " + poolIds
                + " repeat a repository ID or name");
    }

    /** Copies {@code poolIds}, and the pools of the repositories in {@code nameById}, each once. */
    private void copyPools(Collection<String> poolIds, Map<String, RepositoryName> nameById, TransferBatch batch)
            throws IOException, InterruptedException {
        Set<String> visitedPoolIds = ConcurrentHashMap.newKeySet();
        Set<String> visitedRepositoryIds = ConcurrentHashMap.newKeySet();
        Jobs.Action<String> visitor = poolId -> {
            if (visitedPoolIds.add(poolId)) {
                copier.copyPool(poolId, batch, visitedRepositoryIds::addAll);
            }
        };
        jobs.forEach(poolIds, visitor);
        jobs.forEach(nameById.entrySet(), entry -> {
            if (!visitedRepositoryIds.contains(entry.getKey())) {
                Optional<JsonNode> repository = jobs.runJob(() -> api.findRepository(entry.getValue()));
                if (repository.isPresent()) {
                    visitor.accept(ApiClient.getPoolId(repository.get()));
                }
            }
        });
    }
}
