package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeCursor;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.runtime.Threshold;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Predicts from a thin pack whether its push needs trees that are neither its delta bases nor {@link PreviousTrees}. Those are found level
 * by level, so their index and chunks are read beside the bases. Immutable. See journal/ranged-reads.md.
 *
 * @param mergedIds the parents outside of the pack, if there are several
 * @param hasWholeFileInWholeTree whether a tree without a delta base has a new blob without one. If that replaces a file, the pack does not name it.
 */
record PushPrefetch(Set<ObjectId> mergedIds, boolean hasWholeFileInWholeTree) {
    static final PushPrefetch NONE = new PushPrefetch(Set.of(), false);

    private static final int MAX_PARENT_COUNT = 2;

    /** Examines the entries that need no base from the repository. They must have passed the fsck rules. */
    static PushPrefetch analyzePack(SpooledPack pack) {
        if (pack.getRuntime().exceeds(Threshold.INLINE_PUSH_OBJECT_COUNT, pack.getEntryCount())) {
            return NONE;
        }
        ContentReader reader = pack.createReader();
        Set<ObjectId> parentIds = new HashSet<>();
        listEntries(pack, OBJ_COMMIT)
                .forEach(commit -> PushedNode.listParentIds(reader.readBytes(commit), pack.getObjectFormat())
                        .limit(MAX_PARENT_COUNT)
                        .forEach(parentIds::add));
        listEntries(pack, OBJ_COMMIT).mapToObj(pack::getId).forEach(parentIds::remove);
        Set<ObjectId> blobIds =
                listEntries(pack, OBJ_BLOB).mapToObj(pack::getId).collect(Collectors.toSet());
        return new PushPrefetch(
                parentIds.size() > 1 ? parentIds : Set.of(),
                !blobIds.isEmpty()
                        && listEntries(pack, OBJ_TREE)
                                .anyMatch(tree -> listsAny(
                                        new TreeCursor(reader.readBytes(tree), pack.getObjectFormat()), blobIds)));
    }

    boolean needsTrees() {
        return !mergedIds.isEmpty() || hasWholeFileInWholeTree;
    }

    /** Runs {@code task}, and meanwhile loads what the push probably needs after it. */
    void runBeside(StoreRuntime runtime, RepositoryState state, Runnable task) {
        List<CompletableFuture<?>> reads = new ArrayList<>();
        if (needsTrees()) {
            reads.add(Tasks.startIo(runtime, Executors.callable(state.getLoader()::loadTreeChunks)));
        }
        if (!mergedIds.isEmpty()) {
            reads.add(Tasks.startIo(runtime, () -> readCommits(state)));
        }
        try {
            task.run();
        } finally {
            // The push repeats a failed read if it needs the data.
            reads.forEach(read -> Tasks.join(runtime, read));
        }
    }

    private List<GraphNode> readCommits(RepositoryState state) {
        ObjectLoader loader = state.getLoader();
        return new Graph(loader)
                .getNodes(IntArrayList.toList(loader
                        .findSomeNumbers(mergedIds, number -> state.isReachable(number) && loader.isLive(number))
                        .values()
                        .stream()
                        .filter(object -> object.type() == OBJ_COMMIT)
                        .mapToInt(NumberedObject::number)));
    }

    private static IntStream listEntries(SpooledPack pack, int type) {
        return IntStream.range(0, pack.getEntryCount()).filter(entry -> pack.getType(entry) == type);
    }

    private static boolean listsAny(TreeCursor cursor, Set<ObjectId> ids) {
        for (; cursor.hasEntry(); cursor.advance()) {
            if (ids.contains(cursor.getId())) {
                return true;
            }
        }
        return false;
    }
}
