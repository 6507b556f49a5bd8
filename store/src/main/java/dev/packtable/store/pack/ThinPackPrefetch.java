package dev.packtable.store.pack;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.DataChunkAddress;
import dev.packtable.store.segment.ObjectInfo;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Fills the caches for a small thin pack: it reads all chunks in one batch, and re-encodes entries in parallel. The writer
 * would otherwise wait for the delta chain of each such entry in turn. The pack's bytes do not depend on this.
 */
record ThinPackPrefetch(StoreServices services, PackPlan plan) {
    private static final int MAX_CHUNK_BYTES = 8 << 20;
    private static final int MAX_OBJECT_BYTES = 256 << 10;
    private static final int MAX_ENTRY_COUNT = 256;

    void run() {
        if (!plan.isThin() || plan.getEstimatedBytes() > MAX_CHUNK_BYTES) {
            return;
        }
        List<ChunkSelection> selections = plan.listSelections();
        List<ChunkAddress> addresses = selections.stream()
                .flatMap(selection ->
                        Stream.of(selection.chunk().data(), selection.chunk().index()))
                .toList();
        if (addresses.stream().mapToLong(ChunkAddress::size).sum() > MAX_CHUNK_BYTES) {
            return;
        }
        Iterator<byte[]> chunks = plan.getLoader().readChunks(addresses).iterator();
        List<Entry> entries = new ArrayList<>();
        for (ChunkSelection selection : selections) {
            addReencodedEntries(selection, new DataChunk(chunks.next()), chunks.next(), entries);
        }
        Parallel.forEachBatch(
                services.runtime(),
                Math.min(entries.size(), MAX_ENTRY_COUNT),
                1,
                (i, _) -> encodeEntry(entries.get(i)));
    }

    private void addReencodedEntries(
            ChunkSelection selection, DataChunk chunk, byte[] localIndex, List<Entry> entries) {
        NewDeltaCandidates candidates = new NewDeltaCandidates(services.runtime(), plan, chunk);
        selection.entries().stream().forEach(entry -> {
            int base = chunk.getBaseNumber(entry);
            boolean isCopyable = base == DeltaSource.NO_BASE || isAvailable(base);
            if (!isCopyable || plan.qualifiesForNewDelta(chunk.getEntrySize(entry))) {
                ObjectInfo object = ObjectInfo.parse(localIndex, entry);
                if (object.size() <= MAX_OBJECT_BYTES && (!isCopyable || candidates.contains(entry, object))) {
                    entries.add(new Entry(selection.chunk(), chunk, entry, object, isCopyable));
                }
            }
        });
    }

    private void encodeEntry(Entry entry) {
        if (new ThinDeltaEncoder(services, plan).encode(entry.object(), this::isAvailable) == null
                && !entry.isCopyable()) {
            StoreRuntime runtime = services.runtime();
            Tasks.getResult(
                    runtime,
                    Tasks.start(
                            runtime,
                            () -> plan.createEncoder(entry.address())
                                    .encode(entry.address(), entry.chunk(), entry.index())));
        }
    }

    private boolean isAvailable(int base) {
        return plan.isSelected(base) || plan.getClientBases().contains(base);
    }

    private record Entry(DataChunkAddress address, DataChunk chunk, int index, ObjectInfo object, boolean isCopyable) {}
}
