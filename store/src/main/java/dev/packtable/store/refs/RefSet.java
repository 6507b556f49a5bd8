package dev.packtable.store.refs;

import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RawRef;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.proto.StoredValue;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The refs that a stack of layers defines. Immutable and thread-safe. */
public final class RefSet {
    private final OverlayRefs overlay;
    private final Supplier<Layers> layerReader;
    private volatile @Nullable Layers loadedLayers;

    /** Each list has the newest first. The last two omit the layers that can have no name of their namespace. */
    private record Layers(List<RefLayer> all, List<RefLayer> shared, List<RefLayer> unshared) {}

    RefSet(List<RefLayer> layersNewestFirst) {
        this(OverlayRefs.EMPTY, () -> new Layers(layersNewestFirst, layersNewestFirst, layersNewestFirst));
    }

    private RefSet(OverlayRefs overlay, Supplier<Layers> layerReader) {
        this.overlay = overlay;
        this.layerReader = layerReader;
    }

    public static RefSet read(ObjectLoader loader, List<StoredValue> layersNewestFirst) {
        return new RefSet(RefLayer.readAll(
                loader, RefSnapshot.newBuilder().addAllLayers(layersNewestFirst).build()));
    }

    /** Opens the layers of both snapshots of {@code record} in one batch, once a call needs more than the overlay. */
    static RefSet openLazily(ObjectLoader loader, RepositoryRecord record, OverlayRefs overlay) {
        return new RefSet(overlay, () -> {
            List<RefLayer> stored = RefLayer.readAll(loader, record.getSharedRefs(), record.getPrivateRefs());
            int sharedCount = record.getSharedRefs().getLayersCount();
            return new Layers(stored, stored.subList(0, sharedCount), stored.subList(sharedCount, stored.size()));
        });
    }

    /** Returns this set, after it has opened its layers. */
    RefSet loadLayers() {
        getLayers();
        return this;
    }

    private Layers getLayers() {
        Layers result = loadedLayers;
        if (result == null) {
            result = layerReader.get();
            loadedLayers = result;
        }
        return result;
    }

    RefSet withOverlay(OverlayRefs otherOverlay) {
        return new RefSet(otherOverlay, this::getLayers);
    }

    /** Returns the stored form of a layer. */
    public static ByteString encodeLayer(Stream<RefEntry> sortedEntries) {
        return RefLayer.create(sortedEntries.iterator()).getBytes();
    }

    public Optional<RefEntry> find(String name) {
        RefEntry change = overlay.find(name);
        if (change != null) {
            return change.isDeletion() ? Optional.empty() : Optional.of(change);
        }
        List<RefLayer> selected = selectLayers(name);
        boolean isPrefetched = false;
        for (RefLayer layer : selected) {
            if (layer.isIndexed() && !isPrefetched) {
                RefLayer.prefetchRanges(selected, name, name);
                isPrefetched = true;
            }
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
        return createCursor(prefix, after).toStream().filter(entry -> !entry.isDeletion());
    }

    /** Like {@link #list}, without allocating per ref. */
    public void scan(String prefix, RawRef.Visitor visitor) throws IOException {
        for (MergingCursor rows = createCursor(prefix, ""); rows.advance(); ) {
            if (visitor instanceof RawRef.BlockVisitor blockVisitor && rows.tryVisitBlock(blockVisitor)) {
                continue;
            }
            if (!rows.getRow().isDeletion() && !visitor.visitRef(rows.getRow())) {
                return;
            }
        }
    }

    private MergingCursor createCursor(String prefix, String after) {
        return new MergingCursor(addOverlay(selectLayers(prefix), prefix, after), prefix, after);
    }

    /** Puts a layer with only the selected range of the overlay on top of {@code stored}. */
    private List<RefLayer> addOverlay(List<RefLayer> stored, String prefix, String start) {
        List<RefEntry> changes = overlay.listRange(prefix, start);
        return changes.isEmpty()
                ? stored
                : Stream.concat(Stream.of(RefLayer.create(changes.iterator())), stored.stream())
                        .toList();
    }

    private List<RefLayer> selectLayers(String prefix) {
        if (RefNames.isBranchOrTag(prefix)) {
            return getLayers().shared();
        }
        return RefNames.canPrefixBranchOrTag(prefix)
                ? getLayers().all()
                : getLayers().unshared();
    }

    public Stream<RefEntry> listAll() {
        return list("", "");
    }

    /** Returns the annotated tags whose peeled target is among {@code numbers}. */
    public Stream<RefEntry> findTags(RoaringBitmap numbers) {
        return findTags(numbers, getLayers().shared());
    }

    /** Like {@link #findTags(RoaringBitmap)}, for {@code numbers} that no stored layer reaches. */
    Stream<RefEntry> findOverlayTags(RoaringBitmap numbers) {
        return findTags(numbers, List.of());
    }

    private Stream<RefEntry> findTags(RoaringBitmap numbers, List<RefLayer> stored) {
        return addOverlay(stored, R_TAGS, "").stream()
                .flatMap(layer -> layer.findTagNames(numbers))
                .flatMap(name -> find(name).stream())
                .filter(entry -> entry.record().getType() == OBJ_TAG
                        && numbers.contains(entry.record().getPeeledNumber()));
    }
}
