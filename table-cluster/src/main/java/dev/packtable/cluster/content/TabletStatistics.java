package dev.packtable.cluster.content;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.SplitPlanner;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.ReplicaReport;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The size and read rate of each content replica, for the placement group. Thread-safe. */
public final class TabletStatistics {
    private record Measurement(ByteString endKey, long storedBytes, ByteString splitKey) {}

    private final ContentReplicas replicas;
    private final Map<Long, LongAdder> readKeyCounts = new ConcurrentHashMap<>();
    private final Map<Long, Long> readRates = new ConcurrentHashMap<>();
    private final Map<Long, Measurement> measurements = new ConcurrentHashMap<>();

    public TabletStatistics(ContentReplicas replicas) {
        this.replicas = replicas;
    }

    void recordRead(long tabletId, int keyCount) {
        readKeyCounts.computeIfAbsent(tabletId, _ -> new LongAdder()).add(keyCount);
    }

    /** Called once each {@code period}. Reads the disk. */
    public void refresh(Duration period) {
        readKeyCounts.forEach(
                (tabletId, count) -> readRates.put(tabletId, count.sumThenReset() * 1000 / period.toMillis()));
        for (Tablet tablet : replicas.getView().getContentTablets()) {
            long storedBytes = replicas.getCells()
                    .estimateBytes(
                            tablet.getStartKey().toByteArray(),
                            tablet.getEndKey().toByteArray());
            Measurement last = findMeasurement(tablet);
            // Finding a split key takes a hundred size estimates, so it is kept until the size has changed by a tenth.
            if (last == null || Math.abs(storedBytes - last.storedBytes()) > last.storedBytes() / 10) {
                ByteString splitKey = storedBytes < SplitPlanner.MIN_SPLIT_BYTES
                        ? ByteString.EMPTY
                        : SplitKeys.findMiddle(replicas.getCells(), tablet, storedBytes);
                measurements.put(tablet.getId(), new Measurement(tablet.getEndKey(), storedBytes, splitKey));
            }
        }
    }

    /** Returns null if the tablet has not been measured since its last split. */
    private @Nullable Measurement findMeasurement(Tablet tablet) {
        Measurement measurement = measurements.get(tablet.getId());
        return measurement != null && measurement.endKey().equals(tablet.getEndKey()) ? measurement : null;
    }

    public void describeReplica(Tablet tablet, ReplicaReport.Builder report) {
        Measurement measurement = findMeasurement(tablet);
        if (measurement != null) {
            report.setStoredBytes(measurement.storedBytes())
                    .setSplitKey(measurement.splitKey())
                    .setKeysPerSecond(readRates.getOrDefault(tablet.getId(), 0L));
        }
    }
}
