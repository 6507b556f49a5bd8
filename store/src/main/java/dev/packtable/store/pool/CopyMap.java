package dev.packtable.store.pool;

import dev.packtable.store.proto.CopyLayer;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The stored entries from which one repository's packs are made. Immutable.
 *
 * <p>An object's entry is normally the one under its number. A repository that pushed an object which only a private sibling
 * held has a <em>copy</em> instead: an entry under a number that no ref, bitmap or graph node names. The object's own entry
 * stays valid, so a dead copy is ignored. See journal/private-duplicates.md.
 *
 * @param layers the newest first
 */
public record CopyMap(Pool pool, List<StoredValue> layers) {
    private static final int MIN_CLUSTER_VERSION = 3;

    /** Returns whether copies, and the marks of public entries, may be written. */
    public static boolean isWritable(Pool pool) {
        return pool.getMetadata().getClusterVersion() >= MIN_CLUSTER_VERSION;
    }

    public int toEntry(int object) {
        for (StoredValue value : layers) {
            Layer layer = readLayer(value);
            if (layer.objects().contains(object)) {
                return getEntry(layer, object);
            }
        }
        return object;
    }

    /** The result can be {@code objects} itself. */
    public RoaringBitmap toEntries(RoaringBitmap objects) {
        if (layers.isEmpty() || objects.isEmpty()) {
            return objects;
        }
        RoaringBitmap entries = objects.clone();
        RoaringBitmap mapped = new RoaringBitmap();
        for (StoredValue value : layers) {
            Layer layer = readLayer(value);
            RoaringBitmap.and(entries, layer.objects()).stream().forEach(object -> mapped.add(getEntry(layer, object)));
            entries.andNot(layer.objects());
        }
        entries.or(mapped);
        return entries;
    }

    /** Stores a layer, which absorbs older ones of up to twice its size, and returns the new list of layers. */
    public List<StoredValue> writeLayer(Int2IntMap entriesByObject) {
        Int2IntMap merged = new Int2IntOpenHashMap(entriesByObject);
        List<StoredValue> result = new ArrayList<>(layers);
        while (!result.isEmpty() && readLayer(result.getFirst()).entries().length <= 2 * merged.size()) {
            Layer older = readLayer(result.removeFirst());
            older.objects().stream().forEach(object -> merged.putIfAbsent(object, getEntry(older, object)));
        }
        RoaringBitmap objects = RoaringBitmap.bitmapOfUnordered(merged.keySet().toIntArray());
        objects.andNot(pool.getDead());
        CopyLayer.Builder layer = CopyLayer.newBuilder().setObjects(Codecs.encodeBitmap(objects));
        objects.stream().map(merged::get).forEach(layer::addEntries);
        result.addFirst(pool.writeValue(layer.build().toByteString()));
        return result;
    }

    private int getEntry(Layer layer, int object) {
        int entry = layer.entries()[layer.objects().rank(object) - 1];
        return pool.getDead().contains(entry) ? object : entry;
    }

    private Layer readLayer(StoredValue value) {
        return pool.getCaches().derived().get(new LayerKey(value), () -> {
            CopyLayer layer =
                    Codecs.parseRecord(CopyLayer.parser(), pool.getChunks().readValue(value));
            return new Layer(
                    Codecs.decodeBitmap(layer.getObjects()),
                    IntStream.range(0, layer.getEntriesCount())
                            .map(layer::getEntries)
                            .toArray());
        });
    }

    private record Layer(RoaringBitmap objects, int[] entries) {}

    private record LayerKey(StoredValue value) implements SharedCache.Key<Layer> {
        @Override
        public int getSizeBytes(Layer layer) {
            return layer.objects().getSizeInBytes() + Integer.BYTES * layer.entries().length;
        }
    }
}
