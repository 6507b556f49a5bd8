package dev.packtable.store.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ObjectId;
import dev.packtable.store.PackResponse;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.ShallowUpdate;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.segment.HeaderExtent;
import dev.packtable.store.support.Codecs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Plans one fetch response. Not thread-safe. Only shallow requests and {@code tree:N} filters walk trees. */
public final class FetchPlanner {
    private static final int MAX_SMALL_PACK_OBJECT_COUNT = 32;

    private final StoreServices services;
    private final RepositoryState state;
    private final FetchRequest request;
    private final ObjectLoader loader;
    private final Graph graph;
    private final RequestedObjects objects;
    private final List<NumberedObject> wants;
    private final RoaringBitmap clientShallows;
    private final ShallowBoundary shallow;

    public FetchPlanner(StoreServices services, RepositoryState state, FetchRequest request) {
        this(services, state, state.getLoader(), request);
    }

    /** Reads the objects from {@code loader}, which can be newer than {@code state}. */
    public FetchPlanner(StoreServices services, RepositoryState state, ObjectLoader loader, FetchRequest request) {
        this.services = services;
        this.state = state;
        this.request = request;
        this.loader = loader;
        graph = new Graph(loader);
        List<ObjectId> otherIds = new ArrayList<>(request.haves());
        otherIds.addAll(request.shallowIds());
        if (request.deepen() instanceof Deepen.ByRevisions revisions) {
            otherIds.addAll(revisions.excludedIds());
        }
        boolean isIncremental =
                !request.haves().isEmpty() && request.shallowIds().isEmpty() && request.deepen() instanceof Deepen.None;
        objects = new RequestedObjects(
                state, request.wants(), otherIds, isIncremental ? HeaderExtent.TIP_NODES : HeaderExtent.ALL);
        wants = request.wants().stream().map(objects::getOrThrow).distinct().toList();
        clientShallows = objects.findCommits(request.shallowIds());
        shallow = computeBoundary();
    }

    public ShallowUpdate getShallowUpdate() {
        return new ShallowUpdate(
                listCommitIds(RoaringBitmap.andNot(shallow.boundary(), clientShallows)),
                listCommitIds(getUnshallowed()));
    }

    /** Returns all that the wants reach. */
    public RoaringBitmap computeWantedObjects() {
        return graph.computeReachable(wants);
    }

    public PackResponse planPack(TrailerCache trailers) {
        return planPack(trailers, new RoaringBitmap());
    }

    /** The client gets {@code omitted} after this pack, so they cannot be its delta bases. */
    public PackResponse planPack(TrailerCache trailers, RoaringBitmap omitted) {
        List<NumberedObject> tips = new ArrayList<>(wants);
        List<NumberedObject> haves = new ArrayList<>(objects.findAll(request.haves()));
        for (GraphNode commit : graph.getNodes(IntList.of(getUnshallowed().toArray()))) {
            haves.add(new NumberedObject(commit.getNumber(), OBJ_COMMIT));
            commit.getParentsList().forEach(parent -> tips.add(new NumberedObject(parent, OBJ_COMMIT)));
        }
        ClientObjects client = new ClientObjects(loader, haves, clientShallows);
        RoaringBitmap reachable = new ShallowClosure(loader)
                .compute(
                        tips,
                        RoaringBitmap.or(clientShallows, shallow.boundary()),
                        client::tryAddEdge,
                        // A tree filter walks the levels that it admits by itself.
                        hasTreeFilter() ? _ -> new RoaringBitmap() : client::findMissingTrees);
        RoaringBitmap newTips = client.filterUnknown(findWantedCommits());
        RoaringBitmap common = request.mayOmitShallowIds()
                ? client.computeKnownWithoutBoundary(reachable)
                : client.computeKnownObjects(reachable, newTips);
        RoaringBitmap selected = RoaringBitmap.andNot(reachable, common);
        boolean isFiltered = !request.filter().equals(ObjectFilter.NONE);
        if (isFiltered) {
            selected = applyFilter(
                    selected,
                    new PartialCloneFilter(
                            services.runtime(),
                            services.chunks(),
                            loader,
                            request.filter(),
                            common,
                            findShallowEdges()));
        }
        // A partial clone can lack a tree or blob that its commits reach.
        wants.stream()
                .filter(FetchPlanner::isTreeOrBlob)
                .mapToInt(NumberedObject::number)
                .forEach(selected::add);
        if (request.includeTags()) {
            addFollowedTags(selected);
        }
        selected.andNot(omitted);
        PackPlan.Shape shape = omitted.isEmpty() ? selectShape(newTips) : PackPlan.Shape.EXCERPT;
        ClientBases clientBases = request.isThin() && !request.mayOmitShallowIds()
                ? createClientBases(selected, common, client.getEdgeCommits(), newTips)
                : ClientBases.of(new RoaringBitmap());
        PackPlan plan = new PackPlan(services, loader, selected, clientBases, shape, request.useOffsetDeltas());
        return new PackStreamer(services, plan, getShallowUpdate(), trailers);
    }

