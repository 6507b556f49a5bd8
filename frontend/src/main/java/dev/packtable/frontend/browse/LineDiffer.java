package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.GitObject;
import dev.packtable.store.RequestCancellation;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.eclipse.jgit.diff.DiffAlgorithm;
import org.eclipse.jgit.diff.Edit;
import org.eclipse.jgit.diff.EditList;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.diff.RawTextComparator;
import org.eclipse.jgit.diff.Sequence;
import org.eclipse.jgit.diff.SequenceComparator;
import org.eclipse.jgit.merge.MergeAlgorithm;
import org.eclipse.jgit.merge.MergeResult;

/**
 * Compares texts for one request, with git's algorithms and a bound on their quadratic cost. Past the bound, all lines
 * between the first and the last difference count as changed, which is correct but not minimal, and a merge is a
 * conflict. Not thread-safe.
 */
final class LineDiffer {
    private static final long MAX_FILE_COMPARISON_COUNT = 50_000_000;
    private static final long MAX_REQUEST_COMPARISON_COUNT = 10 * MAX_FILE_COMPARISON_COUNT;
    private static final int COMPARISONS_PER_CANCELLATION_CHECK = 1 << 14;
    private static final int LINE_OVERHEAD_BYTES = 16;
    private static final int BINARY_PROBE_BYTES = 8_000;

    /** The options that git uses for each purpose. */
    private enum Purpose {
        /** {@code git diff} and {@code git blame}: the Myers algorithm, with the indent heuristic. */
        DISPLAY,
        /** The patch IDs of {@code git rebase}: the Myers algorithm, without the indent heuristic. */
        PATCH_ID,
        /** {@code git merge}: the histogram algorithm, without the indent heuristic. */
        MERGE
    }

    private final StoreObjectReader reader;
    private final boolean ignoresWhitespace;
    private final CountingComparator lineComparator = new CountingComparator();
    private long comparisonCount;
    private long comparisonLimit;

    LineDiffer(StoreObjectReader reader) {
        this(reader, /* ignoresWhitespace= */ false);
    }

    LineDiffer(StoreObjectReader reader, boolean ignoresWhitespace) {
        this.reader = reader;
        this.ignoresWhitespace = ignoresWhitespace;
    }

