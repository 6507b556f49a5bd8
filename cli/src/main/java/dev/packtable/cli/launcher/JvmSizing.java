package dev.packtable.cli.launcher;

import dev.packtable.cli.config.ByteSize;
import dev.packtable.cli.config.FrontendSettings;
import dev.packtable.cli.support.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Divides one machine among the JVMs of a local cluster. Each node sizes its own caches from its heap. */
record JvmSizing(Jvm storageNode, Jvm frontend, Jvm largeFrontend) {
    private static final long MIB = 1 << 20;
    private static final long GIB = 1 << 30;

    /** The rest of the memory is left to the page cache and to clients. */
    private static final int USABLE_MEMORY_PERCENT = 80;

    /** What a JVM needs beside its heap and buffers: classes, compiled code and thread stacks. */
    private static final long JVM_OVERHEAD_BYTES = 64 * MIB;

    private static final long MIN_NODE_BYTES = 160 * MIB;
    private static final long MAX_STORAGE_NODE_BYTES = 2 * GIB + JVM_OVERHEAD_BYTES;

    /**
     * Overcommits the heap, and the memory budget that derives from it. The few nodes that hold a large pool's metadata
     * or index need more than their share, and the others use less: see journal/process-footprint.md.
     */
    private static final long MIN_STORAGE_HEAP_LIMIT_BYTES = 192 * MIB;

    private static final long MIN_FRONTEND_HEAP_BYTES = 64 * MIB;
    private static final long MAX_FRONTEND_HEAP_BYTES = 6 * GIB;
    private static final long LARGE_FRONTEND_HEAP_BYTES = 2 * GIB;
    private static final long MIN_G1_HEAP_BYTES = GIB;

    /** Thread pools are sized from the processor count, so each node of a large cluster is told of only a few. */
    private static final int MAX_CORE_OVERSUBSCRIPTION = 16;

    /** As in bin/packtable: see journal/compilation.md. */
    private static final List<String> INLINING_OPTIONS =
            List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000", "-XX:MaxInlineLevel=9");

    /** The resources of one process. {@code expectedHeapBytes} is its share, which it may exceed up to the limit. */
    record Jvm(long expectedHeapBytes, long maxHeapBytes, long memoryBytes, int processorCount) {
        List<String> listOptions() {
            List<String> options = new ArrayList<>(List.of(
                    "-Xmx" + maxHeapBytes / MIB + "m",
                    "-D" + FrontendSettings.MEMORY_SHARE_PROPERTY + "=" + memoryBytes,
                    "-XX:ActiveProcessorCount=" + processorCount,
                    "-XX:+ExitOnOutOfMemoryError",
                    "-XX:-UsePerfData"));
            options.addAll(INLINING_OPTIONS);
            if (maxHeapBytes >= MIN_G1_HEAP_BYTES && processorCount > 2) {
                // From a smaller heap, G1 marks concurrently all the time instead of growing it.
                options.add("-Xms" + Math.max(MIN_G1_HEAP_BYTES, expectedHeapBytes / 2) / MIB + "m");
                // An array of half a region or more is a humongous allocation, and a chunk must not be one.
                options.add("-XX:G1HeapRegionSize=16m");
                // With the default of 10%, evacuation failures cause full GCs: see journal/full-gc-pauses.md.
                options.add("-XX:G1ReservePercent=25");
                options.add("-XX:+ExplicitGCInvokesConcurrent");
                if (Machine.hasTransparentHugePages()) {
                    options.add("-XX:+UseTransparentHugePages");
                }
            } else {
                options.addAll(List.of(
                        "-Xms" + Math.min(expectedHeapBytes / 2 / MIB, 256) + "m",
                        "-XX:+UseSerialGC",
                        "-XX:TrimNativeHeapInterval=10000"));
            }
            return options;
        }
    }

    static JvmSizing compute(Machine machine, ClusterManifest manifest) {
        return compute(
                machine,
                manifest.listNodes(Role.STORAGE).size(),
                manifest.listNodes(Role.FRONTEND).size(),
                manifest.largeFrontendCount(),
                manifest.frontendHeapBytes());
    }

