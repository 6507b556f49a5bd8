package dev.packtable.cli.backup;

import dev.packtable.cli.transfer.Jobs;
import java.io.IOException;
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
        int deletedCount = Math.max(0, ids.size() - keepCount);
        Set<DataFile> neededFiles = listCheckpointFiles();
        neededFiles.addAll(
                new BackupVerifier(directory, jobs, null).verifySnapshots(ids.subList(deletedCount, ids.size())));
        directory.deleteSnapshots(ids.subList(0, deletedCount));
        long deletedBytes = 0;
        for (DataFile file : directory.getDataFiles().listFiles()) {
            if (!neededFiles.contains(file)) {
                directory.getDataFiles().deleteFile(file);
                deletedBytes += file.sizeBytes();
            }
        }
        return "deleted " + deletedCount + " snapshots and " + deletedBytes + " bytes";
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
