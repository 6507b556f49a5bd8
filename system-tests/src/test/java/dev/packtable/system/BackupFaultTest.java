package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.UnknownOutcomeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchService;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** Backups beside kills, corruption and a changing cluster. */
class BackupFaultTest extends BackupTestBase {
    private final List<Process> processes = new ArrayList<>();

    @AfterEach
    void killProcesses() {
        processes.forEach(Process::destroyForcibly);
    }

    @Test
    void reportsEveryMissingTruncatedOrCorruptFile() throws Exception {
        List<RepositoryState> expected = readState(cluster);
        createSnapshot();

        assertThat(listFiles("")).hasSize(9);
        for (Path file : listFiles("")) {
            byte[] content = Files.readAllBytes(file);
            Files.delete(file);
            executeBackup("verify", "--checksums-only").expectFailure();
            Files.write(file, Arrays.copyOf(content, content.length - 1));
            executeBackup("verify", "--checksums-only").expectFailure();
            flipBit(Files.write(file, content));
            Execution verification = executeBackup("verify");
            assertThat(verification.expectFailure() + verification.output()).contains(file.toString());
            try (InMemoryCluster target = new InMemoryCluster(directory)) {
                target.execute("backup", "restore", outputDirectory).expectFailure();
                assertThat(readState(target)).isSubsetOf(expected);
            }
            Files.write(file, content);
        }
        executeBackup("verify").expectSuccess();
    }

    @Test
    void verifyFindsPackThatLacksHistory() throws Exception {
        createSnapshot();
        forcePush("c/tool", createCommit(createBlob("next"), history.getLast()));
        // The front end sends a well-formed pack for other wants.
        cluster.changeArguments("planPoolPack", arguments -> arguments[0] = List.of());
        String id = createSnapshot();

        executeBackup("verify", "--checksums-only").expectSuccess();
        assertThat(executeBackup("verify").output())
                .contains(listSnapshotIds().getFirst() + ": intact", id + ": damaged");
    }

    @Test
    void buildsOnNoMissingFileAndPrunesNothingBesideDamage() throws Exception {
        createSnapshot();
        Files.delete(listFiles(".pack").getFirst());
        assertRestores(createSnapshot(), readState(cluster));

        flipBit(listFiles(".pack").getFirst());
        List<Path> files = listFiles("");
        assertThat(executeBackup("prune", "--keep=1").expectFailure()).contains("damaged");
        assertThat(listFiles("")).isEqualTo(files);

        String id = createSnapshot("--full");
        executeBackup("prune", "--keep=1").expectSuccess();
        assertRestores(id, readState(cluster));
    }

    @Test
    void survivesForcePushAndGarbageCollectionBetweenRefsAndPack() throws Exception {
        List<RepositoryState> firstState = readState(cluster);
        String firstId = createSnapshot();
        forcePush("b/app", createCommit(createBlob("removed"), sharedCommit));
        cluster.runBefore("planPoolPack", () -> {
            forcePush("b/app", createCommit(createBlob("final"), sharedCommit));
            cluster.getFrontend()
                    .runMaintenance(new RepositoryName("b/app"), MaintenanceTask.GC, MaintenanceTask.COMPACT);
        });

        assertRestores(createSnapshot(), readState(cluster));
        assertRestores(firstId, firstState);
    }

    @Test
    void keepsRepositoryThatIsDetachedBeforeItIsRead() throws Exception {
        createSnapshot();
        forcePush("b/app", sharedCommit);
        cluster.runBefore("findMember", this::detachFork);

        assertRestores(createSnapshot(), readState(cluster));
    }

    @Test
    void storesOnceWhatIsDetachedAfterItWasRead() throws Exception {
        cluster.runBefore("planPoolPack", () -> {
            detachFork();
            cluster.getApi().createRepository(new RepositoryName("d/app"), new RepositoryName("b/app"));
        });

        assertRestores(createSnapshot("--jobs=1"), readState(cluster));
    }

    @Test
    void keepsRepositoriesThatSwapNamesDuringTheBackup() throws Exception {
        cluster.runBefore("planPoolPack", () -> {
            cluster.updateRepository("b/app", Map.of("name", "b/temporary"));
            cluster.updateRepository("c/tool", Map.of("name", "b/app"));
            cluster.updateRepository("b/temporary", Map.of("name", "c/tool"));
        });

        assertRestores(createSnapshot("--jobs=1"), readState(cluster));
    }

    @Test
    void unreadablePoolPreventsSnapshotUnlessItIsSkipped() throws Exception {
        cluster.runBefore("planPoolPack", () -> {
            throw new IllegalStateException("injected failure of a pool");
        });

        assertThat(cluster.execute("backup", "create", outputDirectory).expectFailure())
                .contains("no snapshot was added");
        assertThat(listSnapshotIds()).isEmpty();

        createSnapshot("--skip-pool", cluster.getPoolId("c/tool"));
        assertThat(otherCluster.execute("backup", "restore", outputDirectory).expectFailure())
                .contains("skipped them");
        assertThat(readState(otherCluster)).isEqualTo(readState(cluster).subList(0, 2));
    }

