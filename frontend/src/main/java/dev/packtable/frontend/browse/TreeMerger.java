package dev.packtable.frontend.browse;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.GitObject;
import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.merge.MergeChunk;
import org.eclipse.jgit.merge.MergeResult;

/**
 * One three-way merge of trees, with renames. Its cost follows the paths that the merged side changed, where JGit's
 * merger lists the whole tree and knows no renames. Where git's result is not certain, it reports a conflict. Not thread-safe.
 */
final class TreeMerger {
    private static final int MAX_PATH_COUNT = 200_000;
    static final int MAX_TEXT_BYTES = 8 << 20;

    /**
     * @param contentConflicts the paths at which {@code root} and git's result both have a file, but not the same one
     * @param pathConflicts the conflicts after which the two can also differ in their paths
     */
    record Result(TreeEntry root, Set<String> contentConflicts, Set<String> pathConflicts) {
        static Result ofTree(TreeEntry root) {
            return new Result(root, Set.of(), Set.of());
        }
    }

    private final StoreObjectReader reader;
    private final TreeReader trees;
    private final LineDiffer differ;
    private final MergeAttributes attributes;

    /** What turns our tree into the result. */
    private final Map<String, TreeEntry> edits = new HashMap<>();

    private final Set<String> contentConflicts = new HashSet<>();
    private final Set<String> pathConflicts = new HashSet<>();
    private final Map<String, PathChange> oursByOldPath = new HashMap<>();
    private final Map<String, PathChange> oursByNewPath = new HashMap<>();

    TreeMerger(StoreObjectReader reader, LineDiffer differ, MergeAttributes attributes) {
        this.reader = reader;
        this.differ = differ;
        this.attributes = attributes;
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
            return Result.ofTree(theirs);
        }
        List<PathChange> theirPaths = listChanges(reader, base, theirs);
        List<PathChange> ourPaths = listOurChanges(base, ours, theirs, theirPaths);
        List<PathChange> ourChanges = detectRenames(base, ours, ourPaths, theirPaths);
        List<PathChange> theirChanges = detectRenames(base, theirs, theirPaths, ourPaths);
        for (PathChange change : ourChanges) {
            oursByOldPath.put(change.oldPath(), change);
            oursByNewPath.put(change.newPath(), change);
        }
        for (PathChange change : theirChanges) {
            applyChange(change);
        }
        TreeEntry root = new TreeEditor(reader, pathConflicts::add).applyEdits(ours, edits);
        return new Result(root, contentConflicts, pathConflicts);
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

    /**
     * As git does, looks for the new path of a file that is not empty, if the other side changed it or added a file to a
     * directory above it that {@code root} lacks. That added file can belong in either directory, so it is a conflict.
     */
    private List<PathChange> detectRenames(
            TreeEntry base, TreeEntry root, List<PathChange> changes, List<PathChange> otherChanges)
            throws IOException {
        if (otherChanges.isEmpty() || changes.stream().noneMatch(PathChange::isDeletion)) {
            return changes;
        }
        Set<String> otherPaths = otherChanges.stream().map(PathChange::oldPath).collect(Collectors.toSet());
        Map<String, List<String>> additionsByDirectory = otherChanges.stream()
                .filter(PathChange::isAddition)
                .map(PathChange::newPath)
                .collect(Collectors.groupingBy(TreePaths::getParent));
        Set<String> removedDirectories = selectDirectories(base, additionsByDirectory.keySet());
        removedDirectories.removeAll(selectDirectories(root, removedDirectories));
        Renames renames = new Renames(
                reader,
                new SimilarityScorer(reader, attributes::isBinary),
                path -> otherPaths.contains(path)
                        || TreePaths.streamAncestors(path).anyMatch(removedDirectories::contains));
        ObjectId emptyBlobId = reader.getObjectFormat().getEmptyBlobId();
        renames.pairFiles(changes.stream()
                .filter(change -> change.streamEntries().map(TreeEntry::id).noneMatch(emptyBlobId::equals))
                .toList());
        List<PathChange> pairedChanges = renames.applyRenames(changes);
        pathConflicts.addAll(renames.listAmbiguousPaths());
        pairedChanges.stream()
                .filter(PathChange::isRename)
                .flatMap(rename -> TreePaths.streamAncestors(rename.oldPath()))
                .filter(removedDirectories::contains)
                .distinct()
                .forEach(directory -> pathConflicts.addAll(additionsByDirectory.getOrDefault(directory, List.of())));
        return pairedChanges;
    }

