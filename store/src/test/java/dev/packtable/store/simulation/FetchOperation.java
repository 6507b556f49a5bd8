package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.PackResponse;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.ShallowUpdate;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A clone or a fetch: full, incremental, shallow, deepening or filtered. Some name objects of other repositories. */
final class FetchOperation extends Operation {
    private final boolean isFullClone;
    private List<ModelObject> wants;
    private List<ModelObject> haves = List.of();
    private List<ModelObject> shallows = List.of();
    private List<ModelObject> foreignShallows = List.of();
    private List<ModelObject> excluded = List.of();
    private Deepen deepen = new Deepen.None();
    private ObjectFilter filter = ObjectFilter.NONE;

    FetchOperation(ClientContext context, RepositoryName name, boolean isFullClone) {
        super(context, name);
        this.isFullClone = isFullClone;
    }

    @Override
    void execute(RepositoryStore store) throws IOException {
        ObjectFormat advertised = store.getLikelyObjectFormat(name);
        checkInvariant(advertised == graph.getFormat() || wasAbsent(name), "%s is advertised as %s", name, advertised);
        Snapshot snapshot = openSnapshot(store, name);
        ModelRepository state = snapshot.state();
        wants = state.refs().values().stream().distinct().toList();
        if (!isFullClone) {
            selectArguments(state.computeReachable());
        }
        FetchRequest request = new FetchRequest(
                ModelObject.listIds(wants),
                ModelObject.listIds(haves),
                ModelObject.listIds(Stream.concat(shallows.stream(), foreignShallows.stream())
                        .toList()),
                deepen,
                filter,
                random.nextBoolean(),
                random.nextBoolean(),
                random.nextBoolean());
        recordEvent(() -> "wants %s, haves %s, shallows %s, %s, %s".formatted(wants, haves, shallows, deepen, filter));
        PackResponse response;
        try {
            response = snapshot.repository().planPack(request);
        } catch (InvalidRequestException e) {
            if (!state.computeReachable().containsAll(ObjectSet.of(wants))) {
                recordOutcome(Coverage.Outcome.FETCH_OF_FOREIGN_OBJECTS_REFUSED);
            } else if (!(deepen instanceof Deepen.ByRevisions) || wants.stream().anyMatch(this::isWithinRevisions)) {
                throw e;
            }
            return;
        }
        checkInvariant(
                state.computeReachable().containsAll(ObjectSet.of(wants)),
                "P6: %s accepted the wants %s",
                state,
                wants);
        PackCodec.Pack pack = context.packs().parsePack(downloadPack(response));
        checkInvariant(
                response.getObjectCount() == pack.objects().indexes().cardinality(),
                "the pack does not have the planned object count");
        ObjectSet foreign = pack.objects().union(pack.getExternalBases()).subtract(state.computeReachable());
        checkInvariant(foreign.isEmpty(), "P6: %s served the foreign objects %s", state, foreign);
        checkSelection(state, request, response.getShallowUpdate(), pack);
        recordOutcome(Coverage.Outcome.FETCH_SERVED);
        if (snapshot.repository().getObjectFormat() == ObjectFormat.SHA_256) {
            recordOutcome(Coverage.Outcome.SHA_256_FETCH_SERVED);
        }
    }

    private void selectArguments(ObjectSet reachable) {
        List<ModelObject> commits = graph.listObjects(reachable).stream()
                .filter(ModelObject::isCommit)
                .toList();
        List<ModelObject> foreign = context.model().listForeignObjects(reachable);
        if (commits.isEmpty() || random.nextBoolean(0.2)) {
            wants = List.of(
                    random.selectRecent(foreign.isEmpty() || random.nextBoolean() ? graph.listObjects() : foreign));
            return;
        }
        haves = Stream.generate(() -> random.selectRecent(random.nextBoolean() ? commits : graph.listCommits()))
                .limit(random.nextInt(4))
                .toList();
        if (random.nextBoolean(0.3)) {
            return;
        }
        wants = Stream.generate(() -> random.selectRecent(commits))
                .limit(random.nextInt(1, 3))
                .distinct()
                .toList();
        if (random.nextBoolean(0.25)) {
            selectDepthOneUpdate();
        } else if (random.nextBoolean(0.3)) {
            haves = List.of(random.selectOne(commits));
            shallows = listCommitsAtDepth(haves, random.nextInt(1, 4));
        }
        foreignShallows = random.selectSubset(
                foreign.stream().filter(ModelObject::isCommit).toList(), 0.1);
        if (deepen instanceof Deepen.None && random.nextBoolean()) {
            excluded = random.selectSubset(List.of(random.selectOne(commits)), 0.5);
            deepen = switch (random.nextInt(4)) {
                case 0 ->
                    new Deepen.ByRevisions(
                            excluded.isEmpty() ? random.selectOne(commits).index : 0, ModelObject.listIds(excluded));
                case 1 -> new Deepen.ByDepth(Integer.MAX_VALUE, false);
                default -> new Deepen.ByDepth(random.nextInt(1, 4), !shallows.isEmpty() && random.nextBoolean());
            };
        }
        if (random.nextBoolean(0.3)) {
            filter = new ObjectFilter(
                    random.selectOne(List.of(0L, 300L, Long.MAX_VALUE)),
                    random.selectOne(List.of(0, 1, 2, 3, Integer.MAX_VALUE, Integer.MAX_VALUE)));
        }
    }

