package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.maintenance.TestMaintenance;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Imports a repository up to its last first-parent commits, and pushes those one by one. It prints the sequential round
 * trips and the chunk bytes of requests that each go through a store with empty caches. See docs/performance.md.
 */
class ColdRequestBenchmark {
    private static final String GIT_DIRECTORY = System.getProperty("replay.git.directory");
    private static final int COMMIT_COUNT = Integer.getInteger("replay.commits", 300);
    private static final boolean IS_TRACED = Boolean.getBoolean("replay.trace");
    private static final String BLAMED_PATH = System.getProperty("replay.path");

    /** Each request picks one of this many stores, which keep their caches. With 0, it gets a new store. */
    private static final int FRONTEND_COUNT = Integer.getInteger("replay.frontends", 0);

    /** After each commit, one of this many forks gets a commit of its own. */
    private static final int FORK_COUNT = Integer.getInteger("replay.forks", 0);

    private static final int PUSHES_PER_CLONE = 10;
    private static final int HAVE_COUNT = 16;
    private static final ObjectId UNKNOWN_ID = ObjectId.fromString("1".repeat(40));

    private final Map<String, List<Cost>> costsByRequest = new LinkedHashMap<>();
    private final Map<Integer, Frontend> frontends = new HashMap<>();
    private final Random random = new Random(1);
    private StoreFixture fixture;
    private StoreOptions options;

    private record Frontend(RoundTripCounter counter, RepositoryStore store) {}

    private record Cost(int roundTripCount, int requestCount, long readBytes) {}

    private interface Request {
        void send(Repository repository) throws IOException;
    }

