package dev.packtable.cluster.content;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.HotTablets;
import dev.packtable.cluster.placement.SplitPlanner;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.ReplicaReport;
import dev.packtable.table.KeyRange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The size and read rate of each content replica, for the placement group. Thread-safe. */
public final class TabletStatistics {
    /** The rate is a moving average over about this long, so that one bulk read does not make a tablet hot. */
    private static final Duration RATE_WINDOW = Duration.ofSeconds(10);

    private record Measurement(
            ByteString endKey, long storedBytes, ByteString splitKey, long keysPerSecond, ByteString loadSplitKey) {}

    private final ContentReplicas replicas;
    private final long minSplitBytes;
    private final long splitKeysPerSecond;
    private final Map<Long, LoadSampler> samplers = new ConcurrentHashMap<>();
    private volatile NavigableMap<ByteString, Measurement> measurementsByStartKey = new TreeMap<>(KeyRange.KEY_ORDER);

    public TabletStatistics(ContentReplicas replicas, long tabletSplitBytes) {
        this.minSplitBytes = SplitPlanner.getMinSplitBytes(tabletSplitBytes);
        this.splitKeysPerSecond = HotTablets.getSplitKeysPerSecond(tabletSplitBytes);
        this.replicas = replicas;
    }

    void recordRead(long tabletId, List<ByteString> keys) {
        getSampler(tabletId).recordRead(keys);
    }

    private LoadSampler getSampler(long tabletId) {
        return samplers.computeIfAbsent(tabletId, _ -> new LoadSampler(splitKeysPerSecond));
    }

    /** Called once each {@code period}. Reads the disk. */
    public void refresh(Duration period) {
        NavigableMap<ByteString, Measurement> measurements = new TreeMap<>(KeyRange.KEY_ORDER);
        replicas.getView()
                .getContentTablets()
                .forEach(tablet -> measurements.put(tablet.getStartKey(), measure(tablet, period)));
        measurementsByStartKey = measurements;
        samplers.keySet()
                .retainAll(replicas.getView().getContentTablets().stream()
                        .map(Tablet::getId)
                        .collect(Collectors.toSet()));
    }

    private Measurement measure(Tablet tablet, Duration period) {
        long lastRate = getLastRate(tablet);
        LoadSampler sampler = getSampler(tablet.getId());
        ByteString loadSplitKey = sampler.findSplitKey();
        long excessKeyCount = sampler.takeKeyCount() - lastRate * period.toSeconds();
        long rate = lastRate + Math.floorDiv(excessKeyCount, RATE_WINDOW.toSeconds());
        CellStore cells = replicas.getCells();
        long storedBytes = cells.estimateBytes(
                tablet.getStartKey().toByteArray(), tablet.getEndKey().toByteArray());
        Measurement last = findMeasurement(tablet);
        // Finding a split key takes a hundred size estimates, so it is kept until the size has changed by a tenth.
        if (last != null && Math.abs(storedBytes - last.storedBytes()) <= last.storedBytes() / 10) {
            return new Measurement(last.endKey(), last.storedBytes(), last.splitKey(), rate, loadSplitKey);
        }
        ByteString splitKey =
                storedBytes < minSplitBytes ? ByteString.EMPTY : SplitKeys.findMiddle(cells, tablet, storedBytes);
        return new Measurement(tablet.getEndKey(), storedBytes, splitKey, rate, loadSplitKey);
    }

    /** Each half of a split tablet starts with half its rate. */
    private long getLastRate(Tablet tablet) {
        Map.Entry<ByteString, Measurement> covering = measurementsByStartKey.floorEntry(tablet.getStartKey());
        if (covering == null || KeyRange.KEY_ORDER.compare(covering.getValue().endKey(), tablet.getEndKey()) < 0) {
            return 0;
        }
        return covering.getValue().keysPerSecond() / (findMeasurement(tablet) == null ? 2 : 1);
    }

    /** Returns null if the tablet has not been measured since its last split. */
    private @Nullable Measurement findMeasurement(Tablet tablet) {
        Measurement measurement = measurementsByStartKey.get(tablet.getStartKey());
        return measurement != null && measurement.endKey().equals(tablet.getEndKey()) ? measurement : null;
    }

    public void describeReplica(Tablet tablet, ReplicaReport.Builder report) {
        Measurement measurement = findMeasurement(tablet);
        if (measurement != null) {
            report.setStoredBytes(measurement.storedBytes())
                    .setSplitKey(measurement.splitKey())
                    .setLoadSplitKey(
                            measurement.keysPerSecond() > splitKeysPerSecond
                                    ? measurement.loadSplitKey()
                                    : ByteString.EMPTY)
                    .setKeysPerSecond(measurement.keysPerSecond());
        }
    }
}
