package dev.packtable.store.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.ObjectId;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.segment.HeaderExtent;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/** Decides when a client has sent enough haves. */
public final class Negotiation {
    private Negotiation() {}

    /**
     * Returns haves that the repository reaches, and loads what the rest of the fetch needs. It can miss one that GC has
     * removed during the request, unless it finds none, when the pack would have the whole history.
     */
    public static Set<ObjectId> findCommon(RepositoryState state, Collection<ObjectId> haves) {
        Set<ObjectId> common = new HashSet<>();
        state.startTransfer(
                HeaderExtent.TIP_NODES,
                () -> common.addAll(state.getLoader()
                        .findNumbersOnQuorum(haves, state::isReachable)
                        .keySet()));
        return common.isEmpty() ? state.findReachable(haves).keySet() : common;
    }

    /** See {@link dev.packtable.store.Repository#omitImpliedHaves}. An older ancestor can be beyond a shallow client's boundary. */
    public static List<ObjectId> omitImpliedHaves(RepositoryState state, List<ObjectId> commonIds) {
        if (commonIds.size() <= 1) {
            return commonIds;
        }
        RequestedObjects objects = new RequestedObjects(state, List.of(), commonIds, HeaderExtent.TIP_NODES);
        Int2ObjectMap<List<Integer>> parentsByCommit = new Int2ObjectOpenHashMap<>();
        new Graph(state.getLoader())
                .forEachNode(
                        objects.findCommits(commonIds),
                        commit -> parentsByCommit.put(commit.getNumber(), commit.getParentsList()));
        RoaringBitmap implied = new RoaringBitmap();
        List<ObjectId> remainingIds = new ArrayList<>();
        for (ObjectId id : commonIds) {
            int number = objects.getOrThrow(id).number();
            if (implied.checkedAdd(number)) {
                remainingIds.add(id);
            }
            parentsByCommit.getOrDefault(number, List.of()).forEach(implied::add);
        }
        return remainingIds;
    }

    /** Returns whether each wanted commit reaches a have. That a have reaches a want is not enough, because the client may be shallow. */
    public static boolean hasCommonBase(RepositoryState state, Collection<ObjectId> wants, Collection<ObjectId> haves) {
        RequestedObjects objects = new RequestedObjects(state, wants, haves, HeaderExtent.TIP_NODES);

        RoaringBitmap bases = objects.findCommits(haves);
        if (bases.isEmpty()) {
            return false;
        }
        return state.getLoader()
                .callRelocating(loader -> objects.findAll(wants).stream()
                        .map(want -> new Graph(loader).peel(want, _ -> {}))
                        .filter(want -> want.type() == OBJ_COMMIT)
                        .allMatch(want -> reachesAny(new Graph(loader), want, bases)));
    }

    private static boolean reachesAny(Graph graph, NumberedObject commit, RoaringBitmap numbers) {
        return RoaringBitmap.intersects(numbers, graph.computeReachable(List.of(commit)));
    }
}
