package dev.packtable.store.events;

import com.google.protobuf.ByteString;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells waiting readers of the feed that something has changed, so that they poll one cell instead of all outboxes and shards.
 * Thread-safe. A reader puts the cell, and a front end that has committed a change deletes it. A signal that is lost only
 * delays events, until the reader's watch times out.
 */
final class EventSignal {
    static final Duration WATCH_TIMEOUT = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(EventSignal.class);
    private static final ByteString KEY = ByteString.copyFromUtf8("w");
    private static final Duration MIN_SEND_INTERVAL = Duration.ofMillis(200);

    private final EventShard shard;
    private final StoreRuntime runtime;
    private volatile CompletableFuture<Boolean> nextChange = new CompletableFuture<>();
    private volatile boolean isClosed;

    EventSignal(EventShard shard) {
        this.shard = shard;
        runtime = shard.runtime();
    }

    /** Starts the task that sends the signals of {@link #onChange}, until {@link #close}. */
    void startSender() {
        runtime.startIoTask(() -> {
            while (!isClosed) {
                Tasks.join(runtime, nextChange);
                nextChange = new CompletableFuture<>();
                if (!isClosed) {
                    trySend();
                    Tasks.sleep(runtime, MIN_SEND_INTERVAL);
                }
            }
        });
    }

    /** Follows the commit of a change. Makes no request. */
    void onChange() {
        nextChange.complete(true);
    }

    void close() {
        isClosed = true;
        onChange();
    }

    /** See {@link dev.packtable.store.RepositoryStore#watchEvents}. */
    BooleanSupplier startWatch() {
        long startNanos = runtime.getMonotonicNanos();
        Optional<Long> version =
                shard.table().isEnabled(ClusterVersion.V4) ? readVersion().or(this::tryPutCell) : Optional.empty();
        return () -> version.isEmpty()
                || runtime.getMonotonicNanos() - startNanos >= WATCH_TIMEOUT.toNanos()
                || !readVersion().equals(version);
    }

    private Optional<Long> tryPutCell() {
        try {
            return shard.write(List.of(Condition.requireAbsent(KEY)), List.of(new Mutation.Put(KEY, ByteString.EMPTY)))
                            instanceof WriteResult.Applied(long version)
                    ? Optional.of(version)
                    : Optional.empty();
        } catch (UnavailableException | UnknownOutcomeException e) {
            LOG.debug("a reader of the event feed polls without a watch", e);
            return Optional.empty();
        }
    }

    private void trySend() {
        try {
            if (shard.table().isEnabled(ClusterVersion.V4) && readVersion().isPresent()) {
                runtime.recordPath(RarePath.EVENT_SIGNAL_SENT);
                shard.write(List.of(), List.of(Mutation.deleteKey(KEY)));
            }
        } catch (RuntimeException e) {
            LOG.debug("waiting readers of the event feed are not told of a change", e);
        }
    }

    private Optional<Long> readVersion() {
        return shard.read(RangeQuery.ofKey(KEY)).findFirst(0).map(VersionedCell::version);
    }
}
