package dev.packtable.cli.backup;

import dev.packtable.cli.transfer.Jobs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Deletes old snapshots, and then the files that nothing needs. It rewrites nothing, so it can be killed at any point. It
 * deletes nothing unless the snapshots that remain are intact.
 */
record BackupPruner(BackupDirectory directory, Jobs jobs) {
    /** Returns a summary. */
    String pruneSnapshots(int keepCount) throws IOException, InterruptedException {
        List<String> ids = directory.listSnapshotIdsOrThrow();
        List<String> keptIds = selectKeptSnapshots(ids, keepCount);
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

    /** Returns the newest {@code keepCount} of {@code ids}, and those with the last copy of a pool that the newest skipped. */
    private List<String> selectKeptSnapshots(List<String> ids, int keepCount) throws IOException {
        Set<String> missingPoolIds =
                new HashSet<>(directory.readSnapshot(ids.getLast()).skippedPoolIds());
        List<String> keptIds = new ArrayList<>();
        for (String id : ids.reversed()) {
            boolean hasLastCopy = !missingPoolIds.isEmpty()
                    && missingPoolIds.removeAll(directory.readSnapshot(id).pools().stream()
                            .map(Snapshot.Pool::id)
                            .toList());
            if (hasLastCopy) {
                System.out.println("snapshot " + id + " is kept: it has the last copy of a skipped pool");
            }
            if (hasLastCopy || keptIds.size() < keepCount) {
                keptIds.addFirst(id);
            }
        }
        return keptIds;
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
