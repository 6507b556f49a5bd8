package dev.packtable.frontend.browse;

import dev.packtable.store.GitObject;
import dev.packtable.store.TreeEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.codec.digest.DigestUtils;

/** Decides whether two commits have the same patch, as git's patch IDs do. Serves one rebase. Not thread-safe. */
final class PatchMatcher {
    /** The parts of a text patch that git ignores: blob IDs, line numbers, a missing last newline and white space. */
    private static final Pattern IGNORED_TEXT = Pattern.compile("(?md)^(index|@@|\\\\) .*|[ \\t\\r\\n]");

    private static final Pattern UNCHANGED_MODE = Pattern.compile("(?md)^(index \\S+) \\d+$");

    /** Two patches of a large text file can be the same although their digests differ. */
    private record PatchId(String digest, boolean isLargeText) {}

    private final StoreObjectReader reader;
    private final LineDiffer differ;
    private final MergeAttributes attributes;
    private final Map<PathChange, PatchId> patchIds = new HashMap<>();

    PatchMatcher(StoreObjectReader reader, LineDiffer differ, MergeAttributes attributes) {
        this.reader = reader;
        this.differ = differ;
        this.attributes = attributes;
    }

    /** Both lists must have the same paths. Throws if the answer depends on text files that are too large to compare. */
    boolean hasSamePatches(List<PathChange> changes, List<PathChange> otherChanges) throws MergeConflictException {
        List<String> unknownPaths = new ArrayList<>();
        for (int index = 0; index < changes.size(); index++) {
            PatchId id = patchIds.computeIfAbsent(changes.get(index), this::computePatchId);
            PatchId otherId = patchIds.computeIfAbsent(otherChanges.get(index), this::computePatchId);
            if (!id.equals(otherId)) {
                if (!id.isLargeText() && !otherId.isLargeText()) {
                    return false;
                }
                unknownPaths.add(changes.get(index).newPath());
            }
        }
        if (!unknownPaths.isEmpty()) {
            throw new MergeConflictException("both sides have patches that are too large to compare", unknownPaths);
        }
        return true;
    }

    private PatchId computePatchId(PathChange change) {
        List<TreeEntry> entries =
                change.streamEntries().filter(TreeEntry::isBlob).toList();
        List<GitObject> blobs =
                entries.stream().map(entry -> reader.getObject(entry.id())).toList();
        // Attributes do not apply to a symbolic link.
        boolean isBinary = entries.stream().anyMatch(TreeEntry::isRegularFile)
                && blobs.stream().anyMatch(blob -> attributes.isBinary(change.newPath(), blob));
        boolean isLargeText = !isBinary && blobs.stream().anyMatch(blob -> blob.getSize() > TreeMerger.MAX_TEXT_BYTES);
        FilePatch patch = new PatchFormatter(reader, differ, _ -> isBinary || isLargeText).formatForPatchId(change);
        String content = patch.isBinary()
                ? UNCHANGED_MODE.matcher(patch.text()).replaceAll("$1")
                : IGNORED_TEXT.matcher(patch.text()).replaceAll("");
        // The patch of a mode alone has no blob ID, but git's ID of a binary patch always does.
        String blobId = isBinary ? change.newEntry().id().name() : "";
        return new PatchId(DigestUtils.sha256Hex(content + blobId), isLargeText);
    }
}