    @Test
    void replayHistory(@TempDir Path directory) throws IOException, InterruptedException {
        fixture = new StoreFixture(directory);
        options = new StoreOptions(
                directory,
                512 << 20,
                1L << 30,
                false,
                Duration.ofHours(1),
                Duration.ofHours(6),
                StoreOptions.DEFAULT_RETENTION_PERIOD);
        List<ObjectId> commits = readLines("rev-list", "--first-parent", "-" + (COMMIT_COUNT + HAVE_COUNT), "HEAD")
                .map(ObjectId::fromString)
                .toList()
                .reversed();
        importHistory(commits.get(HAVE_COUNT - 1));
        List<RepositoryName> forks = IntStream.range(0, FORK_COUNT)
                .mapToObj(i -> new RepositoryName("user" + i + "/fork"))
                .toList();
        forks.forEach(fork -> fixture.store.fork(UPSTREAM, fork));
        for (int i = HAVE_COUNT; i < commits.size(); i++) {
            ObjectId tip = commits.get(i);
            byte[] pack = createPack(tip.name() + "\n^" + commits.get(i - 1).name() + "\n");
            List<RefCommand> commands = List.of(new RefCommand(MAIN, commits.get(i - 1), tip));
            measure(
                    "push",
                    repository -> assertThat(StoreFixture.pushCommands(repository, commands, pack))
                            .containsOnly(UPDATED));
            if (!forks.isEmpty()) {
                fixture.push(
                        forks.get(random.nextInt(FORK_COUNT)),
                        "refs/heads/topic" + i,
                        fixture.history.createCommit(Map.of("file", TestHistory.createText(i))));
            }
            TestMaintenance.compactWhileDue(fixture);
            measure(
                    "poll",
                    repository ->
                            assertThat(repository.listRefs("refs/heads/", "")).isNotEmpty());
            List<ObjectId> haves = commits.subList(i - HAVE_COUNT, i);
            measure("fetch", repository -> fetch(repository, tip, haves));
            measure(
                    "fetch with an unknown have",
                    repository -> fetch(
                            repository,
                            tip,
                            Stream.concat(haves.stream(), Stream.of(UNKNOWN_ID)).toList()));
            if (i % PUSHES_PER_CLONE == 0) {
                measure("fetch of 10 commits", repository -> fetch(repository, tip, haves.subList(0, HAVE_COUNT - 9)));
                List<ObjectId> shallowTip = List.of(commits.get(i - 1));
                measure(
                        "depth-1 fetch",
                        repository -> StoreFixture.writePack(
                                repository,
                                new FetchRequest(
                                        List.of(tip),
                                        shallowTip,
                                        shallowTip,
                                        new Deepen.ByDepth(1, false),
                                        ObjectFilter.NONE,
                                        true,
                                        true,
                                        true)));
                measure(
                        "plan of a depth-1 clone",
                        repository -> repository.planPack(new FetchRequest(
                                List.of(tip),
                                List.of(),
                                List.of(),
                                new Deepen.ByDepth(1, false),
                                ObjectFilter.NONE,
                                true,
                                true,
                                true)));
            }
        }
        if (BLAMED_PATH != null) {
            measure("all versions of a file", repository -> readVersions(repository, commits.getLast()));
        }
        costsByRequest.forEach((name, costs) -> System.out.printf(
                "%-27s n=%-3d round_trips: %-22s requests: %-24s read_kb: %s%n",
                name,
                costs.size(),
                formatPercentiles(costs, Cost::roundTripCount),
                formatPercentiles(costs, Cost::requestCount),
                formatPercentiles(costs, cost -> cost.readBytes() / 1000)));
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.VERIFY).affectedRepositories())
                .isEmpty();
    }

    private void importHistory(ObjectId tip) throws IOException, InterruptedException {
        List<RefCommand> commands = new ArrayList<>(List.of(new RefCommand(MAIN, ObjectId.zeroId(), tip)));
        readLines("for-each-ref", "--merged=" + tip.name(), "--format=%(objectname) %(refname)", "refs/tags")
                .map(line -> line.split(" "))
                .forEach(ref -> commands.add(new RefCommand(ref[1], ObjectId.zeroId(), ObjectId.fromString(ref[0]))));
        byte[] pack = createPack(
                commands.stream().map(command -> command.newId().name() + "\n").collect(Collectors.joining()));
        var request = new PushRequest(
                commands, true, /* isAdmin= */ true, PushPolicy.ALLOW_ALL, "", Set.of(), /* isImport= */ true);
        assertThat(fixture.store.open(UPSTREAM).push(request, new ByteArrayInputStream(pack), ProgressListener.NONE))
                .containsOnly(UPDATED);
    }

    private static void fetch(Repository repository, ObjectId want, List<ObjectId> haves) throws IOException {
        List<ObjectId> common = List.copyOf(repository.findCommon(haves));
        assertThat(repository.hasCommonBase(List.of(want), common)).isTrue();
        StoreFixture.writePack(
                repository,
                new FetchRequest(
                        List.of(want), common, List.of(), new Deepen.None(), ObjectFilter.NONE, true, true, true));
    }

    /** Makes the reads of a blame that follows first parents back to the creation of the file. */
    private static void readVersions(Repository repository, ObjectId tip) throws IOException {
        History history = repository.openHistory(repository);
        history.prefetchVersions(tip, BLAMED_PATH);
        for (ObjectId commit = tip; ; ) {
            History.Change change = history.findLastChange(commit, BLAMED_PATH);
            ObjectId blob = change.version().entry().id();
            repository.findObjects(List.of(blob)).get(blob).openStream().close();
            if (change.parents().isEmpty()
                    || !change.parents().getFirst().entry().isBlob()) {
                return;
            }
            commit = change.parents().getFirst().commitId();
        }
    }

    private void measure(String name, Request request) throws IOException {
        int index = FRONTEND_COUNT == 0 ? 0 : random.nextInt(FRONTEND_COUNT);
        Frontend frontend = frontends.computeIfAbsent(index, _ -> {
            RoundTripCounter newCounter = new RoundTripCounter();
            return new Frontend(newCounter, newCounter.createColdStore(fixture, options));
        });
        RoundTripCounter counter = frontend.counter();
        counter.reset();
        double startBytes = getReadBytes();
        request.send(frontend.store().open(UPSTREAM, /* listsRefs= */ name.equals("poll")));
        if (FRONTEND_COUNT == 0) {
            frontends.remove(index).store().close();
        }
        Cost cost =
                new Cost(counter.getRoundTripCount(), counter.getRequestCount(), (long) (getReadBytes() - startBytes));
        costsByRequest.computeIfAbsent(name, _ -> new ArrayList<>()).add(cost);
        if (IS_TRACED) {
            System.out.println(name + ": " + cost + "\n" + counter.formatCalls());
        }
    }

    private double getReadBytes() {
        return fixture.metrics.counter("packtable.chunk.read.bytes").count();
    }

    private static String formatPercentiles(List<Cost> costs, ToLongFunction<Cost> metric) {
        long[] values = costs.stream().mapToLong(metric).sorted().toArray();
        return "p50=%d p90=%d max=%d"
                .formatted(values[values.length / 2], values[values.length * 9 / 10], values[values.length - 1]);
    }

    private static byte[] createPack(String revisions) throws IOException, InterruptedException {
        return runGit(
                revisions,
                "-c",
                "pack.useBitmaps=false",
                "pack-objects",
                "--quiet",
                "--revs",
                "--stdout",
                "--thin",
                "--delta-base-offset");
    }

    private static Stream<String> readLines(String... arguments) throws IOException, InterruptedException {
        return new String(runGit("", arguments), ISO_8859_1).lines();
    }

    private static byte[] runGit(String input, String... arguments) throws IOException, InterruptedException {
        Process git = new ProcessBuilder(
                        Stream.concat(Stream.of("git", "--git-dir", GIT_DIRECTORY), Stream.of(arguments))
                                .toList())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (var writer = git.outputWriter(ISO_8859_1)) {
            writer.write(input);
        }
        byte[] output = git.getInputStream().readAllBytes();
        assertThat(git.waitFor()).isZero();
        return output;
    }
}