    private Set<String> selectDirectories(TreeEntry root, Collection<String> paths) {
        Map<String, TreeEntry> entries = trees.findEntries(root, paths);
        return paths.stream()
                .filter(path -> entries.getOrDefault(path, TreeEntry.ABSENT).isTree())
                .collect(Collectors.toCollection(HashSet::new));
    }

    private void applyChange(PathChange theirs) {
        PathChange ours = oursByOldPath.get(theirs.oldPath());
        if (theirs.isAddition()) {
            addFile(theirs.newPath(), theirs.newEntry());
        } else if (ours == null) {
            replaceFile(theirs.oldPath(), theirs.newPath(), theirs.newEntry());
        } else if (ours.isDeletion() != theirs.isDeletion()) {
            PathChange kept = ours.isDeletion() ? theirs : ours;
            if (kept.isRename()) {
                pathConflicts.add(kept.newPath());
            } else {
                addContentConflict(kept.oldPath(), kept.oldPath(), kept.oldEntry());
            }
        } else if (ours.isRename() && theirs.isRename() && !ours.newPath().equals(theirs.newPath())) {
            pathConflicts.addAll(List.of(ours.oldPath(), ours.newPath(), theirs.newPath()));
        } else if ((ours.isRename() || theirs.isRename()) && !ours.newEntry().hasSameType(theirs.newEntry())) {
            pathConflicts.add((theirs.isRename() ? theirs : ours).newPath());
        } else {
            String path = (theirs.isRename() ? theirs : ours).newPath();
            mergeEntries(path, theirs.oldEntry(), ours.newEntry(), theirs.newEntry())
                    .ifPresentOrElse(
                            entry -> replaceFile(ours.newPath(), path, entry),
                            () -> addContentConflict(ours.newPath(), path, theirs.oldEntry()));
        }
    }

    private void addContentConflict(String ourPath, String path, TreeEntry baseEntry) {
        contentConflicts.add(path);
        replaceFile(ourPath, path, baseEntry);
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
            boolean isContentConflict = !ours.isRename() && ours.newEntry().isRegularFile() && entry.isRegularFile();
            (isContentConflict ? contentConflicts : pathConflicts).add(path);
        }
    }

    private Optional<TreeEntry> mergeEntries(String path, TreeEntry base, TreeEntry ours, TreeEntry theirs) {
        if (!Stream.of(base, ours, theirs).allMatch(TreeEntry::isRegularFile)) {
            return mergeValues(base, ours, theirs);
        }
        // A regular file has one of two modes, so modes never conflict.
        int mode = mergeValues(base.mode(), ours.mode(), theirs.mode()).orElseThrow();
        return mergeValues(base.id(), ours.id(), theirs.id())
                .or(() -> mergeBlobs(path, List.of(base.id(), ours.id(), theirs.id())))
                .map(id -> new TreeEntry(mode, id));
    }

    private Optional<ObjectId> mergeBlobs(String path, List<ObjectId> ids) {
        if (!attributes.allowsTextMerge(path)) {
            return Optional.empty();
        }
        reader.prefetchObjects(ids.stream());
        List<GitObject> blobs = ids.stream().map(reader::getObject).toList();
        if (blobs.stream().anyMatch(blob -> blob.getSize() > MAX_TEXT_BYTES || LineDiffer.isBinary(blob))) {
            return Optional.empty();
        }
        List<RawText> texts = blobs.stream().map(differ::readText).toList();
        return differ.mergeTexts(texts.get(0), texts.get(1), texts.get(2)).map(this::createBlob);
    }

    private ObjectId createBlob(MergeResult<RawText> result) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        for (MergeChunk chunk : result) {
            RawText text = result.getSequences().get(chunk.getSequenceIndex());
            int start = getLineOffset(text, chunk.getBegin());
            content.write(text.getRawContent(), start, getLineOffset(text, chunk.getEnd()) - start);
        }
        return reader.createObject(OBJ_BLOB, content.toByteArray());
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
