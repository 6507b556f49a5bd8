package dev.packtable.store.history;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.RequestMemory;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.graph.TreeWalker;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.segment.GraphPage;
import dev.packtable.table.DataLossException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Loads what a long walk of history is about to read, for thousands of commits at once. Not thread-safe. A commit's ancestors
 * mostly have the numbers just below its own, so a window is the commits of some preceding graph pages. It costs a few round trips
 * per level of the path. Several windows load in the background, and the farther the walk has come, the larger they are.
 */
final class HistoryWindow {
    private static final int LOOKUPS_BEFORE_TIP_INDEX = 3;
    private static final int STEPS_PER_CHECK = 32;
    private static final int LOOKUPS_PER_WINDOW = 8;
    private static final int MAX_LOADING_WINDOW_COUNT = 4;
    private static final int MIN_WINDOW_PAGE_COUNT = 4;

    /** About 40,000 commits. */
    private static final int MAX_READ_AHEAD_PAGE_COUNT = 256;

    /** The trees of the pages that are read ahead must stay in the cache until the walk arrives. */
    private static final int HEAP_BYTES_PER_READ_AHEAD_PAGE = 8 << 20;

    /** The pages to read ahead for each that the walk has passed. A log ends with its page, and a blame with the file's creation. */
    private static final int LOG_READ_AHEAD_FACTOR = 4;

    private static final int BLAME_READ_AHEAD_FACTOR = 64;

    /** Covers the tree IDs and numbers of the commits of one page. */
    private static final int MEMORY_BYTES_PER_PAGE = 32 << 10;

    private record Window(int pageCount, CompletableFuture<RoaringBitmap> commits) {}

    /** The windows of one path. */
    private static final class PathWindows {
        final Map<List<ChunkAddress>, Window> windowsByPage = new HashMap<>();

        /** Those that the walk has not entered. */
        final List<Window> pendingWindows = new ArrayList<>();

        final RoaringBitmap enteredCommits = new RoaringBitmap();
        int enteredPageCount;
    }

    private final ObjectLoader loader;
    private final StoreRuntime runtime;
    private final IntPredicate isReachable;
    private final Map<String, PathWindows> windowsByPath = new HashMap<>();

    /** Those of all paths that hold request memory. */
    private final List<Window> loadingWindows = new ArrayList<>();

    private boolean needsBlobs;
    private int stepCount;
    private int totalLookupCount;

    /** Those since the last check that they caused. */
    private int lookupCount;

    HistoryWindow(ObjectLoader loader, StoreRuntime runtime, IntPredicate isReachable) {
        this.loader = loader;
        this.runtime = runtime;
        this.isReachable = isReachable;
    }

    /** Records that the caller reads all versions of the files whose paths it walks, and starts to load the newest if they are not cached. */
    void prefetchVersions(int tip, String path) {
        needsBlobs = true;
        var _ = findOrStartWindow(tip, path, /* hasManyLookups= */ false);
    }

    /** Records that the walk is about to ask the object index for one ID. */
    void recordLookup() {
        lookupCount++;
        if (++totalLookupCount == LOOKUPS_BEFORE_TIP_INDEX) {
            loader.runRelocating(ObjectLoader::loadTipIndex);
        }
    }

    /** Called before a walk along {@code path} reads {@code commit}. A walk that is short or finds its data cached loads nothing. */
    void recordStep(int commit, String path) {
        boolean hasManyLookups = lookupCount >= LOOKUPS_PER_WINDOW;
        PathWindows windows = windowsByPath.get(path);
        lookupCount = hasManyLookups ? 0 : lookupCount;
        if (windows == null
                ? ++stepCount % STEPS_PER_CHECK != 0 && !hasManyLookups
                : windows.enteredCommits.contains(commit)) {
            return;
        }
        Window window = findOrStartWindow(commit, path, hasManyLookups);
        windows = windowsByPath.get(path);
        if (window != null && windows != null && windows.pendingWindows.remove(window)) {
            windows.enteredCommits.or(Tasks.getResult(runtime, window.commits()));
            windows.enteredPageCount += window.pageCount();
        }
    }