    /** {@code frontendCount} includes the large front ends. */
    static JvmSizing compute(
            Machine machine,
            int storageNodeCount,
            int frontendCount,
            int largeFrontendCount,
            @Nullable Long requestedFrontendHeapBytes) {
        if (requestedFrontendHeapBytes != null && requestedFrontendHeapBytes < MIN_FRONTEND_HEAP_BYTES) {
            throw new CommandException("--frontend-heap must be at least " + new ByteSize(MIN_FRONTEND_HEAP_BYTES));
        }
        if (largeFrontendCount < 0 || largeFrontendCount >= frontendCount) {
            throw new CommandException(
                    "--large-frontends must be from 0 to " + (frontendCount - 1) + ", got " + largeFrontendCount);
        }
        int smallFrontendCount = frontendCount - largeFrontendCount;
        int nodeCount = storageNodeCount + smallFrontendCount;
        long sharedBytes = computeSharedBytes(machine, nodeCount, largeFrontendCount);
        long storageNodeBytes = Math.min(sharedBytes / nodeCount, MAX_STORAGE_NODE_BYTES);
        long frontendBytes = (sharedBytes - storageNodeCount * storageNodeBytes) / smallFrontendCount;
        // Beside the heap, a front end needs socket buffers, and a storage node needs RocksDB's memory too.
        long storageHeapBytes = (storageNodeBytes - JVM_OVERHEAD_BYTES) / 2;
        long frontendHeapBytes = Objects.requireNonNullElse(
                requestedFrontendHeapBytes,
                Math.min((frontendBytes - JVM_OVERHEAD_BYTES) / 8 * 7, MAX_FRONTEND_HEAP_BYTES));
        long largeHeapBytes = Math.max(frontendHeapBytes, LARGE_FRONTEND_HEAP_BYTES);
        int processorCount =
                Math.min(machine.coreCount(), Math.max(2, machine.coreCount() * MAX_CORE_OVERSUBSCRIPTION / nodeCount));
        return new JvmSizing(
                new Jvm(
                        storageHeapBytes,
                        Math.max(storageHeapBytes, MIN_STORAGE_HEAP_LIMIT_BYTES),
                        storageNodeBytes,
                        processorCount),
                new Jvm(frontendHeapBytes, frontendHeapBytes, frontendBytes, processorCount),
                new Jvm(largeHeapBytes, largeHeapBytes, largeHeapBytes, machine.coreCount()));
    }

    /** Returns the memory that the large front ends leave to the other {@code nodeCount} nodes, if that is enough. */
    private static long computeSharedBytes(Machine machine, int nodeCount, int largeFrontendCount) {
        long largeFrontendBytes = largeFrontendCount * (LARGE_FRONTEND_HEAP_BYTES / 7 * 8 + JVM_OVERHEAD_BYTES);
        long sharedBytes = machine.memoryBytes() / 100 * USABLE_MEMORY_PERCENT - largeFrontendBytes;
        if (sharedBytes < nodeCount * MIN_NODE_BYTES) {
            throw new CommandException("%d nodes need %s of memory, and this machine has %s; it can run %s"
                    .formatted(
                            nodeCount + largeFrontendCount,
                            new ByteSize(
                                    (nodeCount * MIN_NODE_BYTES + largeFrontendBytes) * 100 / USABLE_MEMORY_PERCENT),
                            new ByteSize(machine.memoryBytes()),
                            sharedBytes < 0
                                    ? "only fewer --large-frontends"
                                    : "at most " + (sharedBytes / MIN_NODE_BYTES + largeFrontendCount) + " nodes"));
        }
        return sharedBytes;
    }

    Jvm getJvm(ClusterManifest manifest, LocalNode node) {
        if (node.role() == Role.STORAGE) {
            return storageNode;
        }
        return manifest.listNodes(Role.FRONTEND).indexOf(node) < manifest.largeFrontendCount()
                ? largeFrontend
                : frontend;
    }
}
