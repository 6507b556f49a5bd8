package dev.packtable.store.refs;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.BitmapList;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.BitmapCacheKey;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The reference count of each object that a ref snapshot reaches, as a list of bitmaps. Not thread-safe. Bitmap 0 has the
 * objects whose count is positive, and bitmap {@code i + 1} those with bit {@code i} set in their count minus 1.
 *
 * <p>Each bitmap is the XOR of a large base, which successive snapshots and forks share, and the few flips since.
 */
final class ReferenceCounts {
    private final List<RoaringBitmap> base;
    private final List<RoaringBitmap> flips = new ArrayList<>();

    /** The snapshot that stores {@link #base}, or the default instance. */
    private final RefSnapshot origin;

    /** Starts with no reachable object. */
    ReferenceCounts() {
        this(RefSnapshot.getDefaultInstance(), List.of(), List.of());
    }

    private ReferenceCounts(RefSnapshot origin, List<RoaringBitmap> base, List<RoaringBitmap> storedFlips) {
        this.origin = origin;
        this.base = base;
        storedFlips.forEach(bitmap -> flips.add(bitmap.clone()));
        growTo(Math.max(1, base.size()));
    }

    /** Returns a modifiable copy of the counts of {@code snapshot}, which must have some. */
    static ReferenceCounts read(ObjectLoader loader, RefSnapshot snapshot) {
        List<RoaringBitmap> base = new ArrayList<>(readBitmaps(loader, snapshot.getCountBits()));
        base.addFirst(loader.readBitmap(snapshot.getReachable()));
        return new ReferenceCounts(snapshot, base, readBitmaps(loader, snapshot.getFlippedBits()));
    }

    /** Returns what any {@code snapshot} reaches, without reading its counts. The caller must not modify the bitmap. */
    static RoaringBitmap readReachable(ObjectLoader loader, RefSnapshot snapshot) {
        List<RoaringBitmap> flips = readBitmaps(loader, snapshot.getFlippedBits());
        RoaringBitmap base = loader.readBitmap(snapshot.getReachable());
        return flips.isEmpty() ? base : RoaringBitmap.xor(base, flips.getFirst());
    }

    /** Returns the reads of {@link #readReachable}, which can run in parallel. */
    static List<Runnable> listReachableReads(ObjectLoader loader, RefSnapshot snapshot) {
        return List.of(
                () -> loader.readBitmap(snapshot.getReachable()), () -> readBitmaps(loader, snapshot.getFlippedBits()));
    }

    /** Returns a modifiable copy, which shares the base. */
    ReferenceCounts copy() {
        return new ReferenceCounts(origin, base, flips);
    }

    int getHeapBytes() {
        return Stream.concat(base.stream(), flips.stream())
                .mapToInt(BitmapCacheKey::getHeapBytes)
                .sum();
    }

    boolean isReachable(int number) {
        return isSet(0, number);
    }

    int getCount(int number) {
        if (!isSet(0, number)) {
            return 0;
        }
        int count = 1;
        for (int index = 1; index < flips.size(); index++) {
            count += isSet(index, number) ? 1 << (index - 1) : 0;
        }
        return count;
    }

    /** Adds {@code delta} to the count of {@code number}. Returns whether that made the object reachable or unreachable. */
    boolean addToCount(int number, int delta) {
        int oldCount = getCount(number);
        int newCount = oldCount + delta;
        if (newCount < 0) {
            throw new DanglingReferenceException(
                    "object number " + number + " has " + oldCount + " references, and would lose " + -delta);
        }
        int changedBits = encodeCount(oldCount) ^ encodeCount(newCount);
        growTo(Integer.SIZE - Integer.numberOfLeadingZeros(changedBits));
        for (int bits = changedBits; bits != 0; bits &= bits - 1) {
            flips.get(Integer.numberOfTrailingZeros(bits)).flip(number);
        }
        return (changedBits & 1) != 0;
    }

    /** Returns a new bitmap of the objects whose count is positive. */
    RoaringBitmap listReachable() {
        return computeBitmap(0);
    }

    /**
     * Stores the counts, and points {@code snapshot} to them. It rewrites the base once the flips exceed the geometric mean
     * of its size and one merge's flips, which minimizes the bytes written per merge.
     */
    void writeTo(RefSnapshot.Builder snapshot, ChunkWriter writer) {
        long flipCount =
                flips.stream().mapToLong(RoaringBitmap::getLongCardinality).sum();
        long baseBytes = (long) ChunkAddress.getSizeBytes(origin.getReachable())
                + ChunkAddress.getSizeBytes(origin.getCountBits());
        if (baseBytes == 0
                || writer.getRuntime().exceeds(Threshold.MERGE_FLIP_COUNT, flipCount * flipCount / baseBytes)) {
            List<RoaringBitmap> countBits = IntStream.range(1, flips.size())
                    .mapToObj(this::computeBitmap)
                    .toList();
            snapshot.setReachable(writer.writeValue(Codecs.encodeBitmap(listReachable())))
                    .setCountBits(writer.writeValue(encodeBitmaps(countBits)))
                    .clearFlippedBits();
        } else {
            snapshot.setReachable(origin.getReachable())
                    .setCountBits(origin.getCountBits())
                    .setFlippedBits(writer.writeValue(encodeBitmaps(flips)));
        }
    }

    private static int encodeCount(int count) {
        return count == 0 ? 0 : (count - 1) << 1 | 1;
    }

    private boolean isSet(int index, int number) {
        return flips.get(index).contains(number)
                != (index < base.size() && base.get(index).contains(number));
    }

    private RoaringBitmap computeBitmap(int index) {
        return index < base.size()
                ? RoaringBitmap.xor(base.get(index), flips.get(index))
                : flips.get(index).clone();
    }

    private void growTo(int bitmapCount) {
        while (flips.size() < bitmapCount) {
            flips.add(new RoaringBitmap());
        }
    }

    private static ByteString encodeBitmaps(List<RoaringBitmap> bitmaps) {
        return BitmapList.newBuilder()
                .addAllBitmaps(bitmaps.stream().map(Codecs::encodeBitmap).toList())
                .build()
                .toByteString();
    }

    private static List<RoaringBitmap> readBitmaps(ObjectLoader loader, StoredValue value) {
        return value.getPartsCount() == 0
                ? List.of()
                : loader.computeIfAbsent(
                        new BitmapListKey(value),
                        () -> Codecs.parseRecord(BitmapList.parser(), loader.readValue(value)).getBitmapsList().stream()
                                .map(Codecs::decodeBitmap)
                                .toList());
    }

    private record BitmapListKey(StoredValue value) implements SharedCache.Key<List<RoaringBitmap>> {
        @Override
        public int getSizeBytes(List<RoaringBitmap> bitmaps) {
            return bitmaps.stream().mapToInt(BitmapCacheKey::getHeapBytes).sum();
        }
    }
}
