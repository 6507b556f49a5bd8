package dev.packtable.store.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import com.google.protobuf.ByteString;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.graph.PathMatcher;
import dev.packtable.store.pool.CopyMap;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.runtime.Mutex;
import dev.packtable.store.support.Codecs;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The objects that a thin pack does not send, but may use as delta bases. Thread-safe. */
final class ClientBases {
    /** Does not use object numbers, whose order would show that a sibling pushed a commit first. */
    static final Comparator<GraphNode> OLDEST_COMMIT_FIRST = Comparator.comparingInt(GraphNode::getGeneration)
            .thenComparing(GraphNode::getId, ByteString.unsignedLexicographicalComparator());

    /** Larger packs are not matched by path, which bounds the memory of a request. */
    private static final int MAX_MATCHED_OBJECT_COUNT = 100_000;

    private final Pool pool;
    private final CopyMap copies;
    private final Mutex mutex;
    private final RoaringBitmap selected;
    private final RoaringBitmap objects;
    private final RoaringBitmap numbers;
    private final int closestCommit;
    private @Nullable Int2ObjectMap<Origin> origins;

    /**
     * Takes object numbers, whereas the methods take and return those of the repository's stored entries.
     *
     * @param closestCommit the client's commit to compare paths with, or {@link DeltaSource#NO_BASE}
     */
    ClientBases(CopyMap copies, RoaringBitmap selected, RoaringBitmap objects, int closestCommit) {
        this.copies = copies;
        pool = copies.pool();
        mutex = new Mutex(pool.getRuntime());
        this.selected = selected;
        this.objects = objects;
        numbers = copies.toEntries(objects);
        this.closestCommit = closestCommit;
    }

    /** Returns the same bases in {@code current}, a later state of the pool. */
    ClientBases forLaterPool(Pool current) {
        boolean hasClosestCommit = closestCommit != DeltaSource.NO_BASE && current.isLive(closestCommit);
        return new ClientBases(
                new CopyMap(current, copies.layers()),
                RoaringBitmap.andNot(selected, current.getDead()),
                RoaringBitmap.andNot(objects, current.getDead()),
                hasClosestCommit ? closestCommit : DeltaSource.NO_BASE);
    }

    boolean isEmpty() {
        return numbers.isEmpty();
    }

    boolean contains(int number) {
        return numbers.contains(number);
    }

    void addToFingerprint(MessageDigest digest) {
        digest.update(Codecs.encodeBitmap(numbers).asReadOnlyByteBuffer());
        digest.update(Codecs.encodeLongs(closestCommit).asReadOnlyByteBuffer());
    }

    /** Returns the client's object at the path of the selected object {@code number}, or {@link DeltaSource#NO_BASE}. */
    int findAtSamePath(int number) {
        if (closestCommit == DeltaSource.NO_BASE
                || selected.getCardinality() > MAX_MATCHED_OBJECT_COUNT
                || !getOrigins().containsKey(number)) {
            return DeltaSource.NO_BASE;
        }
        Origin origin = getOrigins().get(number);
        int match = copies.toEntry(new PathMatcher(pool)
                .matchIntroduced(origin.commit().getNumber(), closestCommit)
                .getOrDefault(origin.object(), DeltaSource.NO_BASE));
        return contains(match) ? match : DeltaSource.NO_BASE;
    }

    private Int2ObjectMap<Origin> getOrigins() {
        return mutex.callLocked(this::loadOrigins);
    }

    private Int2ObjectMap<Origin> loadOrigins() {
        if (origins == null) {
            Int2ObjectMap<Origin> found = new Int2ObjectOpenHashMap<>();
            BinaryOperator<Origin> selectOlder =
                    BinaryOperator.minBy(Comparator.comparing(Origin::commit, OLDEST_COMMIT_FIRST));
            new Graph(pool)
                    .forEachNode(
                            pool.filterByType(selected, type -> type == OBJ_COMMIT),
                            commit -> Codecs.decodeBitmap(commit.getIntroduced()).stream()
                                    .filter(selected::contains)
                                    .forEach(object -> found.merge(
                                            copies.toEntry(object), new Origin(object, commit), selectOlder)));
            origins = found;
        }
        return origins;
    }

    /** The object of a selected entry, and a commit that introduces it. */
    private record Origin(int object, GraphNode commit) {}
}
