package dev.packtable.cluster;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.storage.Directories;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.WriteResult;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Measures one metadata partition under many clients that read and write it as front ends do a busy repository. It starts 3 storage
 * nodes as processes with mutual TLS, on Linux. Arguments: a directory that does not exist yet, the nodes' 3 CPU lists separated by
 * slashes, and phases as {@code SECONDS:PUSHES_PER_SECOND:POLLS_PER_SECOND}. It prints latencies as p50/p99. Properties: {@code clients}, {@code port}, and {@code
 * nodeOptions} for the nodes' JVMs.
 */
public final class BusyPartitionBenchmark {
    private static final int CLIENT_COUNT = Integer.getInteger("clients", 190);
    private static final int FIRST_PORT = Integer.getInteger("port", 7700);
    private static final int MAX_REQUESTS_PER_CLIENT = 128;
    private static final int REF_COUNT = 20_000;
    private static final ByteString PARTITION = ByteString.copyFromUtf8("pool");
    private static final ByteString RECORD_KEY = ByteString.copyFromUtf8("record");
    private static final ByteString NUMBER_KEY = ByteString.copyFromUtf8("number");
    private static final KeyRange REFS = KeyRange.ofPrefix(ByteString.copyFromUtf8("refs/"));
    private static final KeyRange SEGMENTS = KeyRange.ofPrefix(ByteString.copyFromUtf8("segments/"));

    /** {@code cachedVersion} is that of the client's last read, after which it asks only for changes. */
    private record Client(MetadataTable table, AtomicLong cachedVersion, Semaphore slots) {}

    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final List<Process> nodes = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final AtomicLong acknowledgedVersion = new AtomicLong();
    private final AtomicInteger staleReadCount = new AtomicInteger();

    private final Results pushResults = new Results();
    private final Results pollResults = new Results();

