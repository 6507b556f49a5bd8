package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.List;
import org.eclipse.jgit.diff.Edit;
import org.eclipse.jgit.diff.RawText;

/**
 * Writes the hunks of one file as git does. JGit takes context lines from the old text, and git from the new one, which differs
 * when whitespace is ignored. Not thread-safe.
 */
final class HunkWriter {
    private static final int CONTEXT_LINE_COUNT = 3;
    private static final int MAX_FUNCTION_LINE_BYTES = 80;

    private final RawText oldText;
    private final RawText newText;
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private int scannedLineCount;
    private String functionSuffix = "";

    HunkWriter(RawText oldText, RawText newText) {
        this.oldText = oldText;
        this.newText = newText;
    }

    String formatHunks(List<Edit> edits) {
        for (int start = 0, end = 1; start < edits.size(); end++) {
            if (end == edits.size()
                    || edits.get(end).getBeginA() - edits.get(end - 1).getEndA() > 2 * CONTEXT_LINE_COUNT) {
                writeHunk(edits.subList(start, end));
                start = end;
            }
        }
        return output.toString(ISO_8859_1);
    }

    private void writeHunk(List<Edit> edits) {
        int oldStart = Math.max(0, edits.getFirst().getBeginA() - CONTEXT_LINE_COUNT);
        int newStart = Math.max(0, edits.getFirst().getBeginB() - CONTEXT_LINE_COUNT);
        int oldEnd = Math.min(oldText.size(), edits.getLast().getEndA() + CONTEXT_LINE_COUNT);
        int newEnd = Math.min(newText.size(), edits.getLast().getEndB() + CONTEXT_LINE_COUNT);
        findFunctionLine(oldStart);
        writeText("@@ -" + formatRange(oldStart, oldEnd) + " +" + formatRange(newStart, newEnd) + " @@" + functionSuffix
                + "\n");
        int contextStart = newStart;
        for (Edit edit : edits) {
            writeLines(' ', newText, contextStart, edit.getBeginB());
            writeLines('-', oldText, edit.getBeginA(), edit.getEndA());
            writeLines('+', newText, edit.getBeginB(), edit.getEndB());
            contextStart = edit.getEndB();
        }
        writeLines(' ', newText, contextStart, newEnd);
    }

    /** A hunk's header ends with the last earlier line that starts with an identifier. */
    private void findFunctionLine(int oldStart) {
        for (int line = oldStart - 1; line >= scannedLineCount; line--) {
            ByteBuffer content = oldText.getRawString(line);
            int first = content.hasRemaining() ? content.get(content.position()) : 0;
            if (first > 0 && (Character.isLetter(first) || first == '_' || first == '$')) {
                functionSuffix = " " + truncateFunctionLine(content.slice());
                break;
            }
        }
        scannedLineCount = oldStart;
    }

    /** Git ends the text before its trailing whitespace, and before the first byte that is not UTF-8. */
    private static String truncateFunctionLine(ByteBuffer line) {
        int length = Math.min(line.remaining(), MAX_FUNCTION_LINE_BYTES);
        while (LineDiffer.isWhitespace(line.get(length - 1))) {
            length--;
        }
        UTF_8.newDecoder().decode(line.limit(length), CharBuffer.allocate(length), /* endOfInput= */ true);
        return ISO_8859_1.decode(line.flip()).toString();
    }

    private void writeLines(char marker, RawText text, int start, int end) {
        for (int line = start; line < end; line++) {
            ByteBuffer content = text.getRawString(line);
            output.write(marker);
            output.write(content.array(), content.arrayOffset() + content.position(), content.remaining());
            output.write('\n');
        }
        if (start < end && end == text.size() && text.isMissingNewlineAtEnd()) {
            writeText("\\ No newline at end of file\n");
        }
    }

    private void writeText(String text) {
        output.writeBytes(text.getBytes(ISO_8859_1));
    }

    private static String formatRange(int start, int end) {
        return end - start == 1 ? Integer.toString(end) : Math.min(start + 1, end) + "," + (end - start);
    }
}
