package dev.packtable.cli.backup;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.cli.transfer.TransferBatch;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Copies only the pools that the event feed reports as changed since the previous snapshot. Its requests and its heap grow
 * only with those. Used once.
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
        Set<String> poolIds = changes.poolIds();
        String moveCursor = changes.nextCursor();
        for (int round = 1; round <= PoolCopier.MAX_ROUND_COUNT; round++) {
            copyPools(poolIds);
            PoolChanges laterChanges = PoolChanges.read(api, jobs, moveCursor).orElse(null);
            if (laterChanges == null) {
                return Optional.empty();
            }
            moveCursor = laterChanges.nextCursor();
            poolIds = findUnusablePools(/* checksAllFiles= */ round == 1);
            poolIds.addAll(copier.findConflictingPools());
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

    private void copyPools(Set<String> poolIds) throws IOException, InterruptedException {
        try (Stream<Snapshot.Pool> pools = previous.poolReader().get()) {
            pools.filter(pool -> poolIds.contains(pool.id())).forEach(copier::addBase);
        }
        replacedPoolIds.addAll(poolIds);
        try (TransferBatch batch = new TransferBatch(poolIds.size())) {
            jobs.forEach(poolIds, poolId -> copier.copyPool(poolId, batch, _ -> {}));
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
            PoolManifest manifest = PoolManifest.read(files, pool.manifest());
            for (DataFile file : checksAllFiles ? manifest.listFiles() : Set.<DataFile>of()) {
                files.verifyDigest(file);
            }
            return manifest.listIdsAndNames().stream().noneMatch(copiedIdsAndNames::contains);
        } catch (DamagedBackupException _) {
            // The copy of the pool reports the file.
            return false;
        }
    }
}
