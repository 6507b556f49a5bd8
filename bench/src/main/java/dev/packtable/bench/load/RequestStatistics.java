package dev.packtable.bench.load;

import dev.packtable.bench.workload.Request;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.DataFormatException;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** The successful requests of one kind. Thread-safe. */
public final class RequestStatistics {
    private final Histogram lastByteMicros = new ConcurrentHistogram(3);
    private final Histogram firstByteMicros = new ConcurrentHistogram(3);
    private final LongAdder packBytes = new LongAdder();
    private final Histogram kilobytesPerSecond = new ConcurrentHistogram(3);

    /** The form in a result file: each histogram in HdrHistogram's compressed encoding, in Base64. */
    public record Encoded(String lastByteMicros, String firstByteMicros, String kilobytesPerSecond, long packBytes) {}

    public Encoded encodeStatistics() {
        return new Encoded(
                encodeHistogram(lastByteMicros),
                encodeHistogram(firstByteMicros),
                encodeHistogram(kilobytesPerSecond),
                packBytes.sum());
    }

    public void addStatistics(Encoded other) {
        lastByteMicros.add(decodeHistogram(other.lastByteMicros()));
        firstByteMicros.add(decodeHistogram(other.firstByteMicros()));
        kilobytesPerSecond.add(decodeHistogram(other.kilobytesPerSecond()));
        packBytes.add(other.packBytes());
    }

    public void recordSuccess(long startNanos, long endNanos, Request.Transfer transfer) {
        lastByteMicros.recordValue((endNanos - startNanos) / 1000);
        packBytes.add(transfer.packBytes());
        if (transfer.firstByteNanos() != 0) {
            firstByteMicros.recordValue((transfer.firstByteNanos() - startNanos) / 1000);
            // The rate of a small pack measures a scheduling delay, not the server's throughput.
            if (endNanos - transfer.firstByteNanos() > TimeUnit.MILLISECONDS.toNanos(500)
                    || transfer.packBytes() > 50e6) {
                kilobytesPerSecond.recordValue(
                        (long) (transfer.packBytes() * 1e6 / (endNanos - transfer.firstByteNanos())));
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

    public long getPackBytes() {
        return packBytes.sum();
    }

    /** Returns the rate from first to last byte over the packs of more than 50 MB or 500 ms, or else infinity. */
    public double getMegabytesPerSecond(double percentile) {
        return kilobytesPerSecond.getTotalCount() == 0
                ? Double.POSITIVE_INFINITY
                : kilobytesPerSecond.getValueAtPercentile(percentile) / 1e3;
    }

    public double getMinMegabytesPerSecond() {
        return getMegabytesPerSecond(0);
    }

    private static String encodeHistogram(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoCompressedByteBuffer(buffer);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }

    private static Histogram decodeHistogram(String base64) {
        try {
            return Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(base64)), 0);
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("malformed histogram in a result file", e);
        }
    }
}
