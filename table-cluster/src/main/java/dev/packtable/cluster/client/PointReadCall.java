package dev.packtable.cluster.client;

import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.rpc.Attachment;
import dev.packtable.table.CellVerifier;
import java.util.List;

/** Reads each value into a new array of its exact size. */
final class PointReadCall extends CellReadCall {
    private final CellVerifier verifier;

    PointReadCall(Attempt attempt, List<Slot> slots, CellVerifier verifier) {
        super(attempt, slots);
        this.verifier = verifier;
    }

    @Override
    boolean isValid(Slot slot, Attachment.Bytes value, int checksum) {
        return verifier.equals(CellVerifier.CHECKSUM_ONLY)
                ? ContentKeys.computeChecksum(slot.key, value.array()) == checksum
                : verifier.isValid(slot.cellKey, value.array());
    }
}
