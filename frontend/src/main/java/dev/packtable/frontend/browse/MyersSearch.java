package dev.packtable.frontend.browse;

import org.eclipse.jgit.diff.Edit;
import org.eclipse.jgit.diff.EditList;
import org.eclipse.jgit.diff.Sequence;
import org.eclipse.jgit.diff.SequenceComparator;

/**
 * The linear-space algorithm of Myers, "An O(ND) Difference Algorithm and Its Variations". It breaks ties as git does.
 * JGit's implementation does not, which changes the blame of many files: see journal/history-queries.md. Not thread-safe.
 */
final class MyersSearch<S extends Sequence> {
    private record Point(int oldLine, int newLine) {}

    private final SequenceComparator<? super S> comparator;
    private final S oldLines;
    private final S newLines;

    /** By diagonal, the old line that the search from the start, or from the end, has reached. */
    private final int[] forwardLines;

    private final int[] backwardLines;

    MyersSearch(SequenceComparator<? super S> comparator, S oldLines, S newLines) {
        this.comparator = comparator;
        this.oldLines = oldLines;
        this.newLines = newLines;
        forwardLines = new int[oldLines.size() + newLines.size() + 3];
        backwardLines = new int[forwardLines.length];
    }

    EditList findEdits() {
        EditList edits = new EditList();
        addEdits(new Edit(0, oldLines.size(), 0, newLines.size()), edits);
        return edits;
    }

    private void addEdits(Edit untrimmed, EditList edits) {
        Edit region = comparator.reduceCommonStartEnd(oldLines, newLines, untrimmed);
        if (region.getType() == Edit.Type.REPLACE) {
            Point middle = findMiddle(region);
            addEdits(new Edit(region.getBeginA(), middle.oldLine(), region.getBeginB(), middle.newLine()), edits);
            addEdits(new Edit(middle.oldLine(), region.getEndA(), middle.newLine(), region.getEndB()), edits);
        } else if (!region.isEmpty()) {
            edits.add(region);
        }
    }

    /** Searches from both corners of {@code region}, one edit at a time, until the searches meet. */
    private Point findMiddle(Edit region) {
        Frontier forward = new Frontier(region, forwardLines, new Point(region.getBeginA(), region.getBeginB()), -1);
        Frontier backward =
                new Frontier(region, backwardLines, new Point(region.getEndA(), region.getEndB()), Integer.MAX_VALUE);
        while (true) {
            forward.widen();
            for (int diagonal = forward.max; diagonal >= forward.min; diagonal -= 2) {
                int line = Math.max(forwardLines[diagonal - 1] + 1, forwardLines[diagonal + 1]);
                while (line < region.getEndA()
                        && getNewLine(line, diagonal) < region.getEndB()
                        && isMatch(line, diagonal)) {
                    line++;
                }
                forwardLines[diagonal] = line;
                if (backward.contains(diagonal) && backwardLines[diagonal] <= line) {
                    return new Point(line, getNewLine(line, diagonal));
                }
            }
            backward.widen();
            for (int diagonal = backward.max; diagonal >= backward.min; diagonal -= 2) {
                int line = Math.min(backwardLines[diagonal - 1], backwardLines[diagonal + 1] - 1);
                while (line > region.getBeginA()
                        && getNewLine(line, diagonal) > region.getBeginB()
                        && isMatch(line - 1, diagonal)) {
                    line--;
                }
                backwardLines[diagonal] = line;
                if (forward.contains(diagonal) && line <= forwardLines[diagonal]) {
                    return new Point(line, getNewLine(line, diagonal));
                }
            }
        }
    }

    private boolean isMatch(int oldLine, int diagonal) {
        return comparator.equals(oldLines, oldLine, newLines, getNewLine(oldLine, diagonal));
    }

    /** Diagonals are numbered from 1, which leaves an array element on each side. */
    private int getDiagonal(int oldLine, int newLine) {
        return oldLine - newLine + newLines.size() + 1;
    }

    private int getNewLine(int oldLine, int diagonal) {
        return oldLine - diagonal + newLines.size() + 1;
    }

    /** The diagonals that one search has reached with its current number of edits: every second one in a range. */
    private final class Frontier {
        private final Edit region;
        private final int[] lines;
        private final int unreachedLine;
        private int min;
        private int max;

        Frontier(Edit region, int[] lines, Point start, int unreachedLine) {
            this.region = region;
            this.lines = lines;
            this.unreachedLine = unreachedLine;
            min = getDiagonal(start.oldLine(), start.newLine());
            max = min;
            lines[min] = start.oldLine();
        }

        void widen() {
            if (min > getDiagonal(region.getBeginA(), region.getEndB())) {
                lines[--min - 1] = unreachedLine;
            } else {
                min++;
            }
            if (max < getDiagonal(region.getEndA(), region.getBeginB())) {
                lines[++max + 1] = unreachedLine;
            } else {
                max--;
            }
        }

        boolean contains(int diagonal) {
            return min <= diagonal && diagonal <= max && (diagonal - min) % 2 == 0;
        }
    }
}
