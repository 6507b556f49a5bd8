package dev.packtable.frontend.browse;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.GitObject;
import dev.packtable.store.TreeEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.diff.RawTextComparator;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.merge.MergeAlgorithm;
import org.eclipse.jgit.merge.MergeChunk;
import org.eclipse.jgit.merge.MergeResult;

/**
 * One three-way merge of trees, with renames. Its cost follows the paths that the merged side changed, where JGit's
 * merger lists the whole tree and knows no renames. Not thread-safe.
 */
final class TreeMerger {
    private static final int MAX_PATH_COUNT = 200_000;
    private static final int MAX_TEXT_BYTES = 8 << 20;

    /** At each path of {@code conflicts}, {@code root} has a placeholder that matches neither side. */
    record Result(TreeEntry root, NavigableSet<String> conflicts) {}

    private final StoreObjectReader reader;
    private final TreeReader trees;
    private final LineDiffer differ;

    /** What turns our tree into the result. */
    private final Map<String, TreeEntry> edits = new HashMap<>();

    private final NavigableSet<String> conflicts = new TreeSet<>();
    private final Map<String, PathChange> oursByOldPath = new HashMap<>();
    private final Map<String, PathChange> oursByNewPath = new HashMap<>();

    TreeMerger(StoreObjectReader reader, LineDiffer differ) {
        this.reader = reader;
        this.differ = differ;
        trees = new TreeReader(reader);
    }

    static List<PathChange> listChanges(StoreObjectReader reader, TreeEntry oldRoot, TreeEntry newRoot) {
        TreeDiff diff = TreeDiff.compute(reader, oldRoot, newRoot, MAX_PATH_COUNT);
        if (diff.isTruncated()) {
            throw new ProblemException(
                    Problem.CONTENT_TOO_LARGE, "a side of the merge changes over " + MAX_PATH_COUNT + " paths");
        }
        return diff.changes();
    }

    Result mergeTrees(TreeEntry base, TreeEntry ours, TreeEntry theirs) throws IOException {
        if (base.equals(ours)) {
            return new Result(theirs, conflicts);
        }
        List<PathChange> theirPaths = listChanges(reader, base, theirs);
        List<PathChange> ourChanges = detectRenames(listOurChanges(base, ours, theirs, theirPaths));
        List<PathChange> theirChanges = ourChanges.isEmpty() ? theirPaths : detectRenames(theirPaths);
        for (PathChange change : ourChanges) {
            oursByOldPath.put(change.oldPath(), change);
            oursByNewPath.put(change.newPath(), change);
        }
        for (PathChange change : theirChanges) {
            applyChange(change);
        }
        checkRenamedDirectories(ours, ourChanges, theirChanges);
        checkRenamedDirectories(theirs, theirChanges, ourChanges);
        for (String path : conflicts) {
            edits.put(
                    path,
                    new TreeEntry(
                            FileMode.TYPE_FILE, reader.createObject(OBJ_BLOB, Constants.encodeASCII("\0conflict"))));
        }
        return new Result(new TreeEditor(reader, conflicts::add).applyEdits(ours, edits), conflicts);
    }

    /** Our other changes matter only if a file or directory may have been renamed, so mostly they are not read. */
    private List<PathChange> listOurChanges(
            TreeEntry base, TreeEntry ours, TreeEntry theirs, List<PathChange> theirChanges) {
        List<String> paths = theirChanges.stream().map(PathChange::newPath).toList();
        Map<String, TreeEntry> ourEntries = trees.findEntries(ours, paths);
        Map<String, TreeEntry> theirEntries = trees.findEntries(theirs, paths);
        for (var baseEntry : trees.findEntries(base, paths).entrySet()) {
            TreeEntry entry = baseEntry.getValue();
            if (!entry.hasSameType(ourEntries.getOrDefault(baseEntry.getKey(), TreeEntry.ABSENT))
                    || (entry.isTree()
                            && !theirEntries
                                    .getOrDefault(baseEntry.getKey(), TreeEntry.ABSENT)
                                    .isTree())) {
                return listChanges(reader, base, ours);
            }
        }
        ourEntries.values().removeIf(TreeEntry::isTree);
        return theirChanges.stream()
                .map(change -> new PathChange(
                        change.oldPath(),
                        change.oldEntry(),
                        ourEntries.getOrDefault(change.oldPath(), TreeEntry.ABSENT)))
                .filter(change -> !change.oldEntry().equals(change.newEntry()))
                .toList();
    }

    /** As in git's merges, an empty file is never taken for a renamed one. */
    private List<PathChange> detectRenames(List<PathChange> changes) throws IOException {
        Predicate<PathChange> hasEmptyFile =
                change -> change.streamEntries().anyMatch(entry -> entry.id().equals(Constants.EMPTY_BLOB_ID));
        return Stream.concat(
                        Renames.detectRenames(
                                reader,
                                changes.stream().filter(hasEmptyFile.negate()).toList())
                                .stream(),
                        changes.stream().filter(hasEmptyFile))
                .toList();
    }

