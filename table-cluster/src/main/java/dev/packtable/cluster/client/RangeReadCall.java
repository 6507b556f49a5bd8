package dev.packtable.cluster.client;

import static java.util.Objects.requireNonNull;

import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.rpc.Attachment;
import dev.packtable.table.CellRange;
import dev.packtable.table.ValueChecksum;
import java.nio.ByteBuffer;
import java.util.List;

/** Reads a range of each value. After a missing or corrupt copy it asks for whole values, since a repair needs those. */
@SuppressWarnings("ByteBufferBackingArray") // A value is all of its array.
final class RangeReadCall extends CellReadCall {
    RangeReadCall(Attempt attempt, List<Slot> slots) {
        super(attempt, slots);
    }

    /** Returns the result of a finished call for {@code slot}. */
    static byte[] getRangeBytes(Slot slot) {
        byte[] value = requireNonNull(slot.value).array();
        CellRange range = requireNonNull(slot.range);
        return value.length == range.size() ? value : range.copyFrom(value);
    }

    @Override
    void addKey(KeyList.Builder keys, Slot slot) {
        CellRange range = requireNonNull(slot.range);
        boolean needsWholeValue = hasMetBadCopy();
        keys.addKeys(slot.key)
                .addValueOffsets(needsWholeValue ? 0 : range.offset())
                .addValueSizes(needsWholeValue ? 0 : range.size());
    }

    @Override
    boolean isValid(Slot slot, Attachment.Bytes value, int checksum) {
        CellRange range = requireNonNull(slot.range);
        byte[] bytes = value.array();
        if (bytes.length == range.size()
                ? ValueChecksum.compute(ByteBuffer.wrap(bytes)) != range.checksum()
                : !range.isIntactIn(bytes)) {
            return false;
        }
        slot.isWholeValueIntact = hasMetBadCopy() && ContentKeys.computeChecksum(slot.key, bytes) == checksum;
        return true;
    }
}
