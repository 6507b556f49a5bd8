package dev.packtable.store.history;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.RequestMemory;
import dev.packtable.store.TreeCursor;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.segment.HeaderExtent;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Reads the commits and trees that one query may see, by number. Not thread-safe. */
final class HistoryReader {
    static final int NO_NUMBER = -1;

    private final ObjectLoader loader;
    private final List<RepositoryState> members;
    private final HistoryWindow window;
    private boolean hasRecentSegments;

    HistoryReader(ObjectLoader loader, StoreRuntime runtime, List<RepositoryState> members) {
        this.loader = loader;
        this.members = members;
        window = new HistoryWindow(loader, runtime, this::isReachable);
    }

    boolean isReachable(int number) {
        return members.stream().anyMatch(member -> member.getReachable().contains(number));
    }

    GraphNode getCommit(int number) {
        RequestCancellation.checkCancelled();
        return new Graph(loader).getNode(number);
    }

    /** See {@link HistoryWindow#prefetchVersions}. */
    void prefetchVersions(ObjectId tip, String path) {
        window.prefetchVersions(findCommitNumber(tip), path);
    }

    /** See {@link HistoryWindow#recordStep}. */
    void recordStep(int commit, String path) {
        window.recordStep(commit, path);
    }

    GraphNode getCommit(ObjectId id) {
        return getCommit(findCommitNumber(id));
    }

    private int findCommitNumber(ObjectId id) {
        NumberedObject commit = findObjects(List.of(id)).get(id);
        if (commit == null || commit.type() != OBJ_COMMIT) {
            throw new InvalidRequestException("commit " + id.name() + " not found");
        }
        return commit.number();
    }

    /** Returns the ID of a commit that the caller is about to look up again, which then reads no index. */
    ObjectId exportId(GraphNode commit) {
        ObjectId id = Codecs.decodeId(commit.getId());
        loader.cacheNumber(id, new NumberedObject(commit.getNumber(), OBJ_COMMIT));
        return id;
    }

    Map<ObjectId, NumberedObject> findObjects(Collection<ObjectId> ids) {
        Map<ObjectId, NumberedObject> found = loader.findNumbers(ids, this::isReachable);
        members.stream()
                .takeWhile(_ -> !found.keySet().containsAll(ids))
                .forEach(member -> member.getRemovedObjects().completeLookup(ids, found));
        return found;
    }

    /**
     * Returns the number of an object that a reachable tree names. The versions of a path mostly share a chunk, so the
     * local index of {@code neighbor}, another version, saves a round trip to the object index for each.
     */
    int resolveNumber(ObjectId id, int neighbor) {
        if (neighbor != NO_NUMBER) {
            loader.runRelocating(current ->
                    current.findNumbersNear(List.of(id), RoaringBitmap.bitmapOf(neighbor), this::isReachable));
        }
        if (!loader.isNumberCached(id)) {
            window.recordLookup();
        }
        NumberedObject object = findObjects(List.of(id)).get(id);
        if (object == null) {
            throw loader.createIndexMissError(id);
        }
        return object.number();
    }

    /** Returns an empty cursor for {@link #NO_NUMBER}. */
    TreeCursor readTree(int number) {
        if (!hasRecentSegments && number != NO_NUMBER && loader.findContent(number) == null) {
            hasRecentSegments = true;
            loader.runRelocating(current -> current.loadRecentSegments(this::isReachable, HeaderExtent.ALL));
        }
        return new TreeCursor(
                number == NO_NUMBER ? new byte[0] : ScratchSpace.toArray(loader.readContent(number)),
                loader.getObjectFormat());
    }

    /** Adds what {@code commit} reaches to {@code closure}. */
    void addReachable(RoaringBitmap closure, GraphNode commit) {
        long oldBytes = closure.getLongSizeInBytes();
        loader.runRelocating(current -> new Graph(current).addReachable(closure, commit));
        RequestMemory.reserveMemory(Math.max(0, closure.getLongSizeInBytes() - oldBytes));
    }

    /**
     * Returns true only if {@code commit} has one parent, whose root tree shares the entries that name {@code numbers}.
     * It reads no tree. The same test is not sound below the root: a push compares a directory that a commit has twice
     * with only one of its earlier versions.
     */
    static boolean inheritsRootEntries(GraphNode commit, RoaringBitmap numbers) {
        return commit.getParentsCount() == 1
                && !numbers.contains(NO_NUMBER)
                && !RoaringBitmap.intersects(numbers, Codecs.decodeBitmap(commit.getIntroduced()));
    }
}
