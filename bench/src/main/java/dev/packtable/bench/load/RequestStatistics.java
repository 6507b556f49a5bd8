package dev.packtable.bench.load;

import dev.packtable.bench.workload.Request;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** The successful requests of one kind. Thread-safe. */
public final class RequestStatistics {
    private final Histogram lastByteMicros = new ConcurrentHistogram(3);
    private final Histogram firstByteMicros = new ConcurrentHistogram(3);
    private final LongAdder packBytes = new LongAdder();
    private final DoubleAccumulator minMegabytesPerSecond = new DoubleAccumulator(Math::min, Double.POSITIVE_INFINITY);

    void recordSuccess(long startNanos, long endNanos, Request.Transfer transfer) {
        lastByteMicros.recordValue((endNanos - startNanos) / 1000);
        packBytes.add(transfer.packBytes());
        if (transfer.firstByteNanos() != 0) {
            firstByteMicros.recordValue((transfer.firstByteNanos() - startNanos) / 1000);
            // The rate of a small pack measures a scheduling delay, not the server's throughput.
            if (endNanos - transfer.firstByteNanos() > TimeUnit.MILLISECONDS.toNanos(500)
                    || transfer.packBytes() > 50e6) {
                minMegabytesPerSecond.accumulate(transfer.packBytes() * 1e3 / (endNanos - transfer.firstByteNanos()));
            }
        }
    }

    public long getCount() {
        return lastByteMicros.getTotalCount();
    }

    public double getLatencyMillis(double percentile) {
        return lastByteMicros.getValueAtPercentile(percentile) / 1e3;
    }

    public double getMeanLatencyMillis() {
        return lastByteMicros.getMean() / 1e3;
    }

    public double getFirstByteMillis(double percentile) {
        return firstByteMicros.getValueAtPercentile(percentile) / 1e3;
    }

    public double getMeanPackBytes() {
        return packBytes.doubleValue() / getCount();
    }

    /** Returns the lowest rate from first to last byte, over the packs of more than 50 MB or 500 ms. */
    public double getMinMegabytesPerSecond() {
        return minMegabytesPerSecond.get();
    }
}
