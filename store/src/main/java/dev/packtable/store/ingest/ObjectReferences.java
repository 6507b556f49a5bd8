package dev.packtable.store.ingest;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.support.MemoryBudget.Item;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives a handle to each object that a push refers to. Thread-safe. A handle is a pack entry, or is negative for an
 * object outside the pack, which exists for this push only if the repository reaches it.
 */
final class ObjectReferences {
    /** The expected type of a ref's target. */
    static final int ANY_TYPE = 0;

    private final PushSnapshot snapshot;
    private final PackIndex packIndex;
    private final Map<Reference, Integer> externalHandles = new HashMap<>();
    private final List<Reference> externalReferences = new ArrayList<>();
    private final Map<ObjectId, NumberedObject> reachableObjects = new ConcurrentHashMap<>();
    private final Set<ObjectId> missingIds = ConcurrentHashMap.newKeySet();
    private int resolvedCount;

    ObjectReferences(PushSnapshot snapshot, PackIndex packIndex) {
        this.snapshot = snapshot;
        this.packIndex = packIndex;
    }

    ObjectFormat getObjectFormat() {
        return packIndex.getPack().getObjectFormat();
    }

    int getHandle(ObjectId id, int expectedType) {
        int entry = packIndex.findEntry(id);
        if (entry != PackIndex.NOT_FOUND
                && hasType(expectedType, packIndex.getPack().getType(entry))) {
            return entry;
        }
        synchronized (this) {
            return externalHandles.computeIfAbsent(new Reference(id, expectedType), reference -> {
                externalReferences.add(reference);
                packIndex.getPack().getReservation().growTo(Item.EXTERNAL_REFERENCE, externalReferences.size());
                return -externalReferences.size();
            });
        }
    }

    /** Looks up, in one batch, the outside objects that got a handle since the last call. No other call may overlap it. */
    void resolvePending() {
        List<ObjectId> ids = externalReferences.stream()
                .skip(resolvedCount)
                .map(Reference::id)
                .toList();
        reachableObjects.putAll(snapshot.findReachable(ids));
        resolvedCount = externalReferences.size();
    }

    /** Returns the outside object of a resolved handle, or null if it is unreachable or has another type. */
    @Nullable
    NumberedObject findExternal(int handle) {
        Reference reference = getReference(handle);
        NumberedObject object = reachableObjects.get(reference.id());
        return object != null && hasType(reference.expectedType(), object.type()) ? object : null;
    }

    /** Returns the key under which the pack reads an object, or {@code NO_BASE} if the object is missing. */
    int findContentKey(int handle) {
        if (handle >= 0) {
            return handle;
        }
        ObjectId id = getReference(handle).id();
        if (!reachableObjects.containsKey(id) && !missingIds.contains(id)) {
            reachableObjects.putAll(snapshot.findReachable(List.of(id)));
            if (!reachableObjects.containsKey(id)) {
                missingIds.add(id);
            }
        }
        NumberedObject object = findExternal(handle);
        return object == null ? DeltaSource.NO_BASE : SpooledPack.toPoolKey(object.number());
    }

    /** Looks up outside trees and loads their chunks in batches, so that reading them does not wait for each in turn. */
    void loadTrees(IntList externalHandles) {
        List<ObjectId> ids = externalHandles.intStream().mapToObj(this::getId).toList();
        if (!ids.stream().allMatch(snapshot.getLoader()::isNumberCached)) {
            snapshot.getLoader().loadTreeIndex();
        }
        Map<ObjectId, NumberedObject> trees = snapshot.findReachable(ids);
        reachableObjects.putAll(trees);
        snapshot.getLoader()
                .loadContents(
                        trees.values().stream().map(NumberedObject::number).toList());
    }

    ObjectId getId(int handle) {
        return handle >= 0
                ? packIndex.getPack().getId(handle)
                : getReference(handle).id();
    }

    /** Returns the type of a resolved handle's object, or {@link #ANY_TYPE} if it is missing. */
    int getType(int handle) {
        if (handle >= 0) {
            return packIndex.getPack().getType(handle);
        }
        NumberedObject object = findExternal(handle);
        return object == null ? ANY_TYPE : object.type();
    }

    private synchronized Reference getReference(int handle) {
        return externalReferences.get(-handle - 1);
    }

    private static boolean hasType(int expectedType, int type) {
        return expectedType == ANY_TYPE || expectedType == type;
    }

    private record Reference(ObjectId id, int expectedType) implements Comparable<Reference> {
        // A client chooses these IDs freely, and a hash map orders keys whose hash codes collide.
        @Override
        public int compareTo(Reference other) {
            int order = id.compareTo(other.id);
            return order != 0 ? order : Integer.compare(expectedType, other.expectedType);
        }
    }
}
