package dev.packtable.frontend.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.packtable.frontend.browse.FilePatch;
import dev.packtable.frontend.browse.PathChange;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.TreeEntry;
import org.jspecify.annotations.Nullable;

/** A {@link FilePatch} in a response. The line counts of a binary file are null. */
record FileChangeJson(
        String change,
        @Nullable FileVersion oldFile,
        @Nullable FileVersion newFile,
        @Nullable Integer addedLineCount,
        @Nullable Integer deletedLineCount,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String patch,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String patchBase64) {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record FileVersion(
            String path,
            @Nullable String pathBase64,
            String mode,
            String id,
            @Nullable Long sizeBytes) {}

    static FileChangeJson from(FilePatch patch, boolean needsText, RepositoryBrowser browser) {
        PathChange change = patch.change();
        return new FileChangeJson(
                change.isAddition() ? "add" : change.isDeletion() ? "delete" : change.isRename() ? "rename" : "modify",
                describeSide(change.oldPath(), change.oldEntry(), browser),
                describeSide(change.newPath(), change.newEntry(), browser),
                patch.isBinary() ? null : patch.addedLineCount(),
                patch.isBinary() ? null : patch.deletedLineCount(),
                needsText ? Latin1Strings.toText(patch.text()) : null,
                needsText ? Latin1Strings.toBase64UnlessUtf8(patch.text()) : null);
    }

    private static @Nullable FileVersion describeSide(String path, TreeEntry entry, RepositoryBrowser browser) {
        return entry.isAbsent()
                ? null
                : new FileVersion(
                        Latin1Strings.toText(path),
                        Latin1Strings.toBase64UnlessUtf8(path),
                        entry.formatMode(),
                        entry.id().name(),
                        entry.isBlob() ? browser.getObject(entry.id()).getSize() : null);
    }
}
