package dev.packtable.store.refs;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.ObjectId;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.support.Codecs;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Gatherers;
import org.roaringbitmap.RoaringBitmap;

/** The last check before refs are published: each object number in them must resolve to the ID beside it. */
public final class RefTargetCheck {
    private static final int NODE_BATCH_SIZE = 1024;

    private RefTargetCheck() {}

    /**
     * Throws {@link DanglingReferenceException} unless each of {@code refs} is right in what the write makes live.
     *
     * @param stagedIds returns, by number, the IDs of those given objects that the same write publishes
     */
    public static void checkTargets(
            ObjectLoader loader, List<RefEntry> refs, Function<RoaringBitmap, Int2ObjectMap<ObjectId>> stagedIds) {
        RoaringBitmap numbers = new RoaringBitmap();
        RoaringBitmap nodeNumbers = new RoaringBitmap();
        for (RefEntry ref : refs) {
            forEachTarget(ref, (_, number) -> numbers.add(number));
            if (ref.record().getType() == OBJ_COMMIT || ref.record().getType() == OBJ_TAG) {
                nodeNumbers.add(ref.record().getNumber());
            }
        }
        Int2ObjectMap<ObjectId> ids = new Int2ObjectOpenHashMap<>(stagedIds.apply(numbers));
        ids.keySet().forEach(numbers::remove);
        loader.checkLive(numbers);
        // Graph nodes are usually cached by now, and local indexes are not.
        nodeNumbers.and(numbers);
        nodeNumbers.stream()
                .boxed()
                .gather(Gatherers.windowFixed(NODE_BATCH_SIZE))
                .flatMap(batch -> new Graph(loader).getNodes(new IntArrayList(batch)).stream())
                .forEach(node -> ids.put(node.getNumber(), Codecs.decodeId(node.getId())));
        loader.readInfos(RoaringBitmap.andNot(numbers, nodeNumbers))
                .values()
                .forEach(object -> ids.put(object.number(), object.id()));
        for (RefEntry ref : refs) {
            forEachTarget(ref, (id, number) -> {
                if (!id.equals(ids.get(number))) {
                    throw new DanglingReferenceException("a ref to " + id.name() + " has object number " + number
                            + ", which is another object of pool " + loader.getPoolId());
                }
            });
        }
    }

    private static void forEachTarget(RefEntry ref, ObjIntConsumer<ObjectId> visitor) {
        if (!ref.isDeletion()) {
            visitor.accept(ref.getId(), ref.record().getNumber());
        }
        if (ref.record().getType() == OBJ_TAG) {
            visitor.accept(
                    Codecs.decodeId(ref.record().getPeeledId()), ref.record().getPeeledNumber());
        }
    }
}
