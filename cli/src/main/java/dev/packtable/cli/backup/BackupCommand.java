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
                            Integer.toString(snapshot.pools().size())));
                } catch (DamagedBackupException e) {
                    System.err.println("packtable: " + e.getMessage());
                }
            }
            TextTable.print(List.of("snapshot", "time", "repositories", "pools"), rows);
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
            @Mixin TransferOptions transferOptions)
            throws IOException, InterruptedException {
        if (keepCount < 1) {
            throw new CommandException("--keep must be at least 1, not " + keepCount);
        }
        try (BackupDirectory directory = BackupDirectory.open(root, Access.PRUNE)) {
            System.out.println(new BackupPruner(directory, transferOptions.createJobs()).pruneSnapshots(keepCount));
        }
    }

    @Command(
            name = "restore",
            description = {
                "Restore all repositories and SSH keys, or only the named repositories.",
                "It skips a repository whose ID or name is live. Run it again to resume."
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
            @Mixin ScratchOptions scratchOptions,
            @Mixin TransferOptions transferOptions,
            @Mixin EndpointOptions endpointOptions)
            throws IOException, InterruptedException {
        try (BackupDirectory directory = BackupDirectory.open(root, Access.READ)) {
            SnapshotRestorer restorer = new SnapshotRestorer(
                    directory.readSnapshot(
                            id == null ? directory.listSnapshotIdsOrThrow().getLast() : id),
                    directory.getDataFiles(),
                    new ApiClient(endpointOptions.resolveEndpoint()),
                    transferOptions.createJobs(),
                    scratchOptions.createScratchDirectory(),
                    names == null || keepsPublic);
            if (names == null) {
                restorer.restoreCluster();
            } else {
                restorer.restoreRepositories(names);
            }
        }
    }
}
