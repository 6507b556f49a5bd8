package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.table.KeyRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Orders chunks so that one storage request reads several of them. Chunk keys are hashes, so in stored order each chunk
 * is in another tablet and needs its own request. See journal/cold-requests.md.
 */
final class ReadOrder {
    /** Longer runs would direct a clone's whole prefetch at one tablet. */
    private static final int CHUNKS_PER_RUN = 16;

    private ReadOrder() {}

    /**
     * Returns one segment's {@code selections} as runs of adjacent keys. Sparse selections come first, in stored order,
     * because re-encoding their entries reads the neighboring chunks.
     */
    static List<ChunkSelection> groupByKey(List<ChunkSelection> selections) {
        List<ChunkSelection> ordered = new ArrayList<>(selections.size());
        List<KeyedSelection> keyed = new ArrayList<>();
        for (ChunkSelection selection : selections) {
            if (!selection.isSparse() && selection.chunk().data() instanceof ChunkAddress.Stored stored) {
                keyed.add(new KeyedSelection(stored.key().row(), keyed.size(), selection));
            } else {
                ordered.add(selection);
            }
        }
        Comparator<KeyedSelection> storedOrder = Comparator.comparingInt(KeyedSelection::storedIndex);
        keyed.stream()
                .sorted(Comparator.comparing(KeyedSelection::rowKey, KeyRange.KEY_ORDER))
                .gather(Gatherers.windowFixed(CHUNKS_PER_RUN))
                .map(run -> run.stream().sorted(storedOrder).toList())
                .sorted(Comparator.comparing(List::getFirst, storedOrder))
                .forEachOrdered(run -> run.forEach(chunk -> ordered.add(chunk.selection())));
        return ordered;
    }

    private record KeyedSelection(ByteString rowKey, int storedIndex, ChunkSelection selection) {}
}
