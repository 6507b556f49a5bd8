package dev.packtable.cluster.simulation;

import dev.packtable.cluster.node.Node;
import dev.packtable.cluster.node.NodeContext;
import dev.packtable.cluster.node.RequestDispatcher;
import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.NodeReport;
import dev.packtable.cluster.proto.ReplicaReport;
import dev.packtable.cluster.proto.Software;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.StorageException;
import dev.packtable.cluster.storage.ValueFiles;
import dev.packtable.table.Cell;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A machine that runs the real {@link Node} on a simulated scheduler, network and disk. */
final class SimulatedNode {
    static final long START_EPOCH_MILLIS = 1_700_000_000_000L;
    static final Duration DEAD_NODE_TIMEOUT = Duration.ofSeconds(8);
    static final long REQUEST_BUDGET_BYTES = 4 << 20;
    static final long DISK_BYTES = 1L << 40;
    static final long MIN_FREE_DISK_BYTES = 1 << 20;
    private static final byte[] CHECKPOINTS_START = {5};
    private static final byte[] CHECKPOINTS_END = {7};

    NodeRecord record;
    final String id;
    final SimulatedStore raftStore;
    final SimulatedStore contentStore;
    long freeDiskBytes = DISK_BYTES;
    long clockOffsetMillis = START_EPOCH_MILLIS;

    /** The typical time until a state machine gets a thread and has read the disk. */
    long stateThreadDelayNanos = 50_000;

    /** The typical time until a worker takes a task. Unless it is 0, the tasks run out of order. */
    long workerDelayNanos;

    Software software = ClusterVersions.THIS_BUILD;
    SimulatedProcess process;
    private final SimulatedCluster cluster;
    private final Runnable emptyDiskImage;
    private final Runnable newMachineImage;
    private Node node;

    SimulatedNode(SimulatedCluster cluster, int index) {
        this(cluster, index, "zone-" + index % 3);
    }

    SimulatedNode(SimulatedCluster cluster, int index, String zone) {
        this.cluster = cluster;
        id = "node-" + index;
        record = NodeRecord.newBuilder()
                .setId(id)
                .setZone(zone)
                .setHost(id)
                .setPort(1)
                .build();
        raftStore = new SimulatedStore(cluster.simulation, /* keepsFormerWatermark= */ true);
        contentStore = new SimulatedStore(cluster.simulation, /* keepsFormerWatermark= */ false);
        emptyDiskImage = takeImage(false);
        newMachineImage = takeImage(true);
    }

    boolean isRunning() {
        return process != null && !process.isKilled();
    }

    void start() {
        if (isRunning()) {
            return;
        }
        SimulatedProcess started = new SimulatedProcess(cluster.simulation);
        process = started;
        node = new Node(new NodeContext(
                new NodeContext.Settings(
                        record,
                        software,
                        cluster.initialMap,
                        DEAD_NODE_TIMEOUT,
                        MIN_FREE_DISK_BYTES,
                        cluster.tabletSplitBytes,
                        REQUEST_BUDGET_BYTES,
                        cluster.metadataLimits),
                process,
                task -> runOnWorker(started, task),
                process,
                task -> started.schedule(
                        Duration.ofNanos(cluster.simulation.drawLatency(stateThreadDelayNanos, 0)), task),
                cluster.network.createTransport(id),
                new NodeContext.Disk(
                        raftStore.open(id, process),
                        contentStore.open(id, process),
                        raftStore.getGroupWatermarks(),
                        createUnusedValueFiles(),
                        () -> freeDiskBytes),
                () -> Instant.ofEpochMilli(clockOffsetMillis).plusNanos(cluster.simulation.getNanoTime()),
                cluster.simulation.random.split(),
                cluster.meters,
                failure -> handleFailure(started, failure)));
        cluster.network.listen(record, process, new RequestDispatcher(node));
        node.start();
    }

    private void runOnWorker(SimulatedProcess owner, Runnable task) {
        if (workerDelayNanos == 0) {
            owner.execute(task);
        } else {
            owner.schedule(Duration.ofNanos(cluster.simulation.random.nextLong(2 * workerDelayNanos)), task);
        }
    }

    /** Simulated cells are small and so stay in the store. Any append would fail, since the path cannot be a directory. */
    private static ValueFiles createUnusedValueFiles() {
        try {
            return new ValueFiles(Path.of("pom.xml", "values"), _ -> {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A node boots again when it learns that it has lost writes. Any other failure is a bug. */
    private void handleFailure(SimulatedProcess failed, Throwable failure) {
        failed.schedule(Duration.ofMillis(cluster.simulation.random.nextInt(500)), () -> {
            if (!(failure instanceof StorageException)) {
                throw new AssertionError("NoNodeFailure: " + id, failure);
            }
            kill();
            start();
        });
    }

    void kill() {
        process.kill();
    }

    /** Returns an action that kills the node and restores its present data, or the whole machine with its watermarks. */
    Runnable takeImage(boolean wholeMachine) {
        List<Runnable> steps =
                List.of(this::kill, raftStore.takeImage(wholeMachine), contentStore.takeImage(wholeMachine));
        return () -> steps.forEach(Runnable::run);
    }

    void emptyDisk() {
        emptyDiskImage.run();
    }

    void replaceMachine() {
        newMachineImage.run();
    }

    /** Leaves the stopped node with what release 0.3.0 reads of its Raft store, unless that release would refuse the store. */
    void dropCheckpointsUnlessFinalized() {
        replaceCheckpointsUnlessFinalized(Map.of());
    }

    /** Returns the entries of the Raft store that release 0.3.0 neither reads nor updates. */
    Map<byte[], byte[]> copyCheckpoints() {
        return new TreeMap<>(raftStore.entries.subMap(CHECKPOINTS_START, CHECKPOINTS_END));
    }

    /** Leaves the stopped node as if release 0.3.0 had run since {@link #copyCheckpoints} returned {@code checkpoints}. */
    void replaceCheckpointsUnlessFinalized(Map<byte[], byte[]> checkpoints) {
        byte[] sequenceRecord = raftStore.get(new byte[2]);
        if (sequenceRecord != null && ByteBuffer.wrap(sequenceRecord).getInt() == 2) {
            Batch batch = new Batch().deleteRange(CHECKPOINTS_START, CHECKPOINTS_END);
            checkpoints.forEach(batch::put);
            raftStore.writeAndFlush(batch);
        }
    }

    Node getNode() {
        return node;
    }

    NodeReport getReport() {
        return isRunning() ? node.getLastReport() : NodeReport.getDefaultInstance();
    }

    boolean isCaughtUp() {
        return getReport().getReady() && getReport().getReplicasList().stream().allMatch(ReplicaReport::getCaughtUp);
    }

    static byte[] encodeKey(Cell cell) {
        return ContentKeys.encode(ContentKeys.getTableId(SimulatedClient.TABLE_NAME), cell.key())
                .toByteArray();
    }

    boolean hasCell(Cell cell) {
        return contentStore.get(encodeKey(cell)) != null;
    }

    boolean hasGoodCopy(Cell cell) {
        byte[] stored = contentStore.get(encodeKey(cell));
        int valueSize = cell.value().length;
        return stored != null
                && Arrays.equals(stored, stored.length - valueSize, stored.length, cell.value(), 0, valueSize);
    }

    /** Changes a byte of the stored value. Disk images keep the former value. */
    void corruptCell(Cell cell) {
        byte[] stored = contentStore.get(encodeKey(cell)).clone();
        stored[stored.length - 1]++;
        contentStore.entries.put(encodeKey(cell), stored);
    }

    @Override
    public String toString() {
        return id;
    }
}
