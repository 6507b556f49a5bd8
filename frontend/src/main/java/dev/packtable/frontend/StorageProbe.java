package dev.packtable.frontend;

import com.google.protobuf.ByteString;
import dev.packtable.table.MetadataTable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tests whether this front end can read from storage now. Thread-safe. Concurrent callers share one probe. */
final class StorageProbe {
    /** Longer than a leader election. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** One answer suffices, so that one Raft group without a quorum does not take every front end out of service. */
    private static final int PARTITION_COUNT = 8;

    private final MetadataTable metadata;
    private volatile boolean hasFailed;
    private CompletableFuture<Boolean> lastResult = CompletableFuture.completedFuture(false);

    StorageProbe(MetadataTable metadata) {
        this.metadata = metadata;
    }

    boolean isReachable() {
        boolean isReachable = getRunningProbe().join();
        hasFailed = !isReachable;
        return isReachable;
    }

    /** Returns whether the last probe failed. Reads nothing. */
    boolean hasFailed() {
        return hasFailed;
    }

    private synchronized CompletableFuture<Boolean> getRunningProbe() {
        if (lastResult.isDone()) {
            lastResult = startProbe();
        }
        return lastResult;
    }

    private CompletableFuture<Boolean> startProbe() {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        CompletableFuture<?>[] reads = new CompletableFuture<?>[PARTITION_COUNT];
        for (int i = 0; i < reads.length; i++) {
            ByteString key = ByteString.copyFromUtf8("readiness/" + i);
            reads[i] = CompletableFuture.runAsync(() -> metadata.readCell(key, key), Thread::startVirtualThread)
                    .thenRun(() -> result.complete(true));
        }
        var _ = CompletableFuture.allOf(reads).whenComplete((_, _) -> result.complete(false));
        return result.completeOnTimeout(false, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
}
