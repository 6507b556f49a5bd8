package dev.packtable.cluster.node;

import dev.packtable.cluster.metadata.MetadataLimits;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.Software;
import dev.packtable.cluster.rpc.Transport;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.cluster.storage.SequencedStore;
import dev.packtable.cluster.storage.ValueFiles;
import dev.packtable.cluster.storage.Watermark;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Everything that a {@link Node} takes from outside.
 *
 * @param workers runs tasks that may block on the disk
 * @param readers runs small requests that may block on the disk
 * @param stateThreads runs the state machines of the metadata tablets, which may block on the disk
 * @param clock the wall clock, which the node only reports
 * @param random used on the scheduler's thread only
 * @param failureListener told when the node cannot continue and must be started again from its disk
 */
public record NodeContext(
        Settings settings,
        Scheduler scheduler,
        Executor workers,
        Executor readers,
        Executor stateThreads,
        Transport transport,
        Disk disk,
        InstantSource clock,
        RandomGenerator random,
        MeterRegistry meters,
        Consumer<Throwable> failureListener) {
    /** {@code requestBudgetBytes} bounds the serialized size of the content requests in progress. */
    public record Settings(
            NodeRecord self,
            Software software,
            TabletMap initialMap,
            Duration deadNodeTimeout,
            long minFreeDiskBytes,
            long tabletSplitBytes,
            long requestBudgetBytes,
            MetadataLimits metadataLimits) {}

    /** The stores are separate so that corrupt content never costs a Raft vote. {@code freeBytes} must not block. */
    public record Disk(
            SequencedStore raftStore,
            SequencedStore contentStore,
            List<Watermark> groupWatermarks,
            ValueFiles valueFiles,
            LongSupplier freeBytes) {}

    String getNodeId() {
        return settings.self().getId();
    }

    long getUsableDiskBytes() {
        return disk.freeBytes().getAsLong() - settings.minFreeDiskBytes();
    }

    /** Half of the minimum free space is reserved for writes that free space. The Raft logs need the other half. */
    boolean isReservedSpaceFull() {
        return disk.freeBytes().getAsLong() < settings.minFreeDiskBytes() / 2;
    }

    /** The missed writes of a restarted node may use half of that reserved space, which leaves the rest for GC. */
    boolean isBacklogSpaceFull() {
        return getUsableDiskBytes() < -settings.minFreeDiskBytes() / 4;
    }

    boolean isDiskFull() {
        return getUsableDiskBytes() < 0;
    }
}