    /** Applies git's rule. JGit's own also calls a file with a lone CR binary. */
    static boolean isBinary(GitObject blob) {
        try (InputStream content = blob.openStream()) {
            return isBinary(content.readNBytes(BINARY_PROBE_BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Like {@link #isBinary(GitObject)}, for the first bytes of a file. */
    static boolean isBinary(byte[] start) {
        return new String(start, 0, Math.min(start.length, BINARY_PROBE_BYTES), ISO_8859_1).indexOf(0) >= 0;
    }

    /** Returns whether the request has used up its comparisons, so that no further result is minimal. */
    boolean isExhausted() {
        return comparisonCount > MAX_REQUEST_COMPARISON_COUNT;
    }

    RawText readText(GitObject blob) {
        // Each byte can be a line, and JGit's index of lines grows by copying.
        reader.reserveWorkingMemory(10 * blob.getSize());
        return new RawText(reader.readContent(blob));
    }

    /** Compares as {@code git diff} and {@code git blame} do. */
    EditList compareTexts(RawText oldText, RawText newText) {
        return computeEdits(oldText, newText, Purpose.DISPLAY);
    }

    EditList compareForPatchId(RawText oldText, RawText newText) {
        return computeEdits(oldText, newText, Purpose.PATCH_ID);
    }

    /** Returns nothing if the changes conflict, or if comparing the texts exceeds the bound. */
    Optional<MergeResult<RawText>> mergeTexts(RawText base, RawText ours, RawText theirs) {
        try {
            return Optional.of(new MergeAlgorithm(createMergeAlgorithm())
                            .merge(RawTextComparator.DEFAULT, base, ours, theirs))
                    .filter(result -> !result.containsConflicts());
        } catch (CostLimitException _) {
            return Optional.empty();
        }
    }

    /** Returns the comparison of {@code git merge}, which is the histogram algorithm. It takes only {@link RawText}. */
    private DiffAlgorithm createMergeAlgorithm() {
        return new DiffAlgorithm() {
            @Override
            public <S extends Sequence> EditList diff(SequenceComparator<? super S> comparator, S oldText, S newText) {
                return computeEdits((RawText) oldText, (RawText) newText, Purpose.MERGE);
            }

            @Override
            public <S extends Sequence> EditList diffNonCommon(
                    SequenceComparator<? super S> comparator, S oldText, S newText) {
                return diff(comparator, oldText, newText);
            }
        };
    }

    private EditList computeEdits(RawText oldText, RawText newText, Purpose purpose) {
        comparisonLimit = Math.min(MAX_REQUEST_COMPARISON_COUNT, comparisonCount + MAX_FILE_COMPARISON_COUNT);
        reader.reserveWorkingMemory((long) LINE_OVERHEAD_BYTES * (oldText.size() + newText.size()));
        LineInterner lines = new LineInterner(oldText, newText, ignoresWhitespace, reader);
        DiffSide oldSide = new DiffSide(oldText, lines.getOldIds(), lines.getIdCount());
        DiffSide newSide = new DiffSide(newText, lines.getNewIds(), lines.getIdCount());
        if (purpose == Purpose.MERGE) {
            // Where all common lines are frequent, git falls back to the Myers algorithm.
            new HistogramSearch(oldSide, newSide, lines.getIdCount(), this::recordComparisons)
                    .findEdits()
                    .forEach(edit -> markMyersChanges(oldSide, newSide, edit));
            // A run that has moved can face equal lines, so git compares it again.
            oldSide.alignRuns(
                    newSide, /* usesIndentation= */ false, moved -> markMyersChanges(oldSide, newSide, moved));
            newSide.alignRuns(
                    oldSide, /* usesIndentation= */ false, moved -> markMyersChanges(newSide, oldSide, moved));
        } else {
            Edit whole = new Edit(0, oldText.size(), 0, newText.size());
            try {
                markMyersChanges(oldSide, newSide, whole);
            } catch (CostLimitException _) {
                Edit region = oldSide.trimCommonLines(whole, newSide);
                IntStream.range(region.getBeginA(), region.getEndA()).forEach(oldSide::markChanged);
                IntStream.range(region.getBeginB(), region.getEndB()).forEach(newSide::markChanged);
            }
            boolean usesIndentation = purpose == Purpose.DISPLAY;
            oldSide.alignRuns(newSide, usesIndentation, _ -> {});
            newSide.alignRuns(oldSide, usesIndentation, _ -> {});
        }
        return oldSide.listEdits(newSide);
    }

    /** For git, a form feed and a vertical tab are not whitespace. */
    static boolean isWhitespace(int character) {
        return character == ' ' || character == '\t' || character == '\r' || character == '\n';
    }

    private void recordComparisons(int count) {
        comparisonCount += count;
        if (comparisonCount > comparisonLimit) {
            throw new CostLimitException();
        }
        if (comparisonCount % COMPARISONS_PER_CANCELLATION_CHECK < count) {
            RequestCancellation.checkCancelled();
        }
    }

    /** Compares the two sides of {@code region} as if they were whole files. */
    private void markMyersChanges(DiffSide first, DiffSide second, Edit region) {
        Edit swapped = new Edit(region.getBeginB(), region.getEndB(), region.getBeginA(), region.getEndA());
        Lines oldLines = new Lines(first, first.selectCandidates(region, second));
        Lines newLines = new Lines(second, second.selectCandidates(swapped, first));
        for (Edit edit : new MyersSearch<>(lineComparator, oldLines, newLines).findEdits()) {
            oldLines.markChanged(edit.getBeginA(), edit.getEndA());
            newLines.markChanged(edit.getBeginB(), edit.getEndB());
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
        @Override
        public boolean equals(Lines first, int firstIndex, Lines second, int secondIndex) {
            recordComparisons(1);
            return first.getLineId(firstIndex) == second.getLineId(secondIndex);
        }

        @Override
        public int hash(Lines lines, int index) {
            return lines.getLineId(index);
        }
    }

    private static final class CostLimitException extends RuntimeException {}
}
