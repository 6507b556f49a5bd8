package dev.packtable.store.maintenance;

import static dev.packtable.store.JgitIds.fromJgit;
import static dev.packtable.store.JgitIds.toJgit;
import static dev.packtable.store.MaintenanceTask.VERIFY;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.RoundTripCounter;
import dev.packtable.store.StoreFixture;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.internal.storage.pack.PackWriter;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.storage.file.FileRepositoryBuilder;
import org.eclipse.jgit.storage.pack.PackConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Pushes the last first-parent commits of a real repository one by one to in-memory tables, runs the compactions that
 * become due, and prints the size of a clone. journal/mechanisms-of-the-store.md has the command.
 */
@EnabledIfSystemProperty(named = "replay.git.directory", matches = ".+")
class HistoryReplayBenchmark {
    private static final String GIT_DIRECTORY = System.getProperty("replay.git.directory");
    private static final Client CLIENT = Client.valueOf(System.getProperty("replay.client", "JGIT"));
    private static final int COMMIT_COUNT = Integer.getInteger("replay.commits", 2000);
    private static final int PUSHES_PER_CLONE = 100;
    private static final int PUSHES_PER_COLD_PUSH = 5;

    enum Client {
        JGIT,
        GIT,
        GIT_UNCOMPRESSED
    }

    @Test
    void replayHistory(@TempDir Path directory) throws IOException, InterruptedException {
        StoreFixture fixture = new StoreFixture(directory);
        PoolMaintenance maintenance = TestMaintenance.create(fixture);
        Duration compactionCpu = Duration.ZERO;
        List<Integer> roundTripCounts = new ArrayList<>();
        try (var source = FileRepositoryBuilder.create(new File(GIT_DIRECTORY));
                RevWalk walk = new RevWalk(source)) {
            List<ObjectId> commits = listFirstParents(walk, fromJgit(source.resolve("HEAD")));
            for (int i = 0; i < commits.size(); i++) {
                ObjectId tip = commits.get(i);
                Set<ObjectId> haves = i == 0 ? Set.of() : Set.of(commits.get(i - 1));
                byte[] pack = CLIENT == Client.JGIT ? packWithJgit(walk, tip, haves) : packWithGit(tip, haves);
                if (CLIENT == Client.GIT && i % PUSHES_PER_COLD_PUSH == 1) {
                    RoundTripCounter counter = new RoundTripCounter();
                    try (RepositoryStore store =
                            counter.createColdStore(fixture, StoreFixture.createOptions(directory, false))) {
                        pushPack(store, tip, pack);
                    }
                    roundTripCounts.add(counter.getRoundTripCount());
                } else {
                    pushPack(fixture.store, tip, pack);
                }
                if (maintenance.isCompactionDue(maintenance
                        .services()
                        .readPoolOrThrow(maintenance.poolId())
                        .loader())) {
                    Duration startCpu = getProcessCpu();
                    maintenance.compactWhileDue(() -> {});
                    compactionCpu = compactionCpu.plus(getProcessCpu()).minus(startCpu);
                }
                if ((commits.size() - 1 - i) % PUSHES_PER_CLONE == 0) {
                    printFigures(fixture, tip, compactionCpu);
                }
            }
        }
        System.out.println(
                "cold_push_round_trips=" + roundTripCounts.stream().sorted().toList());
        assertThat(fixture.runMaintenance(UPSTREAM, VERIFY).affectedRepositories())
                .isEmpty();
    }

    private static void pushPack(RepositoryStore store, ObjectId tip, byte[] pack) throws IOException {
        assertThat(StoreFixture.pushPack(store.open(UPSTREAM), MAIN, tip, pack)).isEqualTo(UPDATED);
    }

    private static void printFigures(StoreFixture fixture, ObjectId tip, Duration compactionCpu) throws IOException {
        System.out.printf(
                "%s clone_bytes=%d pushed_bytes=%.0f compacted_bytes=%.0f compaction_cpu_ms=%d%n",
                tip.name(),
                StoreFixture.fetchPack(fixture.store.open(UPSTREAM), List.of(tip), List.of()).length,
                fixture.metrics.counter("packtable.pushed.segment.bytes").count(),
                fixture.metrics
                        .counter("packtable.maintenance.compaction.written.bytes")
                        .count(),
                compactionCpu.toMillis());
    }

    private static List<ObjectId> listFirstParents(RevWalk walk, ObjectId tip) throws IOException {
        RevCommit commit = walk.parseCommit(toJgit(tip));
        List<ObjectId> commits = new ArrayList<>(List.of(fromJgit(commit)));
        while (commits.size() <= COMMIT_COUNT && commit.getParentCount() > 0) {
            commit = walk.parseCommit(commit.getParent(0));
            commits.add(fromJgit(commit));
        }
        return commits.reversed();
    }

    /** By default JGit does not push a thin pack. */
    private static byte[] packWithJgit(RevWalk walk, ObjectId tip, Set<ObjectId> haves) throws IOException {
        try (PackWriter writer =
                new PackWriter(new PackConfig(), walk.getObjectReader().newReader())) {
            writer.setDeltaBaseAsOffset(true);
            writer.preparePack(NullProgressMonitor.INSTANCE, Set.of(toJgit(tip)), toJgit(haves));
            ByteArrayOutputStream pack = new ByteArrayOutputStream();
            writer.writePack(NullProgressMonitor.INSTANCE, NullProgressMonitor.INSTANCE, pack);
            return pack.toByteArray();
        }
    }

    private static byte[] packWithGit(ObjectId tip, Set<ObjectId> haves) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                "git",
                "--git-dir",
                GIT_DIRECTORY,
                "pack-objects",
                "--quiet",
                "--revs",
                "--stdout",
                "--no-reuse-object"));
        command.addAll(
                CLIENT == Client.GIT
                        ? List.of("--thin", "--delta-base-offset")
                        : List.of("--window=0", "--compression=0"));
        Process git = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (var input = git.outputWriter(UTF_8)) {
            input.write(tip.name() + "\n");
            for (ObjectId have : haves) {
                input.write("^" + have.name() + "\n");
            }
        }
        byte[] pack = git.getInputStream().readAllBytes();
        assertThat(git.waitFor()).isZero();
        return pack;
    }

    private static Duration getProcessCpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
