package dev.packtable.cli.backup;

import dev.packtable.cli.backup.BackupDirectory.Access;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.EndpointOptions;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.TextTable;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.cli.transfer.TransferOptions;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code packtable backup}. */
@Command(name = "backup", description = "Back up a cluster incrementally, and restore it.")
public final class BackupCommand {
    private static final String DIRECTORY = "BACKUP_DIR";

    @Command(name = "create", description = "Add a snapshot, and print its ID last. Run it again to resume.")
    void createSnapshot(
            @Parameters(paramLabel = DIRECTORY) Path root,
            @Option(names = "--full", description = "Copy everything again instead of building on earlier snapshots.")
                    boolean isFull,
            @Option(
                            names = "--skip-pool",
                            paramLabel = "POOL_ID",
                            description = "Leave out a pool that cannot be read. Can be repeated.")
                    @Nullable
                    Set<String> skippedPoolIds,
            @Mixin TransferOptions transferOptions,
            @Mixin EndpointOptions endpointOptions)
            throws IOException, InterruptedException {
        Jobs jobs = transferOptions.createJobs();
        ApiClient api = new ApiClient(endpointOptions.resolveEndpoint());
        try (BackupDirectory directory = BackupDirectory.open(root, Access.CREATE)) {
            System.out.println(new SnapshotCreator(
                            directory, api, jobs, isFull, Objects.requireNonNullElse(skippedPoolIds, Set.of()))
                    .createSnapshot());
        }
    }

    @Command(name = "list", description = "List the snapshots, oldest first.")
    int listSnapshots(@Parameters(paramLabel = DIRECTORY) Path root) throws IOException {
        try (BackupDirectory directory = BackupDirectory.open(root, Access.READ)) {
            List<String> ids = directory.listSnapshotIds();
            List<List<String>> rows = new ArrayList<>();
            for (String id : ids) {
                try {
                    Snapshot snapshot = directory.readSnapshot(id);
                    rows.add(List.of(
                            id,
                            snapshot.time().toString(),
                            Integer.toString(snapshot.getRepositoryCount()),
                            Integer.toString(snapshot.listPools().size()),
                            snapshot.clusterId()));
                } catch (DamagedBackupException e) {
                    System.err.println("packtable: " + e.getMessage());
                }
            }
            TextTable.print(List.of("snapshot", "time", "repositories", "pools", "cluster"), rows);
            return rows.size() == ids.size() ? 0 : 1;
        }
    }

    @Command(
            name = "verify",
            description = "Check every file, every object and the history of every ref. Needs no cluster.")
    void verifySnapshots(
            @Parameters(paramLabel = DIRECTORY) Path root,
            @Option(names = "--snapshot", paramLabel = "ID", description = "Default: all snapshots.") @Nullable
                    String id,
            @Option(names = "--checksums-only", description = "Check only the SHA-256 of each file.")
                    boolean isChecksumsOnly,
            @Mixin ScratchOptions scratchOptions,
            @Mixin TransferOptions transferOptions)
            throws IOException, InterruptedException {
        try (BackupDirectory directory = BackupDirectory.open(root, Access.READ)) {
            new BackupVerifier(
                            directory,
                            transferOptions.createJobs(),
                            isChecksumsOnly ? null : scratchOptions.createScratchDirectory())
                    .verifySnapshots(id == null ? directory.listSnapshotIdsOrThrow() : List.of(id));
        }
    }

    @Command(name = "prune", description = "Delete old snapshots, and the files that only they need.")
    void pruneSnapshots(
            @Parameters(paramLabel = DIRECTORY) Path root,
            @Option(names = "--keep", required = true, paramLabel = "N", description = "Keep the newest N snapshots.")
                    int keepCount,
            @Option(
                            names = "--forget-cluster",
                            paramLabel = "CLUSTER",
                            description = "Allow the deletion of this cluster's last snapshot. Can be repeated.")
                    @Nullable
                    Set<String> forgottenClusterIds,
            @Mixin TransferOptions transferOptions)
            throws IOException, InterruptedException {
        if (keepCount < 1) {
            throw new CommandException("--keep must be at least 1, not " + keepCount);
        }
        try (BackupDirectory directory = BackupDirectory.open(root, Access.PRUNE)) {
            System.out.println(new BackupPruner(directory, transferOptions.createJobs())
                    .pruneSnapshots(keepCount, Objects.requireNonNullElse(forgottenClusterIds, Set.of())));
        }
    }

    @Command(
            name = "restore",
            description = {
                "Restore all repositories and SSH keys, or only the named repositories.",
                "It skips a repository whose ID is live. Run it again to resume."
            })
    void restoreSnapshot(
            @Parameters(index = "0", paramLabel = DIRECTORY) Path root,
            @Parameters(index = "1..*", arity = "0..*", paramLabel = "OWNER/NAME") @Nullable Set<RepositoryName> names,
            @Option(names = "--snapshot", paramLabel = "ID", description = "Default: the newest snapshot.") @Nullable
                    String id,
            @Option(
                            names = "--keep-public",
                            description = "Let a named repository be public if it was. Otherwise it is private.")
                    boolean keepsPublic,
            @Option(
                            names = "--allow-live-cluster",
                            description =
                                    "Restore everything into a cluster that is in use, with what it has deleted or revoked since.")
                    boolean allowsLiveCluster,
            @Mixin ScratchOptions scratchOptions,
            @Mixin TransferOptions transferOptions,
            @Mixin EndpointOptions endpointOptions)
            throws IOException, InterruptedException {
        try (BackupDirectory directory = BackupDirectory.open(root, Access.READ)) {
            Snapshot snapshot = directory.readSnapshot(
                    id == null ? directory.listSnapshotIdsOrThrow().getLast() : id);
            if (id == null && names == null) {
                requireUnambiguous(directory, snapshot);
            }
            SnapshotRestorer restorer = new SnapshotRestorer(
                    snapshot,
                    directory.getDataFiles(),
                    new ApiClient(endpointOptions.resolveEndpoint()),
                    transferOptions.createJobs(),
                    scratchOptions.createScratchDirectory(),
                    names == null || keepsPublic);
            if (names == null) {
                restorer.restoreCluster(allowsLiveCluster);
            } else {
                restorer.restoreRepositories(names);
            }
        }
    }

    /** A schedule can have made a snapshot of the replacement cluster the {@code newest}. */
    private static void requireUnambiguous(BackupDirectory directory, Snapshot newest) throws IOException {
        for (String id : directory.listSnapshotIds().reversed()) {
            try {
                Snapshot other = directory.readSnapshot(id);
                if (other.getRepositoryCount() > newest.getRepositoryCount()
                        && (newest.getRepositoryCount() == 0
                                || !other.clusterId().equals(newest.clusterId()))) {
                    throw new CommandException(
                            "nothing was restored: the newest snapshot has " + newest.getRepositoryCount()
                                    + " repositories, but " + id + " of cluster " + other.clusterId() + " has "
                                    + other.getRepositoryCount() + "; choose one with --snapshot");
                }
            } catch (DamagedBackupException e) {
                System.err.println("warning: " + e.getMessage());
            }
        }
    }
}
