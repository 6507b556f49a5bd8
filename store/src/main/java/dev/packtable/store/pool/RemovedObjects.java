package dev.packtable.store.pool;

import dev.packtable.store.ObjectId;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.segment.ObjectInfo;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds by ID those of {@code reachable} that GC has removed since {@code loader} was read. The sweep may have deleted their
 * index cells, so a lookup that misses one would contradict the refs that were read with {@code loader}.
 */
public record RemovedObjects(ObjectLoader loader, Supplier<RoaringBitmap> reachable) {
    /** Adds to {@code found}, the result of an index lookup of {@code ids}, what the index no longer has. */
    public void completeLookup(Collection<ObjectId> ids, Map<ObjectId, NumberedObject> found) {
        Set<ObjectId> missingIds =
                ids.stream().filter(id -> !found.containsKey(id)).collect(Collectors.toSet());
        if (!missingIds.isEmpty()) {
            found.putAll(findMatching(missingIds::contains));
        }
    }

    /** Must follow the index lookup that it completes. Throws if the removed objects are no longer stored. */
    public Map<ObjectId, NumberedObject> findMatching(Predicate<ObjectId> isMatch) {
        RoaringBitmap removed = readNumbers();
        return removed.isEmpty()
                ? Map.of()
                : loader.callRelocating(current -> current.selectEntries(removed).stream()
                        .flatMap(selection -> current.readInfos(selection).stream())
                        .filter(object -> isMatch.test(object.id()))
                        .collect(Collectors.toMap(
                                ObjectInfo::id,
                                object -> new NumberedObject(object.number(), object.type()),
                                (first, _) -> first)));
    }

    private RoaringBitmap readNumbers() {
        return loader.tryRefresh()
                .map(current -> current.getSnapshot().hasSameDead(loader.getSnapshot())
                        ? new RoaringBitmap()
                        : RoaringBitmap.and(reachable.get(), current.getDead()))
                .orElseGet(reachable);
    }
}
