package dev.packtable.system;

import static dev.packtable.system.RepositoryShape.nextLogUniform;
import static java.net.http.HttpRequest.BodyPublishers.ofByteArray;
import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Looks for requests that exhaust a front end. Each seed generates a repository, and sends bursts of every request kind at a
 * random concurrency and client speed. {@code -Dmemory.seeds=1..100} runs more seeds.
 */
class MemorySearchTest {
    private static final boolean IS_LONG_RUN = System.getProperty("memory.seeds") != null;
    private static final long HEAP_BYTES = 96 << 20;
    private static final int CONTENT_BYTES = IS_LONG_RUN ? 128 << 20 : 8 << 20;
    private static final Duration BURST_TIME = Duration.ofMillis(IS_LONG_RUN ? 3_000 : 700);
    private static final int MAX_CONCURRENCY = IS_LONG_RUN ? 600 : 60;

    /** Caches, connections and small requests. */
    private static final long MAX_UNRESERVED_BYTES = HEAP_BYTES / 2;

    private static final int REFS_PER_PUSH = 20_000;

    private enum Kind {
        CLONE,
        SHALLOW_CLONE,
        BLOBLESS_CLONE,
        FETCH,
        LIST_REFS,
        PUSH_ADVERTISEMENT,
        PUSH,
        TREE,
        RAW,
        LOG,
        DIFF,
        BLAME,
        ARCHIVE,
        VERIFY,
        COMPACT
    }

    private final List<RepositoryName> members = new ArrayList<>();
    private Random random;
    private RepositoryShape shape;
    private Frontend frontend;
    private ProcessHandle process;
    private String rootId;
    private String tipId;