    /** Returns the window of {@code commit}, unless its data is cached. It also starts those that follow. */
    private @Nullable Window findOrStartWindow(int commit, String path, boolean hasManyLookups) {
        List<List<ChunkAddress>> firstPages = listPages(commit, 2);
        PathWindows windows = windowsByPath.get(path);
        Window window =
                windows == null || firstPages.isEmpty() ? null : windows.windowsByPage.get(firstPages.getFirst());
        if (window != null && windows != null && !windows.pendingWindows.contains(window)) {
            return window;
        }
        if (window == null
                && (firstPages.isEmpty()
                        || (!hasManyLookups
                                && firstPages.stream().flatMap(List::stream).allMatch(loader::isChunkCached)))) {
            return null;
        }
        windows = windowsByPath.computeIfAbsent(path, _ -> new PathWindows());
        startWindows(commit, path, windows);
        return windows.windowsByPage.get(firstPages.getFirst());
    }

    private void startWindows(int commit, String path, PathWindows windows) {
        long maxPageCount = Math.clamp(
                runtime.getHeapBytes() / HEAP_BYTES_PER_READ_AHEAD_PAGE,
                4 * MIN_WINDOW_PAGE_COUNT,
                MAX_READ_AHEAD_PAGE_COUNT);
        int pageCount = Math.clamp(
                (long) (needsBlobs ? BLAME_READ_AHEAD_FACTOR : LOG_READ_AHEAD_FACTOR) * windows.enteredPageCount,
                (needsBlobs ? MAX_LOADING_WINDOW_COUNT : 1) * MIN_WINDOW_PAGE_COUNT,
                (int) maxPageCount);
        releaseLoadedWindows();
        int windowPageCount = Math.max(MIN_WINDOW_PAGE_COUNT, pageCount / MAX_LOADING_WINDOW_COUNT);
        List<List<ChunkAddress>> pages = listPages(commit, pageCount);
        for (List<List<ChunkAddress>> part : pages.stream()
                .filter(page -> !windows.windowsByPage.containsKey(page))
                .gather(Gatherers.windowFixed(windowPageCount))
                .toList()) {
            boolean isNeededNow = part.getFirst().equals(pages.getFirst());
            // A window that the limit has cut short would cost its round trips for a few pages.
            boolean isWorthLoading = 2 * part.size() >= windowPageCount || pages.size() < pageCount;
            if (isNeededNow || (isWorthLoading && loadingWindows.size() < MAX_LOADING_WINDOW_COUNT)) {
                RequestMemory.reserveMemory((long) MEMORY_BYTES_PER_PAGE * part.size());
                boolean includesBlobs = needsBlobs;
                Window window =
                        new Window(part.size(), Tasks.start(runtime, () -> loadWindow(part, path, includesBlobs)));
                windows.pendingWindows.add(window);
                loadingWindows.add(window);
                part.forEach(page -> windows.windowsByPage.put(page, window));
            }
        }
    }

    private void releaseLoadedWindows() {
        for (Window window : List.copyOf(loadingWindows)) {
            if (window.commits().isDone()) {
                loadingWindows.remove(window);
                RequestMemory.releaseMemory((long) MEMORY_BYTES_PER_PAGE * window.pageCount());
            }
        }
    }

    private List<List<ChunkAddress>> listPages(int commit, int count) {
        try {
            return loader.callRelocating(current ->
                    current.getSegment(current.getSegmentOrThrow(commit)).listGraphPagesFrom(commit, count));
        } catch (DataLossException | DanglingReferenceException _) {
            return List.of();
        }
    }

    /** Returns the reachable commits of {@code pages}. It runs on another thread, and can outlast the request. */
    private RoaringBitmap loadWindow(List<List<ChunkAddress>> pages, String path, boolean includesBlobs) {
        RoaringBitmap commits = new RoaringBitmap();
        try {
            loader.readChunks(pages.stream().flatMap(List::stream).toList());
            List<Integer> roots = pages.stream()
                    .flatMap(page -> GraphPage.parseNodes(loader.readChunks(page)).stream())
                    .filter(node -> node.getType() == OBJ_COMMIT
                            && isReachable.test(node.getNumber())
                            && commits.checkedAdd(node.getNumber()))
                    .map(GraphNode::getRoot)
                    .toList();
            if (!path.isEmpty()) {
                RoaringBitmap objects = new TreeWalker(loader).loadPath(roots, path, isReachable);
                if (includesBlobs) {
                    loader.loadContents(objects.stream().boxed().toList());
                }
            }
        } catch (DataLossException | DanglingReferenceException | StaleSnapshotException _) {
            // The walk may not need the missing data. If it does, its own read relocates or fails.
        }
        return commits;
    }
}
