package dev.packtable.cli.backup;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.PoolClient;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.cli.transfer.TransferBatch;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Copies pools for one snapshot, and records the newest copy of each. Thread-safe. */
final class PoolCopier {
    /** After this many rounds, concurrent renames and detaches make a backup fail. */
    static final int MAX_ROUND_COUNT = 10;

    static final String FAILURE_ADVICE = "no snapshot was added. Run the command again to resume, or see --skip-pool";

    /** If it {@code isPatched}, {@code idsAndNames} omits the members that were taken from the previous snapshot. */
    private record CopiedPool(Snapshot.Pool pool, List<String> idsAndNames, boolean isPatched) {
        CopiedPool(String poolId, DataFile file, PoolManifest manifest) {
            this(
                    new Snapshot.Pool(poolId, manifest.members().size(), file),
                    manifest.listIdsAndNames(),
                    /* isPatched= */ false);
        }
    }

    private final DataFiles files;
    private final RefLayers refLayers;
    private final Checkpoints checkpoints;
    private final ApiClient api;
    private final Jobs jobs;
    private final Set<String> skippedPoolIds;

    /** The newest manifest of each pool, on which its next copy builds. */
    private final Map<String, DataFile> baseByPoolId;

    private final Map<String, CopiedPool> copyByPoolId = new ConcurrentSkipListMap<>();
    private final Map<String, String> skippedPoolIdByRepositoryId = new ConcurrentSkipListMap<>();

    PoolCopier(DataFiles files, ApiClient api, Jobs jobs, boolean isFull, Set<String> skippedPoolIds)
            throws IOException {
        this.files = files;
        this.api = api;
        this.jobs = jobs;
        this.skippedPoolIds = skippedPoolIds;
        refLayers = new RefLayers(files);
        checkpoints = new Checkpoints(files.temporaryDirectory(), isFull);
        baseByPoolId = new ConcurrentHashMap<>(checkpoints.readAll());
    }

    /** Lets a copy build on {@code pool} of an earlier snapshot, unless there is a newer copy or the backup is full. */
    void addBase(Snapshot.Pool pool) {
        if (!checkpoints.isFull()) {
            baseByPoolId.putIfAbsent(pool.id(), pool.manifest());
        }
    }

    /** Replaces any earlier copy of the pool. It first passes the IDs of the members to {@code onListing}. */
    void copyPool(String poolId, TransferBatch batch, Consumer<List<String>> onListing)
            throws IOException, InterruptedException {
        PoolBackup backup = new PoolBackup(new PoolClient(api, poolId), files, refLayers, jobs);
        List<PoolClient.Member> members = backup.listMembers();
        List<String> ids = members.stream()
                .map(member -> ApiClient.getId(member.repository()))
                .toList();
        onListing.accept(ids);
        copyByPoolId.remove(poolId);
        if (members.isEmpty()) {
            return;
        }
        String label =
                "pool " + poolId + " of " + ApiClient.getName(members.getFirst().repository());
        batch.runTransfer(label, members.size(), () -> {
            if (skippedPoolIds.contains(poolId)) {
                ids.forEach(id -> skippedPoolIdByRepositoryId.put(id, poolId));
                return "skipped: its " + members.size() + " repositories are not in this snapshot";
            }
            return copyChanges(backup, members);
        });
    }

    /** Copies only the members in {@code repositoryIdByKey}, as {@link PoolPatch} does, or else the whole pool. */
    void copyMembers(Snapshot.Pool base, Map<String, String> repositoryIdByKey, TransferBatch batch)
            throws IOException, InterruptedException {
        PoolBackup backup = new PoolBackup(new PoolClient(api, base.id()), files, refLayers, jobs);
        boolean hasSucceeded = batch.runTransfer("pool " + base.id(), () -> {
            try {
                Optional<PoolPatch.Result> result = new PoolPatch(backup, base, repositoryIdByKey).tryCopyChanges();
                if (result.isPresent()) {
                    List<PoolManifest.Member> members = result.get().copiedMembers();
                    copyByPoolId.put(
                            base.id(),
                            new CopiedPool(
                                    result.get().pool(),
                                    PoolManifest.EMPTY.withMembers(members).listIdsAndNames(),
                                    /* isPatched= */ true));
                    return "copied " + members.size() + " of "
                            + result.get().pool().repositoryCount() + " repositories";
                }
            } catch (DamagedBackupException _) {
                // The copy of the whole pool reports the file.
            }
            return "must be listed";
        });
        if (hasSucceeded && !copyByPoolId.containsKey(base.id())) {
            copyPool(base.id(), batch, _ -> {});
        }
    }

