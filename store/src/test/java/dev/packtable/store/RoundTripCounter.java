package dev.packtable.store;

import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import dev.packtable.table.ContentTable;
import dev.packtable.table.MetadataTable;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the sequential storage round trips of the calling thread and its tasks, without a clock. A table call blocks
 * until no thread can continue, and all calls that are blocked then form one round trip.
 */
public final class RoundTripCounter {
    private int runningThreadCount = 1;
    private int blockedCallCount;
    private int roundTripCount;

    /** Returns a store with empty caches whose calls are counted. */
    public RepositoryStore createColdStore(StoreFixture fixture, StoreOptions options) {
        StoreRuntime runtime = wrapRuntime(new SystemRuntime(fixture.metrics));
        Tables tables = new Tables(
                wrapTable(ContentTable.class, fixture.chunks),
                wrapTable(ContentTable.class, fixture.objectIndex),
                wrapTable(MetadataTable.class, fixture.tables.metadata()));
        return new TableRepositoryStore(
                tables, options, runtime, StoreCaches.create(runtime, options.cacheBytes()), ObjectHasher.SHA_1);
    }

    public synchronized int getRoundTripCount() {
        return roundTripCount;
    }

    private <T> T wrapTable(Class<T> type, T table) {
        return createProxy(type, (_, method, arguments) -> {
            if (!StoreFixture.CACHED_TABLE_METHODS.contains(method.getName())) {
                awaitRoundTrip();
            }
            return method.invoke(table, arguments);
        });
    }

    private StoreRuntime wrapRuntime(StoreRuntime runtime) {
        return createProxy(StoreRuntime.class, (_, method, arguments) -> {
            switch (method.getName()) {
                case "startIoTask", "startCpuTask" -> startTask((Runnable) arguments[0]);
                case "await" -> awaitFuture((CompletableFuture<?>) arguments[0]);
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

    private synchronized void awaitRoundTrip() throws InterruptedException {
        int startCount = roundTripCount;
        blockedCallCount++;
        addRunningThreads(-1);
        while (roundTripCount == startCount) {
            wait();
        }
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
