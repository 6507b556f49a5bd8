package dev.packtable.frontend.browse;

import dev.packtable.store.GitObject;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.TreeEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.eclipse.jgit.diff.DiffEntry;
import org.eclipse.jgit.diff.Edit;
import org.eclipse.jgit.diff.EditList;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/** Formats changes as git does. JGit's headers cannot hold every path. Not thread-safe. */
final class PatchFormatter {
    private static final int MAX_TEXT_BYTES = 1 << 20;
    private static final String ESCAPED_CHARACTERS = "\007\b\t\n\013\f\r\"\\";
    private static final String ESCAPE_LETTERS = "abtnvfr\"\\";

    private final StoreObjectReader reader;
    private final LineDiffer differ;
    private final Predicate<GitObject> isBinary;
    private final boolean needsHunks;

    /** Without {@code needsHunks}, only the line counts of a patch are complete. */
    PatchFormatter(StoreObjectReader reader, boolean ignoresWhitespace, boolean needsHunks) {
        this(
                reader,
                new LineDiffer(reader, ignoresWhitespace),
                blob -> blob.getSize() > MAX_TEXT_BYTES || LineDiffer.isBinary(blob),
                needsHunks);
    }

    /** {@code isBinary} selects the blobs that get no hunks. */
    PatchFormatter(StoreObjectReader reader, LineDiffer differ, Predicate<GitObject> isBinary) {
        this(reader, differ, isBinary, /* needsHunks= */ true);
    }

    private PatchFormatter(
            StoreObjectReader reader, LineDiffer differ, Predicate<GitObject> isBinary, boolean needsHunks) {
        this.needsHunks = needsHunks;
        this.isBinary = isBinary;
        this.reader = reader;
        this.differ = differ;
    }

    /** As {@code git diff}, which shows a change of the type as a deletion and an addition. */
    FilePatch formatPatch(PathChange change) {
        if (!change.isAddition() && !change.isDeletion() && !change.oldEntry().hasSameType(change.newEntry())) {
            FilePatch deletion = formatPatch(new PathChange(change.oldPath(), change.oldEntry(), TreeEntry.ABSENT));
            FilePatch addition = formatPatch(new PathChange(change.newPath(), TreeEntry.ABSENT, change.newEntry()));
            return new FilePatch(
                    change,
                    deletion.text() + addition.text(),
                    deletion.isBinary() || addition.isBinary(),
                    addition.addedLineCount(),
                    deletion.deletedLineCount());
        }
        return formatSinglePatch(change, differ::compareTexts);
    }

    /** Returns the patch that git hashes for a patch ID. It compares the contents even if the type changes. */
    FilePatch formatForPatchId(PathChange change) {
        return formatSinglePatch(change, differ::compareForPatchId);
    }

    private FilePatch formatSinglePatch(PathChange change, BiFunction<RawText, RawText, EditList> compareTexts) {
        String header = formatHeader(change);
        if (change.oldEntry().id().equals(change.newEntry().id())) {
            return new FilePatch(change, header, false, 0, 0);
        }
        String oldLabel = change.isAddition() ? DiffEntry.DEV_NULL : quotePath("a/" + change.oldPath());
        String newLabel = change.isDeletion() ? DiffEntry.DEV_NULL : quotePath("b/" + change.newPath());
        RawText oldText = readText(change.oldEntry());
        RawText newText = readText(change.newEntry());
        if (oldText == null || newText == null) {
            return new FilePatch(
                    change, header + "Binary files " + oldLabel + " and " + newLabel + " differ\n", true, 0, 0);
        }
        EditList edits = compareTexts.apply(oldText, newText);
        String body = edits.isEmpty() || !needsHunks
                ? ""
                : formatLabel("--- ", oldLabel)
                        + formatLabel("+++ ", newLabel)
                        + new HunkWriter(oldText, newText).formatHunks(edits);
        return new FilePatch(
                change,
                header + body,
                false,
                edits.stream().mapToInt(Edit::getLengthB).sum(),
                edits.stream().mapToInt(Edit::getLengthA).sum());
    }

    /** Returns null for a binary or large file. */
    private @Nullable RawText readText(TreeEntry entry) {
        if (!entry.isBlob()) {
            return entry.isAbsent()
                    ? RawText.EMPTY_TEXT
                    : new RawText(Constants.encodeASCII(
                            "Subproject commit " + entry.id().name() + "\n"));
        }
        GitObject blob = reader.getObject(entry.id());
        return isBinary.test(blob) ? null : differ.readText(blob);
    }

    private String formatHeader(PathChange change) {
        TreeEntry oldEntry = change.oldEntry();
        TreeEntry newEntry = change.newEntry();
        List<String> lines = new ArrayList<>();
        lines.add("diff --git " + quotePath("a/" + change.oldPath()) + " " + quotePath("b/" + change.newPath()));
        if (change.isAddition()) {
            lines.add("new file mode " + newEntry.formatMode());
        } else if (change.isDeletion()) {
            lines.add("deleted file mode " + oldEntry.formatMode());
        } else if (oldEntry.mode() != newEntry.mode()) {
            lines.add("old mode " + oldEntry.formatMode());
            lines.add("new mode " + newEntry.formatMode());
        }
        if (change.isRename()) {
            lines.add("similarity index " + change.similarityPercent() + "%");
            lines.add("rename from " + quotePath(change.oldPath()));
            lines.add("rename to " + quotePath(change.newPath()));
        }
        if (!oldEntry.id().equals(newEntry.id())) {
            String mode = oldEntry.mode() == newEntry.mode() ? " " + newEntry.formatMode() : "";
            ObjectFormat format = reader.getObjectFormat();
            lines.add("index " + format.formatId(oldEntry.id()) + ".." + format.formatId(newEntry.id()) + mode);
        }
        return String.join("\n", lines) + "\n";
    }

    private static String formatLabel(String marker, String label) {
        return marker + label + (label.contains(" ") ? "\t\n" : "\n");
    }

    private static String quotePath(String path) {
        StringBuilder quoted = new StringBuilder();
        path.chars().forEach(character -> {
            int escapeIndex = ESCAPED_CHARACTERS.indexOf(character);
            if (escapeIndex >= 0) {
                quoted.append('\\').append(ESCAPE_LETTERS.charAt(escapeIndex));
            } else if (character < ' ' || character > '~') {
                quoted.append("\\%03o".formatted(character));
            } else {
                quoted.append((char) character);
            }
        });
        return quoted.length() == path.length() ? path : "\"" + quoted + "\"";
    }
}