    /** Returns the pools of {@link #copyMembers} in which a member from the previous snapshot has the ID or name of a copied one. */
    Set<String> findConflictingPatches() throws IOException {
        Set<String> copiedKeys = streamIdsAndNames().collect(Collectors.toSet());
        Set<String> conflicting = new HashSet<>();
        for (CopiedPool copy : copyByPoolId.values()) {
            if (copy.isPatched()) {
                Set<String> ownKeys = new HashSet<>(copy.idsAndNames());
                PoolManifest.scan(files, copy.pool().manifest(), member -> {
                    for (String key : member.listIdAndName()) {
                        if (copiedKeys.contains(key) && !ownKeys.remove(key)) {
                            conflicting.add(copy.pool().id());
                        }
                    }
                });
            }
        }
        return conflicting;
    }

    Stream<Snapshot.Pool> streamPools() {
        return copyByPoolId.values().stream().map(CopiedPool::pool);
    }

    /** Returns the IDs and names of the copied repositories. */
    Stream<String> streamIdsAndNames() {
        return copyByPoolId.values().stream().flatMap(copy -> copy.idsAndNames().stream());
    }

    List<String> listSkippedPoolIds() {
        return skippedPoolIdByRepositoryId.values().stream().distinct().sorted().toList();
    }

    List<String> listSkippedRepositoryIds() {
        return List.copyOf(skippedPoolIdByRepositoryId.keySet());
    }

    /** Returns the pools that have a repository ID or name in common with another member of the snapshot. */
    Set<String> findConflictingPools() {
        Set<String> conflicting = new HashSet<>();
        Map<String, String> poolIdByIdOrName = new HashMap<>();
        copyByPoolId.forEach((poolId, copy) -> {
            for (String key : copy.idsAndNames()) {
                String otherPoolId = poolIdByIdOrName.put(key, poolId);
                if (otherPoolId != null) {
                    conflicting.addAll(List.of(poolId, otherPoolId));
                }
            }
        });
        return conflicting;
    }

    /** Returns a summary. */
    private String copyChanges(PoolBackup backup, List<PoolClient.Member> members)
            throws IOException, InterruptedException {
        String poolId = backup.pool().poolId();
        DataFile baseFile = baseByPoolId.get(poolId);
        PoolManifest base;
        PoolManifest manifest;
        try {
            base = baseFile == null ? PoolManifest.EMPTY : PoolManifest.read(files, baseFile);
            if (checkpoints.isFull() && !base.hasRefsOf(members)) {
                // Its packs may hold history that has been deleted since.
                base = PoolManifest.EMPTY;
            }
            manifest = backup.copyChanges(base, members);
        } catch (DamagedBackupException e) {
            System.err.println("warning: " + e.getMessage() + "; copying pool " + poolId + " in full");
            base = PoolManifest.EMPTY;
            manifest = backup.copyChanges(base, members);
        }
        if (baseFile != null && !manifest.members().isEmpty() && manifest.equals(base)) {
            copyByPoolId.put(poolId, new CopiedPool(poolId, baseFile, base));
            return "unchanged";
        }
        DataFile file = files.writeText(manifest::writeTo);
        checkpoints.addPool(poolId, file);
        baseByPoolId.put(poolId, file);
        copyByPoolId.put(poolId, new CopiedPool(poolId, file, manifest));
        long packBytes = manifest.packs().equals(base.packs())
                ? 0
                : manifest.packs().getLast().sizeBytes();
        return "copied " + manifest.members().size() + " repositories and " + packBytes + " pack bytes";
    }
}
