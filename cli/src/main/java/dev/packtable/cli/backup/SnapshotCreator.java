package dev.packtable.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.PoolClient;
import dev.packtable.cli.client.TransferRecord;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.cli.transfer.PoolLink;
import dev.packtable.cli.transfer.Provenance;
import dev.packtable.cli.transfer.RepositoryLister;
import dev.packtable.cli.transfer.TransferBatch;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.commons.io.file.PathUtils;

/**
 * Adds one snapshot to a backup. Used once.
 *
 * <p>A listed name can be outdated, so it only serves to find pools, whose members are
 * read by an immutable key. Each repository is read at an instant of its own. A detach can therefore leave one in no pool
 * or in two, and a rename can leave two with one name. Further rounds read the pools concerned again.
 */
final class SnapshotCreator {
    private static final int MAX_ROUND_COUNT = 10;

    private record CopiedPool(DataFile file, PoolManifest manifest) {}

    private final BackupDirectory directory;
    private final DataFiles files;
    private final RefLayers refLayers;
    private final Checkpoints checkpoints;
    private final ApiClient api;
    private final Jobs jobs;
    private final Set<String> skippedPoolIds;

    /** The newest manifest of each pool, on which its next copy builds. */
    private final Map<String, DataFile> baseByPoolId = new ConcurrentHashMap<>();

    private final Map<String, CopiedPool> copyByPoolId = new ConcurrentSkipListMap<>();
    private final Map<String, String> skippedPoolIdByRepositoryId = new ConcurrentHashMap<>();

    SnapshotCreator(BackupDirectory directory, ApiClient api, Jobs jobs, boolean isFull, Set<String> skippedPoolIds) {
        this.directory = directory;
        this.files = directory.getDataFiles();
        this.refLayers = new RefLayers(files);
        this.checkpoints = new Checkpoints(files.temporaryDirectory(), isFull);
        this.api = api;
        this.jobs = jobs;
        this.skippedPoolIds = skippedPoolIds;
    }

    /** Returns the ID of the new snapshot. */
    String createSnapshot() throws IOException, InterruptedException {
        Instant startTime = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        deletePartialFiles();
        // This fails at once for a token that could list only some of the repositories.
        // A restore would enable a disabled key.
        DataFile sshKeys = files.writeJson(jobs.runJob(api::listSshKeys).stream()
                .filter(key -> !key.has("disabled"))
                .toList());
        String clusterId =
                jobs.runJob(() -> ClusterIdentity.findOrCreateId(api)).orElse(Snapshot.NO_CLUSTER);
        Map<String, DataFile> previousManifests = readPreviousManifests();
        if (!checkpoints.isFull()) {
            baseByPoolId.putAll(previousManifests);
        }
        baseByPoolId.putAll(checkpoints.readAll());
        copyAllPools(previousManifests.keySet());
        List<Snapshot.Pool> pools = copyByPoolId.entrySet().stream()
                .map(entry -> new Snapshot.Pool(
                        entry.getKey(),
                        entry.getValue().manifest().members().size(),
                        entry.getValue().file()))
                .toList();
        String id = directory.addSnapshot(new Snapshot(
                startTime,
                clusterId,
                sshKeys,
                clusterId.equals(Snapshot.NO_CLUSTER) ? Optional.empty() : copyTransferRecords(),
                pools,
                skippedPoolIdByRepositoryId.values().stream()
                        .distinct()
                        .sorted()
                        .toList(),
                skippedPoolIdByRepositoryId.keySet().stream().sorted().toList()));
        PathUtils.cleanDirectory(files.temporaryDirectory());
        return id;
    }

    private Optional<DataFile> copyTransferRecords() throws IOException, InterruptedException {
        Map<String, JsonNode> records = jobs.runJob(
                () -> TransferRecord.readAll(api, JsonNode.class, Provenance.KEY_PREFIX, PoolLink.KEY_PREFIX));
        return records.isEmpty() ? Optional.empty() : Optional.of(files.writeJson(records));
    }

    private void deletePartialFiles() throws IOException {
        for (String name : BackupDirectory.listFileNames(files.temporaryDirectory())) {
            if (name.endsWith(".tmp")) {
                Files.delete(files.temporaryDirectory().resolve(name));
            }
        }
    }

    private Map<String, DataFile> readPreviousManifests() throws IOException {
        Map<String, DataFile> manifests = new HashMap<>();
        for (String id : directory.listSnapshotIds().reversed()) {
            try {
                directory.readSnapshot(id).pools().forEach(pool -> manifests.put(pool.id(), pool.manifest()));
                break;
            } catch (DamagedBackupException e) {
                System.err.println("warning: " + e.getMessage());
            }
        }
        return manifests;
    }

