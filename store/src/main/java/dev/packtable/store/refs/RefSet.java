package dev.packtable.store.refs;

import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.StoredValue;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.roaringbitmap.RoaringBitmap;

/** The refs that a stack of layers defines. Immutable and thread-safe. */
public final class RefSet {
    private final List<RefLayer> layers;

    RefSet(List<RefLayer> layersNewestFirst) {
        layers = layersNewestFirst;
    }

    public static RefSet read(ObjectLoader loader, List<StoredValue> layersNewestFirst) {
        return new RefSet(RefLayer.readAll(loader, layersNewestFirst));
    }

    /** Returns the stored form of a layer. */
    public static ByteString encodeLayer(Stream<RefEntry> sortedEntries) {
        return RefLayer.create(sortedEntries.iterator()).getBytes();
    }

    public Optional<RefEntry> find(String name) {
        for (RefLayer layer : layers) {
            RefEntry entry = layer.find(name);
            if (entry != null) {
                return entry.isDeletion() ? Optional.empty() : Optional.of(entry);
            }
        }
        return Optional.empty();
    }

    public ObjectId getIdOrZero(String name) {
        return find(name).map(RefEntry::getId).orElse(ObjectId.zeroId());
    }

    /** Returns, in order, the refs whose name starts with {@code prefix} and sorts after {@code after}. */
    public Stream<RefEntry> list(String prefix, String after) {
        return new MergingCursor(layers, prefix, after).toStream().filter(entry -> !entry.isDeletion());
    }

    public Stream<RefEntry> listAll() {
        return list("", "");
    }

    /** Returns the annotated tags whose peeled target is among {@code numbers}. */
    public Stream<RefEntry> findTags(RoaringBitmap numbers) {
        return layers.stream()
                .flatMap(layer -> layer.findTagNames(numbers))
                .flatMap(name -> find(name).stream())
                .filter(entry -> entry.record().getType() == OBJ_TAG
                        && numbers.contains(entry.record().getPeeledNumber()));
    }
}
