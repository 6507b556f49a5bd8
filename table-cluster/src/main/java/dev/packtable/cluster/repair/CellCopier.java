package dev.packtable.cluster.repair;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.content.ContentReplicas;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.FoundCells;
import dev.packtable.cluster.proto.Hint;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.rpc.NodeCaller;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies cells from peers at a bounded rate, for all background repair. */
public final class CellCopier {
    /** The delay before deferred keys are tried again. */
    static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private static final int MAX_FETCH_KEYS = 2048;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final long MAX_BYTES_PER_SECOND = 100 << 20;

    /** A cell that this node lacks, or has a corrupt copy of. */
    private record NeededCell(ByteString key, int valueSize) {}

    /**
     * The state of one batch that is requested from peer after peer.
     *
     * @param corruptKeys the keys of which some peer returned a corrupt copy
     * @param unansweredIds the peers that have not answered at the tablet's epoch
     */
    private record FetchState(Set<ByteString> remainingKeys, Set<ByteString> corruptKeys, Set<String> unansweredIds) {}

    final String nodeId;
    final ContentReplicas replicas;
    final Scheduler scheduler;
    final Executor workers;
    private final NodeCaller caller;
    private final Predicate<String> abandonedPeers;
    private final BooleanSupplier outOfSpace;
    private final Counter copiedCells;
    private final AtomicLong spaceDeferralCount = new AtomicLong();

    /** When all copied bytes are within {@link #MAX_BYTES_PER_SECOND}. Confined to the scheduler. */
    private long rateLimitEndNanos;

    /** {@code abandonedPeers} accepts the peers whose copies an operator has given up. It runs on {@code scheduler}. */
    public CellCopier(
            ContentReplicas replicas,
            Scheduler scheduler,
            Executor workers,
            NodeCaller caller,
            Predicate<String> abandonedPeers,
            BooleanSupplier outOfSpace,
            MeterRegistry meters) {
        this.outOfSpace = outOfSpace;
        this.abandonedPeers = abandonedPeers;
        this.nodeId = replicas.getView().nodeId();
        this.replicas = replicas;
        this.scheduler = scheduler;
        this.workers = workers;
        this.caller = caller;
        this.copiedCells = meters.counter("packtable.node.repaired.cells");
        this.rateLimitEndNanos = scheduler.getNanoTime();
    }

    /** Returns whether the free space is below this copier's limit, which may lie within the reserved space. */
    boolean isOutOfSpace() {
        return outOfSpace.getAsBoolean();
    }

    /** Returns whether the caller must defer its copy, and counts that. */
    boolean deferIfOutOfSpace() {
        boolean isDeferred = isOutOfSpace();
        spaceDeferralCount.addAndGet(isDeferred ? 1 : 0);
        return isDeferred;
    }

    long getSpaceDeferralCount() {
        return spaceDeferralCount.get();
    }

    CompletableFuture<Reply> callPeer(String peerId, Request.Builder request) {
        return caller.call(peerId, request.setBackground(true).build(), CALL_TIMEOUT);
    }

    CompletableFuture<Set<ByteString>> copyMissing(KeyList keys, String sourceId) {
        return copySelected(keys, key -> !replicas.getCells().contains(key), sourceId);
    }

    /**
     * Copies those of {@code keys} that this node hosts and that {@code selector}, which may read the disk, accepts.
     * Fails unless {@code sourceId}, if there is one, has answered for each cell that no replica supplied.
     *
     * @return the deferred keys, which the caller must try again: the disk is full, or the only copies found are corrupt
     *     and a peer that did not answer may have a good one
     */
    CompletableFuture<Set<ByteString>> copySelected(
            KeyList keys, Predicate<ByteString> selector, @Nullable String sourceId) {
        if (keys.getKeysCount() == 0) {
            return CompletableFuture.completedFuture(Set.of());
        }
        Set<ByteString> deferredKeys = new HashSet<>();
        long startNanos = scheduler.getNanoTime();
        Supplier<Map<Tablet, List<NeededCell>>> select = () -> groupByHostedTablet(
                replicas.getMap(),
                IntStream.range(0, keys.getKeysCount())
                        .filter(index -> selector.test(keys.getKeys(index)))
                        .mapToObj(index -> new NeededCell(keys.getKeys(index), keys.getValueSizes(index)))
                        .toList(),
                NeededCell::key);
        return CompletableFuture.supplyAsync(select, workers)
                .thenComposeAsync(
                        byTablet -> pause(startNanos, 0)
                                .thenCompose(_ -> Batches.runSequentially(
                                        byTablet.entrySet(),
                                        scheduler,
                                        entry -> copyCells(entry.getKey(), entry.getValue(), sourceId, deferredKeys))),
                        scheduler)
                .thenApply(_ -> deferredKeys);
    }

    /** Applies the deletes of {@code hints} that no recovery has cancelled. One map supplies the fence and the epochs. */
    CompletableFuture<Done> deleteCells(List<Hint> hints) {
        TabletMap map = replicas.getMap();
        List<ByteString> keys = hints.stream()
                .filter(hint -> hint.getDeletionFence() >= map.getDeletionFence())
                .flatMap(hint -> hint.getDeletedKeysList().stream())
                .toList();
        return Batches.runSequentially(
                groupByHostedTablet(map, keys, key -> key).entrySet(),
                workers,
                entry -> write(entry.getKey(), WriteCells.newBuilder().addAllDeletedKeys(entry.getValue())));
    }

