package dev.packtable.store.staticpack;

import static dev.packtable.store.staticpack.BlockWriter.LITERAL_SOURCE;
import static dev.packtable.store.staticpack.BlockWriter.NUMBERS_PER_RANGE;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.CachePriority;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkLease;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.proto.StaticPackBlock;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.Codecs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.List;

/**
 * A part of one block of a static pack, with the verified chunks that it needs. Not thread-safe.
 *
 * @param sources the literals and then the chunks; those that no range names are absent
 * @param ranges an index into {@code sources}, an offset and a size for each range
 */
record LoadedBlock(List<ChunkLease> leases, byte[][] sources, IntList ranges) {
    /** Loads the bytes from offset {@code start} to {@code end} of the block that {@code value} holds. */
    static LoadedBlock load(ChunkStore chunks, StoredValue value, int start, int end) {
        StaticPackBlock block = readBlock(chunks, value);
        int[] endOffsets = new int[1 + block.getChunksCount()];
        IntList ranges = new IntArrayList();
        BitSet chunkIndexes = new BitSet();
        for (int i = 0, position = 0; position < end; i += NUMBERS_PER_RANGE) {
            int source = block.getRanges(i);
            int offset = endOffsets[source] + block.getRanges(i + 1);
            int size = block.getRanges(i + 2);
            int skippedSize = Math.max(0, start - position);
            if (skippedSize < size) {
                ranges.add(source);
                ranges.add(offset + skippedSize);
                ranges.add(Math.min(size, end - position) - skippedSize);
                if (source != LITERAL_SOURCE) {
                    chunkIndexes.set(source - 1);
                }
            }
            endOffsets[source] = offset + size;
            position += size;
        }
        List<ChunkLease> leases = chunks.leaseAll(
                chunkIndexes.stream()
                        .mapToObj(index -> ChunkAddress.of(value.getWriteId(), block.getChunks(index)))
                        .toList(),
                CachePriority.LOW);
        byte[][] sources = new byte[endOffsets.length][];
        sources[LITERAL_SOURCE] = block.getLiterals().toByteArray();
        var unassignedLeases = leases.iterator();
        chunkIndexes.stream()
                .forEach(index -> sources[1 + index] = unassignedLeases.next().getArray());
        return new LoadedBlock(leases, sources, ranges);
    }

    /** Writes the bytes, and releases the chunks. */
    void writeTo(OutputStream output) throws IOException {
        for (int i = 0; i < ranges.size(); i += NUMBERS_PER_RANGE) {
            output.write(sources[ranges.getInt(i)], ranges.getInt(i + 1), ranges.getInt(i + 2));
        }
        leases.forEach(ChunkLease::close);
    }

    private static StaticPackBlock readBlock(ChunkStore chunks, StoredValue value) {
        ByteString content = ByteString.EMPTY;
        for (ChunkLease part : chunks.leaseAll(ChunkAddress.listParts(value), CachePriority.LOW)) {
            try (part) {
                content = content.concat(ByteString.copyFrom(part.getArray(), 0, part.getSizeBytes()));
            }
        }
        return Codecs.parseRecord(StaticPackBlock.parser(), content);
    }
}
