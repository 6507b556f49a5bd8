package dev.packtable.store.pool;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkRange;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.segment.ChunkSlice;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.DataChunkAddress;
import dev.packtable.store.segment.HeaderExtent;
import dev.packtable.store.segment.ObjectLocation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Loads the entries of several delta chains. Each round follows every chain as far as the caches and the segment headers allow, and then
 * reads what all of them lack at once, so the round trips are those of the longest chain. Not thread-safe.
 */
final class DeltaChainLoader implements EntryReader.ReadPolicy {
    private static final int MAX_READ_BYTES = 16 << 20;
    private static final int CACHE_BYTES_PER_READ_BYTE = 4;

    private final ObjectLoader loader;
    private final EntryReader entries;
    private final StoreRuntime runtime;
    private final boolean readsRanges;
    private final IntSet visitedNumbers = new IntOpenHashSet();

    /** Chunks and ranges. Each is requested once, even if no cache admits it. */
    private final Set<Object> requested = new HashSet<>();

    private final Set<ChunkAddress> missingChunks = new LinkedHashSet<>();
    private final Set<ChunkRange> missingRanges = new LinkedHashSet<>();
    private final Set<HeaderKey> missingHeaders = new LinkedHashSet<>();
    private IntSet pendingNumbers = new IntLinkedOpenHashSet();

    /** The chains are read on demand beyond this. */
    private long remainingBytes;

    DeltaChainLoader(
            ObjectLoader loader, EntryReader entries, StoreRuntime runtime, long cacheBytes, boolean readsRanges) {
        this.loader = loader;
        this.entries = entries;
        this.runtime = runtime;
        this.readsRanges = readsRanges;
        remainingBytes = Math.min(MAX_READ_BYTES, cacheBytes / CACHE_BYTES_PER_READ_BYTE);
    }

    /** Loads the chains of {@code contentNumbers}, and the local index rows of {@code infoNumbers}. */
    void loadObjects(List<Integer> contentNumbers, List<Integer> infoNumbers) {
        pendingNumbers.addAll(contentNumbers);
        IntList pendingInfos = new IntArrayList(infoNumbers);
        while (!(pendingNumbers.isEmpty() && pendingInfos.isEmpty()) && remainingBytes > 0) {
            IntSet numbers = pendingNumbers;
            pendingNumbers = new IntLinkedOpenHashSet();
            numbers.forEach(this::followChain);
            pendingInfos.removeIf(this::tryRequestInfo);
            readMissing();
        }
    }

    private void readMissing() {
        List<Runnable> reads = new ArrayList<>();
        if (!missingHeaders.isEmpty()) {
            reads.add(() -> entries.segments().loadHeaders(missingHeaders));
        }
        if (!missingChunks.isEmpty()) {
            reads.add(() -> entries.chunks().readAll(List.copyOf(missingChunks)));
        }
        if (!missingRanges.isEmpty()) {
            // A lost range can be of a directory, which no object needs. If it is not, the read of the object fails.
            reads.add(() -> ObjectLoader.ignoreDataLoss(() -> entries.ranges().readAll(List.copyOf(missingRanges))));
        }
        Parallel.runAll(runtime, reads.toArray(Runnable[]::new));
        missingHeaders.clear();
        missingChunks.clear();
        missingRanges.clear();
    }

    /** Requests what the chain lacks, and adds the numbers at which it must wait to {@link #pendingNumbers}. */
    private void followChain(int firstNumber) {
        int number = firstNumber;
        while (number != DeltaSource.NO_BASE
                && !visitedNumbers.contains(number)
                && !pendingNumbers.contains(number)
                && loader.findContent(number) == null) {
            EntryAddress address = entries.findAddress(number, DataChunkAddress::data, this);
            boolean isAvailable = address != null && tryUseEntry(number, address);
            if (address == null
                    || (!isAvailable && address.slice() == null && address.chainBase() == DeltaSource.NO_BASE)) {
                pendingNumbers.add(number);
                number = entries.findChainBase(number);
                continue;
            }
            visitedNumbers.add(number);
            if (address.slice() != null || address.chainBase() != DeltaSource.NO_BASE) {
                number = address.chainBase();
            } else {
                ObjectLocation location = address.location();
                DataChunkAddress chunk =
                        location.chunk().isDataOmitted() ? loader.locate(number).chunk() : location.chunk();
                number = new DataChunk(entries.chunks().read(chunk.data())).findExternalBase(location.entry());
            }
        }
    }

    private boolean tryUseEntry(int number, EntryAddress address) {
        ChunkSlice slice = address.slice();
        if (slice != null && readsRanges) {
            boolean hasEntries = tryUseRange(slice.entries());
            return tryUseRange(slice.tableRows()) && hasEntries;
        }
        return address.location().chunk().isDataOmitted()
                ? tryUseHeader(new HeaderKey(loader.getSegmentOrThrow(number), HeaderExtent.ALL))
                : tryUseChunk(address.location().chunk().data());
    }

    /** Returns false if the location of {@code number} needs another round. */
    private boolean tryRequestInfo(int number) {
        EntryAddress address = entries.findAddress(number, DataChunkAddress::index, this);
        if (address == null) {
            return false;
        }
        ChunkSlice slice = address.slice();
        if (slice != null && readsRanges) {
            tryUseRange(slice.indexRows());
        } else {
            tryUseChunk(address.location().chunk().index());
        }
        if (visitedNumbers.contains(number) || pendingNumbers.contains(number)) {
            address.location().chunk().continuations().forEach(this::tryUseChunk);
        }
        return true;
    }

    @Override
    public boolean readsRanges() {
        return readsRanges;
    }

    @Override
    public boolean tryUseHeader(HeaderKey key) {
        missingHeaders.add(key);
        return false;
    }

    @Override
    public boolean tryUseChunk(ChunkAddress chunk) {
        return entries.chunks().isCached(chunk) || tryRequest(chunk, chunk.size(), missingChunks);
    }

    @Override
    public boolean tryUseRange(ChunkRange range) {
        return entries.ranges().isCached(range) || tryRequest(range, range.size(), missingRanges);
    }

    /** Returns true if an earlier round has read {@code key}. */
    private <T> boolean tryRequest(T key, int sizeBytes, Set<T> missing) {
        if (remainingBytes > 0 && requested.add(key)) {
            missing.add(key);
            remainingBytes -= sizeBytes;
        }
        return remainingBytes > 0 && !missing.contains(key);
    }
}
