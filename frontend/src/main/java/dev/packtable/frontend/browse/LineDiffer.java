package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.GitObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.eclipse.jgit.diff.Edit;
import org.eclipse.jgit.diff.EditList;
import org.eclipse.jgit.diff.MyersDiff;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.diff.Sequence;
import org.eclipse.jgit.diff.SequenceComparator;

/**
 * Compares texts for one request, with JGit's Myers algorithm and a bound on its quadratic cost. Past the bound, all lines
 * between the first and the last difference count as changed, which is correct but not minimal. Not thread-safe.
 */
final class LineDiffer {
    private static final long MAX_FILE_COMPARISON_COUNT = 50_000_000;
    private static final long MAX_REQUEST_COMPARISON_COUNT = 10 * MAX_FILE_COMPARISON_COUNT;
    private static final int COMPARISONS_PER_CANCELLATION_CHECK = 1 << 20;
    private static final int LINE_OVERHEAD_BYTES = 16;
    private static final int BINARY_PROBE_BYTES = 8_000;

    private final StoreObjectReader reader;
    private long comparisonCount;

    LineDiffer(StoreObjectReader reader) {
        this.reader = reader;
    }

    /** Applies git's rule. JGit's own also calls a file with a lone CR binary. */
    static boolean isBinary(GitObject blob) {
        try (InputStream content = blob.openStream()) {
            return new String(content.readNBytes(BINARY_PROBE_BYTES), ISO_8859_1).indexOf(0) >= 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns whether the request has used up its comparisons, so that no further result is minimal. */
    boolean isExhausted() {
        return comparisonCount > MAX_REQUEST_COMPARISON_COUNT;
    }

    EditList compareTexts(RawText oldText, RawText newText) {
        reader.reserveWorkingMemory(2L * (oldText.getRawContent().length + newText.getRawContent().length)
                + (long) LINE_OVERHEAD_BYTES * (oldText.size() + newText.size()));
        Map<String, Integer> lineIds = new HashMap<>();
        DiffSide oldSide = new DiffSide(oldText, lineIds);
        DiffSide newSide = new DiffSide(newText, lineIds);
        Edit region = new CountingComparator(Long.MAX_VALUE)
                .reduceCommonStartEnd(
                        new Lines(oldSide, IntStream.range(0, oldText.size()).toArray()),
                        new Lines(newSide, IntStream.range(0, newText.size()).toArray()),
                        new Edit(0, oldText.size(), 0, newText.size()));
        Lines oldLines = new Lines(
                oldSide, oldSide.selectCandidates(region.getBeginA(), region.getEndA(), newSide, lineIds.size()));
        Lines newLines = new Lines(
                newSide, newSide.selectCandidates(region.getBeginB(), region.getEndB(), oldSide, lineIds.size()));
        for (Edit edit : runMyers(oldLines, newLines)) {
            oldLines.markChanged(edit.getBeginA(), edit.getEndA());
            newLines.markChanged(edit.getBeginB(), edit.getEndB());
        }
        oldSide.alignRuns(newSide);
        newSide.alignRuns(oldSide);
        return oldSide.listEdits(newSide);
    }

    private EditList runMyers(Lines oldLines, Lines newLines) {
        EditList replacement = EditList.singleton(new Edit(0, oldLines.size(), 0, newLines.size()));
        if (oldLines.size() == 0 || newLines.size() == 0) {
            return replacement;
        }
        long limit = Math.min(MAX_REQUEST_COMPARISON_COUNT, comparisonCount + MAX_FILE_COMPARISON_COUNT);
        try {
            return MyersDiff.INSTANCE.diffNonCommon(new CountingComparator(limit), oldLines, newLines);
        } catch (CostLimitException _) {
            return replacement;
        }
    }

    /** A selection of the lines of one side. */
    private static final class Lines extends Sequence {
        private final DiffSide side;
        private final int[] lines;

        Lines(DiffSide side, int[] lines) {
            this.side = side;
            this.lines = lines;
        }

        @Override
        public int size() {
            return lines.length;
        }

        int getLineId(int index) {
            return side.getLineId(lines[index]);
        }

        void markChanged(int start, int end) {
            Arrays.stream(lines, start, end).forEach(side::markChanged);
        }
    }

    private final class CountingComparator extends SequenceComparator<Lines> {
        private final long limit;

        CountingComparator(long limit) {
            this.limit = limit;
        }

        @Override
        public boolean equals(Lines first, int firstIndex, Lines second, int secondIndex) {
            if (++comparisonCount > limit) {
                throw new CostLimitException();
            }
            if (comparisonCount % COMPARISONS_PER_CANCELLATION_CHECK == 0) {
                reader.getBudget().checkCancelled();
            }
            return first.getLineId(firstIndex) == second.getLineId(secondIndex);
        }

        /** JGit compares only lines with equal hashes, so a constant makes every step count. */
        @Override
        public int hash(Lines lines, int index) {
            return 0;
        }
    }

    private static final class CostLimitException extends RuntimeException {}
}
