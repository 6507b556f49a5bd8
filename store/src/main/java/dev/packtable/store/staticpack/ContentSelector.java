package dev.packtable.store.staticpack;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.R_HEADS;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.Manifest;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.support.Codecs;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Decides which static packs a repository lacks. Not thread-safe. It reads refs and graph data, like the plan of a clone. */
final class ContentSelector {
    /** Each scope includes the previous one. A later one is lost more often to a deletion, and suits fewer clones. */
    enum Scope {
        DEFAULT_BRANCH,
        TAGS,
        BRANCHES
    }

    /** Compaction soon replaces a smaller share of the largest segment, which would end the packs that use it. */
    private static final int LARGEST_BYTES_PER_STABLE_BYTE = 128;

    /** An existing pack is enough if it lacks a smaller share. Sent beside it, those objects take several times their stored size. */
    private static final int PACK_BYTES_PER_MISSING_BYTE = 64;

    private final RepositoryState state;
    private final ObjectLoader loader;
    private final Graph graph;
    private final long minPackBytes;

    ContentSelector(RepositoryState state, long minPackBytes) {
        this.state = state;
        this.minPackBytes = minPackBytes;
        loader = state.getLoader();
        graph = new Graph(loader);
    }

    static List<SegmentEntry> listStableSegments(Manifest manifest) {
        long largestBytes = manifest.getSegments().stream()
                .mapToLong(segment -> segment.record().getStoredBytes())
                .max()
                .orElse(0);
        return manifest.getSegments().stream()
                .filter(segment -> segment.record().getStoredBytes() * LARGEST_BYTES_PER_STABLE_BYTE >= largestBytes)
                .toList();
    }

    /** Returns the pack for {@code scope}, unless it is small or one of {@code existingPacks} has nearly all of its objects. */
    Optional<PackContent> selectContent(Scope scope, List<RoaringBitmap> existingPacks) {
        RoaringBitmap stable = loader.listNumbers(listStableSegments(loader.getManifest()));
        RoaringBitmap targets = findTargetCommits(scope);
        RoaringBitmap reachable = graph.computeReachable(toCommits(targets));
        RoaringBitmap tips = targets.clone();
        graph.forEachNode(
                loader.filterGraphObjects(RoaringBitmap.andNot(reachable, stable)),
                commit -> commit.getParentsList().forEach(tips::add));
        tips.and(stable);
        RoaringBitmap objects = new RoaringBitmap();
        List<ObjectId> tipIds = addIndependentTips(objects, tips);
        objects.and(stable);
        var selections = loader.selectEntriesBySegment(objects);
        long sizeBytes = selections.values().stream()
                .mapToLong(ChunkSelection::estimateTotalBytes)
                .sum();
        boolean isCovered = existingPacks.stream()
                .filter(reachable::contains)
                .map(pack -> loader.selectEntries(RoaringBitmap.andNot(objects, pack)))
                .anyMatch(missing ->
                        ChunkSelection.estimateTotalBytes(missing) * PACK_BYTES_PER_MISSING_BYTE <= sizeBytes);
        return sizeBytes < minPackBytes || isCovered
                ? Optional.empty()
                : Optional.of(new PackContent(objects, tipIds, List.copyOf(selections.keySet()), sizeBytes));
    }

    /** Adds what {@code tips} reach to {@code closure}, and returns those that no tip with a higher number reaches. */
    private List<ObjectId> addIndependentTips(RoaringBitmap closure, RoaringBitmap tips) {
        List<ObjectId> ids = new ArrayList<>();
        for (IntIterator numbers = tips.getReverseIntIterator(); numbers.hasNext(); ) {
            int number = numbers.next();
            if (!closure.contains(number)) {
                GraphNode commit = graph.getNode(number);
                graph.addReachable(closure, commit);
                ids.add(Codecs.decodeId(commit.getId()));
            }
        }
        return ids;
    }

    private RoaringBitmap findTargetCommits(Scope scope) {
        RepositorySettings settings = state.getSettings();
        Stream<RefEntry> refs = state.getRefs().find(settings.getHeadTarget()).stream();
        if (scope != Scope.DEFAULT_BRANCH) {
            refs = Stream.concat(refs, state.getRefs().list(R_TAGS, ""));
        }
        if (scope == Scope.BRANCHES) {
            refs = Stream.concat(refs, state.getRefs().list(R_HEADS, ""));
        }
        RoaringBitmap targets = Codecs.collectBitmap(refs.filter(ref -> !settings.isHidden(ref.name()))
                .map(RefEntry::record)
                .mapToInt(ref -> ref.getType() == OBJ_TAG ? ref.getPeeledNumber() : ref.getNumber()));
        return loader.filterByType(targets, type -> type == OBJ_COMMIT);
    }

    private static List<NumberedObject> toCommits(RoaringBitmap numbers) {
        return numbers.stream()
                .mapToObj(number -> new NumberedObject(number, OBJ_COMMIT))
                .toList();
    }
}
