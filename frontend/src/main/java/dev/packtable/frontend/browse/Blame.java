package dev.packtable.frontend.browse;

import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.GitObject;
import dev.packtable.store.History;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestMemory;
import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jgit.diff.EditList;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.util.RawParseUtils;

/** Attributes each line of a file to a commit, as {@code git blame} does. Serves one call. Not thread-safe. */
public final class Blame {
    private static final int MAX_FILE_BYTES = 8 << 20;
    private static final int MAX_RENAME_PATH_COUNT = 100_000;
    private static final int LINE_OVERHEAD_BYTES = 16;
    private static final int TAIL_BLOCK_BYTES = 1_024;

    /** Lines are counted from 1. */
    public record Range(int startLine, int lineCount, String commitId) {}

    /** A commit that changed the file, which it has at {@code path}. */
    private record Suspect(History.Change change, String path) {
        ObjectId getCommitId() {
            return change.version().commitId();
        }
    }

    /** The file as a parent of a suspect has it. */
    private record Origin(ObjectId commitId, String path, TreeEntry entry) {}

    private final RepositoryBrowser browser;
    private final StoreObjectReader reader;
    private final LineDiffer differ;

    /** The lines that each suspect has to explain. Descendants go first, so that each suspect is examined once. */
    private final NavigableMap<Suspect, BitSet> suspects = new TreeMap<>(
            Comparator.<Suspect>comparingInt(suspect -> -suspect.change().generation())
                    .thenComparing(Suspect::getCommitId)
                    .thenComparing(Suspect::path));

    /** For each line of the file, its index in the version of its current suspect. */
    private int[] suspectLines = {};

    /** The version of one suspect's parent is mostly that of the next suspect. */
    private ObjectId lastBlobId = ObjectId.zeroId();

    private RawText lastText = RawText.EMPTY_TEXT;

    public Blame(RepositoryBrowser browser) {
        this.browser = browser;
        reader = browser.getReader();
        differ = new LineDiffer(reader);
    }

    public List<Range> computeRanges(ObjectId commit, String path) throws IOException {
        browser.getHistory().prefetchVersions(commit, path);
        int lineCount = readText(browser.resolveBlob(commit, path)).size();
        RequestMemory.reserveMemory((long) LINE_OVERHEAD_BYTES * lineCount);
        suspectLines = IntStream.range(0, lineCount).toArray();
        BitSet allLines = new BitSet();
        allLines.set(0, lineCount);
        addSuspect(commit, path, allLines);
        ObjectId[] commitIds = new ObjectId[lineCount];
        while (!suspects.isEmpty()) {
            Map.Entry<Suspect, BitSet> next = suspects.pollFirstEntry();
            passToParents(next.getKey(), next.getValue());
            next.getValue().stream()
                    .forEach(line -> commitIds[line] = next.getKey().getCommitId());
        }
        List<Range> ranges = new ArrayList<>();
        for (int start = 0, end = 1; start < lineCount; end++) {
            if (end == lineCount || !commitIds[end].equals(commitIds[start])) {
                ranges.add(new Range(start + 1, end - start, commitIds[start].name()));
                start = end;
            }
        }
        return ranges;
    }

    /** Removes from {@code lines} those that a parent has too. */
    private void passToParents(Suspect suspect, BitSet lines) throws IOException {
        ObjectId blobId = suspect.change().version().entry().id();
        List<Origin> origins = findOrigins(suspect);
        RawText text = readText(blobId);
        for (int i = 0; i < origins.size() && !lines.isEmpty(); i++) {
            Origin origin = origins.get(i);
            int[] originLines = mapLines(compareVersions(readText(origin.entry().id()), text), text.size());
            if (differ.isExhausted()) {
                throw new ProblemException(
                        Problem.CONTENT_TOO_LARGE, "the file's history exceeds the limit on compared lines");
            }
            BitSet inherited = new BitSet();
            lines.stream().filter(line -> originLines[suspectLines[line]] >= 0).forEach(inherited::set);
            inherited.stream().forEach(line -> suspectLines[line] = originLines[suspectLines[line]]);
            lines.andNot(inherited);
            addSuspect(origin.commitId(), origin.path(), inherited);
        }
    }

