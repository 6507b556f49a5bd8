package dev.packtable.store.ingest;

import static dev.packtable.store.format.DeltaSource.NO_BASE;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.segment.DataChunkAddress;
import dev.packtable.store.segment.ObjectLocation;
import dev.packtable.table.CellKey;
import dev.packtable.table.DataLossException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares pushed objects with the pool's copies of the same IDs, in parallel and in bounded memory. */
final class DuplicateChecker {
    private static final int BATCH_SIZE = 512;
    private static final int MAX_CONCURRENT_ENTRY_COUNT = 64;

    private final ChunkStore chunkStore;
    private final ObjectHasher hasher;

    private final ObjectLoader loader;

    private final SpooledPack pack;
    private final int[] numbers;

    /** Whether each chunk that a comparison has used is durable on a write quorum. */
    private final Map<DataChunkAddress, CompletableFuture<Boolean>> confirmations =
            Collections.synchronizedMap(new IdentityHashMap<>());

    DuplicateChecker(ChunkStore chunkStore, ObjectHasher hasher, ObjectLoader loader, SpooledPack pack, int[] numbers) {
        this.chunkStore = chunkStore;
        this.hasher = hasher;
        this.loader = loader;
        this.pack = pack;
        this.numbers = numbers;
    }

    static InvalidRequestException createCollisionError(ObjectId id) {
        return new InvalidRequestException(
                id.getFormat().getAlgorithm() + " collision: two different objects have the ID " + id.name());
    }

    /**
     * Returns those of {@code entries} whose stored copy is equal, readable and on a write quorum.
     *
     * @throws InvalidRequestException if a stored copy is intact and differs
     */
    int[] findLinkable(int[] entries) {
        boolean[] isLinkable = new boolean[entries.length];
        Supplier<IntConsumer> bodyFactory = () -> {
            Comparer comparer = new Comparer();
            return i -> isLinkable[i] = comparer.isLinkable(entries[i]);
        };
        if (entries.length <= MAX_CONCURRENT_ENTRY_COUNT) {
            // Few duplicates are in as many chunks, and each waits for several reads in sequence.
            Parallel.forEachBatch(
                    pack.getRuntime(),
                    entries.length,
                    1,
                    (i, _) -> bodyFactory.get().accept(i));
        } else {
            Parallel.forEachIndex(pack.getRuntime(), entries.length, BATCH_SIZE, bodyFactory);
        }
        IntStream linkable =
                IntStream.range(0, entries.length).filter(i -> isLinkable[i]).map(i -> entries[i]);
        if (IntStream.range(0, entries.length).allMatch(i -> isLinkable[i])) {
            return linkable.toArray();
        }
        // An equal delta proves nothing if its base is one of the lost objects.
        return linkable.filter(new Comparer()::hasEqualContent).toArray();
    }

    /** Reads stored entries only from confirmed chunks, so a cached copy of a lost chunk is never trusted. Not thread-safe. */
    private final class Comparer implements DeltaSource {
        private final ContentReader pushedReader = pack.createReader();
        private final ContentReader storedReader = new ContentReader(this, pack.getScratch());
        private final Set<DataChunkAddress> confirmedChunks = Collections.newSetFromMap(new IdentityHashMap<>());

        boolean isLinkable(int entry) {
            return hasEqualPayload(entry) || hasEqualContent(entry);
        }

        /** The same payload against the same base, which is itself checked or reachable, gives the same content. */
        private boolean hasEqualPayload(int entry) {
            Entry pushedEntry = pack.getEntry(entry);
            int baseKey = pushedEntry.baseKey();
            if (baseKey >= 0 && numbers[baseKey] == SegmentContent.NO_NUMBER) {
                return false;
            }
            try {
                Entry storedEntry = getEntry(numbers[entry]);
                return storedEntry.baseKey() == (baseKey >= 0 ? numbers[baseKey] : SpooledPack.toNumber(baseKey))
                        && storedEntry.payload().equals(pushedEntry.payload())
                        && (baseKey != NO_BASE || loader.locate(numbers[entry]).type() == pack.getType(entry));
            } catch (DataLossException e) {
                return false;
            }
        }

        boolean hasEqualContent(int entry) {
            try {
                int storedType = loader.locate(numbers[entry]).type();
                ByteBuffer storedContent = storedReader.read(numbers[entry]);
                if (storedType == pack.getType(entry) && storedContent.equals(pushedReader.read(entry))) {
                    return true;
                }
                if (hasher.computeId(pack.getObjectFormat(), storedType, storedContent)
                        .equals(pack.getId(entry))) {
                    throw createCollisionError(pack.getId(entry));
                }
                return false;
            } catch (DataLossException e) {
                return false;
            }
        }

        @Override
        public Entry getEntry(int number) {
            // Other requests need the locator page, so the tip index must not hide its loss.
            ObjectLocation location =
                    loader.getSegment(loader.getSegmentOrThrow(number)).locate(number);
            if (!confirmedChunks.contains(location.chunk())) {
                confirmChunk(location.chunk(), number);
                confirmedChunks.add(location.chunk());
            }
            return loader.readEntry(location);
        }

        @Override
        public @Nullable ByteBuffer findContent(int number) {
            return null;
        }

        private void confirmChunk(DataChunkAddress chunk, int number) {
            CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
            CompletableFuture<Boolean> running = confirmations.putIfAbsent(chunk, confirmation);
            if (running != null) {
                Tasks.getResult(pack.getRuntime(), running);
                return;
            }
            try {
                List<CellKey> keys = new ArrayList<>(chunk.listKeys());
                if (chunk.data() instanceof ChunkAddress.Inline) {
                    keys.addAll(ChunkAddress.listKeys(ChunkAddress.listParts(
                            loader.getSegmentOrThrow(number).record().getHeader())));
                }
                chunkStore.confirmDurable(keys);
                confirmation.complete(true);
            } catch (RuntimeException | Error e) {
                confirmation.completeExceptionally(e);
                throw e;
            }
        }
    }
}