    @Test
    void pruneWaitsForCreateWhichResumesAfterKill() throws Exception {
        createSnapshot();
        List<RepositoryState> keptState = readState(cluster);
        String keptId = createSnapshot();
        forcePush("b/app", createCommit(createBlob("next"), sharedCommit));
        forcePush("c/tool", createCommit(createBlob("next"), history.getLast()));
        CompletableFuture<Void> isAtSecondPool = new CompletableFuture<>();
        CompletableFuture<Void> isKilled = new CompletableFuture<>();
        cluster.runBefore(
                "planPoolPack", () -> cluster.runBefore("planPoolPack", createPause(isAtSecondPool, isKilled)));
        Process create = startProcess(cluster.addEndpointOptions("backup", "create", outputDirectory, "--jobs=1"));
        isAtSecondPool.get();
        Process prune = startProcess("backup", "prune", outputDirectory, "--keep=1");

        assertThat(prune.errorReader().readLine()).startsWith("waiting for another command");
        create.destroyForcibly().waitFor();
        isKilled.complete(null);

        assertThat(prune.waitFor()).isZero();
        assertThat(listSnapshotIds()).containsExactly(keptId);
        assertThat(cluster.run("backup", "create", outputDirectory))
                .containsOnlyOnce("unchanged")
                .containsOnlyOnce("copied");
        assertRestores(keptId, keptState);
        assertRestores(listSnapshotIds().getLast(), readState(cluster));
    }

    @Test
    void everyListedSnapshotSurvivesKilledPrune() throws Exception {
        for (int index = 0; index < 4; index++) {
            forcePush("b/app", createCommit(createBlob("version " + index), sharedCommit));
            createSnapshot("--full");
        }
        // Unreferenced files make the deletion last until the signal arrives.
        Path garbageDirectory = Files.createDirectories(outputDirectory.resolve("data/00"));
        for (int index = 0; index < 5_000; index++) {
            Files.createFile(garbageDirectory.resolve("%064x-0.gz".formatted(index)));
        }
        try (WatchService watcher = directory.getFileSystem().newWatchService()) {
            garbageDirectory.register(watcher, StandardWatchEventKinds.ENTRY_DELETE);
            Process prune = startProcess("backup", "prune", outputDirectory, "--keep=2");
            watcher.take();
            prune.destroyForcibly().waitFor();
        }

        assertThat(listSnapshotIds()).hasSize(2);
        executeBackup("verify").expectSuccess();
        executeBackup("prune", "--keep=1").expectSuccess();
        assertThat(listFiles("")).hasSize(9);
        assertRestores(listSnapshotIds().getLast(), readState(cluster));
    }

    @Test
    void restoreResumesAfterKill() throws Exception {
        createSnapshot();
        CompletableFuture<Void> isForkStaged = new CompletableFuture<>();
        CompletableFuture<Void> isKilled = new CompletableFuture<>();
        otherCluster.runBefore("clearRefLog", createPause(isForkStaged, isKilled));
        Process restore = startProcess(
                otherCluster.addEndpointOptions("backup", "restore", outputDirectory, "--scratch-dir", directory));
        isForkStaged.get();
        restore.destroyForcibly().waitFor();
        isKilled.complete(null);
        assertThat(otherCluster.listNames()).doesNotContain("b/app");

        otherCluster.run("backup", "restore", outputDirectory);

        assertThat(readState(otherCluster)).isEqualTo(readState(cluster));
    }

    @Test
    void restoreKeepsPoolTogetherAfterRenameWithUnknownOutcome() throws Exception {
        cluster.getApi().deleteRepositoryIfExists(new RepositoryName("c/tool"));
        createSnapshot();
        otherCluster.runBefore(
                "updateSettings",
                () -> otherCluster.runBefore("getPoolStatistics", () -> {
                    throw new UnknownOutcomeException("injected failure after the rename", new IOException());
                }));

        otherCluster.run("backup", "restore", outputDirectory);

        assertThat(readState(otherCluster)).isEqualTo(readState(cluster));
    }

    @Test
    void pruneKeepsLastCopyOfSkippedPool() throws Exception {
        createSnapshot();
        String completeId = createSnapshot();
        createSnapshot("--skip-pool", cluster.getPoolId("c/tool"));
        String partialId = createSnapshot("--skip-pool", cluster.getPoolId("c/tool"));

        executeBackup("prune", "--keep=1").expectSuccess();
        assertThat(listSnapshotIds()).containsExactly(completeId, partialId);
        assertRestores(completeId, readState(cluster));

        String newestId = createSnapshot();
        executeBackup("prune", "--keep=1").expectSuccess();
        assertThat(listSnapshotIds()).containsExactly(newestId);
    }

    @Test
    void pruneKeepsLastCopyOfRepositoryThatMovedIntoSkippedPool() throws Exception {
        createSnapshot();
        String completeId = createSnapshot();
        detachFork();
        createSnapshot("--skip-pool", cluster.getPoolId("b/app"));
        String partialId = createSnapshot("--skip-pool", cluster.getPoolId("b/app"));

        executeBackup("prune", "--keep=1").expectSuccess();

        assertThat(listSnapshotIds()).containsExactly(completeId, partialId);
        otherCluster.run("backup", "restore", outputDirectory, "--snapshot", completeId, "b/app");
        fork.assertMirroredBy(otherCluster.getGitUrl("b/app"));
    }

    private void detachFork() throws IOException, InterruptedException {
        cluster.getFrontend().runMaintenance(new RepositoryName("b/app"), MaintenanceTask.DETACH);
    }

    private Process startProcess(Object... arguments) throws IOException {
        processes.add(Packtable.createProcess(arguments)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start());
        return processes.getLast();
    }

    private static Executable createPause(CompletableFuture<Void> isPaused, CompletableFuture<Void> isResumed) {
        return () -> {
            isPaused.complete(null);
            isResumed.get();
        };
    }

    private static void flipBit(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);
    }
}
