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
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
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
 * slashes, and phases as {@code SECONDS:PUSHES_PER_SECOND:POLLS_PER_SECOND}. Properties: {@code clients}, {@code port}, and {@code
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
        Arrivals pushes = new Arrivals(seconds, Integer.parseInt(fields[1]), this::push);
        Arrivals polls = new Arrivals(seconds, Integer.parseInt(fields[2]), this::poll);
        Thread pushThread = Thread.ofPlatform().start(pushes::run);
        polls.run();
        pushThread.join();
        List<Duration> cpuAfter = listCpuTimes();
        System.out.printf(
                "%s: pushes %s; polls %s; %.0f calls/s; %d stale; CPU %% of each node %s%n",
                phase,
                pushes.describeResults(),
                polls.describeResults(),
                (meters.counter("packtable.storage.requests").count() - callsBefore) / seconds,
                staleReadCount.get(),
                IntStream.range(0, nodes.size())
                        .mapToObj(index ->
                                cpuAfter.get(index).minus(cpuBefore.get(index)).toMillis() / 10 / seconds)
                        .toList());
    }

    private List<Duration> listCpuTimes() {
        return nodes.stream()
                .map(node -> node.info().totalCpuDuration().orElseThrow())
                .toList();
    }

    /** Starts requests at a fixed rate on random clients, and drops those that find no free slot. */
    private final class Arrivals {
        private final int seconds;
        private final int ratePerSecond;
        private final Consumer<Client> request;
        private final Queue<Long> latencyNanos = new ConcurrentLinkedQueue<>();
        private final AtomicInteger failureCount = new AtomicInteger();

        Arrivals(int seconds, int ratePerSecond, Consumer<Client> request) {
            this.seconds = seconds;
            this.ratePerSecond = ratePerSecond;
            this.request = request;
        }

        void run() {
            long startNanos = System.nanoTime();
            for (long index = 0; index < (long) seconds * ratePerSecond; index++) {
                long dueNanos = startNanos + index * 1_000_000_000L / ratePerSecond;
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                Client client = clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
                if (client.slots().tryAcquire()) {
                    Thread.startVirtualThread(() -> runRequest(client, dueNanos));
                }
            }
            LockSupport.parkNanos(startNanos + seconds * 1_000_000_000L - System.nanoTime());
        }

        private void runRequest(Client client, long dueNanos) {
            try {
                request.accept(client);
                latencyNanos.add(System.nanoTime() - dueNanos);
            } catch (UnavailableException | UnknownOutcomeException _) {
                failureCount.incrementAndGet();
            } finally {
                client.slots().release();
            }
        }

        String describeResults() {
            List<Long> sorted = List.copyOf(latencyNanos).stream().sorted().toList();
            return sorted.isEmpty()
                    ? "0/s"
                    : "%d/s, p50 %.1f ms, p99 %.1f ms, %d failed"
                            .formatted(
                                    sorted.size() / seconds,
                                    sorted.get(sorted.size() / 2) / 1e6,
                                    sorted.get((int) (sorted.size() * 0.99)) / 1e6,
                                    failureCount.get());
        }
    }
}
