package dev.packtable.cluster.rpc;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a busy event loop poll at intervals instead of being woken for each message, as a network card coalesces interrupts.
 * It polls only while each poll finds work from several sources, so a single caller's requests are not delayed.
 */
final class PollingStrategy implements SelectStrategy {
    private static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

    private int sourceCount;

    @Override
    public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
        if (!hasTasks) {
            boolean busy = sourceCount > 1;
            sourceCount = 0;
            if (!busy) {
                return SELECT;
            }
            LockSupport.parkNanos(INTERVAL_NANOS);
        }
        int readyCount = poll.get();
        sourceCount += readyCount;
        return readyCount;
    }
}
