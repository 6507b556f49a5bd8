package dev.packtable.store.refs;

import dev.packtable.store.chunk.PagedValue;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.table.ClusterVersion;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The ref layers that a name's reservation lists, so that a process that has nothing cached reads them beside the repository's record.
 * They only fill the cache: the record decides which layers a request uses.
 */
public final class LayerHints {
    private static final int MAX_BYTES = 1 << 10;

    private LayerHints() {}

    /** Returns at once. A request that needs one of {@code layers} waits for this read in the cache. */
    @SuppressWarnings("FutureReturnValueIgnored") // such a request repeats a failed read, and reports that
    public static void startLoading(StoreServices services, PoolId pool, RefSnapshot layers) {
        if (layers.getLayersCount() > 0) {
            Tasks.startIo(services.runtime(), () -> RefLayer.readAll(services.createValueLoader(pool), layers));
        }
    }

    /**
     * Returns what should replace {@code hint}, if anything. A hint lists only layers that are read at once, so the cache keeps no
     * reader of a hint. The first is written once it would have saved this process a round trip.
     */
    public static Optional<RefSnapshot> findUpdate(StoreServices services, RepositoryState state, RefSnapshot hint) {
        RefSnapshot.Builder current = RefSnapshot.newBuilder();
        Stream.of(state.getRecord().getSharedRefs(), state.getRecord().getPrivateRefs())
                .flatMap(snapshot -> snapshot.getLayersList().stream())
                .filter(layer -> !PagedValue.isLarge(layer))
                .forEach(current::addLayers);
        RefSnapshot layers = current.build();
        return Optional.of(
                        state.isBusy() || layers.getSerializedSize() > MAX_BYTES
                                ? RefSnapshot.getDefaultInstance()
                                : layers)
                .filter(update -> !update.equals(hint)
                        && services.metadata().isEnabled(ClusterVersion.V4)
                        && (hint.getLayersCount() > 0
                                || !RefLayer.areCached(services.caches().derived(), layers)));
    }
}
