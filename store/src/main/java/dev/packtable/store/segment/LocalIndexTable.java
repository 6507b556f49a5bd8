package dev.packtable.store.segment;

import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.chunk.ChunkAddress;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The local indexes of the {@linkplain Segment#listTipIndexes tip chunks} of one segment, searchable by object ID and by number.
 * Thread-safe. For the objects that it lists, it replaces the object index and the locator.
 */
public final class LocalIndexTable {
    private static final int HASH_BYTES_PER_ROW = 32;

    private final Int2ObjectMap<byte[]> localIndexesByChunk = new Int2ObjectOpenHashMap<>();
    private final List<ChunkAddress> treeChunks = new ArrayList<>();
    private final AtomicBoolean areTreeChunksClaimed = new AtomicBoolean();
    private final RoaringBitmap numbers;
    private final ObjectFormat format;

    /** The values are those of a {@link LocatorPage}. */
    private final Int2IntMap locationsByNumber;

    /** Has one of the objects whose IDs start alike. */
    private final Int2IntMap locationsByIdPrefix;

    /** {@code localIndexes} are the contents of {@link Segment#listTipIndexes}. */
    public LocalIndexTable(Segment segment, boolean isTreesOnly, List<byte[]> localIndexes) {
        IntList chunkIndexes = segment.listTipChunkIndexes(isTreesOnly);
        format = chunkIndexes.isEmpty()
                ? ObjectFormat.SHA_1
                : segment.getDataChunk(chunkIndexes.getInt(0)).format();
        int rowCount = localIndexes.stream()
                .mapToInt(rows -> rows.length / ObjectInfo.getRowBytes(format))
                .sum();
        locationsByNumber = new Int2IntOpenHashMap(rowCount);
        locationsByIdPrefix = new Int2IntOpenHashMap(rowCount);
        for (int i = 0; i < localIndexes.size(); i++) {
            int chunkIndex = chunkIndexes.getInt(i);
            localIndexesByChunk.put(chunkIndex, localIndexes.get(i));
            boolean hasTree = false;
            for (int entry = 0; entry < localIndexes.get(i).length / ObjectInfo.getRowBytes(format); entry++) {
                ObjectInfo object = ObjectInfo.parse(localIndexes.get(i), entry, format);
                int location = (int) LocatorPage.createRow(object.number(), chunkIndex, entry, object.type());
                locationsByNumber.put(object.number(), location);
                locationsByIdPrefix.put(ObjectInfo.getIdPrefix(object.id()), location);
                hasTree |= object.type() == OBJ_TREE;
            }
            if (hasTree) {
                treeChunks.add(segment.getDataChunk(chunkIndex).data());
            }
        }
        numbers = RoaringBitmap.bitmapOfUnordered(locationsByNumber.keySet().toIntArray());
    }

    public int getHeapBytes() {
        return 500
                + 200 * localIndexesByChunk.size()
                + locationsByNumber.size() * (ObjectInfo.getRowBytes(format) + HASH_BYTES_PER_ROW);
    }

    /** Returns the data chunks that hold a tree. */
    public List<ChunkAddress> getTreeChunks() {
        return treeChunks;
    }

    /** Like {@link #getTreeChunks}, but returns them only to the first caller, which loads them for the process. */
    public List<ChunkAddress> claimTreeChunks() {
        return areTreeChunksClaimed.getAndSet(true) ? List.of() : treeChunks;
    }

    /** Returns the listed objects. The caller must not modify the bitmap. */
    public RoaringBitmap getNumbers() {
        return numbers;
    }

    /** Can miss a listed object whose ID starts like that of another. */
    public @Nullable ObjectInfo findById(ObjectId id) {
        int prefix = ObjectInfo.getIdPrefix(id);
        if (!locationsByIdPrefix.containsKey(prefix)) {
            return null;
        }
        int location = locationsByIdPrefix.get(prefix);
        ObjectInfo object = ObjectInfo.parse(
                localIndexesByChunk.get(LocatorPage.getChunkIndex(location)), LocatorPage.getEntry(location), format);
        return object.id().equals(id) ? object : null;
    }

    /** {@code number} must be listed. */
    int getLocation(int number) {
        return locationsByNumber.get(number);
    }
}
