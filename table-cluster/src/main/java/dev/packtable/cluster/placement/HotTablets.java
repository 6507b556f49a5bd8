package dev.packtable.cluster.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The content tablets that serve many keys, and the rate that they give each node in a plan. Splits follow the current rates. Moves follow
 * the peak rates, which fluctuate far less. See journal/index-load.md.
 */
public final class HotTablets {
    /** About half of what a node with 2 cores can read and write. */
    private static final long MAX_SPLIT_KEYS_PER_SECOND = 30_000;

    /** A lower {@code tablet_split_size} lowers that rate in proportion. */
    private static final long SPLIT_BYTES_PER_KEY_RATE = 32 << 10;

    /** A tablet is hot from this fraction of the rate at which it splits, so both halves of a split are. */
    private static final int HOT_RATE_DIVISOR = 4;

    private final ClusterReports reports;
    private final long splitRate;
    private final List<Tablet> tablets;
    private final Map<String, Long> nodeRates = new HashMap<>();
    private long remainingSplitCount;

    HotTablets(TabletMap map, ClusterReports reports, long tabletSplitBytes) {
        this.reports = reports;
        splitRate = getSplitKeysPerSecond(tabletSplitBytes);
        tablets = map.getTablets().stream().filter(this::isHot).toList();
        for (Tablet tablet : tablets) {
            tablet.getTargetReplicas().forEach(nodeId -> addRate(nodeId, reports.getPeakKeysPerSecond(tablet)));
        }
        int replicaSetCount = map.getNodes().size() / TabletMap.REPLICATION_FACTOR;
        remainingSplitCount = (replicaSetCount < 2 ? 0 : 2L * replicaSetCount)
                - tablets.stream()
                        .filter(tablet -> reports.getKeysPerSecond(tablet) > splitRate / HOT_RATE_DIVISOR)
                        .count();
    }

    /** Returns the rate of one replica above which its tablet splits. */
    public static long getSplitKeysPerSecond(long tabletSplitBytes) {
        return Math.clamp(
                tabletSplitBytes / SPLIT_BYTES_PER_KEY_RATE, 4L * HOT_RATE_DIVISOR, MAX_SPLIT_KEYS_PER_SECOND);
    }

    List<Tablet> getTablets() {
        return tablets;
    }

    boolean isHot(Tablet tablet) {
        return tablet.isContent() && reports.getPeakKeysPerSecond(tablet) > splitRate / HOT_RATE_DIVISOR;
    }

    /** Once every node has two hot tablets, more would only divide the same load into more requests. */
    boolean needsSplit(Tablet tablet) {
        return reports.getKeysPerSecond(tablet) > splitRate && remainingSplitCount > 0;
    }

    void recordSplit() {
        remainingSplitCount--;
    }

    long getNodeRate(String nodeId) {
        return nodeRates.getOrDefault(nodeId, 0L);
    }

    /** Rates vary, so a move must gain a clear margin, or tablets would move back and forth. */
    boolean reducesImbalance(Tablet tablet, String sourceId, String destinationId) {
        long sourceRate = getNodeRate(sourceId);
        return sourceRate - getNodeRate(destinationId)
                > Math.max(reports.getPeakKeysPerSecond(tablet) * 3 / 2, sourceRate / 5);
    }

    void recordMove(Tablet tablet, String sourceId, String destinationId) {
        addRate(sourceId, -reports.getPeakKeysPerSecond(tablet));
        addRate(destinationId, reports.getPeakKeysPerSecond(tablet));
    }

    private void addRate(String nodeId, long keysPerSecond) {
        nodeRates.merge(nodeId, keysPerSecond, Long::sum);
    }
}