    private ClientBases createClientBases(
            RoaringBitmap selected, RoaringBitmap common, RoaringBitmap edgeCommits, RoaringBitmap newTips) {
        RoaringBitmap comparedCommits = RoaringBitmap.or(
                ClientCommits.sampleCommits(RoaringBitmap.and(newTips, selected)),
                ClientCommits.sampleCommits(RoaringBitmap.and(shallow.boundary(), selected)));
        RoaringBitmap clientCommits = edgeCommits.clone();
        if (!request.filter().equals(ObjectFilter.NONE)
                && !edgeCommits.isEmpty()
                && selected.getCardinality() <= MAX_SMALL_PACK_OBJECT_COUNT) {
            // Without its blobs, a pack is mostly trees. Those of a merged branch are closest to where it has forked.
            RoaringBitmap commits =
                    ClientCommits.sampleCommits(loader.filterByType(selected, type -> type == OBJ_COMMIT));
            comparedCommits.or(commits);
            graph.getNodes(IntList.of(commits.toArray()))
                    .forEach(commit -> commit.getParentsList().stream()
                            .filter(common::contains)
                            .forEach(clientCommits::add));
        }
        return new ClientBases(
                hasEveryCommonBase() ? RoaringBitmap.andNot(common, selected) : new RoaringBitmap(),
                clientCommits,
                comparedCommits,
                request.filter(),
                selected);
    }

    /** Returns whether the client has all common objects of the types in the pack. A partial clone has every commit and tag. */
    private boolean hasEveryCommonBase() {
        ObjectFilter filter = request.filter();
        return filter.equals(ObjectFilter.NONE)
                || (filter.treeDepthLimit() == 0 && peelWants().stream().noneMatch(FetchPlanner::isTreeOrBlob));
    }

    private PackPlan.Shape selectShape(RoaringBitmap newTips) {
        if (request.deepen() instanceof Deepen.None
                && clientShallows.isEmpty()
                && request.filter().equals(ObjectFilter.NONE)) {
            return PackPlan.Shape.HISTORY;
        }
        return request.haves().isEmpty() && newTips.getCardinality() == 1 && newTips.equals(shallow.boundary())
                ? PackPlan.Shape.SNAPSHOT
                : PackPlan.Shape.EXCERPT;
    }

    private boolean hasTreeFilter() {
        return request.filter().treeDepthLimit() != Integer.MAX_VALUE;
    }

    private ShallowBoundary computeBoundary() {
        return switch (request.deepen()) {
            case Deepen.None _ -> ShallowBoundary.createUnchanged();
            case Deepen.ByDepth byDepth
            when byDepth.depth() == Integer.MAX_VALUE -> new ShallowBoundary(new RoaringBitmap(), clientShallows);
            case Deepen.ByDepth byDepth
            when byDepth.isRelative() ->
                ShallowBoundary.computeByRelativeDepth(
                        graph,
                        findWantedCommits(),
                        RoaringBitmap.and(clientShallows, graph.computeReachable(wants)),
                        byDepth.depth());
            case Deepen.ByDepth byDepth -> ShallowBoundary.computeByDepth(graph, findWantedCommits(), byDepth.depth());
            case Deepen.ByRevisions revisions -> {
                RoaringBitmap excluded = graph.computeReachable(objects.findAll(revisions.excludedIds()));
                yield ShallowBoundary.computeByPredicate(
                        graph,
                        findWantedCommits(),
                        node -> node.getCommitTime() >= revisions.sinceEpochSeconds()
                                && !excluded.contains(node.getNumber()));
            }
        };
    }

    private RoaringBitmap findWantedCommits() {
        return RequestedObjects.filterCommits(peelWants());
    }

    private List<NumberedObject> peelWants() {
        graph.getNodes(IntArrayList.toList(
                wants.stream().filter(want -> want.type() == OBJ_TAG).mapToInt(NumberedObject::number)));
        return wants.stream().map(want -> graph.peel(want, _ -> {})).toList();
    }

    private RoaringBitmap getUnshallowed() {
        return RoaringBitmap.and(clientShallows, shallow.interior());
    }

    /** Returns a shallow client's newest haves, and the commits that this fetch gives parents. */
    private RoaringBitmap findShallowEdges() {
        boolean isShallow = !clientShallows.isEmpty() || !shallow.boundary().isEmpty();
        RoaringBitmap haves = objects.findCommits(isShallow ? request.haves() : List.of());
        RoaringBitmap edges = haves.clone();
        graph.forEachNode(haves, have -> have.getParentsList().forEach(edges::remove));
        edges.or(getUnshallowed());
        return edges;
    }

    private RoaringBitmap applyFilter(RoaringBitmap selected, PartialCloneFilter filter) {
        RoaringBitmap exempt = new RoaringBitmap();
        peelWants().stream().filter(FetchPlanner::isTreeOrBlob).forEach(want -> exempt.add(want.number()));
        RoaringBitmap wantedTrees = loader.filterByType(exempt, type -> type == OBJ_TREE);
        return RoaringBitmap.or(exempt, filter.apply(selected, wantedTrees));
    }

    private void addFollowedTags(RoaringBitmap selected) {
        RepositorySettings settings = state.getSettings();
        for (RefEntry tag : state.findTags(selected).toList()) {
            if (!selected.contains(tag.record().getNumber()) && !settings.isHidden(tag.name())) {
                graph.peel(tag.getTarget(), selected::add);
            }
        }
    }

    private List<ObjectId> listCommitIds(RoaringBitmap commits) {
        return graph.getNodes(IntList.of(commits.toArray())).stream()
                .map(node -> Codecs.decodeId(node.getId()))
                .toList();
    }

    private static boolean isTreeOrBlob(NumberedObject object) {
        return object.type() == OBJ_TREE || object.type() == OBJ_BLOB;
    }
}
