package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.GitObject;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.RequestMemory;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Searches one file in blocks of whole lines, so that its memory follows the longest line. Not thread-safe. */
final class BlobSearch {
    private static final int BLOCK_BYTES = 128 << 10;

    /** The block, its search text, and a line as UTF-16. */
    private static final int HEAP_BYTES_PER_BLOCK_BYTE = 4;

    /** Receives a line without its line feed, as a byte string, and returns whether the search continues. */
    @FunctionalInterface
    interface MatchVisitor {
        boolean visitMatch(long lineNumber, String line);
    }

    private final GrepPattern pattern;
    private final GitObject blob;
    private final boolean buildsFilter;
    private @Nullable NgramFilter filter;
    private byte[] block = {};
    private long readBytes;

    /** The number of the line at {@code countedOffset} of the block. */
    private long lineNumber = 1;

    private int countedOffset;

    BlobSearch(GrepPattern pattern, GitObject blob, boolean buildsFilter) {
        this.pattern = pattern;
        this.blob = blob;
        this.buildsFilter = buildsFilter;
    }

    /** Visits the matches from {@code firstLineNumber}. A binary file has none. Returns false if {@code visitor} did. */
    boolean forEachMatch(long firstLineNumber, MatchVisitor visitor) {
        try (InputStream content = blob.openStream()) {
            return searchContent(content, blob.getSize(), (start, end) -> {
                countLines(start);
                return lineNumber < firstLineNumber
                        || visitor.visitMatch(lineNumber, new String(block, start, end - start, ISO_8859_1));
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            RequestMemory.releaseMemory((long) HEAP_BYTES_PER_BLOCK_BYTE * block.length);
        }
    }

    /** Returns the file's filter, if it was requested. The search must have been complete. */
    Optional<NgramFilter> getFilter() {
        return Optional.ofNullable(filter);
    }

    long getReadBytes() {
        return readBytes;
    }

    private boolean searchContent(InputStream content, long size, GrepPattern.LineVisitor visitor) throws IOException {
        growBlock(Math.min(size, BLOCK_BYTES));
        int length = readBlock(content, 0);
        if (LineDiffer.isBinary(block)) {
            filter = NgramFilter.EMPTY;
            return true;
        }
        filter = buildsFilter ? NgramFilter.createFor(size) : null;
        while (true) {
            int end = length;
            while (readBytes < size && end > 0 && block[end - 1] != '\n') {
                end--;
            }
            if (filter != null) {
                filter.addLines(block, end);
            }
            if (!pattern.forEachMatch(block, end, visitor)) {
                return false;
            }
            if (readBytes == size) {
                return true;
            }
            countLines(end);
            countedOffset = 0;
            if (end == 0) {
                growBlock(length + Math.min(length, size - readBytes));
            }
            System.arraycopy(block, end, block, 0, length - end);
            length = readBlock(content, length - end);
        }
    }

    /** Fills the block after its first {@code keptBytes}, and returns its length. */
    private int readBlock(InputStream content, int keptBytes) throws IOException {
        RequestCancellation.checkCancelled();
        int byteCount = content.readNBytes(block, keptBytes, block.length - keptBytes);
        readBytes += byteCount;
        return keptBytes + byteCount;
    }

    private void growBlock(long length) {
        RequestMemory.reserveMemory(HEAP_BYTES_PER_BLOCK_BYTE * (length - block.length));
        block = Arrays.copyOf(block, Math.toIntExact(length));
    }

    private void countLines(int endOffset) {
        for (; countedOffset < endOffset; countedOffset++) {
            lineNumber += block[countedOffset] == '\n' ? 1 : 0;
        }
    }
}
