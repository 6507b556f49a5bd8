package dev.packtable.store.format;

import dev.packtable.store.support.ScratchSpace;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.eclipse.jgit.internal.storage.pack.DeltaIndex;
import org.eclipse.jgit.util.io.CountingOutputStream;
import org.jspecify.annotations.Nullable;

/** The indexed content of an object, against which deltas are computed. Not thread-safe. Its heap is bounded at any size. */
public sealed interface DeltaBase permits DeltaBase.Dense, SparseDeltaBase {
    int TOO_LARGE = Integer.MAX_VALUE;

    static DeltaBase of(ByteBuffer content) {
        return content.remaining() <= ScratchSpace.MAX_HEAP_BUFFER_BYTES
                ? new Dense(content, new DeltaIndex(ScratchSpace.toArray(content)))
                : new SparseDeltaBase(content);
    }

    /** Returns the size of the index and of the content that it refers to. */
    long getRetainedBytes();

    /** Returns the size of the delta that produces {@code result}, or {@link #TOO_LARGE} above the positive {@code maxBytes}. */
    int computeDeltaSize(ByteBuffer result, int maxBytes);

    /** Returns the delta that produces {@code result}, or null if it exceeds the positive {@code maxBytes}. */
    @Nullable
    ByteBuffer createDelta(ByteBuffer result, int maxBytes, ScratchSpace scratch);

    /** JGit's index of every 16-byte block, which needs both objects on the heap. */
    record Dense(ByteBuffer content, DeltaIndex index) implements DeltaBase {
        @Override
        public long getRetainedBytes() {
            return index.getIndexSize();
        }

        @Override
        public int computeDeltaSize(ByteBuffer result, int maxBytes) {
            if (result.remaining() > ScratchSpace.MAX_HEAP_BUFFER_BYTES) {
                return new SparseDeltaBase(content).computeDeltaSize(result, maxBytes);
            }
            CountingOutputStream output = new CountingOutputStream(OutputStream.nullOutputStream());
            return tryEncode(result, maxBytes, output) ? (int) output.getCount() : TOO_LARGE;
        }

        @Override
        public @Nullable ByteBuffer createDelta(ByteBuffer result, int maxBytes, ScratchSpace scratch) {
            if (result.remaining() > ScratchSpace.MAX_HEAP_BUFFER_BYTES) {
                return new SparseDeltaBase(content).createDelta(result, maxBytes, scratch);
            }
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            return tryEncode(result, maxBytes, output) ? ByteBuffer.wrap(output.toByteArray()) : null;
        }

        private boolean tryEncode(ByteBuffer result, int maxBytes, OutputStream output) {
            try {
                return index.encode(output, ScratchSpace.toArray(result), maxBytes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