    private void copyAllPools(Set<String> knownPoolIds) throws IOException, InterruptedException {
        RepositoryLister lister = jobs.runJob(() -> RepositoryLister.open(api));
        Map<String, RepositoryName> pending = jobs.runJob(() -> lister.listNamesById(""));
        Set<String> requiredIds = new HashSet<>(pending.keySet());
        Set<String> poolIds = knownPoolIds;
        try (TransferBatch batch = new TransferBatch(pending.size())) {
            for (int round = 1; round <= MAX_ROUND_COUNT; round++) {
                new Round(batch).copyPools(poolIds, pending);
                batch.throwIfAnyFailed("no snapshot was added. Run the command again to resume, or see --skip-pool");
                pending = jobs.runJob(() -> lister.listNamesById(""));
                if (round == 1) {
                    // What first appears in a later listing is new, and waiting for all of that would never end.
                    requiredIds.addAll(pending.keySet());
                }
                pending.keySet().retainAll(requiredIds);
                pending.keySet().removeAll(skippedPoolIdByRepositoryId.keySet());
                for (CopiedPool copy : copyByPoolId.values()) {
                    copy.manifest().members().stream()
                            .map(PoolManifest.Member::getId)
                            .forEach(pending::remove);
                }
                poolIds = findConflictingPools();
                if (pending.isEmpty() && poolIds.isEmpty()) {
                    return;
                }
            }
        }
        throw new CommandException(
                "no snapshot was added: after " + MAX_ROUND_COUNT + " rounds, repositories " + pending.values()
                        + " are in no copied pool, and pools " + poolIds + " repeat a repository ID or name");
    }

    /** Returns the pools that have a repository ID or name in common with another member of the snapshot. */
    private Set<String> findConflictingPools() {
        Set<String> conflicting = new HashSet<>();
        Map<String, String> poolIdByIdOrName = new HashMap<>();
        copyByPoolId.forEach((poolId, copy) -> {
            for (PoolManifest.Member member : copy.manifest().members()) {
                for (String key : List.of(member.getId(), member.getName().value())) {
                    String otherPoolId = poolIdByIdOrName.put(key, poolId);
                    if (otherPoolId != null) {
                        conflicting.addAll(List.of(poolId, otherPoolId));
                    }
                }
            }
        });
        return conflicting;
    }

    /** Returns a summary. */
    private String copyPool(PoolBackup backup, List<PoolClient.Member> members)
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
            copyByPoolId.put(poolId, new CopiedPool(baseFile, base));
            return "unchanged";
        }
        DataFile file = files.writeText(manifest.format());
        checkpoints.addPool(poolId, file);
        baseByPoolId.put(poolId, file);
        copyByPoolId.put(poolId, new CopiedPool(file, manifest));
        long packBytes = manifest.packs().equals(base.packs())
                ? 0
                : manifest.packs().getLast().sizeBytes();
        return "copied " + manifest.members().size() + " repositories and " + packBytes + " pack bytes";
    }

    /** One pass, which copies no pool twice. */
    private final class Round {
        private final TransferBatch batch;
        private final Set<String> visitedPoolIds = ConcurrentHashMap.newKeySet();
        private final Set<String> visitedRepositoryIds = ConcurrentHashMap.newKeySet();

        Round(TransferBatch batch) {
            this.batch = batch;
        }

        /** Copies {@code poolIds}, and the pools of the repositories in {@code nameById}. */
        void copyPools(Set<String> poolIds, Map<String, RepositoryName> nameById)
                throws IOException, InterruptedException {
            jobs.forEach(poolIds, this::visitPool);
            jobs.forEach(nameById.entrySet(), entry -> {
                if (!visitedRepositoryIds.contains(entry.getKey())) {
                    Optional<JsonNode> repository = jobs.runJob(() -> api.findRepository(entry.getValue()));
                    if (repository.isPresent()) {
                        visitPool(ApiClient.getPoolId(repository.get()));
                    }
                }
            });
        }

        private void visitPool(String poolId) throws IOException, InterruptedException {
            if (!visitedPoolIds.add(poolId)) {
                return;
            }
            PoolBackup backup = new PoolBackup(new PoolClient(api, poolId), files, refLayers, jobs);
            List<PoolClient.Member> members = backup.listMembers();
            List<String> ids = members.stream()
                    .map(member -> ApiClient.getId(member.repository()))
                    .toList();
            visitedRepositoryIds.addAll(ids);
            copyByPoolId.remove(poolId);
            if (members.isEmpty()) {
                return;
            }
            String label = "pool " + poolId + " of "
                    + ApiClient.getName(members.getFirst().repository());
            batch.runTransfer(label, members.size(), () -> {
                if (skippedPoolIds.contains(poolId)) {
                    ids.forEach(id -> skippedPoolIdByRepositoryId.put(id, poolId));
                    return "skipped: its " + members.size() + " repositories are not in this snapshot";
                }
                return copyPool(backup, members);
            });
        }
    }
}
