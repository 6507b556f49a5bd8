package dev.packtable.frontend.browse;

/**
 * One changed file.
 *
 * @param text a byte string in the format of {@code git diff --full-index}
 * @param isBinary whether the patch has no hunks and no line counts, because the file is binary or too large
 */
public record FilePatch(PathChange change, String text, boolean isBinary, int addedLineCount, int deletedLineCount) {}