    /** A client with the snapshot of a recent ancestor asks for that of each want, as a CI worker does. */
    private void selectDepthOneUpdate() {
        List<ModelObject> ancestors = listCommitsAtDepth(wants, random.nextInt(2, 4));
        haves = ancestors.stream().limit(2).toList();
        shallows = haves;
        deepen = new Deepen.ByDepth(1, false);
    }

    private void checkSelection(
            ModelRepository state, FetchRequest request, ShallowUpdate update, PackCodec.Pack pack) {
        List<ModelObject> unshallowed =
                update.unshallowIds().stream().map(graph::getObject).toList();
        ObjectSet addedShallows =
                ObjectSet.of(update.shallowIds().stream().map(graph::getObject).toList());
        ObjectSet boundary = ObjectSet.of(shallows).union(addedShallows).subtract(ObjectSet.of(unshallowed));
        checkBoundary(boundary);
        ObjectSet reachable = state.computeReachable();
        List<ModelObject> commonHaves =
                haves.stream().filter(reachable::contains).toList();
        ObjectSet common = computeClosure(commonHaves, ObjectSet.of(shallows), ObjectFilter.NONE);
        ObjectSet requested = computeClosure(
                Stream.concat(wants.stream(), unshallowed.stream()).toList(), boundary, filter);
        ObjectSet tags = request.includeTags() ? computeFollowedTags(state, pack.objects()) : ObjectSet.EMPTY;
        ObjectSet missing = requested.union(tags).subtract(common).subtract(pack.objects());
        checkInvariant(missing.isEmpty(), "P2: the pack lacks the objects %s", missing);
        // Like stock git, the store may resend a want, and any object to a shallow or partial clone.
        boolean isExact = shallows.isEmpty() && filter.equals(ObjectFilter.NONE);
        ObjectSet surplus = pack.objects()
                .subtract(isExact ? requested.subtract(common) : requested)
                .subtract(tags.union(ObjectSet.of(wants)));
        checkInvariant(surplus.isEmpty(), "the pack has the surplus objects %s", surplus);
        // A partial clone has only the trees that its filter admits, and perhaps no blob.
        ObjectSet clientObjects = filter.equals(ObjectFilter.NONE)
                ? common
                : computeClosure(commonHaves, ObjectSet.of(shallows), new ObjectFilter(0, filter.treeDepthLimit()));
        checkInvariant(
                (request.isThin() ? clientObjects : ObjectSet.EMPTY).containsAll(pack.getExternalBases()),
                "P2: the client lacks some of the delta bases %s",
                pack.getExternalBases());
    }

    private void checkBoundary(ObjectSet boundary) {
        if (deepen instanceof Deepen.None) {
            checkInvariant(boundary.equals(ObjectSet.of(shallows)), "the shallow boundary moved to %s", boundary);
        } else if (deepen instanceof Deepen.ByDepth byDepth && shallows.isEmpty()) {
            ObjectSet expected = ObjectSet.of(listCommitsAtDepth(wants, byDepth.depth()));
            checkInvariant(boundary.equals(expected), "the shallow boundary is %s, expected %s", boundary, expected);
        }
    }

    private boolean isWithinRevisions(ModelObject commit) {
        return commit.index >= ((Deepen.ByRevisions) deepen).sinceEpochSeconds()
                && !ObjectSet.ofClosure(excluded).contains(commit);
    }

    /** Returns the commits whose shortest path from {@code tips} has {@code depth} commits. */
    private static List<ModelObject> listCommitsAtDepth(List<ModelObject> tips, int depth) {
        Set<ModelObject> visited = new HashSet<>(tips);
        List<ModelObject> level = tips;
        for (int i = 1; i < depth && !level.isEmpty(); i++) {
            level = level.stream()
                    .flatMap(commit -> commit.parents.stream())
                    .filter(visited::add)
                    .toList();
        }
        return level;
    }

    private static ObjectSet computeFollowedTags(ModelRepository state, ObjectSet sent) {
        return state.refs().entrySet().stream()
                .filter(ref ->
                        ref.getKey().startsWith(R_TAGS) && !state.settings().isHidden(ref.getKey()))
                .map(Map.Entry::getValue)
                .filter(target -> sent.contains(target.peelTags()))
                .map(target -> target.closure.subtract(target.peelTags().closure))
                .reduce(ObjectSet.EMPTY, ObjectSet::union);
    }

    /** With a {@code boundary} or a {@code filter}, all {@code tips} must be commits. */
    private static ObjectSet computeClosure(List<ModelObject> tips, ObjectSet boundary, ObjectFilter filter) {
        if (boundary.isEmpty() && filter.equals(ObjectFilter.NONE)) {
            return ObjectSet.ofClosure(tips);
        }
        Set<ModelObject> objects = new HashSet<>();
        for (Deque<ModelObject> pending = new ArrayDeque<>(tips); !pending.isEmpty(); ) {
            ModelObject commit = pending.pop();
            if (objects.add(commit)) {
                collectTree(commit.children.getFirst(), 0, filter, objects);
                pending.addAll(boundary.contains(commit) ? List.of() : commit.parents);
            }
        }
        return ObjectSet.of(objects);
    }

    private static void collectTree(ModelObject object, int depth, ObjectFilter filter, Set<ModelObject> objects) {
        if (depth < filter.treeDepthLimit()
                && (object.type == OBJ_TREE || object.content.length < filter.blobSizeLimit())) {
            objects.add(object);
            object.children.forEach(child -> collectTree(child, depth + 1, filter, objects));
        }
    }
}
