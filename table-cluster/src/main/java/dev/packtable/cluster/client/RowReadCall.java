package dev.packtable.cluster.client;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.RowCells;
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

/** Reads whole rows from a read quorum, merges them, and repairs the replicas that lack a cell. */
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

    private final List<Slot> slots;
    private final Map<SlotKey, MergedCell> goodCells = new LinkedHashMap<>();
    private final Set<SlotKey> corruptKeys = new LinkedHashSet<>();

    private RowReadCall(Attempt attempt, List<Slot> slots) {
        super(
                attempt,
                attempt.tablet()
                        .newRequest()
                        .setReadRows(KeyList.newBuilder()
                                .addAllKeys(
                                        slots.stream().map(slot -> slot.prefix).toList())));
        this.slots = slots;
    }

    static CompletableFuture<Done> run(Attempt attempt, List<Slot> slots) {
        RowReadCall call = new RowReadCall(attempt, slots);
        // A replica with a write in flight probably lacks a cell only for a moment. If not, anti-entropy supplies it.
        List<String> repairableIds = attempt.tablet().getReplicas().stream()
                .filter(nodeId -> !attempt.cluster().hasPendingWrites(nodeId))
                .toList();
        return call.askQuorum(slots.getFirst().prefix, slots.size()).thenApply(done -> {
            call.fillSlots();
            call.startRepairs(repairableIds);
            return done;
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
        corruptKeys.removeIf(goodCells::containsKey);
        if (!corruptKeys.isEmpty() && haveAllAnswered()) {
            throw new DataLossException(
                    ContentKeys.decode(corruptKeys.iterator().next().key()));
        }
        return corruptKeys.isEmpty() && super.isSatisfied();
    }

    private void fillSlots() {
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
    }

    /** A replica that is not complete is left to its catch-up. */
    private void startRepairs(List<String> repairableIds) {
        responses.forEach((nodeId, response) -> {
            if (response.getComplete() && repairableIds.contains(nodeId)) {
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
