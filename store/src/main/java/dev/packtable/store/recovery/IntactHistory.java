package dev.packtable.store.recovery;

import static dev.packtable.store.maintenance.LostData.tryRead;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.ObjectId;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RepositoryState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Finds the objects of a pool that are intact: all that they reach has been verified. Not thread-safe. */
final class IntactHistory {
    private final RoaringBitmap verified;
    private final RoaringBitmap intact = new RoaringBitmap();
    private final RoaringBitmap damaged = new RoaringBitmap();
    private final RoaringBitmap referenced = new RoaringBitmap();

    /** {@code verified} must cover the segments of every pool state that is passed to a method. */
    IntactHistory(RoaringBitmap verified) {
        this.verified = verified;
    }

    boolean isIntact(RepositoryState member) {
        Optional<RoaringBitmap> reachable = tryRead(member::getReachable).filter(this::isVerified);
        reachable.ifPresent(objects -> referenced.or(objects));
        return reachable.isPresent();
    }

    /** Returns the verified objects that no member reached when it was found intact. */
    RoaringBitmap listUnreferenced() {
        return RoaringBitmap.andNot(verified, referenced);
    }

    RoaringBitmap listVerified() {
        return verified.clone();
    }

    /**
     * Returns the verified objects that a ref stops reaching when {@code replacement} takes the place of {@code former}. If
     * the former history cannot be computed, any object may be part of it.
     */
    RoaringBitmap listDropped(ObjectLoader loader, RefEntry former, boolean isDangling, RefEntry replacement) {
        Graph graph = new Graph(loader);
        RoaringBitmap dropped = tryRead(() -> graph.computeReachable(List.of(former.getTarget())))
                .filter(_ -> !isDangling)
                .map(reachable -> RoaringBitmap.and(reachable, verified))
                .orElseGet(() -> former.getTarget().type() == OBJ_BLOB ? new RoaringBitmap() : listVerified());
        if (!replacement.isDeletion()) {
            dropped.andNot(graph.computeReachable(List.of(replacement.getTarget())));
        }
        return dropped;
    }

    boolean isIntact(ObjectLoader loader, NumberedObject object) {
        if (!intact.contains(object.number()) && !damaged.contains(object.number())) {
            tryRead(() -> new Graph(loader).computeReachable(List.of(object)))
                    .filter(this::isVerified)
                    .ifPresentOrElse(reachable -> intact.or(reachable), () -> damaged.add(object.number()));
        }
        return intact.contains(object.number());
    }

    /**
     * Returns the first of {@code values} that is intact. If none is, returns an intact first-parent ancestor of the
     * first that has one.
     */
    Optional<NumberedObject> findReplacement(ObjectLoader loader, List<ObjectId> values) {
        Map<ObjectId, NumberedObject> objects = loader.findNumbers(values, loader::isLive);
        List<NumberedObject> candidates =
                values.stream().map(objects::get).filter(Objects::nonNull).toList();
        return candidates.stream()
                .filter(candidate -> isIntact(loader, candidate))
                .findFirst()
                .or(() -> candidates.stream()
                        .filter(candidate -> candidate.type() == OBJ_COMMIT)
                        .flatMap(commit -> findIntactAncestor(loader, commit).stream())
                        .findFirst());
    }

    private boolean isVerified(RoaringBitmap objects) {
        return RoaringBitmap.andNot(objects, verified).isEmpty();
    }

    /** Bisects along the skip chain for the newest intact ancestor. A lost graph node ends the search early. */
    private Optional<NumberedObject> findIntactAncestor(ObjectLoader loader, NumberedObject commit) {
        List<NumberedObject> ancestors = tryRead(() -> new Graph(loader).getNode(commit.number())).stream()
                .flatMap(node ->
                        Stream.concat(node.getParentsList().stream().limit(1), node.getSkipChainList().stream()))
                .map(number -> new NumberedObject(number, OBJ_COMMIT))
                .toList();
        List<NumberedObject> damagedAncestors = ancestors.stream()
                .takeWhile(ancestor -> !isIntact(loader, ancestor))
                .toList();
        Optional<NumberedObject> newerAncestor =
                damagedAncestors.isEmpty() ? Optional.empty() : findIntactAncestor(loader, damagedAncestors.getLast());
        return newerAncestor.or(
                () -> ancestors.stream().skip(damagedAncestors.size()).findFirst());
    }
}
