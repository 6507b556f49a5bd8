package dev.packtable.cli.backup;

import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.transfer.Jobs;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Deletes old snapshots, and then the files that nothing needs. It rewrites nothing, so it can be killed at any point. It
 * deletes nothing unless the snapshots that remain are intact.
 */
record BackupPruner(BackupDirectory directory, Jobs jobs) {
    /** Returns a summary. */
    String pruneSnapshots(int keepCount, Set<String> forgottenClusterIds) throws IOException, InterruptedException {
        List<String> ids = directory.listSnapshotIdsOrThrow();
        List<String> keptIds = selectKeptSnapshots(ids, keepCount, forgottenClusterIds);
        List<String> deletedIds =
                ids.stream().filter(id -> !keptIds.contains(id)).toList();
        Set<DataFile> neededFiles = listCheckpointFiles();
        neededFiles.addAll(new BackupVerifier(directory, jobs, null).verifySnapshots(keptIds));
        directory.deleteSnapshots(deletedIds);
        long deletedBytes = 0;
        for (DataFile file : directory.getDataFiles().listFiles()) {
            if (!neededFiles.contains(file)) {
                directory.getDataFiles().deleteFile(file);
                deletedBytes += file.sizeBytes();
            }
        }
        return "deleted " + deletedIds.size() + " snapshots and " + deletedBytes + " bytes";
    }

    /** Returns the newest {@code keepCount} of {@code ids}, and those with the last copy of a cluster or a skipped pool. */
    private List<String> selectKeptSnapshots(List<String> ids, int keepCount, Set<String> forgottenClusterIds)
            throws IOException {
        Set<String> keptIds =
                new HashSet<>(ids.reversed().stream().limit(keepCount).toList());
        Map<String, SequencedMap<String, Snapshot>> snapshotsByClusterId = new LinkedHashMap<>();
        for (String id : ids.reversed()) {
            try {
                Snapshot snapshot = directory.readSnapshot(id);
                snapshotsByClusterId
                        .computeIfAbsent(snapshot.clusterId(), _ -> new LinkedHashMap<>())
                        .put(id, snapshot);
            } catch (DamagedBackupException e) {
                System.err.println("warning: " + e.getMessage());
            }
        }
        for (String clusterId : forgottenClusterIds) {
            if (snapshotsByClusterId.remove(clusterId) == null) {
                throw new CommandException("--forget-cluster " + clusterId
                        + ": no snapshot is of this cluster; see 'packtable backup list'");
            }
        }
        for (SequencedMap<String, Snapshot> snapshots : snapshotsByClusterId.values()) {
            findLastCopies(snapshots).forEach((id, content) -> {
                if (keptIds.add(id)) {
                    System.out.println("snapshot " + id + " is kept: it has the last copy of " + content);
                }
            });
        }
        return ids.stream().filter(keptIds::contains).toList();
    }

    /** Returns, by snapshot ID, what it has the last copy of. {@code snapshotById} is of one cluster, newest first. */
    private Map<String, String> findLastCopies(SequencedMap<String, Snapshot> snapshotById) throws IOException {
        Snapshot newest = snapshotById.firstEntry().getValue();
        Map<String, String> contentById = new LinkedHashMap<>();
        contentById.put(snapshotById.firstEntry().getKey(), "cluster " + newest.clusterId());
        // Version 1 snapshots of an empty replacement cannot be told from those of the cluster that it replaces.
        snapshotById.entrySet().stream()
                .filter(entry -> entry.getValue().getRepositoryCount() > 0)
                .findFirst()
                .ifPresent(entry ->
                        contentById.putIfAbsent(entry.getKey(), "the repositories of cluster " + newest.clusterId()));
        Set<String> missingPoolIds = new HashSet<>(newest.skippedPoolIds());
        snapshotById.forEach((id, snapshot) -> {
            if (missingPoolIds.removeAll(
                    snapshot.listPools().stream().map(Snapshot.Pool::id).toList())) {
                contentById.put(id, "a skipped pool");
            }
        });
        // A detach or a restore can have moved a repository into the skipped pool since its last copy.
        Set<String> missingRepositoryIds = new HashSet<>(newest.skippedRepositoryIds());
        Set<DataFile> visitedManifests = new HashSet<>();
        for (Map.Entry<String, Snapshot> entry : snapshotById.entrySet()) {
            for (Snapshot.Pool pool : entry.getValue().listPools()) {
                if (!missingRepositoryIds.isEmpty()
                        && visitedManifests.add(pool.manifest())
                        && missingRepositoryIds.removeAll(readRepositoryIds(pool))) {
                    contentById.putIfAbsent(entry.getKey(), "a skipped repository");
                }
            }
        }
        return contentById;
    }

    /** Returns nothing if the manifest of {@code pool} is damaged, since no member can be restored from it. */
    private Set<String> readRepositoryIds(Snapshot.Pool pool) throws IOException {
        try {
            return PoolManifest.read(directory.getDataFiles(), pool.manifest()).members().stream()
                    .map(PoolManifest.Member::getId)
                    .collect(Collectors.toSet());
        } catch (DamagedBackupException e) {
            System.err.println("warning: " + e.getMessage());
            return Set.of();
        }
    }

    private Set<DataFile> listCheckpointFiles() throws IOException {
        DataFiles files = directory.getDataFiles();
        Set<DataFile> checkpointFiles = new HashSet<>();
        for (boolean isFull : List.of(false, true)) {
            for (DataFile manifest : new Checkpoints(files.temporaryDirectory(), isFull)
                    .readAll()
                    .values()) {
                try {
                    checkpointFiles.addAll(PoolManifest.read(files, manifest).listFiles());
                    checkpointFiles.add(manifest);
                } catch (DamagedBackupException e) {
                    System.err.println("warning: an unfinished backup will copy a pool again: " + e.getMessage());
                }
            }
        }
        return checkpointFiles;
    }
}
