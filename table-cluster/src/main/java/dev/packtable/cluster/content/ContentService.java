package dev.packtable.cluster.content;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.FoundCells;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.PullHints;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Response;
import dev.packtable.cluster.proto.RowCells;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.rpc.Attachment;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.ContentTable;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Serves the requests of {@link TrafficClass#CONTENT}. Thread-safe. A request for a few keys has threads of its own,
 * so that it never waits behind a large batch or repair work. The network thread runs only what cannot block on the disk.
 */
public final class ContentService {
    private static final int MAX_SMALL_REQUEST_KEYS = 64;
    /** Leaves room for a value of the largest size at the end of a batch. */
    private static final int MAX_RESPONSE_BYTES = ContentTable.MAX_VALUE_BYTES + (2 << 20);
    /** Charged for each request beside its size, so that the budget also bounds the number of queued requests. */
    private static final int REQUEST_OVERHEAD_BYTES = 4 << 10;

    /** A request that has waited longer is refused, so that no work is spent on callers that may have given up. */
    private static final Duration MAX_QUEUE_DELAY = Duration.ofSeconds(3);

    private final Scheduler scheduler;
    private final ContentReplicas replicas;
    private final CellStore cells;
    private final TabletStatistics statistics;
    private final Executor workers;
    private final Executor readers;
    private final long budgetBytes;
    private final Counter readRowCounter;
    private final Counter readByteCounter;
    private final Counter refusalCounter;
    private final AtomicLong admittedBytes = new AtomicLong();
    private final PendingCells pendingCells = new PendingCells();

    /** {@code budgetBytes} bounds the serialized size of the requests in progress. */
    public ContentService(
            ContentReplicas replicas,
            TabletStatistics statistics,
            Scheduler scheduler,
            Executor workers,
            Executor readers,
            long budgetBytes,
            MeterRegistry meters) {
        this.scheduler = scheduler;
        this.replicas = replicas;
        this.cells = replicas.getCells();
        this.statistics = statistics;
        this.workers = workers;
        this.readers = readers;
        this.budgetBytes = budgetBytes;
        this.readRowCounter = meters.counter("packtable.node.read.rows");
        this.readByteCounter = meters.counter("packtable.node.read.bytes");
        this.refusalCounter = meters.counter("packtable.node.refused.requests");
    }

    public CompletableFuture<Reply> handle(Request request) {
        if (admittedBytes.get() > (request.getBackground() ? budgetBytes / 4 : budgetBytes)) {
            throw createOverloadRefusal();
        }
        long costBytes = (long) REQUEST_OVERHEAD_BYTES + request.getSerializedSize();
        admittedBytes.addAndGet(costBytes);
        long arrivalNanos = scheduler.getNanoTime();
        return Done.asFuture()
                .thenComposeAsync(_ -> execute(request, arrivalNanos), selectExecutor(request))
                .whenComplete((_, _) -> admittedBytes.addAndGet(-costBytes));
    }

    private RpcException createOverloadRefusal() {
        refusalCounter.increment();
        return RpcException.ofRefusal("the node is overloaded");
    }

    private Executor selectExecutor(Request request) {
        if (!isSmall(request)) {
            return workers;
        }
        WriteCells write = request.getWriteCells();
        return request.hasWriteCells() && !write.getReadRows() && !CellStore.mayBlock(write) ? Runnable::run : readers;
    }

    private static boolean isSmall(Request request) {
        int keyCount = switch (request.getBodyCase()) {
            case WRITE_CELLS ->
                request.getWriteCells().getCellsCount()
                        + request.getWriteCells().getDeletedKeysCount();
            case READ_CELLS -> request.getReadCells().getKeysCount();
            case READ_ROWS -> request.getReadRows().getKeysCount();
            default -> Integer.MAX_VALUE;
        };
        return keyCount <= MAX_SMALL_REQUEST_KEYS;
    }

    private CompletableFuture<Reply> execute(Request request, long arrivalNanos) {
        if (scheduler.hasElapsed(arrivalNanos, MAX_QUEUE_DELAY)) {
            throw createOverloadRefusal();
        }
        return switch (request.getBodyCase()) {
            case WRITE_CELLS ->
                request.getWriteCells().getReadRows() ? writeAndReadRows(request) : writeCells(request, Reply.OK);
            case READ_CELLS -> CompletableFuture.completedFuture(readCells(request));
            case READ_ROWS ->
                readFenced(request, response -> response.setRowCells(readRows(request, request.getReadRows())));
            case SCAN_KEYS -> replicas.getView().fence().thenComposeAsync(_ -> scanKeys(request), workers);
            case CHECK_CELLS ->
                readFenced(request, response -> response.setFoundCells(checkCells(request.getCheckCells())));
            case PULL_HINTS -> pullHints(request.getPullHints());
            default -> throw new IllegalArgumentException("request " + request.getBodyCase() + " is not for content");
        };
    }

    private CompletableFuture<Reply> writeCells(Request request, Reply reply) {
        return replicas.write(request.getTabletId(), request.getTabletEpoch(), request.getWriteCells())
                .thenApply(_ -> reply);
    }

    private CompletableFuture<Reply> writeAndReadRows(Request request) {
        List<ContentCell> written = request.getWriteCells().getCellsList();
        List<ByteString> rows = written.stream()
                .map(cell -> ContentKeys.getRowPrefix(cell.getKey()))
                .toList();
        KeyList rowKeys = KeyList.newBuilder().addAllKeys(rows).build();
        RowCells concurrent = pendingCells.add(rows, written);
        return Done.asFuture()
                .thenCompose(_ -> readFenced(
                        request,
                        response ->
                                response.setRowCells(readRows(request, rowKeys).mergeFrom(concurrent))))
                .thenCompose(reply -> writeCells(request, reply))
                .whenComplete((_, _) -> pendingCells.remove(rows, written));
    }

    private CompletableFuture<Reply> pullHints(PullHints pull) {
        // Deleting a hint is a write, which would hide from the next boot that the store has lost writes.
        if (!replicas.getView().registered()) {
            throw RpcException.ofRefusal("the node has not joined the cluster yet");
        }
        HintLog hints = replicas.getHints();
        return hints.deleteApplied(pull)
                .thenApplyAsync(_ -> Reply.of(Response.newBuilder().setHintPage(hints.readPage(pull))), workers);
    }

    /** Catch-up relies on a scan seeing every write that was accepted under an earlier epoch. */
    private CompletableFuture<Reply> scanKeys(Request request) {
        return readFenced(request, response -> {
            if (!replicas.getView().fence().isDone()) {
                throw RpcException.ofRefusal("the tablet map is changing");
            }
            if (request.getScanKeys().getIncludeSmallCells()) {
                response.setCellPage(cells.scanCells(request.getScanKeys()));
            } else {
                response.setKeys(cells.scanKeys(request.getScanKeys()));
            }
        });
    }

    /** Checks the epoch after the read too, because a new map may have deleted the tablet's cells meanwhile. */
    private CompletableFuture<Reply> readFenced(Request request, Consumer<Response.Builder> read) {
        ReplicaView before = replicas.getView();
        before.checkCurrent(request.getTabletId(), request.getTabletEpoch());
        Response.Builder response = Response.newBuilder().setComplete(before.isComplete(request.getTabletId()));
        read.accept(response);
        replicas.getView().checkCurrent(request.getTabletId(), request.getTabletEpoch());
        return CompletableFuture.completedFuture(Reply.of(response));
    }

    /** A cell never changes, so a copy is served at any epoch. Only "absent" depends on the epoch. */
    private Reply readCells(Request request) {
        KeyList keys = request.getReadCells();
        boolean wasCurrent = replicas.getView().isCurrent(request.getTabletId(), request.getTabletEpoch());
        FoundCells.Builder found = FoundCells.newBuilder();
        List<Attachment> values = new ArrayList<>();
        long sizeBytes = 0;
        try {
            for (int index = 0; index < keys.getKeysCount(); index++) {
                CellStore.StoredValue stored = keys.getValueOffsetsCount() > 0 && keys.getValueSizes(index) != 0
                        ? cells.loadRangeForSending(
                                keys.getKeys(index), keys.getValueOffsets(index), keys.getValueSizes(index))
                        : cells.loadForSending(keys.getKeys(index), request.getBulk());
                if (stored != null) {
                    found.addKeyIndexes(index).addChecksums(stored.checksum());
                    values.add(stored.value());
                    sizeBytes += stored.value().size();
                    checkResponseSize(sizeBytes, keys);
                }
            }
        } catch (RuntimeException | Error e) {
            values.forEach(Attachment::release);
            throw e;
        }
        recordRead(request, keys);
        readByteCounter.increment((double) sizeBytes);
        ReplicaView view = replicas.getView();
        boolean current = wasCurrent && view.isCurrent(request.getTabletId(), request.getTabletEpoch());
        return new Reply(
                Response.newBuilder()
                        .setFoundCells(found)
                        .setCurrent(current)
                        .setComplete(view.isComplete(request.getTabletId()))
                        .setMapEpoch(view.map().getEpoch())
                        .build(),
                values);
    }

    private RowCells.Builder readRows(Request request, KeyList rows) {
        RowCells.Builder result = RowCells.newBuilder();
        AtomicLong sizeBytes = new AtomicLong();
        cells.readRows(rows.getKeysList(), (cell, rowIndex) -> {
            checkResponseSize(sizeBytes.addAndGet(cell.getSerializedSize()), rows);
            result.addCells(cell).addRowIndexes(rowIndex);
        });
        recordRead(request, rows);
        readRowCounter.increment(rows.getKeysCount());
        readByteCounter.increment(sizeBytes.doubleValue());
        return result;
    }

    private FoundCells.Builder checkCells(KeyList keys) {
        FoundCells.Builder found = FoundCells.newBuilder();
        for (int index = 0; index < keys.getKeysCount(); index++) {
            Optional<ContentCell> cell = cells.findVerified(keys.getKeys(index));
            if (cell.isPresent()) {
                found.addKeyIndexes(index).addValueSizes(cell.get().getValue().size());
            }
        }
        return found;
    }

    private void recordRead(Request request, KeyList keys) {
        if (!request.getBackground()) {
            statistics.recordRead(request.getTabletId(), keys.getKeysList());
        }
    }

    /** A single row cannot be asked for in parts, so it has a higher limit. */
    private static void checkResponseSize(long sizeBytes, KeyList keys) {
        int maxBytes = keys.getKeysCount() == 1 ? 4 * MAX_RESPONSE_BYTES : MAX_RESPONSE_BYTES;
        if (sizeBytes > maxBytes) {
            throw new RpcException(Status.TOO_LARGE, "the response exceeds the limit of " + maxBytes + " bytes");
        }
    }
}