    /** A parent with the same content explains every line, and one with the same path precedes a rename. */
    private List<Origin> findOrigins(Suspect suspect) throws IOException {
        TreeEntry entry = suspect.change().version().entry();
        for (History.Version parent : suspect.change().parents()) {
            if (parent.entry().hasSameType(entry) && parent.entry().id().equals(entry.id())) {
                return List.of(new Origin(parent.commitId(), suspect.path(), parent.entry()));
            }
        }
        List<Origin> origins = new ArrayList<>();
        for (History.Version parent : suspect.change().parents()) {
            if (parent.entry().hasSameType(entry)) {
                origins.add(new Origin(parent.commitId(), suspect.path(), parent.entry()));
            } else if (!parent.entry().isBlob()) {
                findRenamedOrigin(suspect, parent.commitId()).ifPresent(origins::add);
            }
        }
        return origins.stream()
                .filter(origin -> origin.entry().id().equals(entry.id()))
                .findFirst()
                .map(List::of)
                .orElse(origins);
    }

    private Optional<Origin> findRenamedOrigin(Suspect suspect, ObjectId parentId) throws IOException {
        TreeDiff diff = TreeDiff.compute(
                reader, browser.readRoot(parentId), browser.readRoot(suspect.getCommitId()), MAX_RENAME_PATH_COUNT);
        PathChange addition = new PathChange(
                suspect.path(), TreeEntry.ABSENT, suspect.change().version().entry());
        List<PathChange> candidates = Stream.concat(
                        diff.changes().stream().filter(PathChange::isDeletion), Stream.of(addition))
                .toList();
        return Renames.detectRenames(reader, candidates).stream()
                .filter(PathChange::isRename)
                .findFirst()
                .map(rename -> new Origin(parentId, rename.oldPath(), rename.oldEntry()));
    }

    private void addSuspect(ObjectId commitId, String path, BitSet lines) {
        if (!lines.isEmpty()) {
            suspects.computeIfAbsent(
                            new Suspect(browser.getHistory().findLastChange(commitId, path), path), _ -> new BitSet())
                    .or(lines);
        }
    }

    /** Like git, leaves out whole blocks of the common tail. That changes which of equally short diffs is chosen. */
    private EditList compareVersions(RawText oldText, RawText newText) {
        byte[] oldBytes = oldText.getRawContent();
        byte[] newBytes = newText.getRawContent();
        int commonBytes = 0;
        while (commonBytes < Math.min(oldBytes.length, newBytes.length)
                && oldBytes[oldBytes.length - 1 - commonBytes] == newBytes[newBytes.length - 1 - commonBytes]) {
            commonBytes++;
        }
        int tailBytes = oldBytes.length
                - RawParseUtils.nextLF(oldBytes, oldBytes.length - commonBytes / TAIL_BLOCK_BYTES * TAIL_BLOCK_BYTES);
        return differ.compareTexts(
                new RawText(Arrays.copyOf(oldBytes, oldBytes.length - tailBytes)),
                new RawText(Arrays.copyOf(newBytes, newBytes.length - tailBytes)));
    }

    private RawText readText(ObjectId blobId) {
        if (blobId.equals(lastBlobId)) {
            return lastText;
        }
        GitObject blob = reader.getObject(blobId);
        if (blob.getSize() > MAX_FILE_BYTES) {
            throw new ProblemException(
                    Problem.CONTENT_TOO_LARGE,
                    "a version of the file exceeds the blame limit of " + MAX_FILE_BYTES + " bytes");
        }
        lastText = differ.readText(blob);
        lastBlobId = blobId;
        return lastText;
    }

    /** Returns, for each line of the new text, its index in the old one, or -1 if it is changed. */
    private static int[] mapLines(EditList edits, int lineCount) {
        int[] oldLines = new int[lineCount];
        for (int line = 0, editIndex = 0, offset = 0; line < lineCount; line++) {
            for (; editIndex < edits.size() && edits.get(editIndex).getEndB() <= line; editIndex++) {
                offset = edits.get(editIndex).getEndA() - edits.get(editIndex).getEndB();
            }
            oldLines[line] = editIndex < edits.size() && edits.get(editIndex).getBeginB() <= line ? -1 : line + offset;
        }
        return oldLines;
    }
}
