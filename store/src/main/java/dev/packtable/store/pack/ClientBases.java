package dev.packtable.store.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.graph.TreeWalker;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.runtime.Mutex;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.Codecs;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.security.MessageDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The objects that a thin pack does not send, but may use as delta bases. Thread-safe. */
final class ClientBases {
    /** Larger packs are not matched by path, which bounds the memory of a request. */
    private static final int MAX_MATCHED_OBJECT_COUNT = 100_000;

    private final StoreRuntime runtime;

    private final ObjectLoader loader;
    private final Mutex mutex;
    private final RoaringBitmap selected;
    private final RoaringBitmap numbers;
    private final int closestCommit;
    private @Nullable Int2IntMap introducingCommits;

    /** {@code closestCommit} is the client's commit to compare paths with, or {@link DeltaSource#NO_BASE}. */
    ClientBases(
            StoreRuntime runtime,
            ObjectLoader loader,
            RoaringBitmap selected,
            RoaringBitmap numbers,
            int closestCommit) {
        this.runtime = runtime;
        this.loader = loader;
        mutex = new Mutex(runtime);
        this.selected = selected;
        this.numbers = numbers;
        this.closestCommit = closestCommit;
    }

    /** Returns the same bases for {@code subset} of the selected objects in {@code current}, a later state of the pool. */
    ClientBases forSubset(ObjectLoader current, RoaringBitmap subset) {
        boolean hasClosestCommit = closestCommit != DeltaSource.NO_BASE && current.isLive(closestCommit);
        return new ClientBases(
                runtime,
                current,
                subset,
                RoaringBitmap.andNot(numbers, current.getDead()),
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
                || !getIntroducingCommits().containsKey(number)) {
            return DeltaSource.NO_BASE;
        }
        List<GraphNode> commits =
                new Graph(loader).getNodes(IntList.of(getIntroducingCommits().get(number), closestCommit));
        int match = new TreeWalker(loader)
                .matchPaths(commits.getFirst(), commits.getLast())
                .getOrDefault(number, DeltaSource.NO_BASE);
        return contains(match) ? match : DeltaSource.NO_BASE;
    }

    private Int2IntMap getIntroducingCommits() {
        return mutex.callLocked(this::loadIntroducingCommits);
    }

    private Int2IntMap loadIntroducingCommits() {
        if (introducingCommits == null) {
            Int2IntMap commits = new Int2IntOpenHashMap();
            new Graph(loader)
                    .forEachNode(
                            loader.filterByType(selected, type -> type == OBJ_COMMIT),
                            commit -> Codecs.decodeBitmap(commit.getIntroduced()).stream()
                                    .filter(selected::contains)
                                    .forEach(number -> commits.putIfAbsent(number, commit.getNumber())));
            introducingCommits = commits;
        }
        return introducingCommits;
    }
}
