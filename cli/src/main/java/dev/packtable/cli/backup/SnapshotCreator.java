package dev.packtable.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.TransferRecord;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.cli.transfer.PoolLink;
import dev.packtable.cli.transfer.Provenance;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** Adds one snapshot to a backup. It lists all repositories only if the event feed cannot tell what has changed. */
record SnapshotCreator(
        BackupDirectory directory, ApiClient api, Jobs jobs, boolean isFull, Set<String> skippedPoolIds) {
    /** Returns the ID of the new snapshot. */
    String createSnapshot() throws IOException, InterruptedException {
        Instant startTime = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        DataFiles files = directory.getDataFiles();
        deletePartialFiles(files);
        // This fails at once for a token that could list only some of the repositories.
        // A restore would enable a disabled key.
        DataFile sshKeys = files.writeJson(jobs.runJob(api::listSshKeys).stream()
                .filter(key -> !key.has("disabled"))
                .toList());
        String clusterId = jobs.runJob(() -> ClusterIdentity.findOrCreateId(api));
        Copy copy = copyPools(findPreviousSnapshot(), clusterId);
        String id = directory.addSnapshot(new Snapshot(
                startTime,
                clusterId,
                sshKeys,
                copyTransferRecords(files),
                copy.changeCursor(),
                () -> Stream.concat(
                        copy.unchangedPoolReader().get(), copy.copier().streamPools()),
                copy.copier().listSkippedPoolIds(),
                copy.copier().listSkippedRepositoryIds()));
        PathUtils.cleanDirectory(files.temporaryDirectory());
        return id;
    }

    private record Copy(
            PoolCopier copier, Supplier<Stream<Snapshot.Pool>> unchangedPoolReader, Optional<String> changeCursor) {}

    private Copy copyPools(Optional<Snapshot> previous, String clusterId) throws IOException, InterruptedException {
        Optional<String> previousCursor = previous.filter(snapshot -> !isFull
                        && skippedPoolIds.isEmpty()
                        && snapshot.skippedPoolIds().isEmpty()
                        && snapshot.clusterId().equals(clusterId))
                .flatMap(Snapshot::changeCursor);
        if (previousCursor.isPresent()) {
            PoolCopier copier = createCopier();
            IncrementalCopy incremental =
                    new IncrementalCopy(previous.orElseThrow(), copier, directory.getDataFiles(), api, jobs);
            Optional<String> cursor = incremental.tryCopyChangedPools(previousCursor.get());
            if (cursor.isPresent()) {
                return new Copy(copier, incremental::openUnchangedPools, cursor);
            }
            System.err.println(
                    "the event feed cannot tell what has changed since the last snapshot; listing all repositories");
        }
        PoolCopier copier = createCopier();
        return new Copy(
                copier,
                Stream::empty,
                new ListingCopy(copier, api, jobs)
                        .copyAllPools(previous.map(Snapshot::listPools).orElse(List.of())));
    }

    private PoolCopier createCopier() throws IOException {
        return new PoolCopier(directory.getDataFiles(), api, jobs, isFull, skippedPoolIds);
    }

    private Optional<DataFile> copyTransferRecords(DataFiles files) throws IOException, InterruptedException {
        Map<String, JsonNode> records = jobs.runJob(
                () -> TransferRecord.readAll(api, JsonNode.class, Provenance.KEY_PREFIX, PoolLink.KEY_PREFIX));
        return records.isEmpty() ? Optional.empty() : Optional.of(files.writeJson(records));
    }

    private static void deletePartialFiles(DataFiles files) throws IOException {
        for (String name : BackupDirectory.listFileNames(files.temporaryDirectory())) {
            if (name.endsWith(".tmp")) {
                Files.delete(files.temporaryDirectory().resolve(name));
            }
        }
    }

    private Optional<Snapshot> findPreviousSnapshot() throws IOException {
        for (String id : directory.listSnapshotIds().reversed()) {
            try {
                return Optional.of(directory.readSnapshot(id));
            } catch (DamagedBackupException e) {
                System.err.println("warning: " + e.getMessage());
            }
        }
        return Optional.empty();
    }
}
