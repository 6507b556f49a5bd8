package dev.packtable.frontend.browse;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntConsumer;
import org.eclipse.jgit.diff.Edit;
import org.eclipse.jgit.diff.EditList;

/**
 * The histogram algorithm, which splits a region at its run of common lines with the rarest line. Unlike JGit's, it reports all of its work,
 * which can be quadratic even without comparisons. Not thread-safe.
 */
final class HistogramSearch {
    private static final int MAX_OCCURRENCE_COUNT = 64;
    private static final int NO_LINE = Integer.MAX_VALUE;

    private final DiffSide oldSide;
    private final DiffSide newSide;
    private final IntConsumer workRecorder;

    /** These two describe the old side of the current region, by line ID. */
    private final int[] occurrenceCounts;

    private final int[] firstOccurrences;

    /** The next equal line of the region, by old line. */
    private final int[] nextOccurrences;

    /** {@code workRecorder} gets the number of lines that each step visits, and throws to end the search. */
    HistogramSearch(DiffSide oldSide, DiffSide newSide, int lineIdCount, IntConsumer workRecorder) {
        this.oldSide = oldSide;
        this.newSide = newSide;
        this.workRecorder = workRecorder;
        occurrenceCounts = new int[lineIdCount];
        firstOccurrences = new int[lineIdCount];
        nextOccurrences = new int[oldSide.getLineCount()];
    }

    /** The sides of an edit have common lines only if all of those are frequent. */
    EditList findEdits() {
        EditList edits = new EditList();
        Deque<Edit> regions = new ArrayDeque<>();
        regions.push(new Edit(0, oldSide.getLineCount(), 0, newSide.getLineCount()));
        while (!regions.isEmpty()) {
            Edit region = regions.pop();
            Match match = region.getType() == Edit.Type.REPLACE ? findBestMatch(region) : createEmptyMatch();
            if (match.minOccurrenceCount() <= MAX_OCCURRENCE_COUNT) {
                regions.push(region.after(match.lines()));
                regions.push(region.before(match.lines()));
            } else if (!region.isEmpty()) {
                edits.add(region);
            }
        }
        return edits;
    }

    private Match findBestMatch(Edit region) {
        indexLines(region);
        Match best = createEmptyMatch();
        for (int newLine = region.getBeginB(); newLine < region.getEndB(); ) {
            int lineId = newSide.getLineId(newLine);
            int count = occurrenceCounts[lineId];
            int oldLine = count > 0 && count <= best.minOccurrenceCount() ? firstOccurrences[lineId] : NO_LINE;
            int nextNewLine = newLine + 1;
            while (oldLine != NO_LINE) {
                Match match = extendMatch(region, oldLine, newLine);
                if (match.lines().getLengthA() > best.lines().getLengthA()
                        || match.minOccurrenceCount() < best.minOccurrenceCount()) {
                    best = match;
                }
                nextNewLine = Math.max(nextNewLine, match.lines().getEndB());
                while (oldLine < match.lines().getEndA()) {
                    oldLine = nextOccurrences[oldLine];
                }
            }
            newLine = nextNewLine;
        }
        return best;
    }

    private void indexLines(Edit region) {
        workRecorder.accept(Math.max(region.getLengthA(), region.getLengthB()));
        for (int line = region.getBeginB(); line < region.getEndB(); line++) {
            occurrenceCounts[newSide.getLineId(line)] = 0;
        }
        for (int line = region.getBeginA(); line < region.getEndA(); line++) {
            occurrenceCounts[oldSide.getLineId(line)] = 0;
        }
        for (int line = region.getEndA() - 1; line >= region.getBeginA(); line--) {
            int lineId = oldSide.getLineId(line);
            nextOccurrences[line] = occurrenceCounts[lineId]++ == 0 ? NO_LINE : firstOccurrences[lineId];
            firstOccurrences[lineId] = line;
        }
    }

    /** Returns the longest run of common lines in {@code region} that pairs {@code oldLine} with {@code newLine}. */
    private Match extendMatch(Edit region, int oldLine, int newLine) {
        int shift = newLine - oldLine;
        int minStart = Math.max(region.getBeginA(), region.getBeginB() - shift);
        int maxEnd = Math.min(region.getEndA(), region.getEndB() - shift);
        int start = oldLine;
        while (start > minStart && oldSide.getLineId(start - 1) == newSide.getLineId(start - 1 + shift)) {
            start--;
        }
        int end = start;
        int minCount = Integer.MAX_VALUE;
        while (end < maxEnd && oldSide.getLineId(end) == newSide.getLineId(end + shift)) {
            minCount = Math.min(minCount, occurrenceCounts[oldSide.getLineId(end++)]);
        }
        workRecorder.accept(end - start);
        return new Match(new Edit(start, end, start + shift, end + shift), minCount);
    }

    private static Match createEmptyMatch() {
        return new Match(new Edit(0, 0), MAX_OCCURRENCE_COUNT + 1);
    }

    private record Match(Edit lines, int minOccurrenceCount) {}
}
