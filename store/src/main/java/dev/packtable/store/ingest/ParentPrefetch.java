package dev.packtable.store.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Tasks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Loads the stored parents of a small push beside its delta bases, instead of after them: their numbers, graph nodes and root
 * trees. Not thread-safe. See journal/cold-pushes.md.
 */
final class ParentPrefetch {
    private static final int MAX_SCANNED_BYTES = 512;
    private static final Pattern PARENT_LINE = Pattern.compile("\nparent ([0-9a-f]{40})");

    private final RepositoryState state;
    private final Set<ObjectId> commitIds = new HashSet<>();
    private final Set<ObjectId> parentIds = new LinkedHashSet<>();

    ParentPrefetch(RepositoryState state) {
        this.state = state;
    }

    /** Records a pushed commit. It may be malformed, since defects are refused later. */
    void addCommit(ObjectId id, byte[] commit) {
        commitIds.add(id);
        PARENT_LINE
                .matcher(new String(commit, 0, Math.min(commit.length, MAX_SCANNED_BYTES), ISO_8859_1))
                .results()
                .forEach(line -> parentIds.add(ObjectId.fromString(line.group(1))));
    }

    /** Runs {@code task} on this thread. If a parent outside the pack is not cached, the prefetch runs beside it. */
    void runBeside(Runnable task) {
        Pool pool = state.getPool();
        List<ObjectId> uncachedIds = parentIds.stream()
                .filter(id -> !commitIds.contains(id) && !pool.getIndex().isCached(pool.getId(), id))
                .limit(PoolObjects.MAX_PREFETCH_COUNT)
                .toList();
        if (uncachedIds.isEmpty() || pool.getManifest().getSegments().isEmpty()) {
            task.run();
            return;
        }
        // Its failure is ignored: if the push needs that data, its own read fails.
        var prefetch = Tasks.startIo(pool.getRuntime(), Executors.callable(() -> loadParents(uncachedIds)));
        try {
            task.run();
        } finally {
            Tasks.join(pool.getRuntime(), prefetch);
        }
    }

    private void loadParents(List<ObjectId> ids) {
        Pool pool = state.getPool();
        IntList numbers = IntArrayList.toList(new PushSnapshot(state, /* source= */ null)
                .findReachable(ids).values().stream()
                        .filter(parent -> parent.type() == OBJ_COMMIT)
                        .mapToInt(NumberedObject::number)
                        .sorted());
        new PoolObjects(pool)
                .prefetchContent(new Graph(pool)
                        .getNodes(numbers).stream().map(GraphNode::getRoot).toList());
    }
}
