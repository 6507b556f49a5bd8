package dev.packtable.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.TransferRecord;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.transfer.ConflictPolicy;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.cli.transfer.PoolImporter;
import dev.packtable.cli.transfer.Provenance;
import dev.packtable.cli.transfer.SourcePool;
import dev.packtable.cli.transfer.SourceRepository;
import dev.packtable.cli.transfer.TransferBatch;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Restores from one snapshot, by importing from a scratch copy of each pool.
 *
 * @param keepsPublic whether a repository that was public becomes public again
 */
record SnapshotRestorer(
        Snapshot snapshot, DataFiles files, ApiClient api, Jobs jobs, Path scratchDirectory, boolean keepsPublic) {
    void restoreCluster(boolean allowsLiveCluster) throws IOException, InterruptedException {
        RestoreGuard guard = new RestoreGuard(api);
        boolean isLive = jobs.runJob(() -> guard.isClusterLive(snapshot, this::grantsAccess));
        String digest = snapshot.computeDigest();
        // The rest of a second snapshot may have been deleted or revoked before the first one was taken.
        Optional<RestoreGuard.Remainder> remainder = jobs.runJob(guard::findRemainder)
                .filter(found -> !allowsLiveCluster && !found.snapshotDigest().equals(digest));
        if (isLive && !allowsLiveCluster) {
            throw new CommandException(
                    "nothing was restored: the cluster is in use, or is the one that this snapshot was"
                            + " taken from, so deleted repositories and revoked SSH keys would return; name the repositories to"
                            + " restore, choose another --snapshot, or pass --allow-live-cluster");
        }
        if (remainder.isPresent() && remainder.get().poolIds().isEmpty()) {
            throw new CommandException(
                    "nothing was restored: the cluster has repositories of the snapshot whose ID ends with "
                            + remainder.get().snapshotDigest().substring(0, BackupDirectory.ID_DIGEST_LENGTH)
                            + ", which would keep their refs and settings; choose that --snapshot, restore into an empty cluster,"
                            + " or pass --allow-live-cluster");
        }
        if (!isLive) {
            jobs.runJob(digest, guard::recordStart);
        }
        Set<String> missingPoolIds = new ConcurrentSkipListSet<>(
                remainder.map(RestoreGuard.Remainder::poolIds).orElseGet(snapshot::listPoolIds));
        List<Snapshot.Pool> pools = snapshot.listPools().stream()
                .filter(pool -> missingPoolIds.contains(pool.id()))
                .toList();
        boolean hasRecords = remainder.isPresent() || restoreTransferRecords(_ -> true);
        TransferBatch batch = restorePools(
                pools,
                pools.stream().mapToInt(Snapshot.Pool::repositoryCount).sum(),
                _ -> true,
                missingPoolIds::remove);
        boolean hasKeys = remainder.isPresent() || restoreSshKeys();
        if (!isLive) {
            jobs.runJob(
                    new RestoreGuard.Remainder(
                            remainder
                                    .map(RestoreGuard.Remainder::snapshotDigest)
                                    .orElse(digest),
                            missingPoolIds),
                    guard::recordEnd);
        }
        throwIfAnyFailed(batch);
        if (!missingPoolIds.isEmpty()) {
            throw new CommandException("the repositories of pools " + missingPoolIds
                    + " are missing, because this snapshot skipped them or lacks those pools; restore them from an earlier"
                    + " --snapshot, and by name if they were in another pool then, as before a detach");
        } else if (!hasRecords || !hasKeys) {
            throw new CommandException("all repositories were restored, but the "
                    + (hasKeys ? "records of imports" : "SSH keys") + " are damaged");
        }
    }

    void restoreRepositories(Set<RepositoryName> names) throws IOException, InterruptedException {
        List<Snapshot.Pool> pools = findPools(names);
        restoreTransferRecords(names.stream().map(Provenance::getKey).collect(Collectors.toSet())::contains);
        throwIfAnyFailed(restorePools(pools, names.size(), names::contains, _ -> {}));
    }

    private boolean grantsAccess() throws IOException {
        try {
            for (Snapshot.Pool pool : snapshot.listPools()) {
                if (PoolManifest.read(files, pool.manifest()).members().stream()
                        .anyMatch(member -> member.repository().path("public").asBoolean())) {
                    return true;
                }
            }
            return !files.readJson(snapshot.sshKeys()).isEmpty();
        } catch (DamagedBackupException _) {
            // The damaged file may hold one.
            return true;
        }
    }

    private static void throwIfAnyFailed(TransferBatch batch) {
        batch.throwIfAnyFailed("run the command again to retry them, if need be with another --snapshot");
    }

    private List<Snapshot.Pool> findPools(Set<RepositoryName> names) throws IOException {
        Set<RepositoryName> missingNames = new HashSet<>(names);
        List<Snapshot.Pool> pools = new ArrayList<>();
        for (Snapshot.Pool pool : snapshot.listPools()) {
            try {
                List<PoolManifest.Member> members =
                        PoolManifest.read(files, pool.manifest()).members();
                if (missingNames.removeAll(
                        members.stream().map(PoolManifest.Member::getName).collect(Collectors.toSet()))) {
                    pools.add(pool);
                }
            } catch (DamagedBackupException e) {
                System.err.println("warning: " + e.getMessage());
            }
        }
        if (!missingNames.isEmpty()) {
            throw new CommandException("nothing was restored: " + missingNames
                    + " cannot be found in this snapshot; try another --snapshot");
        }
        return pools;
    }

    private TransferBatch restorePools(
            List<Snapshot.Pool> pools,
            int repositoryCount,
            Predicate<RepositoryName> isSelected,
            Consumer<String> onPoolRestored)
            throws IOException, InterruptedException {
        RefLayers refLayers = new RefLayers(files);
        // A large pool starts with one long push, beside which the small pools can run.
        List<Snapshot.Pool> largestFirst = pools.stream()
                .sorted(Comparator.comparingInt(Snapshot.Pool::repositoryCount).reversed())
                .toList();
        try (TransferBatch batch = new TransferBatch(repositoryCount)) {
            PoolImporter importer = PoolImporter.open(api, ConflictPolicy.SKIP, jobs, batch);
            jobs.forEach(largestFirst, pool -> {
                try (ScratchRepository scratch = new ScratchRepository(files, scratchDirectory)) {
                    PoolManifest manifest = PoolManifest.read(files, pool.manifest());
                    List<SourceRepository> members = manifest.members().stream()
                            .map(member -> new SourceRepository(
                                    member.getName(),
                                    "a backup of " + member.getId(),
                                    member.getId(),
                                    () -> new SourceRepository.Content(
                                            scratch.loadPacks(manifest),
                                            refLayers.readRefs(member.refs()),
                                            selectSettings(member))))
                            .toList();
                    if (importer.importPool(new SourcePool(pool.id(), pool.id(), members), isSelected)) {
                        onPoolRestored.accept(pool.id());
                    }
                } catch (DamagedBackupException e) {
                    batch.reportFailure("pool " + pool.id(), pool.repositoryCount(), e);
                }
            });
            return batch;
        }
    }

    private JsonNode selectSettings(PoolManifest.Member member) {
        return keepsPublic
                ? member.repository()
                : member.repository().<ObjectNode>deepCopy().put("public", false);
    }

    /** Returns nothing if {@code file} is damaged, which must not fail any repository. */
    private Optional<JsonNode> readClusterFile(DataFile file) throws IOException {
        try {
            return Optional.of(files.readJson(file));
        } catch (DamagedBackupException e) {
            System.err.println("warning: " + e.getMessage());
            return Optional.empty();
        }
    }

    /** Returns false if the file is damaged. A record that the cluster has is newer than the snapshot's, and stays. */
    private boolean restoreTransferRecords(Predicate<String> isKeySelected) throws IOException, InterruptedException {
        if (snapshot.transferRecords().isEmpty()) {
            return true;
        }
        Optional<JsonNode> records = readClusterFile(snapshot.transferRecords().get());
        List<Map.Entry<String, JsonNode>> entries = records.stream()
                .flatMap(JsonNode::propertyStream)
                .filter(entry -> isKeySelected.test(entry.getKey()))
                .toList();
        jobs.forEach(entries, entry -> jobs.runJob(entry, this::addTransferRecord));
        return records.isPresent();
    }

    private void addTransferRecord(Map.Entry<String, JsonNode> entry) throws IOException, InterruptedException {
        TransferRecord<JsonNode> record = TransferRecord.read(api, entry.getKey(), JsonNode.class);
        if (record.findValue().isEmpty()) {
            record.writeValue(entry.getValue());
        }
    }

    /** Returns false if the file is damaged. */
    private boolean restoreSshKeys() throws IOException, InterruptedException {
        JsonNode keys = readClusterFile(snapshot.sshKeys()).orElse(null);
        if (keys == null) {
            return false;
        }
        AtomicInteger restoredCount = new AtomicInteger();
        jobs.forEach(keys.valueStream().toList(), key -> {
            if (jobs.runJob(() -> api.addSshKey(key))) {
                restoredCount.incrementAndGet();
            }
        });
        System.out.println("restored " + restoredCount + " SSH keys, and skipped " + (keys.size() - restoredCount.get())
                + " that are live");
        return true;
    }
}
