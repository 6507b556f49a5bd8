package dev.packtable.store.staticpack;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkSequence;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.proto.ChunkPointer;
import dev.packtable.store.proto.StaticPackBlock;
import dev.packtable.store.proto.StaticPackIndex;
import dev.packtable.store.runtime.Threshold;
import java.util.ArrayList;
import java.util.List;

/** Stores a sequence of chunk ranges and literal bytes as blocks. Not thread-safe. It holds one block. */
final class BlockWriter {
    static final int LITERAL_SOURCE = 0;
    static final int NUMBERS_PER_RANGE = 3;

    /** The literals and the parsed ranges of a block take up to this many times the size of a chunk. */
    static final int MAX_OWN_CHUNK_COUNT = 4;

    private final ChunkWriter chunks;
    private final int maxOwnBytes;
    private final List<StaticPackIndex.Entry> entries = new ArrayList<>();
    private final StaticPackBlock.Builder block = StaticPackBlock.newBuilder();
    private final ByteString.Output literals = ByteString.newOutput();
    private final List<ChunkAddress.Stored> sources = new ArrayList<>();

    /** For each of {@link #sources}, the end of its last range. */
    private final int[] endOffsets = new int[ChunkSequence.MAX_RUN_CHUNK_COUNT];

    private int blockSize;

    BlockWriter(ChunkWriter chunks) {
        this.chunks = chunks;
        maxOwnBytes = MAX_OWN_CHUNK_COUNT * chunks.getRuntime().getThreshold(Threshold.CHUNK_BYTES);
    }

    void addCopy(ChunkAddress.Stored chunk, int offset, int size) {
        // A block that ends with its run is read with one request. Scattered chunks share a block nevertheless.
        if (!sources.contains(chunk)
                && (sources.size() == endOffsets.length
                        || (sources.size() > endOffsets.length / 2
                                && ChunkSequence.isRunBoundary(sources.getLast(), chunk)))) {
            finishBlock();
        }
        int index = sources.indexOf(chunk);
        if (index < 0) {
            index = sources.size();
            sources.add(chunk);
            endOffsets[index] = 0;
            block.addChunks(ChunkPointer.newBuilder()
                    .setId(chunk.key().row())
                    .setWriteId(chunk.key().column())
                    .setSize(chunk.size()));
        }
        int gap = offset - endOffsets[index];
        endOffsets[index] = offset + size;
        addRange(index + 1, gap, size);
    }

    void addLiteral(byte[] bytes, int offset, int size) {
        for (int end = offset + size; offset < end; ) {
            int count = Math.min(end - offset, maxOwnBytes - getOwnBytes());
            literals.write(bytes, offset, count);
            addRange(LITERAL_SOURCE, 0, count);
            offset += count;
        }
    }

    /** Returns the entries of all blocks. The caller must still flush the chunks. */
    List<StaticPackIndex.Entry> finish() {
        finishBlock();
        return entries;
    }

    private void addRange(int source, int gap, int size) {
        int last = block.getRangesCount() - NUMBERS_PER_RANGE;
        if (last >= 0 && block.getRanges(last) == source && gap == 0) {
            block.setRanges(last + 2, block.getRanges(last + 2) + size);
        } else {
            block.addRanges(source).addRanges(gap).addRanges(size);
        }
        blockSize += size;
        if (getOwnBytes() >= maxOwnBytes) {
            finishBlock();
        }
    }

    private int getOwnBytes() {
        return literals.size() + Integer.BYTES * block.getRangesCount();
    }

    private void finishBlock() {
        if (blockSize > 0) {
            entries.add(StaticPackIndex.Entry.newBuilder()
                    .setSize(blockSize)
                    .setBlock(chunks.writeValue(
                            block.setLiterals(literals.toByteString()).build().toByteString()))
                    .build());
        }
        block.clear();
        literals.reset();
        sources.clear();
        blockSize = 0;
    }
}
