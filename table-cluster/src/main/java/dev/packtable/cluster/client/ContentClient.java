package dev.packtable.cluster.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.ScanKeys;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.BulkReceiver;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.CellRange;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import dev.packtable.table.RepairReport;
import dev.packtable.table.UnavailableException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The operations of {@link ContentTable}, asynchronously. Each is called and completes on the scheduler that it is given. */
public final class ContentClient {
    private static final int MAX_WRITE_BATCH = 8192;
    private static final int MAX_READ_BATCH = 16;
    private static final int MAX_RANGE_BATCH = 64;
    private static final int MAX_ROW_BATCH = 2048;
    private static final int MAX_REPAIR_BATCH = 256;
    private static final int MAX_SCAN_PAGE = 8192;

    private final ClusterConnection cluster;
    private final String tableName;
    private final int tableId;

    public ContentClient(ClusterConnection cluster, String tableName) {
        this.cluster = cluster;
        this.tableName = tableName;
        this.tableId = ContentKeys.getTableId(tableName);
    }

    public long getGeneration() {
        return cluster.hasMapOrStartFetch() ? cluster.getMap().getRecoveryEpoch(tableName) : 0;
    }

    public CompletableFuture<Done> write(Scheduler scheduler, List<Cell> cells) {
        return write(scheduler, cells, WriteCells::newBuilder);
    }

    public CompletableFuture<Done> writeToReservedSpace(Scheduler scheduler, List<Cell> cells) {
        return write(scheduler, cells, () -> WriteCells.newBuilder().setUseReservedSpace(true));
    }

    private CompletableFuture<Done> write(
            Scheduler scheduler, List<Cell> cells, Supplier<WriteCells.Builder> requestFactory) {
        return BatchRunner.run(
                cluster,
                scheduler,
                cells.stream().map(this::encodeCell).toList(),
                new BatchRunner.Operation<>(
                        ContentCell::getKey,
                        ContentCell::getSerializedSize,
                        MAX_WRITE_BATCH,
                        (attempt, batch) ->
                                WriteCall.run(attempt, requestFactory.get().addAllCells(batch))));
    }

    public CompletableFuture<List<List<Cell>>> writeAndReadRows(Scheduler scheduler, List<Cell> cells) {
        List<RowReadCall.WrittenCell> written = cells.stream()
                .map(cell -> new RowReadCall.WrittenCell(
                        encodeCell(cell), createRowSlot(cell.key().row())))
                .toList();
        BatchRunner.Operation<RowReadCall.WrittenCell> operation = new BatchRunner.Operation<>(
                item -> item.cell().getKey(),
                item -> item.cell().getSerializedSize(),
                MAX_ROW_BATCH,
                RowReadCall::writeAndRead);
        return BatchRunner.run(cluster, scheduler, written, operation)
                .thenApply(_ -> written.stream().map(item -> item.slot().cells).toList());
    }

    private RowReadCall.Slot createRowSlot(ByteString row) {
        return new RowReadCall.Slot(row, ContentKeys.encodeRow(tableId, row));
    }

    private ContentCell encodeCell(Cell cell) {
        if (cell.value().length > ContentTable.MAX_VALUE_BYTES) {
            throw new IllegalArgumentException(
                    "value of " + cell.value().length + " bytes exceeds the limit of " + ContentTable.MAX_VALUE_BYTES);
        }
        return ContentKeys.createCell(ContentKeys.encode(tableId, cell.key()), cell.value());
    }

    public long getDeletionFence() {
        return cluster.hasMapOrStartFetch() ? cluster.getMap().getDeletionFence() : 0;
    }

    /** An attempt is routed before {@code fence} is compared, so it has a tablet epoch that any later recovery ends. */
    public CompletableFuture<Done> delete(Scheduler scheduler, List<CellKey> keys, long fence) {
        return runBatches(
                scheduler,
                encodeKeys(keys),
                key -> key,
                MAX_WRITE_BATCH,
                (attempt, batch) -> fence == getDeletionFence()
                        ? WriteCall.run(attempt, WriteCells.newBuilder().addAllDeletedKeys(batch))
                        : CompletableFuture.failedFuture(new UnavailableException(
                                "a metadata tablet was recovered after the deletion was decided")));
    }

    public CompletableFuture<List<byte[]>> read(Scheduler scheduler, List<CellKey> keys, CellVerifier verifier) {
        return runCellReads(
                scheduler,
                keys,
                (attempt, batch) -> new PointReadCall(attempt, batch, verifier).readAndRepair(),
                ByteBuffer::array);
    }

    public CompletableFuture<List<byte[]>> readRanges(Scheduler scheduler, List<CellRange> ranges) {
        List<CellReadCall.Slot> slots = ranges.stream()
                .map(range -> new CellReadCall.Slot(range, ContentKeys.encode(tableId, range.key())))
                .toList();
        return runBatches(
                        scheduler,
                        slots,
                        slot -> slot.key,
                        MAX_RANGE_BATCH,
                        (attempt, batch) -> new RangeReadCall(attempt, batch).readAndRepair())
                .thenApply(_ -> slots.stream().map(RangeReadCall::getRangeBytes).toList());
    }

    public CompletableFuture<List<ByteBuffer>> readBulk(
            Scheduler scheduler, List<CellKey> keys, BulkReceiver receiver) {
        return runCellReads(
                scheduler,
                keys,
                (attempt, batch) -> new BulkReadCall(attempt, batch, receiver).readAndRepair(),
                value -> value);
    }

