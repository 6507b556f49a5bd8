package dev.packtable.cluster.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.FoundCells;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.table.CellKey;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.DataLossException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads known cells from one replica, turns to others for what is missing or corrupt, and repairs those copies. */
final class CellReadCall extends ReplicaCall {
    /** One requested cell. Its value outlives an attempt. */
    static final class Slot {
        final CellKey cellKey;
        final ByteString key;
        byte @Nullable [] value;

        Slot(CellKey cellKey, ByteString key) {
            this.cellKey = cellKey;
            this.key = key;
        }

        ContentCell toCell() {
            return ContentKeys.createCell(key, requireNonNull(value));
        }
    }

    private final List<Slot> slots;
    private final CellVerifier verifier;
    private final IdentityHashMap<Request, List<Slot>> requestedSlots = new IdentityHashMap<>(2);
    private final Map<String, List<Slot>> slotsToRepair = new LinkedHashMap<>();

    private CellReadCall(Attempt attempt, List<Slot> slots, CellVerifier verifier) {
        super(attempt);
        this.slots = slots;
        this.verifier = verifier;
    }

    /** Clients without a zone prefer the same replica of a key, so that only one page cache needs to hold it. */
    private CompletableFuture<Done> start() {
        return sendWithHedging(1, slots.getFirst().key.hashCode(), slots.size());
    }

    static CompletableFuture<Done> read(Attempt attempt, List<Slot> slots) {
        return new CellReadCall(attempt, slots, CellVerifier.CHECKSUM_ONLY).start();
    }

    static CompletableFuture<Done> readAndRepair(Attempt attempt, List<Slot> slots, CellVerifier verifier) {
        CellReadCall call = new CellReadCall(attempt, slots, verifier);
        return call.start().whenComplete((_, _) -> call.startRepairs());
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
        missing.forEach(slot -> keys.addKeys(slot.key));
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
            byte[] value = reply.getReceivedBytes(index);
            if (slot.value == null && isValid(slot, value, found.getChecksums(index))) {
                slot.value = value;
            }
        }
        if (reply.response().getCurrent()) {
            slotsToRepair.put(nodeId, selectMissing(requested));
        }
        return reply.response().getCurrent();
    }

    private boolean isValid(Slot slot, byte[] value, int checksum) {
        return verifier.equals(CellVerifier.CHECKSUM_ONLY)
                ? ContentKeys.computeChecksum(slot.key, value) == checksum
                : verifier.isValid(slot.cellKey, value);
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
                                .filter(slot -> slot.value != null)
                                .map(Slot::toCell)
                                .toList());
            }
        });
    }
}
