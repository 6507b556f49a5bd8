package dev.packtable.store.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.ObjectFilter;
import dev.packtable.store.graph.TreeDifference;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.support.Codecs;
import java.security.MessageDigest;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The objects that a thin pack does not send, but may use as delta bases. Immutable. The client has each of them, and the
 * repository reaches it.
 *
 * @param numbers those that are known without reading a tree
 * @param commits the client's commits, whose trees can supply more
 * @param comparedCommits commits of the pack to compare with those
 * @param filter the client has only the trees that this admits, and perhaps no blob at all unless it is {@code NONE}
 * @param sent the objects of the pack
 */
record ClientBases(
        RoaringBitmap numbers,
        RoaringBitmap commits,
        RoaringBitmap comparedCommits,
        ObjectFilter filter,
        RoaringBitmap sent) {

    static ClientBases of(RoaringBitmap numbers) {
        RoaringBitmap empty = new RoaringBitmap();
        return new ClientBases(numbers, empty, empty, ObjectFilter.NONE, empty);
    }

    /** Returns the same bases in {@code current}, a later state of the pool. */
    ClientBases retainLive(ObjectLoader current) {
        RoaringBitmap dead = current.getDead();
        return new ClientBases(
                RoaringBitmap.andNot(numbers, dead),
                RoaringBitmap.andNot(commits, dead),
                RoaringBitmap.andNot(comparedCommits, dead),
                filter,
                sent);
    }

    boolean isEmpty() {
        return numbers.isEmpty() && !canCompareTrees();
    }

    boolean contains(int number) {
        return numbers.contains(number);
    }

    boolean canCompareTrees() {
        return !commits.isEmpty() && !comparedCommits.isEmpty() && filter.treeDepthLimit() > 0;
    }

    /**
     * Reads the trees on the paths that the pack changes or deletes. The removed objects of the result are the client's versions
     * of those that may be bases.
     */
    TreeDifference compareTrees(ObjectLoader loader) {
        TreeDifference difference =
                new ClientCommits(loader, commits).compareTrees(comparedCommits, filter.treeDepthLimit());
        RoaringBitmap bases =
                filter.equals(ObjectFilter.NONE) ? difference.removed() : findReplacedTrees(loader, difference);
        return new TreeDifference(difference.added(), RoaringBitmap.andNot(bases, sent), difference.removedByAdded());
    }

    /**
     * Returns the client's trees at the paths that the pack changes, which stock git also uses as bases. A clone with a stricter
     * filter than that of the request lacks them. See journal/filtered-delta-bases.md.
     */
    private static RoaringBitmap findReplacedTrees(ObjectLoader loader, TreeDifference difference) {
        return loader.filterByType(
                RoaringBitmap.bitmapOfUnordered(
                        difference.removedByAdded().values().toIntArray()),
                type -> type == OBJ_TREE);
    }

    void addToFingerprint(MessageDigest digest) {
        Stream.of(numbers, commits, comparedCommits)
                .forEach(bitmap -> digest.update(Codecs.encodeBitmap(bitmap).asReadOnlyByteBuffer()));
        digest.update(Codecs.encodeLongs(filter.blobSizeLimit(), filter.treeDepthLimit())
                .asReadOnlyByteBuffer());
    }
}
