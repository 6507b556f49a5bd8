package dev.packtable.cli.launcher;

import dev.packtable.cli.config.ByteSize;
import dev.packtable.cli.support.CommandException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides one machine among the JVMs of a local cluster. Each node sizes its own caches from its heap. */
record JvmSizing(long storageHeapBytes, long frontendHeapBytes, int processorCount) {
    private static final long MIB = 1 << 20;
    private static final long GIB = 1 << 30;

    /** The rest of the memory is left to the page cache and to clients. */
    private static final int USABLE_MEMORY_PERCENT = 80;

    /** What a JVM needs beside its heap and buffers: classes, compiled code and thread stacks. */
    private static final long JVM_OVERHEAD_BYTES = 80 * MIB;

    private static final long MIN_NODE_BYTES = 180 * MIB;
    private static final long MAX_STORAGE_NODE_BYTES = 2 * GIB + JVM_OVERHEAD_BYTES;
    private static final long MIN_FRONTEND_HEAP_BYTES = 64 * MIB;
    private static final long MAX_FRONTEND_HEAP_BYTES = 6 * GIB;
    private static final long MIN_G1_HEAP_BYTES = GIB;

    /** Thread pools are sized from the processor count, so each node of a large cluster is told of only a few. */
    private static final int MAX_CORE_OVERSUBSCRIPTION = 16;

    static JvmSizing compute(
            Machine machine, int storageNodeCount, int frontendCount, @Nullable Long requestedFrontendHeapBytes) {
        int nodeCount = storageNodeCount + frontendCount;
        long usableBytes = machine.memoryBytes() / 100 * USABLE_MEMORY_PERCENT;
        if (requestedFrontendHeapBytes != null && requestedFrontendHeapBytes < MIN_FRONTEND_HEAP_BYTES) {
            throw new CommandException("--frontend-heap must be at least " + new ByteSize(MIN_FRONTEND_HEAP_BYTES));
        }
        if (usableBytes / nodeCount < MIN_NODE_BYTES) {
            throw new CommandException(
                    "%d nodes need %s of memory, and this machine has %s; it can run at most %d nodes"
                            .formatted(
                                    nodeCount,
                                    new ByteSize(nodeCount * MIN_NODE_BYTES * 100 / USABLE_MEMORY_PERCENT),
                                    new ByteSize(machine.memoryBytes()),
                                    usableBytes / MIN_NODE_BYTES));
        }
        long storageNodeBytes = Math.min(usableBytes / nodeCount, MAX_STORAGE_NODE_BYTES);
        long frontendBytes = (usableBytes - storageNodeCount * storageNodeBytes) / frontendCount;
        // Beside the heap, a front end needs socket buffers, and a storage node needs RocksDB's memory too.
        long frontendHeapBytes = Math.min((frontendBytes - JVM_OVERHEAD_BYTES) / 8 * 7, MAX_FRONTEND_HEAP_BYTES);
        return new JvmSizing(
                (storageNodeBytes - JVM_OVERHEAD_BYTES) / 2,
                requestedFrontendHeapBytes == null ? frontendHeapBytes : requestedFrontendHeapBytes,
                Math.min(
                        machine.coreCount(), Math.max(2, machine.coreCount() * MAX_CORE_OVERSUBSCRIPTION / nodeCount)));
    }

    List<String> listJvmOptions(Role role) {
        long heapBytes = role == Role.STORAGE ? storageHeapBytes : frontendHeapBytes;
        List<String> options = new ArrayList<>(List.of(
                "-Xmx" + heapBytes / MIB + "m",
                "-XX:ActiveProcessorCount=" + processorCount,
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData"));
        if (heapBytes >= MIN_G1_HEAP_BYTES && processorCount > 2) {
            // An array of half a region or more is a humongous allocation, and a chunk must not be one.
            options.addAll(List.of("-Xms" + heapBytes / 2 / MIB + "m", "-XX:G1HeapRegionSize=16m"));
        } else {
            options.addAll(List.of(
                    "-Xms" + Math.min(heapBytes / 2 / MIB, 256) + "m",
                    "-XX:+UseSerialGC",
                    "-XX:TrimNativeHeapInterval=10000"));
        }
        return options;
    }
}