    private BusyPartitionBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        if (Integer.getInteger("node") != null) {
            runNode(directory, Integer.getInteger("node"));
            return;
        }
        X509Bundle authority = TestCertificates.createAuthority();
        TlsConfig tls = TestCertificates.createNetwork(Files.createDirectory(directory), authority, authority)
                .tls();
        Files.move(tls.certificateChain(), directory.resolve("chain.pem"));
        Files.move(tls.privateKey(), directory.resolve("key.pem"));
        Files.move(tls.trustedCertificates(), directory.resolve("trusted.pem"));
        BusyPartitionBenchmark benchmark = new BusyPartitionBenchmark();
        try {
            benchmark.start(directory, arguments[1].split("/", -1));
            for (String phase : List.of(arguments).subList(2, arguments.length)) {
                benchmark.runPhase(phase);
            }
        } finally {
            benchmark.nodes.forEach(node -> node.destroyForcibly().onExit().join());
            Directories.deleteRecursively(directory);
        }
    }

    private static List<Member> listMembers() {
        return IntStream.range(0, 3)
                .mapToObj(index ->
                        new Member("node-" + index, "zone-" + index, new Address("127.0.0.1", FIRST_PORT + index)))
                .toList();
    }

    private static NetworkConfig createNetwork(Path directory) {
        TlsConfig tls = new TlsConfig(
                directory.resolve("chain.pem"), directory.resolve("key.pem"), directory.resolve("trusted.pem"));
        return new NetworkConfig(LocalCluster.PLAIN_NETWORK.clusterSecrets(), tls, Map.of());
    }

    /** Runs until the parent process has closed standard input. */
    private static void runNode(Path directory, int index) throws IOException {
        Member self = listMembers().get(index);
        StorageNodeConfig config = new StorageNodeConfig(
                self,
                self.address(),
                listMembers(),
                directory.resolve("data-" + index),
                directory.resolve("state-" + index),
                1L << 30,
                StorageNodeConfig.DEFAULT_DEAD_NODE_TIMEOUT,
                0,
                StorageNodeConfig.DEFAULT_TABLET_SPLIT_BYTES,
                createNetwork(directory));
        try (StorageNode _ = StorageNode.start(config, new SimpleMeterRegistry())) {
            System.in.readAllBytes();
        }
    }

    private void start(Path directory, String[] cpuLists) throws IOException {
        for (int index = 0; index < cpuLists.length; index++) {
            List<String> command = new ArrayList<>(List.of("taskset", "-c", cpuLists[index]));
            command.add(ProcessHandle.current().info().command().orElseThrow());
            command.addAll(List.of(System.getProperty("nodeOptions", "-Xmx2g").split(" ", -1)));
            command.addAll(List.of("-Dnode=" + index, "-Dport=" + FIRST_PORT));
            command.addAll(List.of("-cp", System.getProperty("java.class.path")));
            command.addAll(List.of(BusyPartitionBenchmark.class.getName(), directory.toString()));
            nodes.add(new ProcessBuilder(command)
                    .inheritIO()
                    .redirectInput(ProcessBuilder.Redirect.PIPE)
                    .start());
        }
        System.out.println("node processes: " + nodes.stream().map(Process::pid).toList());
        for (int index = 0; index < CLIENT_COUNT; index++) {
            TableClientConfig config = new TableClientConfig(
                    "client-" + index,
                    "zone-" + index % 3,
                    listMembers(),
                    index == 0 ? Duration.ofMinutes(1) : TableClientConfig.DEFAULT_REQUEST_TIMEOUT,
                    createNetwork(directory));
            Client client = new Client(
                    TableClient.connect(config, meters).getMetadataTable(),
                    new AtomicLong(),
                    new Semaphore(MAX_REQUESTS_PER_CLIENT));
            clients.add(client);
            poll(client);
        }
        Thread.ofPlatform().daemon().start(this::deleteOldCells);
    }

    /** Stands for the merges of refs and the compactions. */
    private void deleteOldCells() {
        while (true) {
            long version = acknowledgedVersion.get();
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            try {
                clients.getFirst()
                        .table()
                        .write(
                                PARTITION,
                                List.of(),
                                List.of(
                                        new Mutation.Put(RECORD_KEY, ByteString.copyFrom(new byte[600])),
                                        new Mutation.Delete(REFS, version),
                                        new Mutation.Delete(SEGMENTS, version)));
            } catch (UnavailableException | UnknownOutcomeException _) {
                // The next round deletes these cells too.
            }
        }
    }

    private void poll(Client client) {
        long minVersion = acknowledgedVersion.get();
        long cachedVersion = client.cachedVersion().get();
        List<RangeQuery> queries = new ArrayList<>(List.of(
                RangeQuery.ofKey(RECORD_KEY),
                RangeQuery.ofChanges(REFS, cachedVersion),
                RangeQuery.ofChanges(SEGMENTS, cachedVersion)));
        for (String key : List.of("control", "mark", "pause", "pool-pause")) {
            queries.add(RangeQuery.ofKey(ByteString.copyFromUtf8(key)));
        }
        ReadResult result = client.table().read(PARTITION, queries);
        staleReadCount.addAndGet(result.version() < minVersion ? 1 : 0);
        client.cachedVersion().accumulateAndGet(result.version(), Math::max);
    }

    /** A push outside a batch: the advertisement, the command's own read, its object numbers and its commit. */
    private void push(Client client) {
        poll(client);
        poll(client);
        client.table().write(PARTITION, List.of(), List.of(new Mutation.Increment(NUMBER_KEY, 3)));
        ByteString ref = ByteString.copyFromUtf8(
                "refs/heads/writer-" + ThreadLocalRandom.current().nextInt(REF_COUNT));
        ByteString segment = ByteString.copyFromUtf8(
                "segments/" + Long.toHexString(ThreadLocalRandom.current().nextLong()));
        WriteResult result = client.table()
                .write(
                        PARTITION,
                        List.of(new Condition.VersionEquals(segment, 0)),
                        List.of(
                                new Mutation.Put(ref, ByteString.copyFrom(new byte[60])),
                                new Mutation.Put(segment, ByteString.copyFrom(new byte[200]))));
        acknowledgedVersion.accumulateAndGet(((WriteResult.Applied) result).version(), Math::max);
    }

    private void runPhase(String phase) throws InterruptedException {
        String[] fields = phase.split(":", -1);
        int seconds = Integer.parseInt(fields[0]);
        double callsBefore = meters.counter("packtable.storage.requests").count();
        List<Duration> cpuBefore = listCpuTimes();
        long startNanos = System.nanoTime();
        Thread pushThread = Thread.ofPlatform()
                .start(() -> runArrivals(seconds, Integer.parseInt(fields[1]), this::push, pushResults));
        runArrivals(seconds, Integer.parseInt(fields[2]), this::poll, pollResults);
        pushThread.join();
        double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
        List<Duration> cpuAfter = listCpuTimes();
        System.out.printf(
                "%s: pushes %s; polls %s; %.0f calls/s; %d stale; CPU %% of each node %s%n",
                phase,
                pushResults.takeSummary(elapsedSeconds),
                pollResults.takeSummary(elapsedSeconds),
                (meters.counter("packtable.storage.requests").count() - callsBefore) / elapsedSeconds,
                staleReadCount.get(),
                IntStream.range(0, nodes.size())
                        .mapToObj(index -> Math.round(
                                cpuAfter.get(index).minus(cpuBefore.get(index)).toMillis() / 10.0 / elapsedSeconds))
                        .toList());
    }

    private List<Duration> listCpuTimes() {
        return nodes.stream()
                .map(node -> node.info().totalCpuDuration().orElseThrow())
                .toList();
    }

    /** Starts requests at a fixed rate on random clients, and drops those that find no free slot. */
    private void runArrivals(int seconds, int ratePerSecond, Consumer<Client> request, Results results) {
        long startNanos = System.nanoTime();
        for (long index = 0; index < (long) seconds * ratePerSecond; index++) {
            long dueNanos = startNanos + index * 1_000_000_000L / ratePerSecond;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            Client client = clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
            if (client.slots().tryAcquire()) {
                Thread.startVirtualThread(() -> {
                    try {
                        request.accept(client);
                        results.latencyNanos.add(System.nanoTime() - dueNanos);
                    } catch (UnavailableException | UnknownOutcomeException _) {
                        results.failureCount.incrementAndGet();
                    } finally {
                        client.slots().release();
                    }
                });
            }
        }
        LockSupport.parkNanos(startNanos + seconds * 1_000_000_000L - System.nanoTime());
    }

    /** The requests that have ended in the current phase, whenever they began. */
    private static final class Results {
        final BlockingQueue<Long> latencyNanos = new LinkedBlockingQueue<>();
        final AtomicInteger failureCount = new AtomicInteger();

        String takeSummary(double seconds) {
            List<Long> sorted = new ArrayList<>();
            latencyNanos.drainTo(sorted);
            sorted.sort(null);
            return "%.0f/s, %.1f/%.1f ms, %d failed"
                    .formatted(
                            sorted.size() / seconds,
                            sorted.isEmpty() ? 0 : sorted.get(sorted.size() / 2) / 1e6,
                            sorted.isEmpty() ? 0 : sorted.get((int) (sorted.size() * 0.99)) / 1e6,
                            failureCount.getAndSet(0));
        }
    }
}