    private <T> Map<Tablet, List<T>> groupByHostedTablet(
            TabletMap map, List<T> items, Function<T, ByteString> keyFunction) {
        Map<Tablet, List<T>> byTablet = map.groupByTablet(items, keyFunction);
        byTablet.keySet().removeIf(tablet -> !tablet.getHosts().contains(nodeId));
        return byTablet;
    }

    private CompletableFuture<Done> copyCells(
            Tablet tablet, List<NeededCell> cells, @Nullable String sourceId, Set<ByteString> deferredKeys) {
        if (deferIfOutOfSpace()) {
            cells.forEach(cell -> deferredKeys.add(cell.key()));
            return Done.asFuture();
        }
        List<String> peerIds = tablet.getHostsExcept(nodeId).stream()
                .sorted(Comparator.comparing(peerId -> !peerId.equals(sourceId)))
                .toList();
        return Batches.runSequentially(
                Batches.split(cells, MAX_FETCH_KEYS, NeededCell::valueSize), scheduler, batch -> {
                    long startNanos = scheduler.getNanoTime();
                    Set<ByteString> remainingKeys =
                            batch.stream().map(NeededCell::key).collect(Collectors.toCollection(LinkedHashSet::new));
                    FetchState state = new FetchState(remainingKeys, new HashSet<>(), new HashSet<>(peerIds));
                    return Batches.runSequentially(
                                    peerIds, scheduler, peerId -> fetch(tablet, state, peerId, peerId.equals(sourceId)))
                            .thenAcceptAsync(_ -> deferredKeys.addAll(listRecoverableKeys(state)), scheduler)
                            .thenComposeAsync(
                                    _ -> pause(
                                            startNanos,
                                            batch.stream()
                                                    .mapToLong(NeededCell::valueSize)
                                                    .sum()),
                                    scheduler);
                });
    }

    /** A remaining key without a corrupt copy has been deleted from the source. If every peer has answered, it is lost. */
    private List<ByteString> listRecoverableKeys(FetchState state) {
        return state.unansweredIds().stream().allMatch(abandonedPeers)
                ? List.of()
                : state.corruptKeys().stream()
                        .filter(state.remainingKeys()::contains)
                        .toList();
    }

    /** Stores the good copies that {@code peerId} has, and records its answer in {@code state}. */
    private CompletableFuture<Done> fetch(Tablet tablet, FetchState state, String peerId, boolean mustAnswer) {
        Set<ByteString> remainingKeys = state.remainingKeys();
        if (remainingKeys.isEmpty()) {
            return Done.asFuture();
        }
        KeyList keys = KeyList.newBuilder().addAllKeys(remainingKeys).build();
        return callPeer(peerId, tablet.newRequest().setReadCells(keys))
                .thenComposeAsync(
                        reply -> {
                            List<ContentCell> copies = decodeGoodCopies(keys, reply);
                            copies.forEach(cell -> remainingKeys.remove(cell.getKey()));
                            reply.response().getFoundCells().getKeyIndexesList().stream()
                                    .map(keys::getKeys)
                                    .filter(remainingKeys::contains)
                                    .forEach(state.corruptKeys()::add);
                            if (reply.response().getCurrent()) {
                                state.unansweredIds().remove(peerId);
                            }
                            if (mustAnswer
                                    && !remainingKeys.isEmpty()
                                    && !reply.getResponseOrThrow().getCurrent()) {
                                throw RpcException.ofRefusal("node " + peerId + " has another epoch of " + tablet);
                            }
                            return storeCopies(copies);
                        },
                        workers);
    }

    static List<ContentCell> decodeGoodCopies(KeyList keys, Reply reply) {
        FoundCells found = reply.response().getFoundCells();
        List<ContentCell> copies = new ArrayList<>();
        for (int index = 0; index < found.getKeyIndexesCount(); index++) {
            ContentCell cell = ContentKeys.createCell(
                    keys.getKeys(found.getKeyIndexes(index)),
                    reply.getReceivedBytes(index).array());
            if (cell.getChecksum() == found.getChecksums(index)) {
                copies.add(cell);
            }
        }
        return copies;
    }

    /** Uses the current map, so that a split during the fetch does not waste it. */
    CompletableFuture<Done> storeCopies(List<ContentCell> copies) {
        copiedCells.increment(copies.size());
        return Batches.runSequentially(
                groupByHostedTablet(replicas.getMap(), copies, ContentCell::getKey)
                        .entrySet(),
                workers,
                entry -> write(
                        entry.getKey(),
                        WriteCells.newBuilder().addAllCells(entry.getValue()).setUseReservedSpace(!isOutOfSpace())));
    }

    private CompletableFuture<Done> write(Tablet tablet, WriteCells.Builder write) {
        return replicas.write(tablet.getId(), tablet.getEpoch(), write.build());
    }

    /**
     * Waits at least as long as the step took, so repair slows down by itself when either node is busy. Concurrent copies share
     * the rate limit. Must be called on the scheduler.
     */
    CompletableFuture<Done> pause(long stepStartNanos, long copiedBytes) {
        long rateNanos = TimeUnit.SECONDS.toNanos(copiedBytes) / MAX_BYTES_PER_SECOND;
        rateLimitEndNanos = Math.max(rateLimitEndNanos, stepStartNanos) + rateNanos;
        long nowNanos = scheduler.getNanoTime();
        return scheduler.sleep(Duration.ofNanos(Math.max(rateLimitEndNanos - nowNanos, nowNanos - stepStartNanos)));
    }
}
