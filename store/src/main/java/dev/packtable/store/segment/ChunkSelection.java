package dev.packtable.store.segment;

import dev.packtable.store.chunk.ChunkAddress;
import java.util.BitSet;
import java.util.List;

/** Some entries of one data chunk. */
public record ChunkSelection(DataChunkAddress chunk, BitSet entries) {
    public static long estimateTotalBytes(List<ChunkSelection> selections) {
        return selections.stream().mapToLong(ChunkSelection::estimateBytes).sum();
    }

    public boolean isComplete() {
        return entries.cardinality() == chunk.getEntryCount();
    }

    /** Returns whether under half of the entries are selected. The bases of such deltas are often not selected. */
    public boolean isSparse() {
        return 2 * entries.cardinality() < chunk.getEntryCount();
    }

    /** Returns the selected share of the chunk's bytes, as if its entries had equal sizes. */
    public long estimateBytes() {
        return (long) chunk.data().size() * entries.cardinality() / chunk.getEntryCount()
                + chunk.continuations().stream().mapToLong(ChunkAddress::size).sum();
    }
}
