package dev.packtable.cluster.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.FoundCells;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.rpc.Attachment;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.table.CellKey;
import dev.packtable.table.CellRange;
import dev.packtable.table.DataLossException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads known cells from one replica, turns to others for what is missing or corrupt, and repairs those copies. */
@SuppressWarnings("ByteBufferBackingArray") // A value starts at index 0 of its array.
abstract class CellReadCall extends ReplicaCall {
    /** One requested cell. Its value outlives an attempt. */
    static final class Slot {
        final CellKey cellKey;
        final ByteString key;

        @Nullable
        ByteBuffer value;

        /** The part that the caller needs, or null for all. {@link #value} can be either. */
        final @Nullable CellRange range;

        /** With a range: whether {@link #value} has passed the table's checksum, and so can repair other copies. */
        boolean isWholeValueIntact;

        Slot(CellKey cellKey, ByteString key) {
            this.cellKey = cellKey;
            this.key = key;
            range = null;
        }

        Slot(CellRange range, ByteString key) {
            cellKey = range.key();
            this.key = key;
            this.range = range;
        }

        /** Copies the value, since a reader may reuse its array while a repair is still being sent. */
        ContentCell toCell() {
            return ContentKeys.createCell(
                    key, Arrays.copyOf(requireNonNull(value).array(), value.limit()));
        }
    }

    private final List<Slot> slots;
    private final IdentityHashMap<Request, List<Slot>> requestedSlots = new IdentityHashMap<>(2);
    private final Map<String, List<Slot>> slotsToRepair = new LinkedHashMap<>();

    CellReadCall(Attempt attempt, List<Slot> slots) {
        super(attempt);
        this.slots = slots;
    }

    /** {@code checksum} is the one that the replica has stored with {@code value}. */
    abstract boolean isValid(Slot slot, Attachment.Bytes value, int checksum);

    void addKey(KeyList.Builder keys, Slot slot) {
        keys.addKeys(slot.key);
    }

    /** Returns whether a current replica has answered without a good copy of a requested cell. */
    final boolean hasMetBadCopy() {
        return slotsToRepair.values().stream().anyMatch(missing -> !missing.isEmpty());
    }

    /** Clients without a zone prefer the same replica of a key, so that only one page cache needs to hold it. */
    final CompletableFuture<Done> read() {
        return sendWithHedging(1, slots.getFirst().key.hashCode(), slots.size());
    }

    final CompletableFuture<Done> readAndRepair() {
        return read().whenComplete((_, _) -> startRepairs());
    }

    private static List<Slot> selectMissing(List<Slot> candidates) {
        List<Slot> missing = new ArrayList<>(candidates);
        missing.removeIf(slot -> slot.value != null);
        return missing;
    }

    @Override
    Request createRequest() {
        List<Slot> missing = selectMissing(slots);
        KeyList.Builder keys = KeyList.newBuilder();
        missing.forEach(slot -> addKey(keys, slot));
        Request request = attempt.tablet().newRequest().setReadCells(keys).build();
        requestedSlots.put(request, missing);
        return request;
    }

    @Override
    boolean accept(String nodeId, Request request, Reply reply) {
        List<Slot> requested = requireNonNull(requestedSlots.remove(request));
        FoundCells found = reply.response().getFoundCells();
        for (int index = 0; index < found.getKeyIndexesCount(); index++) {
            Slot slot = requested.get(found.getKeyIndexes(index));
            Attachment.Bytes value = reply.getReceivedBytes(index);
            if (slot.value == null && isValid(slot, value, found.getChecksums(index))) {
                slot.value = value.toBuffer();
            }
        }
        if (reply.response().getCurrent()) {
            slotsToRepair.put(nodeId, selectMissing(requested));
        }
        return reply.response().getCurrent();
    }

    @Override
    boolean isSatisfied() {
        List<Slot> missing = selectMissing(slots);
        if (!missing.isEmpty() && haveAllAnswered()) {
            throw new DataLossException(missing.getFirst().cellKey);
        }
        return missing.isEmpty();
    }

    @Override
    Optional<CellKey> findMissingKey() {
        return selectMissing(slots).stream().map(slot -> slot.cellKey).findFirst();
    }

    private void startRepairs() {
        slotsToRepair.forEach((nodeId, missingSlots) -> {
            if (!missingSlots.isEmpty()) {
                attempt.repairInBackground(
                        nodeId,
                        missingSlots.stream()
                                .filter(slot -> slot.value != null && (slot.range == null || slot.isWholeValueIntact))
                                .map(Slot::toCell)
                                .toList());
            }
        });
    }
}
