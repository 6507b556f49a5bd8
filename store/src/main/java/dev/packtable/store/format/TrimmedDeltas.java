package dev.packtable.store.format;

import dev.packtable.store.support.ScratchSpace;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.eclipse.jgit.internal.storage.pack.DeltaEncoder;
import org.jspecify.annotations.Nullable;

/**
 * Computes deltas without searching the common prefix and suffix, since indexing the base is most of a delta's cost. An
 * insertion cannot copy from there, so a delta is a few percent larger than that of {@link Deltas#create}.
 */
public final class TrimmedDeltas {
    /** This much of the prefix and of the suffix stays in the search, because an insertion often resembles its context. */
    private static final int MARGIN_BYTES = 1024;

    private TrimmedDeltas() {}

    /** Returns a checked delta from {@code base} to {@code result}, or null if it saves little. */
    public static @Nullable ByteBuffer create(ByteBuffer base, ByteBuffer result, ScratchSpace scratch) {
        int mismatchOffset = base.mismatch(result);
        int commonPrefixBytes = mismatchOffset < 0 ? base.remaining() : mismatchOffset;
        int prefixBytes = Math.max(0, commonPrefixBytes - MARGIN_BYTES);
        int suffixBytes = Math.max(0, countCommonSuffixBytes(base, result, commonPrefixBytes) - MARGIN_BYTES);
        ByteBuffer baseMiddle = trim(base, prefixBytes, suffixBytes);
        ByteBuffer resultMiddle = trim(result, prefixBytes, suffixBytes);
        if (prefixBytes + suffixBytes == 0 || resultMiddle.remaining() > ScratchSpace.MAX_HEAP_BUFFER_BYTES / 2) {
            return Deltas.create(base, result, scratch);
        }
        ByteBuffer middleDelta =
                DeltaBase.of(baseMiddle).createDelta(resultMiddle, result.remaining() / 2 + 1, scratch);
        if (middleDelta == null) {
            return null;
        }
        byte[] insertions = ScratchSpace.toArray(middleDelta);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        DeltaEncoder encoder = callEncoder(() -> new DeltaEncoder(output, base.remaining(), result.remaining()));
        callEncoder(() -> encoder.copy(0, prefixBytes));
        Deltas.forEachInstruction(
                baseMiddle.remaining(),
                ByteBuffer.wrap(insertions),
                (_, isCopy, offset, length) -> callEncoder(() -> isCopy
                        ? encoder.copy((long) prefixBytes + offset, length)
                        : encoder.insert(insertions, offset, length)));
        callEncoder(() -> encoder.copy(base.remaining() - suffixBytes, suffixBytes));
        return Deltas.filterValid(ByteBuffer.wrap(output.toByteArray()), base, result, scratch);
    }

    /** Rounds down to a multiple of 8. The suffix does not overlap the first {@code prefixBytes}. */
    private static int countCommonSuffixBytes(ByteBuffer first, ByteBuffer second, int prefixBytes) {
        int maxCount = Math.min(first.remaining(), second.remaining()) - prefixBytes;
        int count = Long.BYTES;
        while (count <= maxCount && first.getLong(first.limit() - count) == second.getLong(second.limit() - count)) {
            count += Long.BYTES;
        }
        return count - Long.BYTES;
    }

    private static ByteBuffer trim(ByteBuffer content, int prefixBytes, int suffixBytes) {
        return content.slice(content.position() + prefixBytes, content.remaining() - prefixBytes - suffixBytes);
    }

    private static <T> T callEncoder(ScopedValue.CallableOp<T, IOException> call) {
        try {
            return call.call();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
