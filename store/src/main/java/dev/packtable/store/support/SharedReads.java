package dev.packtable.store.support;

import dev.packtable.store.RequestCancellation;
import dev.packtable.store.RequestContext;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets concurrent callers share one linearizable read. Thread-safe. A read in flight may have missed a write that ended
 * before a caller arrived, so callers share only the next one, which starts when it ends. See journal/shared-reads.md.
 */
public final class SharedReads {
    /** A read that takes longer, as from another region or to a failed node, no longer delays the next one. */
    private static final Duration MAX_START_DELAY = Duration.ofMillis(20);

    /** Names a read. Equal keys must have interchangeable readers, and {@code V} must be immutable. */
    public interface Key<V> {}

    private static final class Read {
        /** Empty if the read failed for a reason that concerns only its own caller. */
        final CompletableFuture<Optional<Supplier<Object>>> outcome = new CompletableFuture<>();

        volatile boolean isStarted;
    }

    private final StoreRuntime runtime;
    private final Duration gatherDelay;
    private final Map<Key<?>, Read> latestReads = new ConcurrentHashMap<>();

    public SharedReads(StoreRuntime runtime) {
        this(runtime, Duration.ZERO);
    }

    /** Each read waits {@code gatherDelay} for further callers, which limits the rate of expensive ones. */
    public SharedReads(StoreRuntime runtime, Duration gatherDelay) {
        this.gatherDelay = gatherDelay;
        this.runtime = runtime;
    }

    /** Returns the result of a call of {@code reader}, or of another reader of {@code key}, that starts after this call does. */
    @SuppressWarnings("unchecked") // every reader of a Key<V> returns a V
    public <V> V read(Key<V> key, Supplier<V> reader) {
        while (true) {
            Read latest = latestReads.get(key);
            if (latest == null || latest.isStarted) {
                Read own = new Read();
                if (latest == null
                        ? latestReads.putIfAbsent(key, own) == null
                        : latestReads.replace(key, latest, own)) {
                    return runRead(key, own, latest, reader);
                }
                continue;
            }
            runtime.recordPath(RarePath.READ_IS_SHARED);
            Optional<Supplier<Object>> outcome =
                    RequestContext.callAsRoundTrip(() -> Tasks.getResult(runtime, latest.outcome));
            if (outcome.isPresent()) {
                return (V) outcome.get().get();
            }
        }
    }

    private <V> V runRead(Key<V> key, Read own, @Nullable Read previous, Supplier<V> reader) {
        Optional<Supplier<Object>> outcome = Optional.empty();
        try {
            if (gatherDelay.isPositive()) {
                Tasks.sleep(runtime, gatherDelay);
            }
            if (previous != null) {
                var _ = Tasks.awaitCompletion(runtime, previous.outcome, MAX_START_DELAY);
            }
            own.isStarted = true;
            V value = reader.get();
            outcome = Optional.of(() -> value);
            return value;
        } catch (UnavailableException e) {
            if (!Thread.currentThread().isInterrupted() && !RequestCancellation.isCancelled()) {
                outcome = Optional.of(() -> {
                    throw e;
                });
            }
            throw e;
        } finally {
            latestReads.remove(key, own);
            own.outcome.complete(outcome);
        }
    }
}
