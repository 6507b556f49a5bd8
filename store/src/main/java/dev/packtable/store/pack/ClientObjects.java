package dev.packtable.store.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.graph.Graph;
import dev.packtable.store.graph.TreeDifference;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.Codecs;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * The objects that a fetching client has. Not thread-safe.
 *
 * <p>Bitmaps tell what the haves reach, and what the parents of a shallow client's boundary reach. The client has the
 * difference. Whether it has an object of the intersection takes a walk from the haves to the boundary, which is made only
 * if the fetch meets such a commit, or if the walk is short in relation to what it can save. Otherwise the trees of the haves
 * decide, as in stock git. They are read only if the fetch selects such an object, which a commit with new content does not.
 */
final class ClientObjects {
    private static final int WALKED_OBJECTS_PER_UNDECIDED_OBJECT = 1000;
    private static final int WALKED_OBJECTS_PER_UNDECIDED_BYTE = 256;
    private static final int MIN_BYTES_PER_OBJECT = 64;

    private final ObjectLoader loader;
    private final Graph graph;
    private final ShallowClosure closure;
    private final List<NumberedObject> haves;
    private final RoaringBitmap shallowCommits;
    private final RoaringBitmap known;
    private final RoaringBitmap undecided;

    /** The haves, and the client's commits at which the fetch has stopped. */
    private final RoaringBitmap edgeCommits;

    ClientObjects(ObjectLoader loader, List<NumberedObject> haves, RoaringBitmap shallowCommits) {
        this.loader = loader;
        this.haves = haves;
        this.shallowCommits = shallowCommits;
        graph = new Graph(loader);
        closure = new ShallowClosure(loader);
        edgeCommits = RequestedObjects.filterCommits(haves);
        known = graph.computeReachable(haves);
        RoaringBitmap omittedParents = new RoaringBitmap();
        getNodes(RoaringBitmap.and(shallowCommits, known))
                .forEach(node -> node.getParentsList().forEach(omittedParents::add));
        undecided = graph.computeReachable(toCommits(omittedParents));
        known.andNot(undecided);
        known.or(edgeCommits);
    }

    /** Returns whether the client has {@code commit}, and if so, includes its tree in {@link #computeKnownObjects}. */
    boolean tryAddEdge(int commit) {
        if (!known.contains(commit) && undecided.contains(commit)) {
            walkToBoundary();
        }
        boolean isKnown = known.contains(commit);
        if (isKnown) {
            edgeCommits.add(commit);
        }
        return isKnown;
    }

    RoaringBitmap getEdgeCommits() {
        return edgeCommits;
    }

    /** Returns those of {@code numbers} that the client is not yet known to have. */
    RoaringBitmap filterUnknown(RoaringBitmap numbers) {
        return RoaringBitmap.andNot(numbers, known);
    }

    /** Returns trees and blobs of {@code commits}, among them all that the client lacks. */
    RoaringBitmap findMissingTrees(List<GraphNode> commits) {
        RoaringBitmap objects = new RoaringBitmap();
        RoaringBitmap otherCommits = new RoaringBitmap();
        for (GraphNode commit : commits) {
            if (commit.getParentsList().stream().allMatch(known::contains)) {
                objects.or(Codecs.decodeBitmap(commit.getIntroduced()));
            } else {
                otherCommits.add(commit.getNumber());
            }
        }
        if (edgeCommits.isEmpty() || otherCommits.getCardinality() > ClientCommits.MAX_COMPARED_COMMIT_COUNT) {
            objects.or(closure.walkTrees(getNodes(otherCommits)));
        } else if (!otherCommits.isEmpty()) {
            objects.or(compareWithEdges(otherCommits).added());
        }
        return objects;
    }

    /**
     * Returns objects that the client has. The result can omit a few of {@code candidates} that a shallow client has. {@code
     * newTips} are the newest commits among those.
     */
    RoaringBitmap computeKnownObjects(RoaringBitmap candidates, RoaringBitmap newTips) {
        if (justifiesWalkOfEdges(candidates)) {
            // This finds the renamed files and directories.
            compareWithEdges(ClientCommits.sampleCommits(newTips));
        }
        if (justifiesWalkOfEdges(candidates)) {
            RoaringBitmap oldestEdges = RoaringBitmap.and(edgeCommits, shallowCommits);
            getNodes(edgeCommits).stream()
                    .filter(node -> !node.getParentsList().stream().allMatch(edgeCommits::contains))
                    .forEach(node -> oldestEdges.add(node.getNumber()));
            known.or(closure.compute(toCommits(edgeCommits), oldestEdges));
            long undecidedCount = filterUndecided(candidates).getCardinality();
            if (undecidedCount > 0
                    && RoaringBitmap.andNotCardinality(known, undecided)
                            <= WALKED_OBJECTS_PER_UNDECIDED_OBJECT * undecidedCount) {
                walkToBoundary();
            }
        }
        return known;
    }

    /**
     * Returns the objects to omit for a client whose shallow boundary is unknown. As in stock git without bitmaps, it gets
     * all that the new commits among {@code candidates} introduce, unless a parent that is a have holds it.
     */
    RoaringBitmap computeKnownWithoutBoundary(RoaringBitmap candidates) {
        if (known.isEmpty()) {
            return known;
        }
        RoaringBitmap introduced = new RoaringBitmap();
        RoaringBitmap parents = new RoaringBitmap();
        graph.forEachNode(loader.filterGraphObjects(RoaringBitmap.andNot(candidates, known)), node -> {
            introduced.or(Codecs.decodeBitmap(node.getIntroduced()));
            node.getParentsList().forEach(parents::add);
        });
        introduced.and(known);
        if (!introduced.isEmpty()) {
            parents.and(edgeCommits);
            introduced.andNot(closure.compute(toCommits(parents), parents));
        }
        return RoaringBitmap.andNot(known, introduced);
    }

    private TreeDifference compareWithEdges(RoaringBitmap commits) {
        TreeDifference difference = new ClientCommits(loader, edgeCommits).compareTrees(commits, Integer.MAX_VALUE);
        known.or(difference.removed());
        return difference;
    }

    /** In a large repository, sending an empty file again costs less than proving that the client has one. */
    private boolean justifiesWalkOfEdges(RoaringBitmap candidates) {
        RoaringBitmap numbers = filterUndecided(candidates);
        long minBytes = undecided.getLongCardinality() / WALKED_OBJECTS_PER_UNDECIDED_BYTE;
        long overheadBytes = MIN_BYTES_PER_OBJECT * numbers.getLongCardinality();
        return !numbers.isEmpty()
                && !edgeCommits.isEmpty()
                && (overheadBytes >= minBytes
                        || overheadBytes
                                        + loader.readInfos(numbers).values().stream()
                                                .mapToLong(ObjectInfo::size)
                                                .sum()
                                >= minBytes);
    }

    private RoaringBitmap filterUndecided(RoaringBitmap candidates) {
        return RoaringBitmap.andNot(RoaringBitmap.and(candidates, undecided), known);
    }

    private void walkToBoundary() {
        known.or(closure.compute(haves, shallowCommits));
        undecided.clear();
    }

    private List<GraphNode> getNodes(RoaringBitmap commits) {
        return graph.getNodes(IntList.of(commits.toArray()));
    }

    private static List<NumberedObject> toCommits(RoaringBitmap numbers) {
        return numbers.stream()
                .mapToObj(number -> new NumberedObject(number, OBJ_COMMIT))
                .toList();
    }
}
