package dev.packtable.store.ingest;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.util.RawParseUtils;

/** A new commit or tag, or a tree that a ref names, with its references as handles. */
final class PushedNode {
    private static final int[] NO_HANDLES = {};
    private static final byte[] PARENT_PREFIX = "parent ".getBytes(US_ASCII);
    private static final byte[] AUTHOR_PREFIX = "author ".getBytes(US_ASCII);
    private static final byte[] COMMITTER_PREFIX = "committer ".getBytes(US_ASCII);

    final int handle;
    final int type;

    /** A commit's tree, a tag's target, or the tree itself. */
    final int root;

    /** A commit's parents, or a tag's target if that is a commit or tag. */
    final int[] parents;

    final long commitTime;

    /** The trees and blobs that the node reaches and its parents may not. Set by the tree diff. */
    int[] introduced = NO_HANDLES;

    /** Whether everything that the node reaches is in the pack or reachable from the repository. */
    boolean isConnected;

    private PushedNode(int handle, int type, int root, int[] parents, long commitTime) {
        this.handle = handle;
        this.type = type;
        this.root = root;
        this.parents = parents;
        this.commitTime = commitTime;
    }

    static PushedNode ofTree(int handle) {
        return new PushedNode(handle, OBJ_TREE, handle, NO_HANDLES, 0);
    }

    /** Parses a commit that has passed the fsck rules. */
    static PushedNode parseCommit(int entry, byte[] commit, ObjectReferences references) {
        ObjectFormat format = references.getObjectFormat();
        int tree = references.getHandle(format.parseId(commit, "tree ".length()), OBJ_TREE);
        int[] parents = listParentIds(commit, format)
                .mapToInt(id -> references.getHandle(id, OBJ_COMMIT))
                .toArray();
        return new PushedNode(
                entry, OBJ_COMMIT, tree, parents, parseTime(commit, getParentOffset(parents.length, format)));
    }

    /** {@code commit} must have passed the fsck rules. */
    static Stream<ObjectId> listParentIds(byte[] commit, ObjectFormat format) {
        return IntStream.iterate(0, index -> index + 1)
                .map(index -> getParentOffset(index, format))
                .takeWhile(offset -> RawParseUtils.match(commit, offset, PARENT_PREFIX) >= 0)
                .mapToObj(offset -> format.parseId(commit, offset + PARENT_PREFIX.length));
    }

    /** Parses a tag that has passed the fsck rules. */
    static PushedNode parseTag(int entry, byte[] tag, ObjectReferences references) {
        ObjectFormat format = references.getObjectFormat();
        int typeOffset = "object ".length() + format.getHexLength() + "\ntype ".length();
        int targetType = IntStream.of(OBJ_COMMIT, OBJ_TREE, OBJ_BLOB, OBJ_TAG)
                .filter(type ->
                        RawParseUtils.match(tag, typeOffset, (Constants.typeString(type) + '\n').getBytes(US_ASCII))
                                >= 0)
                .findFirst()
                .orElseThrow();
        int target = references.getHandle(format.parseId(tag, "object ".length()), targetType);
        boolean hasNode = targetType == OBJ_COMMIT || targetType == OBJ_TAG;
        return new PushedNode(entry, OBJ_TAG, target, hasNode ? new int[] {target} : NO_HANDLES, 0);
    }

    private static int getParentOffset(int parentIndex, ObjectFormat format) {
        return "tree ".length() + parentIndex * PARENT_PREFIX.length + (parentIndex + 1) * (format.getHexLength() + 1);
    }

    /** Reads the number after the committer's last {@code >}. As in Git, it is 0 if it is malformed, or if one author line does not precede it. */
    private static long parseTime(byte[] commit, int authorStart) {
        int lineStart = RawParseUtils.nextLF(commit, authorStart);
        if (RawParseUtils.match(commit, authorStart, AUTHOR_PREFIX) < 0
                || RawParseUtils.match(commit, lineStart, COMMITTER_PREFIX) < 0) {
            return 0;
        }
        int offset = RawParseUtils.nextLF(commit, lineStart);
        while (offset > lineStart && commit[offset - 1] != '>') {
            offset--;
        }
        return Math.max(0, RawParseUtils.parseLongBase10(commit, offset, null));
    }
}
