package dev.packtable.store;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.CellRange;
import dev.packtable.table.ContentTable;
import dev.packtable.table.MetadataTable;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/**
 * Counts the sequential storage round trips of the calling thread and its tasks, without a clock. A table call blocks
 * until no thread can continue, and all calls that are blocked then form one round trip.
 */
public final class RoundTripCounter {
    private static final int MAX_CALLER_COUNT = 14;

    private int runningThreadCount = 1;
    private int blockedCallCount;
    private int roundTripCount;
    private int countAtReset;
    private final AtomicInteger requestCount = new AtomicInteger();
    private final List<String> calls = new CopyOnWriteArrayList<>();

    /** Returns a store with empty caches whose calls are counted. */
    public RepositoryStore createColdStore(StoreFixture fixture, StoreOptions options) {
        StoreRuntime runtime = wrapRuntime(new SystemRuntime(fixture.metrics));
        Tables tables = new Tables(
                wrapTable(ContentTable.class, fixture.chunks),
                wrapTable(ContentTable.class, fixture.objectIndex),
                wrapTable(MetadataTable.class, fixture.tables.metadata()));
        return new TableRepositoryStore(
                tables, options, runtime, StoreCaches.create(runtime, options.cacheBytes()), ObjectHasher.DEFAULT);
    }

    /** Returns the round trips since the last {@link #reset}. */
    public synchronized int getRoundTripCount() {
        return roundTripCount - countAtReset;
    }

    /** Returns the requests since the last {@link #reset}, if each run of chunks were on a tablet of its own. */
    public int getRequestCount() {
        return requestCount.get();
    }

    private static int countRequests(Object[] arguments) {
        return arguments[0] instanceof List<?> batch
                ? (int) batch.stream()
                        .map(item -> switch (item) {
                            case CellKey key -> key.row().substring(0, Integer.BYTES);
                            case CellRange range -> range.key().row().substring(0, Integer.BYTES);
                            case Cell cell -> cell.key().row().substring(0, Integer.BYTES);
                            default -> ByteString.EMPTY;
                        })
                        .distinct()
                        .count()
                : 1;
    }

    public synchronized void reset() {
        countAtReset = roundTripCount;
        calls.clear();
        requestCount.set(0);
    }

    /** Returns one line for each table call, with its round trip and its callers. */
    public String formatCalls() {
        return String.join("\n", calls);
    }

    private static String describeCall(Method method, Object[] arguments) {
        String size = arguments != null && arguments[0] instanceof List<?> batch ? " " + batch.size() : "";
        return method.getName()
                + size
                + StackWalker.getInstance()
                        .walk(frames -> frames.filter(frame -> frame.getClassName()
                                                .matches(
                                                        "dev\\.packtable\\.store\\.(?!runtime|support|chunk)[a-z]+\\..*")
                                        && !frame.getMethodName().startsWith("lambda$"))
                                .map(frame -> " < " + frame.getClassName().replaceAll(".*\\.", "") + "."
                                        + frame.getMethodName())
                                .filter(name -> !name.endsWith("Relocating"))
                                .distinct()
                                .limit(MAX_CALLER_COUNT)
                                .collect(Collectors.joining()));
    }

    private <T> T wrapTable(Class<T> type, T table) {
        return createProxy(type, (_, method, arguments) -> {
            if (!StoreFixture.CACHED_TABLE_METHODS.contains(method.getName())
                    && !method.getName().equals("getGeneration")) {
                String call = (awaitRoundTrip() + 1) + ". " + describeCall(method, arguments);
                requestCount.addAndGet(countRequests(arguments));
                Object result = method.invoke(table, arguments);
                long readBytes = result instanceof List<?> values
                        ? values.stream()
                                .mapToLong(value -> value instanceof byte[] chunk ? chunk.length : 0)
                                .sum()
                        : 0;
                calls.add("  " + call + ": " + readBytes + " bytes");
                return result;
            }
            return method.invoke(table, arguments);
        });
    }

    private StoreRuntime wrapRuntime(StoreRuntime runtime) {
        return createProxy(StoreRuntime.class, (_, method, arguments) -> {
            switch (method.getName()) {
                case "startIoTask", "startCpuTask" -> startTask((Runnable) arguments[0]);
                case "await" -> {
                    var future = (CompletableFuture<?>) arguments[0];
                    awaitFuture(
                            arguments.length == 1
                                    ? future
                                    : future.copy()
                                            .orTimeout(((Duration) arguments[1]).toNanos(), TimeUnit.NANOSECONDS));
                    return future.isDone();
                }
                default -> {
                    return method.invoke(runtime, arguments);
                }
            }
            return true;
        });
    }

    private void startTask(Runnable task) {
        addRunningThreads(1);
        Thread.startVirtualThread(() -> {
            try {
                task.run();
            } finally {
                addRunningThreads(-1);
            }
        });
    }

    private void awaitFuture(CompletableFuture<?> future) {
        CompletableFuture<?> resumed = future.handle((_, _) -> true).thenRun(() -> addRunningThreads(1));
        addRunningThreads(-1);
        resumed.join();
    }

    /** Returns the number of earlier round trips. */
    private synchronized int awaitRoundTrip() throws InterruptedException {
        int startCount = roundTripCount;
        blockedCallCount++;
        addRunningThreads(-1);
        while (roundTripCount == startCount) {
            wait();
        }
        return startCount - countAtReset;
    }

    private synchronized void addRunningThreads(int count) {
        runningThreadCount += count;
        if (runningThreadCount == 0 && blockedCallCount > 0) {
            roundTripCount++;
            runningThreadCount = blockedCallCount;
            blockedCallCount = 0;
            notifyAll();
        }
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
