package dev.packtable.frontend.browse;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.eclipse.jgit.diff.Edit;
import org.eclipse.jgit.diff.EditList;
import org.eclipse.jgit.diff.RawText;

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

    /** All zero, except within {@link #selectCandidates}. */
    private final int[] otherCountsById;

    /** Equal lines of both sides have the same ID, which is below {@code idCount}. */
    DiffSide(RawText text, int[] lineIds, int idCount) {
        this.text = text;
        this.lineIds = lineIds;
        otherCountsById = new int[idCount];
    }

    int getLineCount() {
        return lineIds.length;
    }

    int getLineId(int line) {
        return lineIds[line];
    }

    void markChanged(int line) {
        changed.set(line);
    }

    /** Removes the common prefix and suffix from {@code region}, whose side A is this text and side B is {@code other}. */
    Edit trimCommonLines(Edit region, DiffSide other) {
        int maxCount = Math.min(region.getLengthA(), region.getLengthB());
        int prefixCount = 0;
        while (prefixCount < maxCount
                && lineIds[region.getBeginA() + prefixCount] == other.lineIds[region.getBeginB() + prefixCount]) {
            prefixCount++;
        }
        int suffixCount = 0;
        while (prefixCount + suffixCount < maxCount
                && lineIds[region.getEndA() - suffixCount - 1] == other.lineIds[region.getEndB() - suffixCount - 1]) {
            suffixCount++;
        }
        return new Edit(
                region.getBeginA() + prefixCount,
                region.getEndA() - suffixCount,
                region.getBeginB() + prefixCount,
                region.getEndB() - suffixCount);
    }

    /**
     * Returns the lines of the trimmed {@code region} that the search may match, and marks only the rest as changed: those
     * that {@code other} lacks, and frequent ones, such as blank lines, in the midst of those.
     */
    int[] selectCandidates(Edit region, DiffSide other) {
        changed.clear(region.getBeginA(), region.getEndA());
        Edit trimmed = trimCommonLines(region, other);
        int start = trimmed.getBeginA();
        int end = trimmed.getEndA();
        for (int line = region.getBeginB(); line < region.getEndB(); line++) {
            otherCountsById[other.lineIds[line]]++;
        }
        int[] matchCounts = new int[end - start];
        Arrays.setAll(matchCounts, i -> otherCountsById[lineIds[start + i]]);
        for (int line = region.getBeginB(); line < region.getEndB(); line++) {
            otherCountsById[other.lineIds[line]] = 0;
        }
        int frequentCount = Math.min(MAX_FREQUENT_MATCH_COUNT, MyersSearch.estimateSquareRoot(region.getLengthA()));
        IntList candidates = new IntArrayList(matchCounts.length);
        for (int i = 0; i < matchCounts.length; i++) {
            if (matchCounts[i] == 0
                    || (matchCounts[i] >= frequentCount && isAmongUnmatched(matchCounts, i, frequentCount))) {
                changed.set(start + i);
            } else {
                candidates.add(start + i);
            }
        }
        return candidates.toIntArray();
    }

    /**
     * Moves each run of changed lines that can slide: next to a change of {@code other}, by indentation, or else down.
     * {@code movedRunHandler} gets each run that has moved next to a change, and can mark its lines again.
     */
    void alignRuns(DiffSide other, boolean usesIndentation, Consumer<Edit> movedRunHandler) {
        for (Run run = new Run(), opposite = other.new Run(); run.exists(); run.moveToNext(), opposite.moveToNext()) {
            if (run.getLength() > 0) {
                int start = run.start;
                int end = run.end;
                alignRun(run, opposite, usesIndentation);
                if (opposite.getLength() > 0 && (run.start != start || run.end != end)) {
                    movedRunHandler.accept(new Edit(run.start, run.end, opposite.start, opposite.end));
                }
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
