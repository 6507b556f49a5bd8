package dev.packtable.cluster.client;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.RowCells;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.DataLossException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reads whole rows and merges the replicas' answers. A plain quorum read also repairs the replicas that lack a cell. */
final class RowReadCall extends QuorumReadCall {
    /** One requested row. */
    static final class Slot {
        final ByteString row;
        final ByteString prefix;
        List<Cell> cells = List.of();

        Slot(ByteString row, ByteString prefix) {
            this.row = row;
            this.prefix = prefix;
        }
    }

    /** {@code holderIds} are the replicas that returned this good copy. */
    private record MergedCell(Slot slot, ContentCell cell, byte[] value, List<String> holderIds) {}

    /** A row may be requested more than once. */
    private record SlotKey(Slot slot, ByteString key) {}

    /** A cell to write, and the slot for the other cells of its row. */
    record WrittenCell(ContentCell cell, Slot slot) {}

    private final List<Slot> slots;
    private final boolean needsQuorum;
    private final Map<SlotKey, MergedCell> goodCells = new LinkedHashMap<>();
    private final Set<SlotKey> corruptKeys = new LinkedHashSet<>();

    private RowReadCall(Attempt attempt, Request.Builder request, List<Slot> slots, boolean needsQuorum) {
        super(attempt, request);
        this.slots = slots;
        this.needsQuorum = needsQuorum;
    }

    private static RowReadCall createRead(Attempt attempt, List<Slot> slots, boolean needsQuorum) {
        KeyList.Builder rows = KeyList.newBuilder();
        slots.forEach(slot -> rows.addKeys(slot.prefix));
        return new RowReadCall(attempt, attempt.tablet().newRequest().setReadRows(rows), slots, needsQuorum);
    }

    static CompletableFuture<Done> readFromQuorum(Attempt attempt, List<Slot> slots) {
        RowReadCall call = createRead(attempt, slots, true);
        return call.sendToQuorum(slots.getFirst().prefix, slots.size()).thenApply(_ -> {
            call.startRepairs();
            return call.fillSlots();
        });
    }

    static CompletableFuture<Done> readFromAny(Attempt attempt, List<Slot> slots) {
        RowReadCall call = createRead(attempt, slots, false);
        return call.sendWithHedging(1, slots.getFirst().prefix.hashCode(), slots.size())
                .thenApply(_ -> call.fillSlots());
    }

    /** Goes to every replica. Each answers once the cells are durable, and a read quorum is also a write quorum. */
    static CompletableFuture<Done> writeAndRead(Attempt attempt, List<WrittenCell> written) {
        WriteCells.Builder write =
                WriteCells.newBuilder().setBatchId(attempt.cluster().createId()).setReadRows(true);
        written.forEach(item -> write.addCells(item.cell()));
        List<Slot> slots = written.stream().map(WrittenCell::slot).toList();
        RowReadCall call =
                new RowReadCall(attempt, attempt.tablet().newRequest().setWriteCells(write), slots, true);
        return call.sendToAllReplicas().thenApply(_ -> {
            // A retry finds its own cells.
            written.forEach(item ->
                    call.goodCells.remove(new SlotKey(item.slot(), item.cell().getKey())));
            return call.fillSlots();
        });
    }

    @Override
    boolean accept(String nodeId, Request request, Reply reply) {
        RowCells rows = reply.response().getRowCells();
        for (int index = 0; index < rows.getCellsCount(); index++) {
            merge(nodeId, slots.get(rows.getRowIndexes(index)), rows.getCells(index));
        }
        return super.accept(nodeId, request, reply);
    }

    private void merge(String nodeId, Slot slot, ContentCell cell) {
        SlotKey key = new SlotKey(slot, cell.getKey());
        byte[] value = cell.getValue().toByteArray();
        if (ContentKeys.computeChecksum(cell.getKey(), value) == cell.getChecksum()) {
            goodCells
                    .computeIfAbsent(key, _ -> new MergedCell(slot, cell, value, new ArrayList<>(3)))
                    .holderIds()
                    .add(nodeId);
        } else {
            corruptKeys.add(key);
        }
    }

    @Override
    boolean isSatisfied() {
        if (!needsQuorum) {
            return !responses.isEmpty();
        }
        corruptKeys.removeIf(goodCells::containsKey);
        if (!corruptKeys.isEmpty() && haveAllAnswered()) {
            throw new DataLossException(
                    ContentKeys.decode(corruptKeys.iterator().next().key()));
        }
        return corruptKeys.isEmpty() && super.isSatisfied();
    }

    private Done fillSlots() {
        for (MergedCell merged : goodCells.values()) {
            Slot slot = merged.slot();
            if (slot.cells.isEmpty()) {
                slot.cells = new ArrayList<>(1);
            }
            slot.cells.add(new Cell(
                    new CellKey(slot.row, merged.cell().getKey().substring(slot.prefix.size())), merged.value()));
        }
        for (Slot slot : slots) {
            if (slot.cells.size() > 1) {
                slot.cells.sort(Comparator.comparing(Cell::key));
            }
        }
        return Done.DONE;
    }

    /** A replica that is not complete is left to its catch-up. */
    private void startRepairs() {
        responses.forEach((nodeId, response) -> {
            if (response.getComplete()) {
                attempt.repairInBackground(
                        nodeId,
                        goodCells.values().stream()
                                .filter(merged -> !merged.holderIds().contains(nodeId))
                                .map(MergedCell::cell)
                                .toList());
            }
        });
    }
}
