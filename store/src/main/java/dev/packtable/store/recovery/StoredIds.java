package dev.packtable.store.recovery;

import static dev.packtable.store.maintenance.LostData.tryRead;
import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.ObjectId;
import dev.packtable.store.graph.TreeWalker;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RefSet;
import dev.packtable.store.support.Codecs;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Maps between the numbers and IDs of a pool's stored objects, dead ones included. It reads local indexes, and so does
 * not depend on the object index. Not thread-safe. One instance serves one pass, in which forks repeat most lookups.
 */
final class StoredIds {
    private static final int MAX_CACHED_ID_COUNT = 250_000;

    private final Int2ObjectMap<Optional<ObjectId>> idsByNumber = new Int2ObjectOpenHashMap<>();
    private final Map<ObjectId, List<NumberedObject>> objectsById = new HashMap<>();

    /** Returns the refs in which a number is known not to be a live number of the ID beside it, sorted by name. */
    List<RefEntry> listDanglingRefs(ObjectLoader loader, RefSet refs) {
        RoaringBitmap remaining =
                Codecs.collectBitmap(refs.listAll().mapToInt(ref -> ref.record().getNumber()));
        List<RefEntry> danglingRefs = new ArrayList<>();
        // Ranges of numbers bound the memory, and still read each local index about once.
        while (!remaining.isEmpty()) {
            RoaringBitmap numbers = remaining.limit(MAX_CACHED_ID_COUNT);
            remaining.andNot(numbers);
            Supplier<Stream<RefEntry>> batch = () ->
                    refs.listAll().filter(ref -> numbers.contains(ref.record().getNumber()));
            loadIds(loader, batch.get());
            batch.get().filter(ref -> isDangling(loader, ref)).forEach(danglingRefs::add);
        }
        danglingRefs.sort(Comparator.comparing(RefEntry::name));
        return danglingRefs;
    }

    /** If a local index of this batch is lost, {@link #isDangling} reads each number by itself. */
    private void loadIds(ObjectLoader loader, Stream<RefEntry> refs) {
        if (idsByNumber.size() > MAX_CACHED_ID_COUNT) {
            idsByNumber.clear();
        }
        RoaringBitmap unknown = Codecs.collectBitmap(refs.flatMapToInt(ref ->
                        IntStream.of(ref.record().getNumber(), ref.record().getPeeledNumber()))
                .filter(number -> !idsByNumber.containsKey(number)));
        tryRead(() -> loader.readInfos(RoaringBitmap.and(unknown, loader.listLiveNumbers())))
                .ifPresent(objects ->
                        objects.values().forEach(object -> idsByNumber.put(object.number(), Optional.of(object.id()))));
    }

    private boolean isDangling(ObjectLoader loader, RefEntry ref) {
        return isDangling(loader, ref.record().getNumber(), ref.getId())
                || (ref.record().getType() == OBJ_TAG
                        && isDangling(
                                loader,
                                ref.record().getPeeledNumber(),
                                Codecs.decodeId(ref.record().getPeeledId())));
    }

    /** Returns a map that has every stored copy of each of {@code ids}. New IDs cost one scan of all local indexes. */
    Map<ObjectId, List<NumberedObject>> findObjects(ObjectLoader loader, Collection<ObjectId> ids) {
        Map<ObjectId, List<NumberedObject>> found = new HashMap<>();
        ids.stream().filter(id -> !objectsById.containsKey(id)).forEach(id -> found.put(id, new ArrayList<>()));
        if (!found.isEmpty()) {
            loader.getManifest().getSegments().stream()
                    .flatMap(entry -> tryRead(() -> loader.getSegment(entry)).stream())
                    .flatMap(segment -> segment.selectEntries(segment.getNumbers()).stream())
                    .flatMap(selection -> tryRead(() -> loader.readInfos(selection)).stream())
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
    Optional<RoaringBitmap> findTreeClosure(ObjectLoader loader, Collection<ObjectId> rootIds) {
        return tryRead(() -> {
            RoaringBitmap trees = new RoaringBitmap();
            RoaringBitmap blobs = new RoaringBitmap();
            selectCopies(loader, rootIds)
                    .values()
                    .forEach(root -> (root.type() == OBJ_TREE ? trees : blobs).add(root.number()));
            return RoaringBitmap.or(blobs, new TreeWalker(loader).walk(trees, ids -> selectCopies(loader, ids)));
        });
    }

    /** Returns one copy of each of {@code ids}, a live one if possible. Throws {@link DanglingReferenceException} if one has none. */
    private Map<ObjectId, NumberedObject> selectCopies(ObjectLoader loader, Collection<ObjectId> ids) {
        Map<ObjectId, List<NumberedObject>> copies = findObjects(loader, ids);
        return ids.stream()
                .distinct()
                .collect(Collectors.toMap(
                        id -> id,
                        id -> requireNonNull(copies.get(id)).stream()
                                .max(Comparator.comparing(copy -> loader.isLive(copy.number())))
                                .orElseThrow(() -> new DanglingReferenceException(
                                        "pool " + loader.getPoolId() + " does not store " + id.name()))));
    }

    private boolean isDangling(ObjectLoader loader, int number, ObjectId expectedId) {
        return !tryRead(() -> loader.isLive(number)).orElse(true)
                || idsByNumber
                        .computeIfAbsent(
                                number,
                                (int _) -> tryRead(() -> loader.readInfo(number).id()))
                        .filter(id -> !id.equals(expectedId))
                        .isPresent();
    }
}
