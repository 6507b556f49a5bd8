package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import com.google.protobuf.ByteString;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.RequestContext;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.table.CellKey;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks all invariants after each step that can break one: an applied metadata write, or a deletion of content. */
final class StepChecker {
    private final Scheduler scheduler;
    private final MemoryPool memory = new InlineRuntime().getMemory();
    private final Model model;
    private final EventConsumer events;
    private final RetentionModel retention;
    private final ContentTable chunks;
    private final ChunkStore chunkStore;
    private final Duration gracePeriod;
    private final boolean hasFewNumbers;
    private final Function<PoolId, PoolChecker> checkerFactory;
    private final Map<PoolId, PoolChecker> poolCheckers = new HashMap<>();
    private final List<PoolWrite> poolWrites = new ArrayList<>();

    private record PoolWrite(
            long timeNanos,
            PoolId pool,
            List<ByteString> keys,
            @Nullable Operation writer) {}

    StepChecker(
            Scheduler scheduler,
            Model model,
            RetentionModel retention,
            EventConsumer events,
            ObjectGraph graph,
            Tables storage,
            StoreOptions options,
            boolean hasFewNumbers) {
        this.hasFewNumbers = hasFewNumbers;
        this.events = events;
        this.scheduler = scheduler;
        this.model = model;
        this.retention = retention;
        chunks = storage.chunks();
        gracePeriod = options.gracePeriod();
        StoreRuntime runtime = new InlineRuntime();
        StoreServices services = StoreServices.create(
                storage,
                runtime,
                StoreCaches.create(runtime, options.cacheBytes()),
                new ScratchSpace(options.scratchDirectory(), runtime),
                ObjectHasher.DEFAULT);
        chunkStore = services.chunks();
        checkerFactory = pool -> new PoolChecker(pool, services, storage, graph, model, retention);
    }

    ByteString readValue(StoredValue value) {
        return chunkStore.readValue(value);
    }

    /** Returns whether pools have so few object numbers that their members are detached in the background. */
    boolean hasFewNumbers() {
        return hasFewNumbers;
    }

    PoolChecker getPoolChecker(PoolId pool) {
        return poolCheckers.computeIfAbsent(pool, checkerFactory);
    }

    /** Describes something that maintenance has yet to remove. */
    Optional<String> findGarbage() {
        return chunks.scanKeys(KeyRange.ALL, null, Integer.MAX_VALUE).stream()
                .collect(Collectors.groupingBy(StepChecker::getPool))
                .entrySet()
                .stream()
                .flatMap(pool -> getPoolChecker(pool.getKey()).findGarbage(pool.getValue()).stream())
                .findFirst();
    }

    int countChunks() {
        return chunks.scanKeys(KeyRange.ALL, null, Integer.MAX_VALUE).size();
    }

    /** Returns whether anything but {@code operation} has written to {@code pool} since that started. */
    boolean hasCompetingWrite(Operation operation, PoolId pool) {
        return poolWrites.reversed().stream()
                .takeWhile(write -> write.timeNanos() >= operation.getStartNanos())
                .anyMatch(write -> write.pool().equals(pool) && !operation.equals(write.writer()));
    }

    /** Returns whether anything but {@code operation} has changed the static packs of {@code pool} since that started. */
    boolean hasStaticPackWrite(Operation operation, PoolId pool) {
        return poolWrites.reversed().stream()
                .takeWhile(write -> write.timeNanos() >= operation.getStartNanos())
                .filter(write -> write.pool().equals(pool) && !operation.equals(write.writer()))
                .flatMap(write -> write.keys().stream())
                // The deletion of a pool without members is a range that starts at the empty key.
                .anyMatch(key -> key.isEmpty() || key.startsWith(PoolCell.STATIC_PACK.getKey()));
    }

    /** Returns whether anything else has rewritten the marker in the new pool of {@code detach}. */
    boolean isFenced(Operation detach) {
        List<PoolWrite> markerWrites = poolWrites.stream()
                .filter(write -> write.keys().contains(PoolCell.DETACH_SOURCE.getKey()))
                .toList();
        return markerWrites.stream()
                .filter(write -> detach.equals(write.writer()))
                .anyMatch(ownWrite -> markerWrites.stream()
                        .anyMatch(write -> write.pool().equals(ownWrite.pool()) && !detach.equals(write.writer())));
    }

    void onMetadataWrite(ByteString partition, List<ByteString> keys, @Nullable Operation operation) {
        Optional<PoolId> pool = SimulatedMetadataTable.parsePoolId(partition);
        pool.ifPresent(id -> poolWrites.add(new PoolWrite(scheduler.getTimeNanos(), id, keys, operation)));
        if (pool.isPresent()
                && keys.stream()
                        .allMatch(key ->
                                key.startsWith(PoolCell.LEASE.getKey()) || key.equals(PoolCell.NEXT_NUMBER.getKey()))) {
            return;
        }
        runCheck(() -> {
            Optional<Transition> change = model.observeChange(partition, operation instanceof RestoreOperation);
            change.ifPresent(transition -> {
                scheduler.recordEvent(transition::toString);
                if (operation != null) {
                    operation.recordEffect(transition);
                } else {
                    checkInvariant(
                            (hasFewNumbers && transition.changesOnlyPool()) || isExpiry(transition),
                            "background work changed a repository: %s",
                            transition);
                }
                retention.recordTransition(transition, operation);
                events.recordTransition(transition, operation instanceof RestoreOperation);
            });
            pool.ifPresent(id -> getPoolChecker(id)
                    .checkAfterWrite(
                            scheduler.getTimeNanos(),
                            change.map(Transition::computeGainedObjects).orElse(ObjectSet.EMPTY)));
        });
    }

    private boolean isExpiry(Transition transition) {
        Instant expiresAt = transition.isDeletion()
                ? transition.before().settings().lifetime().expiresAt()
                : null;
        return expiresAt != null && !expiresAt.isAfter(retention.getStorageTime());
    }

    void onChunkDelete(List<CellKey> keys) {
        runCheck(() -> {
            keys.forEach(key -> getPoolChecker(getPool(key))
                    .checkChunkDeletion(key, scheduler.getTimeNanos() - gracePeriod.toNanos()));
            keys.stream()
                    .map(StepChecker::getPool)
                    .distinct()
                    .forEach(pool -> getPoolChecker(pool).checkAfterDelete());
        });
    }

    void onIndexDelete(List<CellKey> keys) {
        runCheck(() -> keys.stream()
                .map(key -> new PoolId(key.row().asReadOnlyByteBuffer().getLong()))
                .distinct()
                .forEach(pool -> getPoolChecker(pool).checkAfterDelete()));
    }

    private static PoolId getPool(CellKey chunkKey) {
        return WriteId.parse(chunkKey.column()).pool();
    }

    /** A check runs inside a call to a table. The calling request must neither cancel it nor catch its failure. */
    private void runCheck(Runnable check) {
        try {
            new RequestContext(memory, Long.MAX_VALUE, Runnable::run, () -> false).runRequest(check);
        } catch (RuntimeException | AssertionError e) {
            scheduler.reportFailure(e);
            scheduler.throwIfKilled();
        }
    }
}
