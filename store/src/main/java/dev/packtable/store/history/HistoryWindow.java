package dev.packtable.store.history;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.RequestMemory;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.graph.TreeWalker;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.segment.GraphPage;
import dev.packtable.table.DataLossException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * Loads what a long walk of history is about to read, for thousands of commits at once. Not thread-safe. A commit's ancestors
 * mostly have the numbers just below its own, so a window is the commits of the preceding graph pages. It costs a few round trips
 * per level of the path, and each window is larger than the last.
 */
final class HistoryWindow {
    private static final int LOOKUPS_BEFORE_TIP_INDEX = 3;
    private static final int STEPS_PER_CHECK = 32;
    private static final int LOOKUPS_PER_WINDOW = 8;
    private static final int GROWTH_FACTOR = 4;

    /** About 10,000 commits. */
    private static final int MAX_PAGE_COUNT = 64;

    /** Covers the tree IDs and numbers of the commits of one page. */
    private static final int MEMORY_BYTES_PER_PAGE = 32 << 10;

    private final ObjectLoader loader;
    private final IntPredicate isReachable;
    private final Map<String, RoaringBitmap> loadedCommitsByPath = new HashMap<>();
    private boolean needsBlobs;
    private int stepCount;
    private int totalLookupCount;

    /** Those since the last check that they caused. */
    private int lookupCount;

    private int pageCount = GROWTH_FACTOR;

    HistoryWindow(ObjectLoader loader, IntPredicate isReachable) {
        this.loader = loader;
        this.isReachable = isReachable;
    }

    /** Records that the caller reads the versions of the files whose paths it walks. */
    void includeBlobs() {
        needsBlobs = true;
    }

    /** Records that the walk is about to ask the object index for one ID. */
    void recordLookup() {
        lookupCount++;
        if (++totalLookupCount == LOOKUPS_BEFORE_TIP_INDEX) {
            loader.runRelocating(ObjectLoader::loadTipIndex);
        }
    }

    /** Called when a walk along {@code path} leaves {@code commit}. A walk that is short or finds its data cached loads nothing. */
    void recordStep(int commit, String path) {

        boolean hasManyLookups = lookupCount >= LOOKUPS_PER_WINDOW;
        if (++stepCount % STEPS_PER_CHECK != 0 && !hasManyLookups) {
            return;
        }
        lookupCount = hasManyLookups ? 0 : lookupCount;
        RoaringBitmap loadedCommits = loadedCommitsByPath.computeIfAbsent(path, _ -> new RoaringBitmap());
        try {
            if (!loadedCommits.contains(commit)) {
                loader.runRelocating(current -> loadIfCold(current, commit, path, loadedCommits, hasManyLookups));
            }
        } catch (DataLossException | DanglingReferenceException _) {
            // The walk may not need the lost data. If it does, its own read fails.
        }
    }

    private void loadIfCold(
            ObjectLoader current, int commit, String path, RoaringBitmap loadedCommits, boolean hasManyLookups) {
        List<List<ChunkAddress>> pages =
                current.getSegment(current.getSegmentOrThrow(commit)).listGraphPagesFrom(commit, pageCount);
        if (!hasManyLookups && pages.stream().limit(2).flatMap(List::stream).allMatch(current::isChunkCached)) {
            return;
        }
        if (pages.size() == pageCount) {
            pageCount = Math.min(MAX_PAGE_COUNT, GROWTH_FACTOR * pageCount);
        }
        RequestMemory.reserveMemory((long) MEMORY_BYTES_PER_PAGE * pages.size());
        try {
            current.readChunks(pages.stream().flatMap(List::stream).toList());
            List<Integer> roots = pages.stream()
                    .flatMap(page -> GraphPage.parseNodes(current.readChunks(page)).stream())
                    .filter(node -> node.getType() == OBJ_COMMIT
                            && node.getNumber() <= commit
                            && isReachable.test(node.getNumber())
                            && loadedCommits.checkedAdd(node.getNumber()))
                    .map(GraphNode::getRoot)
                    .toList();
            if (!path.isEmpty()) {
                RoaringBitmap objects = new TreeWalker(current).loadPath(roots, path, isReachable);
                if (needsBlobs) {
                    current.loadContents(objects.stream().boxed().toList());
                }
            }
        } finally {
            RequestMemory.releaseMemory((long) MEMORY_BYTES_PER_PAGE * pages.size());
        }
    }
}
