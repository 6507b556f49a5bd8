package dev.packtable.store.pool;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectLocation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Loads the chunks of several delta chains. Each round follows every chain as far as the caches and the segment headers allow, and then reads what
 * all of them lack at once, so the round trips are those of the longest chain. Not thread-safe.
 */
final class DeltaChainLoader {
    private static final int MAX_READ_BYTES = 16 << 20;
    private static final int CACHE_BYTES_PER_READ_BYTE = 4;

    private final ObjectLoader loader;
    private final SegmentMap segments;
    private final ChunkStore chunks;
    private final StoreRuntime runtime;
    private final IntSet visitedNumbers = new IntOpenHashSet();
    private final Set<ChunkAddress> requestedChunks = new HashSet<>();
    private final List<ChunkAddress> missingChunks = new ArrayList<>();
    private final Set<SegmentEntry> missingHeaders = new LinkedHashSet<>();
    private final IntSet numbersWithLocalIndex;

    /** The chains are read on demand beyond this. */
    private long remainingBytes;

    DeltaChainLoader(
            ObjectLoader loader,
            SegmentMap segments,
            ChunkStore chunks,
            StoreRuntime runtime,
            long cacheBytes,
            List<Integer> numbersWithLocalIndex) {
        this.loader = loader;
        this.segments = segments;
        this.chunks = chunks;
        this.runtime = runtime;
        this.numbersWithLocalIndex = new IntOpenHashSet(numbersWithLocalIndex);

        remainingBytes = Math.min(MAX_READ_BYTES, cacheBytes / CACHE_BYTES_PER_READ_BYTE);
    }

    void loadChains(List<Integer> numbers) {
        for (IntList pending = new IntArrayList(numbers); !pending.isEmpty() && remainingBytes > 0; ) {
            pending = IntArrayList.toList(
                    pending.intStream().map(this::followChain).filter(number -> number != DeltaSource.NO_BASE));
            if (missingHeaders.isEmpty() || missingChunks.isEmpty()) {
                loader.loadSegments(missingHeaders);
                chunks.readAll(missingChunks);
            } else {
                Parallel.runAll(
                        runtime, () -> loader.loadSegments(missingHeaders), () -> chunks.readAll(missingChunks));
            }
            missingHeaders.clear();
            missingChunks.clear();
        }
    }

    /** Returns the number at which the chain needs a read, or {@link DeltaSource#NO_BASE} if it needs none. */
    private int followChain(int firstNumber) {
        int number = firstNumber;
        while (number != DeltaSource.NO_BASE
                && !visitedNumbers.contains(number)
                && loader.findContent(number) == null) {
            SegmentEntry entry = loader.getSegmentOrThrow(number);
            if (!segments.isLoaded(entry)) {
                missingHeaders.add(entry);
                return number;
            }
            if (loader.findLocatorPage(number).filter(this::requestChunk).isPresent()) {
                return number;
            }
            ObjectLocation location = loader.locate(number);
            if (numbersWithLocalIndex.contains(number)) {
                requestChunk(location.chunk().index());
                location.chunk().continuations().forEach(this::requestChunk);
            }
            int base = location.chunk().findChainBase(location.entry());
            boolean mustWait = requestChunk(location.chunk().data());
            if (base == DeltaSource.NO_BASE && mustWait) {
                return number;
            }
            visitedNumbers.add(number);
            number = base != DeltaSource.NO_BASE
                    ? base
                    : new DataChunk(chunks.read(location.chunk().data())).findExternalBase(location.entry());
        }
        return DeltaSource.NO_BASE;
    }

    /** Returns whether the caller must wait for the next read. A chunk is requested once, even if no cache admits it. */
    private boolean requestChunk(ChunkAddress address) {
        if (chunks.isCached(address)) {
            return false;
        }
        if (remainingBytes > 0 && requestedChunks.add(address)) {
            missingChunks.add(address);
            remainingBytes -= address.size();
        }
        return remainingBytes <= 0 || missingChunks.contains(address);
    }
}
