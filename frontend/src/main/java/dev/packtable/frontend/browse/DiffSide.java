package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.eclipse.jgit.diff.Edit;
import org.eclipse.jgit.diff.EditList;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.util.RawParseUtils;

/**
 * One text of a comparison, and which of its lines are changed. Many diffs are equally short. The steps here, before and
 * after the search, select the one that git shows. Not thread-safe.
 */
final class DiffSide {
    private static final int MAX_FREQUENT_MATCH_COUNT = 1_024;
    private static final int MAX_SCANNED_LINE_COUNT = 100;

    private final RawText text;
    private final int[] lineIds;
    private final BitSet changed = new BitSet();

    /** Equal lines get the same ID from {@code getLineId}, which both sides share. */
    DiffSide(RawText text, ToIntFunction<String> getLineId) {
        this.text = text;
        lineIds = new int[text.size()];
        byte[] content = text.getRawContent();
        for (int line = 0, start = 0; line < lineIds.length; line++) {
            int end = RawParseUtils.nextLF(content, start);
            lineIds[line] = getLineId.applyAsInt(new String(content, start, end - start, ISO_8859_1));
            start = end;
        }
    }

    int getLineId(int line) {
        return lineIds[line];
    }

    void markChanged(int line) {
        changed.set(line);
    }

    /**
     * Returns the lines from {@code start} to {@code end} that the search may match, and marks the rest as changed: those
     * that {@code other} lacks, and frequent ones, such as blank lines, in the midst of those.
     */
    int[] selectCandidates(int start, int end, DiffSide other, int idCount) {
        int[] countsById = new int[idCount];
        Arrays.stream(other.lineIds).forEach(id -> countsById[id]++);
        int[] matchCounts =
                Arrays.stream(lineIds, start, end).map(id -> countsById[id]).toArray();
        int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(lineIds.length);
        int frequentCount = Math.min(MAX_FREQUENT_MATCH_COUNT, 1 << Math.ceilDiv(bitCount, 2));
        for (int i = 0; i < matchCounts.length; i++) {
            if (matchCounts[i] == 0
                    || (matchCounts[i] >= frequentCount && isAmongUnmatched(matchCounts, i, frequentCount))) {
                changed.set(start + i);
            }
        }
        return IntStream.range(start, end).filter(line -> !changed.get(line)).toArray();
    }

    /** Moves each run of changed lines that can slide: next to a change of {@code other}, by indentation, or else down. */
    void alignRuns(DiffSide other, boolean usesIndentation) {
        for (Run run = new Run(), opposite = other.new Run(); run.exists(); run.moveToNext(), opposite.moveToNext()) {
            if (run.getLength() > 0) {
                alignRun(run, opposite, usesIndentation);
            }
        }
    }

    EditList listEdits(DiffSide newSide) {
        EditList edits = new EditList();
        for (Run run = new Run(), opposite = newSide.new Run(); run.exists(); run.moveToNext(), opposite.moveToNext()) {
            if (run.getLength() + opposite.getLength() > 0) {
                edits.add(new Edit(run.start, run.end, opposite.start, opposite.end));
            }
        }
        return edits;
    }

    private void alignRun(Run run, Run opposite, boolean usesIndentation) {
        int length;
        int minEnd;
        int pairedEnd;
        // A run absorbs those that it touches, and can then slide further.
        do {
            length = run.getLength();
            while (run.trySlideUp()) {
                opposite.moveToPrevious();
            }
            minEnd = run.end;
            pairedEnd = opposite.getLength() > 0 ? run.end : -1;
            while (run.trySlideDown()) {
                opposite.moveToNext();
                pairedEnd = opposite.getLength() > 0 ? run.end : pairedEnd;
            }
        } while (length != run.getLength());
        if (minEnd < run.end && (pairedEnd >= 0 || usesIndentation)) {
            int end = pairedEnd >= 0 ? pairedEnd : new IndentHeuristic(text).selectEnd(minEnd, run.end, length);
            while (run.end > end && run.trySlideUp()) {
                opposite.moveToPrevious();
            }
        }
    }

    private static boolean isAmongUnmatched(int[] matchCounts, int index, int frequentCount) {
        int unmatchedLineCount = 0;
        int frequentLineCount = 2;
        for (int step = -1; step <= 1; step += 2) {
            int previousCount = unmatchedLineCount;
            for (int i = index + step;
                    i >= 0 && i < matchCounts.length && Math.abs(i - index) <= MAX_SCANNED_LINE_COUNT;
                    i += step) {
                if (matchCounts[i] == 0) {
                    unmatchedLineCount++;
                } else if (matchCounts[i] >= frequentCount) {
                    frequentLineCount++;
                } else {
                    break;
                }
            }
            if (unmatchedLineCount == previousCount) {
                return false;
            }
        }
        return unmatchedLineCount > 3 * frequentLineCount;
    }

    /** A cursor on the changed lines, perhaps none, between two unchanged ones. Both sides have equally many runs. */
    private final class Run {
        private int start;
        private int end = changed.nextClearBit(0);

        boolean exists() {
            return start <= lineIds.length;
        }

        int getLength() {
            return end - start;
        }

        void moveToNext() {
            start = end + 1;
            end = changed.nextClearBit(start);
        }

        void moveToPrevious() {
            end = start - 1;
            start = changed.previousClearBit(end - 1) + 1;
        }

        boolean trySlideUp() {
            if (start == 0 || lineIds[start - 1] != lineIds[end - 1]) {
                return false;
            }
            changed.set(start - 1);
            changed.clear(--end);
            start = changed.previousClearBit(start - 1) + 1;
            return true;
        }

        boolean trySlideDown() {
            if (end == lineIds.length || lineIds[start] != lineIds[end]) {
                return false;
            }
            changed.set(end);
            changed.clear(start++);
            end = changed.nextClearBit(end);
            return true;
        }
    }
}
