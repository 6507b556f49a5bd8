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

    /** The peak rate falls by a factor of e in this time, so that tablets do not move with each burst. */
    private static final Duration PEAK_DECAY_TIME = Duration.ofMinutes(20);

    /** In keys per second. */
    private record Rates(double current, double peak) {
        static final Rates ZERO = new Rates(0, 0);

        Rates addKeys(long keyCount, Duration period) {
            double rate = current + (keyCount - current * period.toSeconds()) / RATE_WINDOW.toSeconds();
            return new Rates(rate, Math.max(rate, peak - peak * period.toSeconds() / PEAK_DECAY_TIME.toSeconds()));
        }

        Rates halve() {
            return new Rates(current / 2, peak / 2);
        }
    }

    private record Measurement(
            ByteString endKey, long storedBytes, ByteString splitKey, Rates rates, ByteString loadSplitKey) {}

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
        LoadSampler sampler = getSampler(tablet.getId());
        ByteString loadSplitKey = sampler.findSplitKey();
        Rates rates = getLastRates(tablet).addKeys(sampler.takeKeyCount(), period);
        CellStore cells = replicas.getCells();
        long storedBytes = cells.estimateBytes(
                tablet.getStartKey().toByteArray(), tablet.getEndKey().toByteArray());
        Measurement last = findMeasurement(tablet);
        // Finding a split key takes a hundred size estimates, so it is kept until the size has changed by a tenth.
        if (last != null && Math.abs(storedBytes - last.storedBytes()) <= last.storedBytes() / 10) {
            return new Measurement(last.endKey(), last.storedBytes(), last.splitKey(), rates, loadSplitKey);
        }
        ByteString splitKey =
                storedBytes < minSplitBytes ? ByteString.EMPTY : SplitKeys.findMiddle(cells, tablet, storedBytes);
        return new Measurement(tablet.getEndKey(), storedBytes, splitKey, rates, loadSplitKey);
    }

    /** Each half of a split tablet starts with half its rates. */
    private Rates getLastRates(Tablet tablet) {
        Map.Entry<ByteString, Measurement> covering = measurementsByStartKey.floorEntry(tablet.getStartKey());
        if (covering == null || KeyRange.KEY_ORDER.compare(covering.getValue().endKey(), tablet.getEndKey()) < 0) {
            return Rates.ZERO;
        }
        Rates rates = covering.getValue().rates();
        return findMeasurement(tablet) == null ? rates.halve() : rates;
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
                            measurement.rates().current() > splitKeysPerSecond
                                    ? measurement.loadSplitKey()
                                    : ByteString.EMPTY)
                    .setKeysPerSecond((long) measurement.rates().current())
                    .setPeakKeysPerSecond((long) measurement.rates().peak());
        }
    }
}