    private void applyChange(PathChange theirs) {
        PathChange ours = oursByOldPath.get(theirs.oldPath());
        if (theirs.isAddition()) {
            addFile(theirs.newPath(), theirs.newEntry());
        } else if (ours == null) {
            replaceFile(theirs.oldPath(), theirs.newPath(), theirs.newEntry());
        } else if (ours.isDeletion() != theirs.isDeletion()) {
            conflicts.add((ours.isDeletion() ? theirs : ours).newPath());
        } else if (ours.isRename() && theirs.isRename() && !ours.newPath().equals(theirs.newPath())) {
            conflicts.addAll(List.of(ours.oldPath(), ours.newPath(), theirs.newPath()));
        } else if ((ours.isRename() || theirs.isRename()) && !ours.newEntry().hasSameType(theirs.newEntry())) {
            conflicts.add((theirs.isRename() ? theirs : ours).newPath());
        } else {
            String path = (theirs.isRename() ? theirs : ours).newPath();
            mergeEntries(theirs.oldEntry(), ours.newEntry(), theirs.newEntry())
                    .ifPresentOrElse(entry -> replaceFile(ours.newPath(), path, entry), () -> conflicts.add(path));
        }
    }

    private void replaceFile(String ourPath, String path, TreeEntry entry) {
        if (ourPath.equals(path)) {
            edits.put(path, entry);
        } else {
            edits.put(ourPath, TreeEntry.ABSENT);
            addFile(path, entry);
        }
    }

    private void addFile(String path, TreeEntry entry) {
        PathChange ours = oursByNewPath.get(path);
        if (ours == null) {
            edits.put(path, entry);
        } else if (ours.isRename() || !ours.newEntry().equals(entry)) {
            conflicts.add(path);
        }
    }

    /** A new file in a directory that the other side has renamed can belong in either. */
    private void checkRenamedDirectories(TreeEntry root, List<PathChange> changes, List<PathChange> otherChanges) {
        Set<String> directories = changes.stream()
                .filter(PathChange::isRename)
                .flatMap(rename -> TreePaths.streamAncestors(rename.oldPath()))
                .collect(Collectors.toCollection(HashSet::new));
        Map<String, TreeEntry> entries = trees.findEntries(root, directories);
        directories.removeIf(
                directory -> entries.getOrDefault(directory, TreeEntry.ABSENT).isTree());
        otherChanges.stream()
                .filter(change -> change.isAddition() || change.isRename())
                .map(PathChange::newPath)
                .filter(path -> TreePaths.streamAncestors(path).anyMatch(directories::contains))
                .forEach(conflicts::add);
    }

    private Optional<TreeEntry> mergeEntries(TreeEntry base, TreeEntry ours, TreeEntry theirs) {
        if (!Stream.of(base, ours, theirs).allMatch(TreeEntry::isRegularFile)) {
            return mergeValues(base, ours, theirs);
        }
        // A regular file has one of two modes, so modes never conflict.
        int mode = mergeValues(base.mode(), ours.mode(), theirs.mode()).orElseThrow();
        return mergeValues(base.id(), ours.id(), theirs.id())
                .or(() -> mergeBlobs(List.of(base.id(), ours.id(), theirs.id())))
                .map(id -> new TreeEntry(mode, id));
    }

    private Optional<ObjectId> mergeBlobs(List<ObjectId> ids) {
        reader.prefetchObjects(ids.stream());
        List<GitObject> blobs = ids.stream().map(reader::getObject).toList();
        if (blobs.stream().anyMatch(blob -> blob.getSize() > MAX_TEXT_BYTES || LineDiffer.isBinary(blob))) {
            return Optional.empty();
        }
        List<RawText> texts = blobs.stream().map(differ::readText).toList();
        MergeResult<RawText> result = new MergeAlgorithm(differ.createMergeAlgorithm())
                .merge(RawTextComparator.DEFAULT, texts.get(0), texts.get(1), texts.get(2));
        if (result.containsConflicts()) {
            return Optional.empty();
        }
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        for (MergeChunk chunk : result) {
            RawText text = texts.get(chunk.getSequenceIndex());
            int start = getLineOffset(text, chunk.getBegin());
            content.write(text.getRawContent(), start, getLineOffset(text, chunk.getEnd()) - start);
        }
        return Optional.of(reader.createObject(OBJ_BLOB, content.toByteArray()));
    }

    private static int getLineOffset(RawText text, int line) {
        return line < text.size() ? text.getRawString(line).position() : text.getRawContent().length;
    }

    /** Returns nothing if both sides changed the value, and differently. */
    private static <T> Optional<T> mergeValues(T base, T ours, T theirs) {
        return ours.equals(base) || ours.equals(theirs)
                ? Optional.of(theirs)
                : Optional.of(ours).filter(_ -> theirs.equals(base));
    }
}
