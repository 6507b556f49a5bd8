package dev.packtable.store.refs;

import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.proto.StoredValue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Compares two states of one repository without reading the layers that they share. */
public final class RefChanges {
    private RefChanges() {}

    /** Returns in order the names of all refs that differ between {@code first} and {@code second}, and some others. */
    public static Stream<String> streamCandidateNames(RepositoryState first, RepositoryState second) {
        List<RefLayer> layers = new ArrayList<>(openOwnLayers(first, second));
        layers.addAll(openOwnLayers(second, first));
        return new MergingCursor(layers, "", "").toStream().map(RefEntry::name);
    }

    /** Returns the overlay of {@code state}, and its layers above those that it shares with {@code other}. */
    private static List<RefLayer> openOwnLayers(RepositoryState state, RepositoryState other) {
        List<RefLayer> layers = new ArrayList<>(RefLayer.readAll(
                state.getLoader(),
                removeCommonLayers(
                        state.getRecord().getSharedRefs(), other.getRecord().getSharedRefs()),
                removeCommonLayers(
                        state.getRecord().getPrivateRefs(), other.getRecord().getPrivateRefs())));
        layers.add(RefLayer.create(state.listOverlay(0).iterator()));
        return layers;
    }

    private static RefSnapshot removeCommonLayers(RefSnapshot snapshot, RefSnapshot other) {
        List<StoredValue> layers = new ArrayList<>(snapshot.getLayersList());
        for (StoredValue layer : other.getLayersList().reversed()) {
            if (layers.isEmpty() || !layers.getLast().equals(layer)) {
                break;
            }
            layers.removeLast();
        }
        return snapshot.toBuilder().clearLayers().addAllLayers(layers).build();
    }
}
