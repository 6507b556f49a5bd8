package dev.packtable.chaos.workload;

import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;

import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.pack.ObjectFormat;
import dev.packtable.testkit.pack.ObjectId;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.eclipse.jgit.internal.storage.pack.BinaryDelta;
import org.jspecify.annotations.Nullable;

/** Hashes every object of a received pack, and checks that the pack has what its wants reach and nothing else. */
final class PackInspector {
    private record Delta(int offset, byte[] instructions) {}

    private final ByteBuffer pack;
    private final Map<ObjectId, RawObject> localObjects;
    private final Map<ObjectId, RawObject> receivedObjects = new HashMap<>();
    private final Map<Integer, List<Delta>> deltasByBaseOffset = new HashMap<>();
    private final Map<ObjectId, List<Delta>> deltasByBaseId = new HashMap<>();

    private PackInspector(byte[] pack, Map<ObjectId, RawObject> localObjects) {
        this.pack = ByteBuffer.wrap(pack);
        this.localObjects = localObjects;
    }

    /**
     * Returns the outcome of a fetch that received {@code pack}.
     *
     * @param have the commit whose history the client claimed to have
     * @param isShallow whether the fetch had depth 1
     */
    static Response inspectPack(byte[] pack, Collection<ObjectId> wants, GeneratedCommit have, boolean isShallow) {
        Map<ObjectId, RawObject> localObjects = have.streamAncestry()
                .flatMap(commit -> commit.newObjects.stream())
                .collect(Collectors.toMap(entry -> entry.object().id, GeneratedCommit.NewObject::object));
        PackInspector inspector = new PackInspector(pack, localObjects);
        try {
            inspector.readObjects();
        } catch (DataFormatException | RuntimeException e) {
            return Response.of(Outcome.CORRUPT_OBJECTS, e.toString());
        }
        return inspector.checkClosure(wants, isShallow);
    }

    private Response checkClosure(Collection<ObjectId> wants, boolean isShallow) {
        Set<ObjectId> reachedIds = new HashSet<>(wants);
        List<ObjectId> missingIds = new ArrayList<>();
        for (Deque<ObjectId> queue = new ArrayDeque<>(reachedIds); !queue.isEmpty(); ) {
            ObjectId id = queue.remove();
            RawObject object = receivedObjects.containsKey(id) ? receivedObjects.remove(id) : localObjects.get(id);
            if (object == null) {
                missingIds.add(id);
            } else {
                object.listReferences(!isShallow).stream()
                        .filter(reachedIds::add)
                        .forEach(queue::add);
            }
        }
        return classifyDifference(missingIds, receivedObjects.keySet());
    }

    static Response classifyDifference(Collection<ObjectId> missingIds, Collection<ObjectId> excessIds) {
        String detail = "missing " + formatIds(missingIds) + ", excess " + formatIds(excessIds);
        if (missingIds.isEmpty()) {
            return excessIds.isEmpty() ? Response.OK : Response.of(Outcome.EXCESS_OBJECTS, detail);
        }
        // An object with wrong content hashes to another ID, so it is both missing and in excess.
        return Response.of(excessIds.isEmpty() ? Outcome.MISSING_OBJECTS : Outcome.CORRUPT_OBJECTS, detail);
    }

    private static String formatIds(Collection<ObjectId> ids) {
        return ids.size() + " " + ids.stream().limit(3).map(ObjectId::name).toList();
    }

    private void readObjects() throws DataFormatException {
        int objectCount = pack.position(8).getInt();
        Map<Integer, RawObject> wholeObjects = new HashMap<>();
        for (int index = 0; index < objectCount; index++) {
            readEntry(wholeObjects);
        }
        wholeObjects.forEach(this::addObject);
        localObjects.forEach((id, object) -> resolveDeltas(object, deltasByBaseId.remove(id)));
        if (receivedObjects.size() != objectCount || pack.remaining() != ObjectFormat.ID_LENGTH) {
            throw new DataFormatException(objectCount + " entries resolve to " + receivedObjects.size()
                    + " distinct objects, and " + pack.remaining() + " bytes follow them");
        }
    }

    private void readEntry(Map<Integer, RawObject> wholeObjects) throws DataFormatException {
        int offset = pack.position();
        byte current = pack.get();
        int type = (current >> 4) & 7;
        int size = current & 15;
        for (int shift = 4; current < 0; shift += 7) {
            current = pack.get();
            size |= (current & 0x7f) << shift;
        }
        switch (type) {
            case OBJ_OFS_DELTA ->
                deltasByBaseOffset
                        .computeIfAbsent(offset - readDistance(), _ -> new ArrayList<>())
                        .add(new Delta(offset, inflateData(size)));
            case OBJ_REF_DELTA -> {
                byte[] baseId = new byte[ObjectFormat.ID_LENGTH];
                pack.get(baseId);
                deltasByBaseId
                        .computeIfAbsent(ObjectId.fromRaw(baseId), _ -> new ArrayList<>())
                        .add(new Delta(offset, inflateData(size)));
            }
            default -> wholeObjects.put(offset, new RawObject(type, inflateData(size)));
        }
    }

    private int readDistance() {
        int distance = -1;
        byte current;
        do {
            current = pack.get();
            distance = ((distance + 1) << 7) | (current & 0x7f);
        } while (current < 0);
        return distance;
    }

    private byte[] inflateData(int size) throws DataFormatException {
        try (Inflater inflater = new Inflater()) {
            inflater.setInput(pack);
            byte[] data = new byte[size + 1];
            if (inflater.inflate(data) != size || !inflater.finished()) {
                throw new DataFormatException("an entry does not inflate to its stated size of " + size);
            }
            return Arrays.copyOf(data, size);
        }
    }

    private void addObject(int offset, RawObject object) {
        receivedObjects.put(object.id, object);
        resolveDeltas(object, deltasByBaseOffset.remove(offset));
        resolveDeltas(object, deltasByBaseId.remove(object.id));
    }

    private void resolveDeltas(RawObject base, @Nullable List<Delta> deltas) {
        if (deltas != null) {
            deltas.forEach(delta -> addObject(
                    delta.offset(), new RawObject(base.type, BinaryDelta.apply(base.content, delta.instructions()))));
        }
    }
}