    static LongStream listSeeds() {
        String[] bounds = System.getProperty("memory.seeds", "1").split("\\.\\.", -1);
        return LongStream.rangeClosed(Long.parseLong(bounds[0]), Long.parseLong(bounds[bounds.length - 1]));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void frontendSurvivesEveryRequestKind(long seed, @TempDir Path directory) throws Exception {
        random = new Random(new SplittableRandom(seed).nextLong());
        shape = RepositoryShape.generate(random, CONTENT_BYTES);
        try (TestCluster cluster = TestCluster.createEmpty()) {
            cluster.start(
                    "--base-port=" + cluster.getBasePort(),
                    "--frontends=1",
                    "--frontend-heap=" + HEAP_BYTES + "B",
                    "--jvm-option=-XX:TieredStopAtLevel=1");
            frontend = cluster.getFrontend(0);
            process = ProcessHandle.of(cluster.getNode("frontend-0").pid()).orElseThrow();
            String step = "the set-up";
            try {
                createMembers(GitClient.initBare(directory, Protocol.V2));
                for (Kind kind : Kind.values()) {
                    int concurrency = nextLogUniform(random, 4, MAX_CONCURRENCY);
                    Duration readDelay = Duration.ofMillis(random.nextBoolean() ? 0 : nextLogUniform(random, 1, 5_000));
                    step = concurrency + " of " + kind + " with " + readDelay + " per read";
                    runBurst(kind, concurrency, readDelay);
                    waitUntilIdle();
                }
            } catch (Exception | AssertionError e) {
                String state = process.isAlive() ? "running" : "exited";
                throw new AssertionError("seed %d, %s, %s; front end %s: %s".formatted(seed, shape, step, state, e), e);
            }
        }
    }

    private void createMembers(GitClient git) throws Exception {
        git.executeWithInput(shape.encodeHistory(random.nextLong()), "fast-import", "--depth=0")
                .expectSuccess();
        rootId = git.run("rev-list", "--max-parents=0", "main");
        tipId = git.run("rev-parse", "main");
        RepositoryName upstream = frontend.createRepository();
        members.add(upstream);
        // A second push stores the newer versions as deltas against the older, and a single push the other way round.
        for (String id : random.nextBoolean() ? List.of(rootId, tipId) : List.of(tipId)) {
            git.run("push", frontend.getGitUrl(upstream), id + ":refs/heads/main");
        }
        // The front end refuses the refs beyond its limit.
        for (int start = 0; start < shape.refCount(); start += REFS_PER_PUSH) {
            Stream<String> names = IntStream.range(start, Math.min(shape.refCount(), start + REFS_PER_PUSH))
                    .mapToObj(i -> "refs/tags/" + i);
            frontend.send(createPush(upstream, names, tipId, new PackBuilder().build()), BodyHandlers.discarding());
        }
        while (members.size() <= shape.forkCount()) {
            members.add(frontend.createFork(upstream));
        }
    }

    /** A fifth of the requests are of other kinds. The clients that have not finished in time disconnect. */
    private void runBurst(Kind kind, int concurrency, Duration readDelay) throws Exception {
        if (random.nextBoolean()) {
            frontend.send(frontend.createRequest("/cache").DELETE(), BodyHandlers.discarding());
        }
        List<HttpRequest> requests = Stream.generate(
                        () -> random.nextInt(5) > 0 ? kind : Kind.values()[random.nextInt(Kind.values().length)])
                .limit(concurrency)
                .map(requestKind -> createRequest(requestKind).build())
                .toList();
        Map<Integer, HttpRequest> requestByStatus = new ConcurrentHashMap<>();
        try (HttpClient client = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build();
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (HttpRequest request : requests) {
                var _ = threads.submit(() -> {
                    HttpResponse<InputStream> response = client.send(request, BodyHandlers.ofInputStream());
                    requestByStatus.put(response.statusCode(), request);
                    try (InputStream body = response.body()) {
                        while (body.readNBytes(64 << 10).length > 0) {
                            Thread.sleep(readDelay);
                        }
                    }
                    return true;
                });
            }
            threads.shutdown();
            try {
                if (!threads.awaitTermination(BURST_TIME.toMillis(), TimeUnit.MILLISECONDS)) {
                    checkLiveHeap();
                }
            } finally {
                client.shutdownNow();
                threads.shutdownNow();
            }
        }
        assertThat(requestByStatus).doesNotContainKeys(400, 401, 404, 415, 500);
    }

    /** The reservations change meanwhile, so it takes the larger of those before and after the collection. */
    private void checkLiveHeap() throws Exception {
        double reservedBytes = readReservedBytes();
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        String histogram = Execution.run(
                        new ProcessBuilder(jcmd, Long.toString(process.pid()), "GC.class_histogram"), new byte[0])
                .expectSuccess();
        long liveBytes = Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
        assertThat(liveBytes - (long) Math.max(reservedBytes, readReservedBytes()))
                .as("unreserved live bytes in%n%.1000s", histogram)
                .isLessThan(MAX_UNRESERVED_BYTES);
    }

    private void waitUntilIdle() {
        await().atMost(Duration.ofMinutes(2)).untilAsserted(() -> {
            assertThat(frontend.readMetric("packtable_requests_active"))
                    .as("requests, with this one")
                    .isEqualTo(1);
            assertThat(readReservedBytes()).as("reserved bytes").isZero();
        });
    }

    private double readReservedBytes() throws IOException, InterruptedException {
        return frontend.readMetric("packtable_memory_reserved_bytes");
    }

    private HttpRequest.Builder createRequest(Kind kind) {
        RepositoryName name = members.get(random.nextInt(members.size()));
        String api = "/api/v1/repositories/" + name + "/-/";
        String path = shape.getPath(random.nextInt(shape.fileCount()));
        String want = "want " + tipId;
        return switch (kind) {
            case CLONE -> createCommand(name, "fetch", want, "ofs-delta", "done");
            case SHALLOW_CLONE -> createCommand(name, "fetch", want, "ofs-delta", "deepen 1", "done");
            case BLOBLESS_CLONE -> createCommand(name, "fetch", want, "filter blob:none", "done");
            case FETCH -> createCommand(name, "fetch", want, "have " + rootId, "thin-pack", "include-tag", "done");
            case LIST_REFS -> createCommand(name, "ls-refs", "peel");
            case PUSH_ADVERTISEMENT -> frontend.createRequest("/" + name + "/info/refs?service=git-receive-pack");
            case PUSH -> {
                String branch = "refs/heads/" + Long.toHexString(random.nextLong());
                RawObject blob = GitObjects.createRandomBlob(nextLogUniform(random, 1, 256 << 10));
                RawObject commit = GitObjects.createCommit(GitObjects.createTree(Map.of(branch, blob)));
                yield createPush(name, Stream.of(branch), commit.getId(), PackBuilder.buildClosure(commit));
            }
            case TREE ->
                frontend.createRequest(api + "tree?last_commit=true&path=" + path.substring(0, path.lastIndexOf('/')));
            case RAW -> frontend.createRequest(api + "raw?path=" + path);
            case LOG -> frontend.createRequest(api + "log?path=" + path);
            case DIFF -> frontend.createRequest(api + "diff?base=" + rootId);
            case BLAME -> frontend.createRequest(api + "blame?path=" + path);
            case ARCHIVE -> frontend.createRequest(api + "archive?format=zip");
            case VERIFY -> frontend.createRequest(api + "maintenance").POST(ofString("{\"tasks\": [\"verify\"]}"));
            case COMPACT ->
                frontend.createRequest(api + "maintenance").POST(ofString("{\"tasks\": [\"gc\", \"compact\"]}"));
        };
    }

    private HttpRequest.Builder createCommand(RepositoryName name, String command, String... arguments) {
        return frontend.createRequest("/" + name + "/git-upload-pack")
                .header("Content-Type", "application/x-git-upload-pack-request")
                .header("Git-Protocol", "version=2")
                .POST(ofString(encodeLines(Stream.of("command=" + command)) + "0001" + encodeLines(Stream.of(arguments))
                        + "0000"));
    }

    private HttpRequest.Builder createPush(RepositoryName name, Stream<String> refNames, String id, byte[] pack) {
        String commands = encodeLines(refNames.map(ref -> "0".repeat(40) + " " + id + " " + ref)) + "0000";
        return frontend.createRequest("/" + name + "/git-receive-pack")
                .header("Content-Type", "application/x-git-receive-pack-request")
                .POST(HttpRequest.BodyPublishers.concat(ofString(commands), ofByteArray(pack)));
    }

    private static String encodeLines(Stream<String> lines) {
        return lines.map(line -> "%04x%s\n".formatted(line.length() + 5, line)).collect(Collectors.joining());
    }
}
