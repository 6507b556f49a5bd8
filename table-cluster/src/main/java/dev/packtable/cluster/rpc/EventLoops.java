package dev.packtable.cluster.rpc;

import dev.packtable.cluster.runtime.Scheduler;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's network threads: one for {@link TrafficClass#CONTROL}, which is also its {@link Scheduler}, and a few for
 * each other class. Each starts on first use.
 */
public final class EventLoops implements Scheduler, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EventLoops.class);

    /** With Netty's default of 1 s, a stream of responses to encode would keep Raft's messages in their sockets that long. */
    private static final int MAX_MILLIS_BETWEEN_POLLS = 2;

    private final EventLoop controlLoop = new SingleThreadIoEventLoop(
            null,
            new DefaultThreadFactory("table-control", true),
            NioIoHandler.newFactory(),
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            MAX_MILLIS_BETWEEN_POLLS);
    private final EventLoopGroup contentGroup;
    private final EventLoopGroup bulkGroup;

    public EventLoops(int contentThreadCount) {
        contentGroup = createGroup("table-content", contentThreadCount);
        bulkGroup = createGroup("table-bulk", contentThreadCount);
    }

    private static EventLoopGroup createGroup(String name, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }

    /** {@code channel} becomes unwritable when more than {@code maxUnsentBytes} wait for the socket. */
    static void configure(Channel channel, int maxUnsentBytes) {
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config()
                .setWriteBufferWaterMark(new WriteBufferWaterMark(maxUnsentBytes / 2, maxUnsentBytes))
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, 256 << 10));
    }

    EventLoop selectLoop(TrafficClass trafficClass) {
        return switch (trafficClass) {
            case CONTROL -> controlLoop;
            case CONTENT -> contentGroup.next();
            case BULK -> bulkGroup.next();
        };
    }

    /** Runs {@code task} on {@code loop}, at once if that is the current thread. Returns false after shutdown. */
    static boolean runOn(EventLoop loop, Runnable task) {
        if (loop.inEventLoop()) {
            task.run();
            return true;
        }
        return enqueue(loop, task);
    }

    private static boolean enqueue(EventLoop loop, Runnable task) {
        try {
            loop.execute(task);
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    @Override
    public void execute(Runnable task) {
        if (!controlLoop.isShuttingDown()) {
            enqueue(controlLoop, task);
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        Runnable loggingTask = () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                LOG.error("scheduled task failed", e);
            }
        };
        Future<?> scheduled = controlLoop.schedule(loggingTask, delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> scheduled.cancel(false);
    }

    /** Closes every connection and listening socket, and waits for the threads to end. */
    @Override
    public void close() {
        for (EventLoopGroup group : List.of(controlLoop, contentGroup, bulkGroup)) {
            var _ = group.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }
}
