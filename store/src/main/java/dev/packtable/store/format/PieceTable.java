package dev.packtable.store.format;

import dev.packtable.store.RequestCpu;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.Search;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * An object as a sequence of ranges of other buffers. Applying a delta to it costs time per instruction, not per byte, so
 * a chain of deltas copies the object once. Not thread-safe.
 */
final class PieceTable {
    /** Bounds the heap of the table. */
    private static final int MAX_PIECE_COUNT = 16_384;

    private final List<ByteBuffer> sources = new ArrayList<>();
    private final IntArrayList sourceIndexes = new IntArrayList();

    /** The offset of each piece in the object, and then the object's size. */
    private final IntArrayList offsets = IntArrayList.of(0);

    private PieceTable() {}

    static PieceTable of(ByteBuffer content) {
        PieceTable table = new PieceTable();
        table.append(content, content.position(), content.remaining());
        return table;
    }

    /** Returns the result of {@code delta} on this object. It may refer to the bytes of {@code delta}. */
    PieceTable apply(ByteBuffer delta, ScratchSpace scratch) {
        PieceTable result = new PieceTable();
        Deltas.forEachInstruction(offsets.topInt(), delta, (_, isCopy, offset, length) -> {
            if (isCopy) {
                copyRange(offset, length, result);
            } else {
                result.append(delta, offset, length);
            }
        });
        return result.isFull() ? of(Deltas.apply(toBuffer(scratch), delta, scratch)) : result;
    }

    ByteBuffer toBuffer(ScratchSpace scratch) {
        if (sources.size() == 1 && sources.getFirst().capacity() == offsets.topInt()) {
            return sources.getFirst();
        }
        return RequestCpu.compute(offsets.topInt(), () -> {
            ByteBuffer content = scratch.allocate(offsets.topInt());
            for (int i = 0; i < sources.size(); i++) {
                content.put(offsets.getInt(i), sources.get(i), sourceIndexes.getInt(i), getLength(i));
            }
            return content;
        });
    }

    private void copyRange(int start, int length, PieceTable target) {
        int piece = Search.findFirst(sources.size(), i -> offsets.getInt(i + 1) > start);
        for (int offset = start; offset < start + length && !target.isFull(); offset = offsets.getInt(++piece)) {
            target.append(
                    sources.get(piece),
                    sourceIndexes.getInt(piece) + offset - offsets.getInt(piece),
                    Math.min(start + length, offsets.getInt(piece + 1)) - offset);
        }
    }

    @SuppressWarnings("ReferenceEquality") // only ranges of one buffer can be joined
    private void append(ByteBuffer source, int index, int length) {
        int last = sources.size() - 1;
        if (last >= 0 && sources.get(last) == source && sourceIndexes.getInt(last) + getLength(last) == index) {
            offsets.push(offsets.popInt() + length);
        } else if (!isFull()) {
            sources.add(source);
            sourceIndexes.add(index);
            offsets.push(offsets.topInt() + length);
        }
    }

    /** A full table has stopped recording pieces, so it is incomplete. */
    private boolean isFull() {
        return sources.size() == MAX_PIECE_COUNT;
    }

    private int getLength(int piece) {
        return offsets.getInt(piece + 1) - offsets.getInt(piece);
    }
}
