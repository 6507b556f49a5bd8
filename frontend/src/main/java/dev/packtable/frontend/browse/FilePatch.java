package dev.packtable.frontend.browse;

/**
 * One changed file.
 *
 * @param text a byte string in the format of {@code git diff --full-index}
 * @param isBinary whether the patch has no hunks and no line counts, because the file is binary or too large
 */
public record FilePatch(PathChange change, String text, boolean isBinary, int addedLineCount, int deletedLineCount) {
    /** Returns whether git omits the file, because only its whitespace differs and that is ignored. */
    boolean isEmpty() {
        return !isBinary
                && addedLineCount + deletedLineCount == 0
                && !change.isRename()
                && change.oldEntry().mode() == change.newEntry().mode();
    }
}
