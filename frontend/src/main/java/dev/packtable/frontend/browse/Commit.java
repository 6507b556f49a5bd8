package dev.packtable.frontend.browse;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.util.RawParseUtils;
import org.jspecify.annotations.Nullable;

/** A commit that has passed the fsck rules, with its raw content. Immutable. */
public final class Commit {
    private static final String TREE_PREFIX = "tree ";
    private static final String PARENT_PREFIX = "parent ";

    private final ObjectId id;
    private final byte[] content;
    private final ObjectId treeId;
    private final List<ObjectId> parentIds;

    /** The offset after the last parent. JGit's header functions assume SHA-1 only for the lines before it. */
    private final int headerOffset;

    Commit(ObjectId id, byte[] content) {
        this.id = id;
        this.content = content;
        ObjectFormat format = id.getFormat();
        treeId = format.parseId(content, TREE_PREFIX.length());
        List<ObjectId> parents = new ArrayList<>(1);
        int offset = TREE_PREFIX.length() + format.getHexLength() + 1;
        while (offset < content.length && content[offset] == 'p') {
            parents.add(format.parseId(content, offset + PARENT_PREFIX.length()));
            offset += PARENT_PREFIX.length() + format.getHexLength() + 1;
        }
        parentIds = List.copyOf(parents);
        headerOffset = offset;
    }

    public ObjectId getId() {
        return id;
    }

    public ObjectId getTreeId() {
        return treeId;
    }

    public List<ObjectId> getParentIds() {
        return parentIds;
    }

    /** The caller must not change the array. */
    byte[] getContent() {
        return content;
    }

    /** Returns the committer's time in seconds since the epoch, or 0 if there is no committer. */
    int getCommitTime() {
        int offset = RawParseUtils.committer(content, headerOffset);
        return offset < 0 ? 0 : RawParseUtils.parseBase10(content, RawParseUtils.nextLF(content, offset, '>'), null);
    }

    /** Returns the value of the author header as a byte string, which is empty if there is none. */
    String getAuthorLine() {
        int start = RawParseUtils.author(content, headerOffset);
        return start < 0 ? "" : RawParseUtils.extractBinaryString(content, start, RawParseUtils.nextLF(content, start));
    }

    @Nullable
    PersonIdent parseAuthor() {
        return parsePerson(RawParseUtils.author(content, headerOffset));
    }

    @Nullable
    PersonIdent parseCommitter() {
        return parsePerson(RawParseUtils.committer(content, headerOffset));
    }

    String parseMessage() {
        int offset = RawParseUtils.commitMessage(content, headerOffset);
        return offset < 0
                ? ""
                : RawParseUtils.decode(RawParseUtils.guessEncoding(content), content, offset, content.length);
    }

    @Nullable
    String parseEncodingName() {
        return RawParseUtils.parseEncodingName(content);
    }

    private @Nullable PersonIdent parsePerson(int offset) {
        return offset < 0 ? null : RawParseUtils.parsePersonIdent(content, offset);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Commit commit && id.equals(commit.id);
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }
}
