package dev.packtable.store.maintenance;

import static dev.packtable.store.maintenance.LostData.tryRead;
import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.graph.TreeWalker;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RefSet;
import dev.packtable.store.support.Codecs;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.roaringbitmap.RoaringBitmap;

/**
 * Maps between the numbers and IDs of a pool's stored objects, dead ones included. It reads local indexes, and so does
 * not depend on the object index. Not thread-safe. One instance serves one pass, in which forks repeat most lookups.
 */
final class StoredIds {
    private final Int2ObjectMap<Optional<ObjectId>> idsByNumber = new Int2ObjectOpenHashMap<>();
    private final Map<ObjectId, List<NumberedObject>> objectsById = new HashMap<>();

    /** Returns the refs in which a number is known not to be a live number of the ID beside it, sorted by name. */
    List<RefEntry> listDanglingRefs(Pool pool, RefSet refs) {
        RoaringBitmap unknown = RoaringBitmap.bitmapOfUnordered(refs.listAll()
                .flatMapToInt(ref ->
                        IntStream.of(ref.record().getNumber(), ref.record().getPeeledNumber()))
                .filter(number -> !idsByNumber.containsKey(number))
                .toArray());
        // One batch reads each local index once. If one is lost, each number is read by itself below.
        tryRead(() -> new PoolObjects(pool).readInfos(RoaringBitmap.and(unknown, pool.listLiveNumbers())))
                .ifPresent(objects ->
                        objects.values().forEach(object -> idsByNumber.put(object.number(), Optional.of(object.id()))));
        return refs.listAll().filter(ref -> isDangling(pool, ref)).toList();
    }

    private boolean isDangling(Pool pool, RefEntry ref) {
        return isDangling(pool, ref.record().getNumber(), ref.getId())
                || (ref.record().getType() == OBJ_TAG
                        && isDangling(
                                pool,
                                ref.record().getPeeledNumber(),
                                Codecs.decodeId(ref.record().getPeeledId())));
    }

    /** Returns a map that has every stored copy of each of {@code ids}. New IDs cost one scan of all local indexes. */
    Map<ObjectId, List<NumberedObject>> findObjects(Pool pool, Collection<ObjectId> ids) {
        Map<ObjectId, List<NumberedObject>> found = new HashMap<>();
        ids.stream().filter(id -> !objectsById.containsKey(id)).forEach(id -> found.put(id, new ArrayList<>()));
        if (!found.isEmpty()) {
            pool.getManifest().getSegments().stream()
                    .flatMap(entry -> tryRead(() -> pool.getSegment(entry)).stream())
                    .flatMap(segment -> segment.selectEntries(segment.getNumbers()).stream())
                    .flatMap(selection -> tryRead(() -> new PoolObjects(pool).readInfos(selection)).stream())
                    .flatMap(List::stream)
                    .forEach(object -> {
                        List<NumberedObject> copies = found.get(object.id());
                        if (copies != null) {
                            copies.add(new NumberedObject(object.number(), object.type()));
                        }
                    });
            objectsById.putAll(found);
        }
        return objectsById;
    }

    /** Returns trees or blobs and all below them, live or dead, or nothing unless all is stored. Each level costs one scan. */
    Optional<RoaringBitmap> findTreeClosure(Pool pool, Collection<ObjectId> rootIds) {
        RoaringBitmap closure = new RoaringBitmap();
        for (Set<ObjectId> level = Set.copyOf(rootIds); !level.isEmpty(); ) {
            Map<ObjectId, List<NumberedObject>> copies = findObjects(pool, level);
            Set<ObjectId> nextLevel = new HashSet<>();
            for (ObjectId id : level) {
                Optional<NumberedObject> object = requireNonNull(copies.get(id)).stream()
                        .max(Comparator.comparing(copy -> pool.isLive(copy.number())));
                if (object.isEmpty()) {
                    return Optional.empty();
                }
                if (closure.checkedAdd(object.get().number()) && object.get().type() == OBJ_TREE) {
                    nextLevel.addAll(
                            new TreeWalker(pool).readChildIds(object.get().number()));
                }
            }
            level = nextLevel;
        }
        return Optional.of(closure);
    }

    private boolean isDangling(Pool pool, int number, ObjectId expectedId) {
        return !tryRead(() -> pool.isLive(number)).orElse(true)
                || idsByNumber
                        .computeIfAbsent(
                                number,
                                (int _) -> tryRead(() ->
                                        new PoolObjects(pool).readInfo(number).id()))
                        .filter(id -> !id.equals(expectedId))
                        .isPresent();
    }
}
