package dev.packtable.store.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.ObjectFilter;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.graph.TreeWalker;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.ObjectInfo;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntLists;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Removes from a selection what an {@link ObjectFilter} omits.
 *
 * @param common the objects that the client's haves reach
 * @param shallowEdges commits of a shallow client whose trees are subtracted although no selected commit is their child
 */
record PartialCloneFilter(
        StoreRuntime runtime,
        ChunkStore chunkStore,
        ObjectLoader loader,
        ObjectFilter filter,
        RoaringBitmap common,
        RoaringBitmap shallowEdges) {
    private static final int INDEX_BATCH_SIZE = 16;

    /** As in stock git, the children of {@code wantedTrees} count as depth 0. */
    RoaringBitmap apply(RoaringBitmap selected, RoaringBitmap wantedTrees) {
        RoaringBitmap result = selected;
        if (filter.treeDepthLimit() != Integer.MAX_VALUE) {
            result = applyTreeDepthLimit(result, wantedTrees);
        }
        if (filter.blobSizeLimit() != Long.MAX_VALUE) {
            RoaringBitmap nonBlobs = loader.filterByType(result, type -> type != OBJ_BLOB);
            if (filter.blobSizeLimit() > 0) {
                nonBlobs.or(findSmallBlobs(RoaringBitmap.andNot(result, nonBlobs)));
            }
            result = nonBlobs;
        }
        return result;
    }

    private RoaringBitmap applyTreeDepthLimit(RoaringBitmap selected, RoaringBitmap wantedTrees) {
        RoaringBitmap result = loader.filterGraphObjects(selected);
        if (filter.treeDepthLimit() > 0) {
            RoaringBitmap rootTrees = new RoaringBitmap();
            RoaringBitmap edgeCommits = shallowEdges.clone();
            Graph graph = new Graph(loader);

            graph.forEachNode(loader.filterByType(result, type -> type == OBJ_COMMIT), node -> {
                rootTrees.add(node.getRoot());
                node.getParentsList().stream().filter(common::contains).forEach(edgeCommits::add);
            });
            TreeWalker trees = new TreeWalker(loader);
            result.or(trees.walk(rootTrees, filter.treeDepthLimit()));
            result.or(trees.walk(wantedTrees, filter.treeDepthLimit() + 1));
            // The client lacks an object that its history has only below the limit. Like stock git, subtract
            // only the trees at the edge of that history.
            RoaringBitmap edgeTrees =
                    RoaringBitmap.bitmapOfUnordered(graph.getNodes(IntList.of(edgeCommits.toArray())).stream()
                            .mapToInt(GraphNode::getRoot)
                            .toArray());
            result.andNot(trees.walk(edgeTrees, filter.treeDepthLimit()));
            // Their deeper levels can only hold an object that the client's history has.
            if (!shallowEdges.isEmpty() || RoaringBitmap.intersects(result, common)) {
                result.andNot(trees.walk(edgeTrees, Integer.MAX_VALUE));
            }
        }
        return result;
    }

    private RoaringBitmap findSmallBlobs(RoaringBitmap blobs) {
        ChunkStore chunks = chunkStore;
        List<ChunkSelection> selections = loader.selectEntries(blobs);
        IntList numbers = IntLists.synchronize(new IntArrayList());
        Parallel.forEachBatch(runtime, selections.size(), INDEX_BATCH_SIZE, (start, end) -> {
            for (ChunkSelection selection : selections.subList(start, end)) {
                byte[] localIndex = chunks.read(selection.chunk().index());
                numbers.addAll(IntArrayList.toList(selection.entries().stream()
                        .mapToObj(entry -> ObjectInfo.parse(
                                localIndex, entry, selection.chunk().format()))
                        .filter(info -> info.size() < filter.blobSizeLimit())
                        .mapToInt(ObjectInfo::number)));
            }
        });
        return RoaringBitmap.bitmapOfUnordered(numbers.toIntArray());
    }
}
