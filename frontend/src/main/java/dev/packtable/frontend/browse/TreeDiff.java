package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.eclipse.jgit.diff.DiffEntry;
import org.eclipse.jgit.diff.DiffFormatter;
import org.eclipse.jgit.errors.StopWalkException;
import org.eclipse.jgit.lib.Config;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;
import org.eclipse.jgit.treewalk.EmptyTreeIterator;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.eclipse.jgit.treewalk.filter.AndTreeFilter;
import org.eclipse.jgit.treewalk.filter.TreeFilter;
import org.jspecify.annotations.Nullable;

/** The files that differ between two trees, with renames detected. Not thread-safe. */
public final class TreeDiff {
    /** Directories count too, since a few small trees can describe billions of them. */
    private static final int MAX_PATH_COUNT = 10_000;

    private static final int PATH_OVERHEAD_BYTES = 512;
    private static final int MAX_TEXT_BYTES = 1 << 20;

    /** One side of a changed file. */
    public record FileVersion(String path, String mode, String id) {}

    /**
     * One changed file.
     *
     * @param patch in the format of {@code git diff}; a binary file or one of over 1 MiB has no hunks
     */
    public record FileChange(
            DiffEntry.ChangeType change,
            @Nullable FileVersion oldFile,
            @Nullable FileVersion newFile,
            String patch) {}

    /** Two versions of a directory. The zero ID stands for an absent one. */
    private record TreePair(ObjectId oldId, ObjectId newId) {
        TreeWalk startWalk(StoreObjectReader reader) throws IOException {
            TreeWalk walk = new TreeWalk(reader);
            for (ObjectId id : List.of(oldId, newId)) {
                walk.addTree(
                        id.equals(ObjectId.zeroId())
                                ? new EmptyTreeIterator()
                                : new CanonicalTreeParser(null, reader, id));
            }
            walk.setFilter(TreeFilter.ANY_DIFF);
            return walk;
        }
    }

    private final ByteArrayOutputStream patchBuffer = new ByteArrayOutputStream();
    private final DiffFormatter formatter = new DiffFormatter(patchBuffer);
    private final List<DiffEntry> entries;
    private int pathCount;

    TreeDiff(StoreObjectReader reader, @Nullable ObjectId oldTree, ObjectId newTree) throws IOException {
        TreePair roots = new TreePair(oldTree == null ? ObjectId.zeroId() : oldTree, newTree);
        prefetchChangedObjects(reader, roots);
        TreeWalk walk = roots.startWalk(reader);
        walk.setRecursive(true);
        walk.setFilter(AndTreeFilter.create(TreeFilter.ANY_DIFF, new PathLimit(reader)));
        entries = Renames.detectRenames(reader, DiffEntry.scan(walk), MAX_TEXT_BYTES);
        formatter.setReader(reader, new Config());
        formatter.setAbbreviationLength(Constants.OBJECT_ID_STRING_LENGTH);
        formatter.setBinaryFileThreshold(MAX_TEXT_BYTES);
    }

    /** Returns whether more files differ than are listed. */
    public boolean isTruncated() {
        return pathCount > MAX_PATH_COUNT;
    }

    /** Computes each patch as it is consumed, so that only one is in memory. */
    public Iterator<FileChange> iterateFiles() {
        return entries.stream().map(this::describeChange).iterator();
    }

    /** Makes one lookup per directory level, where JGit's depth-first walk would make one per object. */
    private static void prefetchChangedObjects(StoreObjectReader reader, TreePair roots) throws IOException {
        List<ObjectId> ids = new ArrayList<>(List.of(roots.oldId(), roots.newId()));
        for (List<TreePair> level = List.of(roots); !level.isEmpty() && ids.size() < 2 * MAX_PATH_COUNT; ) {
            reader.prefetchObjects(ids.stream());
            List<TreePair> nextLevel = new ArrayList<>();
            for (TreePair trees : level) {
                for (TreeWalk walk = trees.startWalk(reader); ids.size() < 2 * MAX_PATH_COUNT && walk.next(); ) {
                    Collections.addAll(ids, walk.getObjectId(0), walk.getObjectId(1));
                    if (walk.isSubtree()) {
                        nextLevel.add(new TreePair(walk.getObjectId(0), walk.getObjectId(1)));
                    }
                }
            }
            level = nextLevel;
        }
        reader.prefetchObjects(ids.stream());
    }

    private FileChange describeChange(DiffEntry entry) {
        patchBuffer.reset();
        try {
            formatter.format(entry);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new FileChange(
                entry.getChangeType(),
                describeSide(entry, DiffEntry.Side.OLD),
                describeSide(entry, DiffEntry.Side.NEW),
                patchBuffer.toString(UTF_8));
    }

    private static @Nullable FileVersion describeSide(DiffEntry entry, DiffEntry.Side side) {
        int mode = entry.getMode(side).getBits();
        return mode == FileMode.TYPE_MISSING
                ? null
                : new FileVersion(
                        entry.getPath(side),
                        TreeEntry.formatMode(mode),
                        entry.getId(side).name());
    }

    private final class PathLimit extends TreeFilter {
        private final StoreObjectReader reader;

        PathLimit(StoreObjectReader reader) {
            this.reader = reader;
        }

        @Override
        public boolean include(TreeWalk walker) {
            if (++pathCount > MAX_PATH_COUNT) {
                throw StopWalkException.INSTANCE;
            }
            reader.reserveMemory(PATH_OVERHEAD_BYTES + 2 * walker.getPathLength());
            return true;
        }

        @Override
        public boolean shouldBeRecursive() {
            return false;
        }

        @Override
        public TreeFilter clone() {
            return this;
        }
    }
}
