package dev.packtable.store.ingest;

import dev.packtable.store.PendingPush;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.pool.QuarantineProbe;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The push's side of an open quarantine. It answers each {@link QuarantineProbe} until it is closed. Thread-safe. */
final class QuarantineHandle implements PendingPush.Quarantine {
    private static final Logger LOG = LoggerFactory.getLogger(QuarantineHandle.class);
    private static final Duration DELETION_RETRY_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_DELETION_RETRY_COUNT = 20;

    private final PoolMetadata metadata;

    private final RepositoryState state;
    private final QuarantineId id;

    private final StoreRuntime runtime;
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    private QuarantineHandle(StoreRuntime runtime, PoolMetadata metadata, RepositoryState state, QuarantineId id) {
        this.metadata = metadata;
        this.state = state;
        this.id = id;

        this.runtime = runtime;
    }

    /** The cell of {@code id} must have been written. */
    static QuarantineHandle open(StoreRuntime runtime, PoolMetadata metadata, RepositoryState state, QuarantineId id) {
        QuarantineHandle handle = new QuarantineHandle(runtime, metadata, state, id);
        runtime.startIoTask(handle::confirmUntilClosed);
        return handle;
    }

    @Override
    public String getId() {
        return id.format();
    }

    @Override
    public void close() {
        closed.complete(true);
        try {
            deleteCells();
        } catch (UnavailableException | UnknownOutcomeException e) {
            runtime.startIoTask(this::retryDeletion);
            throw e;
        }
    }

    private void confirmUntilClosed() {
        QuarantineProbe probe =
                new QuarantineProbe(metadata, runtime, state.getLoader().getPoolId(), id.getKey());
        long idleSinceNanos = runtime.getMonotonicNanos();
        while (!Tasks.awaitCompletion(
                runtime, closed, QuarantineProbe.computePollInterval(runtime.getMonotonicNanos() - idleSinceNanos))) {
            try {
                if (probe.confirmRequests(() -> !closed.isDone())) {
                    idleSinceNanos = runtime.getMonotonicNanos();
                }
            } catch (UnavailableException e) {
                LOG.debug("cannot confirm a quarantine of {}", state.getId(), e);
            }
        }
    }

    /** Probes otherwise wait for their timeout. */
    private void retryDeletion() {
        for (int i = 0; i < MAX_DELETION_RETRY_COUNT; i++) {
            Tasks.sleep(runtime, DELETION_RETRY_INTERVAL);
            try {
                deleteCells();
                return;
            } catch (UnavailableException | UnknownOutcomeException e) {
                LOG.debug("cannot delete a quarantine of {}", state.getId(), e);
            }
        }
    }

    /** Also deletes the cells that failed front ends have left in this repository. */
    private void deleteCells() {
        long member = state.getId().member();
        long abandonedMillis = Math.max(0, id.epochMillis() - QuarantineProbe.MAX_CELL_AGE.toMillis());
        List<Mutation> deletions = new ArrayList<>();
        for (PoolCell<?> kind : PoolCell.QUARANTINE_KINDS) {
            deletions.add(Mutation.deleteRange(kind.getRange(member, id.epochMillis(), id.nonce())));
            deletions.add(
                    Mutation.deleteRange(new KeyRange(kind.getKey(member), kind.getKey(member, abandonedMillis))));
        }
        ObjectLoader loader = state.getLoader();
        metadata.write(loader.getPoolId(), List.of(), deletions);
    }
}
