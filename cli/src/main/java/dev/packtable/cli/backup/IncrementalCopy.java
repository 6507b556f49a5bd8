package dev.packtable.cli.backup;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.cli.transfer.TransferBatch;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Copies only the pools that the event feed reports as changed since the previous snapshot. Its requests and its heap grow
 * only with those, or in a large pool with the changed members. Used once.
 *
 * <p>Changes during the copy belong to the next snapshot, with two exceptions that further rounds handle: a detach can leave
 * a repository in no pool or in two, and a copied repository can have taken the name of one that is not copied.
 */
final class IncrementalCopy {
    private static final int CHECK_BATCH_SIZE = 4096;

    private final Snapshot previous;
    private final PoolCopier copier;
    private final DataFiles files;
    private final ApiClient api;
    private final Jobs jobs;
    private final Set<String> replacedPoolIds = new HashSet<>();

    IncrementalCopy(Snapshot previous, PoolCopier copier, DataFiles files, ApiClient api, Jobs jobs) {
        this.previous = previous;
        this.copier = copier;
        this.files = files;
        this.api = api;
        this.jobs = jobs;
    }

    /** Returns the cursor of the changes that the copies may lack, or nothing if the feed cannot tell what has changed. */
    Optional<String> tryCopyChangedPools(String cursor) throws IOException, InterruptedException {
        PoolChanges changes = PoolChanges.read(api, jobs, cursor).orElse(null);
        if (changes == null) {
            return Optional.empty();
        }
        Set<String> poolIds = changes.repositoryIdByKeyByPoolId().keySet();
        String moveCursor = changes.nextCursor();
        for (int round = 1; round <= PoolCopier.MAX_ROUND_COUNT; round++) {
            copyPools(poolIds, round == 1 ? changes.repositoryIdByKeyByPoolId() : Map.of());
            PoolChanges laterChanges = PoolChanges.read(api, jobs, moveCursor).orElse(null);
            if (laterChanges == null) {
                return Optional.empty();
            }
            moveCursor = laterChanges.nextCursor();
            poolIds = findUnusablePools(/* checksAllFiles= */ round == 1);
            poolIds.addAll(copier.findConflictingPools());
            poolIds.addAll(copier.findConflictingPatches());
            poolIds.addAll(laterChanges.movedPoolIds());
            if (poolIds.isEmpty()) {
                return Optional.of(changes.nextCursor());
            }
        }
        return Optional.empty();
    }

    /** Opens a stream of the previous snapshot's pools that were not read again. */
    Stream<Snapshot.Pool> openUnchangedPools() {
        return previous.poolReader().get().filter(pool -> !replacedPoolIds.contains(pool.id()));
    }

    /** Of a large pool in {@code changedMembers}, it reads only those members. */
    private void copyPools(Set<String> poolIds, Map<String, Map<String, String>> changedMembers)
            throws IOException, InterruptedException {
        Map<String, Snapshot.Pool> baseByPoolId;
        try (Stream<Snapshot.Pool> pools = previous.poolReader().get()) {
            baseByPoolId = pools.filter(pool -> poolIds.contains(pool.id()))
                    .collect(Collectors.toMap(Snapshot.Pool::id, pool -> pool));
        }
        baseByPoolId.values().forEach(copier::addBase);
        replacedPoolIds.addAll(poolIds);
        try (TransferBatch batch = new TransferBatch(poolIds.size())) {
            jobs.forEach(poolIds, poolId -> {
                Snapshot.Pool base = baseByPoolId.get(poolId);
                Map<String, String> members = changedMembers.get(poolId);
                if (base != null && members != null && PoolPatch.isWorthwhile(base, members.size())) {
                    copier.copyMembers(base, members, batch);
                } else {
                    copier.copyPool(poolId, batch, _ -> {});
                }
            });
            batch.throwIfAnyFailed(PoolCopier.FAILURE_ADVICE);
        }
    }

    /** Returns the unchanged pools that have a damaged file, or a repository ID or name in common with a copied pool. */
    private Set<String> findUnusablePools(boolean checksAllFiles) throws IOException, InterruptedException {
        Set<String> copiedIdsAndNames = copier.streamIdsAndNames().collect(Collectors.toSet());
        Set<String> poolIds = ConcurrentHashMap.newKeySet();
        try (Stream<Snapshot.Pool> pools = openUnchangedPools()) {
            for (var batches = pools.gather(Gatherers.windowFixed(CHECK_BATCH_SIZE))
                            .iterator();
                    batches.hasNext(); ) {
                jobs.forEach(batches.next(), pool -> {
                    if (!isUsable(pool, copiedIdsAndNames, checksAllFiles)) {
                        poolIds.add(pool.id());
                    }
                });
            }
        }
        return poolIds;
    }

    private boolean isUsable(Snapshot.Pool pool, Set<String> copiedIdsAndNames, boolean checksAllFiles)
            throws IOException {
        try {
            FileVerifier verifier = new FileVerifier(files);
            Set<String> conflictingKeys = new HashSet<>();
            PoolManifest header = PoolManifest.scan(files, pool.manifest(), member -> {
                verifier.verifyAll(checksAllFiles ? member.refs().layerFiles() : List.of());
                member.listIdAndName().stream()
                        .filter(copiedIdsAndNames::contains)
                        .forEach(conflictingKeys::add);
            });
            verifier.verifyAll(checksAllFiles ? header.listFiles() : List.of());
            return conflictingKeys.isEmpty();
        } catch (DamagedBackupException _) {
            // The copy of the pool reports the file.
            return false;
        }
    }
}
