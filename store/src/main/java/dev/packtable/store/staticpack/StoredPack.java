package dev.packtable.store.staticpack;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectId;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.StaticPack;
import dev.packtable.store.chunk.ChunkSequence;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StaticPackCell;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.StaticPackIndex;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.DataLossException;
import dev.packtable.table.UnknownOutcomeException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one static pack. A read that finds a chunk deleted or lost deletes the cell, so that the pack is no longer offered. */
record StoredPack(StoreServices services, StaticPackCell cell) implements StaticPack {
    private static final Logger LOG = LoggerFactory.getLogger(StoredPack.class);
    private static final int MAX_LOADED_BLOCK_COUNT = 3;

    /** A block's own bytes are held both serialized and parsed. */
    private static final long MAX_BLOCK_HEAP_BYTES =
            (ChunkSequence.MAX_RUN_CHUNK_COUNT + 2L * BlockWriter.MAX_OWN_CHUNK_COUNT) * ChunkStore.MAX_CHUNK_BYTES;

    @Override
    public String getName() {
        return cell.pool() + "-" + getHash().name();
    }

    @Override
    public ObjectId getHash() {
        return Codecs.decodeId(cell.record().getHash());
    }

    @Override
    public long getSizeBytes() {
        return cell.record().getSizeBytes();
    }

    @Override
    public long estimateHeapBytes(long sizeBytes) {
        return Math.min(MAX_LOADED_BLOCK_COUNT * MAX_BLOCK_HEAP_BYTES, (3L << 20) + 2 * sizeBytes);
    }

    @Override
    public void writeRange(OutputStream output, long start, long end) throws IOException {
        Queue<CompletableFuture<LoadedBlock>> loads = new ArrayDeque<>();
        long position = 0;
        for (StaticPackIndex.Entry entry : readOrDiscard(this::readIndex).getEntriesList()) {
            int blockStart = Math.clamp(start - position, 0, entry.getSize());
            int blockEnd = Math.clamp(end - position, 0, entry.getSize());
            position += entry.getSize();
            if (blockStart < blockEnd) {
                if (loads.size() == MAX_LOADED_BLOCK_COUNT) {
                    writeBlock(loads.remove(), output);
                }
                loads.add(Tasks.start(
                        services.runtime(),
                        () -> LoadedBlock.load(services.chunks(), entry.getBlock(), blockStart, blockEnd)));
            }
        }
        while (!loads.isEmpty()) {
            writeBlock(loads.remove(), output);
        }
    }

    /** Returns the numbers of the pack's objects in the pool of {@code loader}, or nothing if they are no longer stored. */
    Optional<RoaringBitmap> findObjects(ObjectLoader loader) {
        return findOrDiscard(() -> loader.readBitmap(cell.record().getObjects()));
    }

    /** Returns commits that together reach all objects of the pack, or nothing if they are no longer stored. */
    Optional<List<ObjectId>> findTips() {
        return findOrDiscard(this::readIndex)
                .map(index ->
                        index.getTipIdsList().stream().map(Codecs::decodeId).toList());
    }

    private void writeBlock(CompletableFuture<LoadedBlock> load, OutputStream output) throws IOException {
        readOrDiscard(() -> Tasks.getResult(services.runtime(), load)).writeTo(output);
    }

    private StaticPackIndex readIndex() {
        return services.caches()
                .derived()
                .get(new IndexKey(cell.record().getIndex().getWriteId()), () -> cell.readIndex(services.chunks()));
    }

    private <T> Optional<T> findOrDiscard(Supplier<T> reader) {
        try {
            return Optional.of(readOrDiscard(reader));
        } catch (StaleSnapshotException _) {
            return Optional.empty();
        }
    }

    private <T> T readOrDiscard(Supplier<T> reader) {
        try {
            return reader.get();
        } catch (DataLossException | StaleSnapshotException e) {
            LOG.info("discarding static pack {}: {}", getName(), e.getMessage());
            services.runtime().recordPath(RarePath.STATIC_PACK_DISCARDED);
            try {
                cell.delete(services.metadata());
            } catch (UnknownOutcomeException _) {
                // If the cell remains, the next read deletes it.
            }
            throw new StaleSnapshotException("static pack " + getName() + " is no longer stored", e);
        }
    }

    private record IndexKey(ByteString writeId) implements SharedCache.Key<StaticPackIndex> {
        private static final int HEAP_BYTES_PER_SERIALIZED_BYTE = 5;

        @Override
        public int getSizeBytes(StaticPackIndex value) {
            return HEAP_BYTES_PER_SERIALIZED_BYTE * value.getSerializedSize();
        }
    }
}
