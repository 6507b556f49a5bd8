package dev.packtable.cluster;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * The configuration of a {@link StorageNode}.
 *
 * @param initialMembers the nodes with which the cluster was created, the same on every node. Any other node joins through them.
 * @param stateDirectory holds the node's identity and watermarks. It must not be restored with {@code dataDirectory}.
 * @param memoryBudgetBytes for RocksDB's caches and write buffers, and for requests in progress
 * @param deadNodeTimeout how long a node may be unreachable before its tablets are copied to others
 * @param minFreeDiskBytes with less free space than this, the node refuses content writes
 * @param tabletSplitBytes a content tablet larger than this is split. The value of the placement leader applies.
 */
public record StorageNodeConfig(
        Member self,
        Address listenAddress,
        List<Member> initialMembers,
        Path dataDirectory,
        Path stateDirectory,
        long memoryBudgetBytes,
        Duration deadNodeTimeout,
        long minFreeDiskBytes,
        long tabletSplitBytes,
        NetworkConfig network) {
    public static final long MIN_MEMORY_BUDGET_BYTES = 32 << 20;
    public static final Duration DEFAULT_DEAD_NODE_TIMEOUT = Duration.ofMinutes(10);
    public static final long DEFAULT_MIN_FREE_DISK_BYTES = 1 << 30;
    public static final long DEFAULT_TABLET_SPLIT_BYTES = 1 << 30;

    public StorageNodeConfig {
        initialMembers = List.copyOf(initialMembers);
        List<String> ids = initialMembers.stream().map(Member::id).toList();
        if (ids.isEmpty() || Set.copyOf(ids).size() < ids.size()) {
            throw new IllegalArgumentException("initial members need at least one node and distinct ids, got " + ids);
        }
        if (stateDirectory
                .toAbsolutePath()
                .normalize()
                .startsWith(dataDirectory.toAbsolutePath().normalize())) {
            throw new IllegalArgumentException(
                    "state directory " + stateDirectory + " must be outside data directory " + dataDirectory);
        }
        if (memoryBudgetBytes < MIN_MEMORY_BUDGET_BYTES) {
            throw new IllegalArgumentException("memory budget of " + memoryBudgetBytes
                    + " bytes is below the minimum of " + MIN_MEMORY_BUDGET_BYTES);
        }
        if (!deadNodeTimeout.isPositive()) {
            throw new IllegalArgumentException("dead node timeout must be positive, got " + deadNodeTimeout);
        }
    }
}
