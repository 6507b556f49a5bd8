package dev.packtable.frontend.browse;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jgit.diff.Edit;
import org.eclipse.jgit.diff.EditList;
import org.eclipse.jgit.diff.Sequence;
import org.eclipse.jgit.diff.SequenceComparator;

/**
 * The linear-space algorithm of Myers, "An O(ND) Difference Algorithm and Its Variations". It breaks ties, and ends
 * an expensive search early, as git does. JGit's implementation does not, which changes the blame of many files: see
 * journal/history-queries.md. Not thread-safe.
 */
final class MyersSearch<S extends Sequence> {
    /** A search for up to this many edits from each corner is always completed. */
    private static final int MAX_EXACT_COST = 256;

    /** A snake is a run of matching lines. */
    private static final int LONG_SNAKE_LINE_COUNT = 20;

    private static final int MIN_PROGRESS_PER_COST = 4;

    private record Point(int oldLine, int newLine) {}

    /** A part that a search has crossed is known to be cheap, so its own search must be completed. */
    private record Split(Point point, boolean isExactBefore, boolean isExactAfter) {}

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

    /** Returns the smallest power of 2 whose square exceeds {@code value}. */
    static int estimateSquareRoot(int value) {
        return 1 << Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(value), 2);
    }

    EditList findEdits() {
        record Task(Edit region, boolean isExact) {}
        EditList edits = new EditList();
        Deque<Task> tasks = new ArrayDeque<>();
        tasks.push(new Task(new Edit(0, oldLines.size(), 0, newLines.size()), false));
        while (!tasks.isEmpty()) {
            Task task = tasks.pop();
            Edit region = comparator.reduceCommonStartEnd(oldLines, newLines, task.region());
            if (region.getType() == Edit.Type.REPLACE) {
                Split split = findSplit(region, task.isExact());
                Edit middle = new Edit(split.point().oldLine(), split.point().newLine());
                tasks.push(new Task(region.after(middle), split.isExactAfter()));
                tasks.push(new Task(region.before(middle), split.isExactBefore()));
            } else if (!region.isEmpty()) {
                edits.add(region);
            }
        }
        return edits;
    }

    /** Searches from both corners of {@code region}, one edit at a time, until the searches meet or cost too much. */
    private Split findSplit(Edit region, boolean isExact) {
        Frontier forward = new Frontier(region, forwardLines, new Point(region.getBeginA(), region.getBeginB()), -1);
        Frontier backward =
                new Frontier(region, backwardLines, new Point(region.getEndA(), region.getEndB()), Integer.MAX_VALUE);
        int maxCost = Math.max(MAX_EXACT_COST, estimateSquareRoot(forwardLines.length));
        for (int cost = 1; ; cost++) {
            boolean hasLongSnake = false;
            forward.widen();
            for (int diagonal = forward.max; diagonal >= forward.min; diagonal -= 2) {
                int startLine = Math.max(forwardLines[diagonal - 1] + 1, forwardLines[diagonal + 1]);
                int line = startLine;
                while (line < region.getEndA()
                        && getNewLine(line, diagonal) < region.getEndB()
                        && isMatch(line, diagonal)) {
                    line++;
                }
                hasLongSnake |= line - startLine > LONG_SNAKE_LINE_COUNT;
                forwardLines[diagonal] = line;
                if (backward.contains(diagonal) && backwardLines[diagonal] <= line) {
                    return new Split(getPoint(line, diagonal), true, true);
                }
            }
            backward.widen();
            for (int diagonal = backward.max; diagonal >= backward.min; diagonal -= 2) {
                int startLine = Math.min(backwardLines[diagonal - 1], backwardLines[diagonal + 1] - 1);
                int line = startLine;
                while (line > region.getBeginA()
                        && getNewLine(line, diagonal) > region.getBeginB()
                        && isMatch(line - 1, diagonal)) {
                    line--;
                }
                hasLongSnake |= startLine - line > LONG_SNAKE_LINE_COUNT;
                backwardLines[diagonal] = line;
                if (forward.contains(diagonal) && line <= forwardLines[diagonal]) {
                    return new Split(getPoint(line, diagonal), true, true);
                }
            }
            if (!isExact && hasLongSnake && cost > MAX_EXACT_COST) {
                int minProgress = MIN_PROGRESS_PER_COST * cost;
                Optional<Split> split =
                        forward.findLongSnake(minProgress).or(() -> backward.findLongSnake(minProgress));
                if (split.isPresent()) {
                    return split.get();
                }
            }
            if (!isExact && cost >= maxCost) {
                Point forwardPoint = forward.findFarthestPoint();
                Point backwardPoint = backward.findFarthestPoint();
                return forward.getDistance(forwardPoint) > backward.getDistance(backwardPoint)
                        ? forward.createSplit(forwardPoint)
                        : backward.createSplit(backwardPoint);
            }
        }
    }

    private Point getPoint(int oldLine, int diagonal) {
        return new Point(oldLine, getNewLine(oldLine, diagonal));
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
        private final Point start;
        private final int unreachedLine;
        private int min;
        private int max;

        Frontier(Edit region, int[] lines, Point start, int unreachedLine) {
            this.region = region;
            this.lines = lines;
            this.start = start;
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

        Point findFarthestPoint() {
            return streamPoints()
                    .max(Comparator.comparingInt(this::getDistance))
                    .orElseThrow();
        }

        /** Returns the point with the most progress, over {@code minProgress}, that was reached through a long snake. */
        Optional<Split> findLongSnake(int minProgress) {
            return streamPoints()
                    .filter(point -> getProgress(point) > minProgress && endsLongSnake(point))
                    .max(Comparator.comparingInt(this::getProgress))
                    .map(this::createSplit);
        }

        Split createSplit(Point point) {
            return new Split(point, isForward(), !isForward());
        }

        int getDistance(Point point) {
            return Math.abs(point.oldLine() - start.oldLine()) + Math.abs(point.newLine() - start.newLine());
        }

        /** Returns the distance of {@code point}, less its offset from the first diagonal. */
        private int getProgress(Point point) {
            return 2
                    * Math.min(
                            Math.abs(point.oldLine() - start.oldLine()), Math.abs(point.newLine() - start.newLine()));
        }

        private boolean endsLongSnake(Point point) {
            boolean isInterior = isForward()
                    ? point.oldLine() < region.getEndA() && point.newLine() < region.getEndB()
                    : point.oldLine() > region.getBeginA() && point.newLine() > region.getBeginB();
            int firstLine = point.oldLine() - (isForward() ? LONG_SNAKE_LINE_COUNT : 0);
            return isInterior
                    && IntStream.range(firstLine, firstLine + LONG_SNAKE_LINE_COUNT)
                            .allMatch(line -> isMatch(line, getDiagonal(point.oldLine(), point.newLine())));
        }

        /** Returns the reached points, clamped to the region, from the highest diagonal down. The first wins a tie. */
        private Stream<Point> streamPoints() {
            return IntStream.iterate(max, diagonal -> diagonal >= min, diagonal -> diagonal - 2)
                    .mapToObj(diagonal -> {
                        int offset = getNewLine(0, diagonal);
                        int minLine = Math.max(region.getBeginA(), region.getBeginB() - offset);
                        int maxLine = Math.min(region.getEndA(), region.getEndB() - offset);
                        return getPoint(Math.clamp(lines[diagonal], minLine, maxLine), diagonal);
                    });
        }

        private boolean isForward() {
            return unreachedLine < 0;
        }

        boolean contains(int diagonal) {
            return min <= diagonal && diagonal <= max && (diagonal - min) % 2 == 0;
        }
    }
}
