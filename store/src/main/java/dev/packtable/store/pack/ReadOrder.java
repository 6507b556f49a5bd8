package dev.packtable.store.pack;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.segment.ChunkSelection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Orders chunks so that one storage request reads several of them. Chunk keys are hashes, so in stored order each chunk
 * is in another tablet and needs its own request. See journal/cold-requests.md.
 */
final class ReadOrder {
    /** The mean run is up to twice as long. Longer runs would direct a clone's whole prefetch at one tablet. */
    private static final int MIN_CHUNKS_PER_RUN = 10;

    private ReadOrder() {}

    /**
     * Returns one segment's {@code selections} as runs with a common key prefix. Similar selections get a similar order, so
     * concurrent clones of different forks still share loads. Sparse selections come first, in stored order, because
     * re-encoding their entries reads the neighboring chunks.
     */
    static List<ChunkSelection> groupByKey(List<ChunkSelection> selections) {
        long runCount = Integer.highestOneBit(selections.size() / MIN_CHUNKS_PER_RUN);
        List<ChunkSelection> ordered = new ArrayList<>(selections.size());
        Map<Long, List<ChunkSelection>> runsByPrefix = new LinkedHashMap<>();
        for (ChunkSelection selection : selections) {
            if (!selection.isSparse() && selection.chunk().data() instanceof ChunkAddress.Stored stored) {
                long prefix = Math.unsignedMultiplyHigh(
                        stored.key().row().asReadOnlyByteBuffer().getLong(), runCount);
                runsByPrefix.computeIfAbsent(prefix, _ -> new ArrayList<>()).add(selection);
            } else {
                ordered.add(selection);
            }
        }
        runsByPrefix.values().forEach(ordered::addAll);
        return ordered;
    }
}
