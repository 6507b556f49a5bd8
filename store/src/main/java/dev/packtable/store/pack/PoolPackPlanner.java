package dev.packtable.store.pack;

import dev.packtable.store.ObjectId;
import dev.packtable.store.PackResponse;
import dev.packtable.store.ShallowUpdate;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/**
 * Plans a pack from all objects of a pool, as {@link dev.packtable.store.PoolReader#planPoolPack} describes. An object that
 * no ref reaches can be live and yet have lost its ancestors, if it was pushed while GC was marking.
 */
public record PoolPackPlanner(StoreServices services, ObjectLoader loader, TrailerCache trailers) {
    public Optional<PackResponse> planPack(Collection<ObjectId> wants, Collection<ObjectId> haves) {
        RoaringBitmap live = loader.listLiveNumbers();
        Map<ObjectId, NumberedObject> tips = loader.findNumbers(wants, live::contains);
        if (!tips.keySet().containsAll(wants)) {
            return Optional.empty();
        }
        RoaringBitmap common = computeCommon(
                List.copyOf(loader.findNumbers(haves, live::contains).values()));
        RoaringBitmap selected = common.clone();
        if (!tryAddReachable(selected, tips.values())) {
            return Optional.empty();
        }
        selected.andNot(common);
        if (!live.contains(selected)) {
            return Optional.empty();
        }
        return Optional.of(planObjects(selected, RoaringBitmap.and(common, live)));
    }

    /** Plans a pack of the stored objects {@code selected}, whose deltas may need {@code clientObjects}. */
    public PackResponse planObjects(RoaringBitmap selected, RoaringBitmap clientObjects) {
        PackPlan plan = new PackPlan(
                services,
                loader,
                selected,
                ClientBases.of(clientObjects),
                PackPlan.Shape.HISTORY,
                /* useOffsetDeltas= */ true);
        return new PackStreamer(services, plan, new ShallowUpdate(List.of(), List.of()), trailers);
    }

    private RoaringBitmap computeCommon(List<NumberedObject> haves) {
        RoaringBitmap common = new RoaringBitmap();
        if (!tryAddReachable(common, haves)) {
            haves.forEach(have -> tryAddReachable(common, List.of(have)));
        }
        return common;
    }

    /** After a failure, {@code closure} has gained only some of what {@code tips} reach. */
    private boolean tryAddReachable(RoaringBitmap closure, Collection<NumberedObject> tips) {
        try {
            new Graph(loader).addReachable(closure, tips);
            return true;
        } catch (DanglingReferenceException e) {
            return false;
        }
    }
}