    private <T> CompletableFuture<List<T>> runCellReads(
            Scheduler scheduler,
            List<CellKey> keys,
            BiFunction<Attempt, List<CellReadCall.Slot>, CompletableFuture<Done>> action,
            Function<ByteBuffer, T> valueConverter) {
        List<CellReadCall.Slot> slots = keys.stream()
                .map(key -> new CellReadCall.Slot(key, ContentKeys.encode(tableId, key)))
                .toList();
        return runBatches(scheduler, slots, slot -> slot.key, MAX_READ_BATCH, action)
                .thenApply(_ -> slots.stream()
                        .map(slot -> valueConverter.apply(requireNonNull(slot.value)))
                        .toList());
    }

    public CompletableFuture<List<List<Cell>>> readRows(Scheduler scheduler, List<ByteString> rows) {
        return runRowReads(scheduler, rows, RowReadCall::readFromQuorum);
    }

    public CompletableFuture<List<List<Cell>>> readRowsFromAny(Scheduler scheduler, List<ByteString> rows) {
        return runRowReads(scheduler, rows, RowReadCall::readFromAny);
    }

    private CompletableFuture<List<List<Cell>>> runRowReads(
            Scheduler scheduler,
            List<ByteString> rows,
            BiFunction<Attempt, List<RowReadCall.Slot>, CompletableFuture<Done>> action) {
        List<RowReadCall.Slot> slots = rows.stream().map(this::createRowSlot).toList();
        return runBatches(scheduler, slots, slot -> slot.prefix, MAX_ROW_BATCH, action)
                .thenApply(_ -> slots.stream().map(slot -> slot.cells).toList());
    }

    public CompletableFuture<RepairReport> repair(Scheduler scheduler, List<CellKey> keys) {
        RepairCall.Totals totals = new RepairCall.Totals();
        return runBatches(
                        scheduler,
                        encodeKeys(keys),
                        key -> key,
                        MAX_REPAIR_BATCH,
                        (attempt, batch) -> RepairCall.run(attempt, batch, totals))
                .thenApply(_ -> new RepairReport(
                        totals.repairedCopyCount,
                        keys.stream().filter(totals.lostKeys::contains).toList(),
                        Set.copyOf(totals.unverifiedNodeIds)));
    }

    public CompletableFuture<List<CellKey>> scanKeys(
            Scheduler scheduler, KeyRange rows, @Nullable CellKey after, int limit) {
        ByteString startKey = ContentKeys.encodeRow(tableId, rows.start());
        if (after != null) {
            startKey = Collections.max(
                    List.of(startKey, ContentKeys.getSuccessor(ContentKeys.encode(tableId, after))),
                    KeyRange.KEY_ORDER);
        }
        ByteString endKey = rows.end().isEmpty()
                ? ContentKeys.getTableStart(tableId + 1)
                : ContentKeys.encodeRow(tableId, rows.end());
        return scanPages(
                scheduler,
                ScanKeys.newBuilder().setStartKey(startKey).setEndKey(endKey).setLimit(limit),
                new ArrayList<>());
    }

    private CompletableFuture<List<CellKey>> scanPages(
            Scheduler scheduler, ScanKeys.Builder remaining, List<CellKey> found) {
        if (remaining.getLimit() <= 0
                || KeyRange.KEY_ORDER.compare(remaining.getStartKey(), remaining.getEndKey()) >= 0) {
            return CompletableFuture.completedFuture(found);
        }
        return runBatches(
                        scheduler,
                        List.of(remaining.getStartKey()),
                        key -> key,
                        1,
                        (attempt, _) -> scanPage(attempt, remaining, found))
                .thenCompose(_ -> scanPages(scheduler, remaining, found));
    }

    /** Moves one page of one tablet from {@code remaining} to {@code found}. */
    private static CompletableFuture<Done> scanPage(Attempt attempt, ScanKeys.Builder remaining, List<CellKey> found) {
        int pageSize = Math.min(remaining.getLimit(), MAX_SCAN_PAGE);
        ByteString endKey =
                Collections.min(List.of(remaining.getEndKey(), attempt.tablet().getEndKey()), KeyRange.KEY_ORDER);
        QuorumReadCall call = new QuorumReadCall(
                attempt,
                attempt.tablet()
                        .newRequest()
                        .setScanKeys(remaining.clone().setEndKey(endKey).setLimit(pageSize)));
        return call.sendToQuorum(remaining.getStartKey(), pageSize).thenApply(done -> {
            List<ByteString> page = call.responses.values().stream()
                    .flatMap(response -> response.getKeys().getKeysList().stream())
                    .distinct()
                    .sorted(KeyRange.KEY_ORDER)
                    .limit(pageSize)
                    .toList();
            page.forEach(key -> found.add(ContentKeys.decode(key)));
            remaining
                    .setStartKey(page.size() < pageSize ? endKey : ContentKeys.getSuccessor(page.getLast()))
                    .setLimit(remaining.getLimit() - page.size());
            return done;
        });
    }

    private List<ByteString> encodeKeys(List<CellKey> keys) {
        return keys.stream().map(key -> ContentKeys.encode(tableId, key)).toList();
    }

    private <T> CompletableFuture<Done> runBatches(
            Scheduler scheduler,
            List<T> items,
            Function<T, ByteString> keyFunction,
            int maxBatchSize,
            BiFunction<Attempt, List<T>, CompletableFuture<Done>> action) {
        return BatchRunner.run(
                cluster,
                scheduler,
                items,
                new BatchRunner.Operation<>(
                        keyFunction, item -> keyFunction.apply(item).size(), maxBatchSize, action));
    }
}
