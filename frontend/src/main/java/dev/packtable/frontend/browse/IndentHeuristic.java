package dev.packtable.frontend.browse;

import java.nio.ByteBuffer;
import org.eclipse.jgit.diff.RawText;

/** Selects where a run of added or deleted lines ends, with the weights of git's {@code --indent-heuristic}. */
record IndentHeuristic(RawText text) {
    private static final int MAX_SLIDE_LINE_COUNT = 100;
    private static final int MAX_BLANK_COUNT = 20;
    private static final int MAX_INDENT = 200;
    private static final int INDENT_WEIGHT = 60;

    /** The indentation of a blank line, and of what lies outside the text. */
    private static final int NO_INDENT = -1;

    /** The cost of a boundary between changed and unchanged lines. Lower is better. */
    private record Score(int indent, int penalty) {
        Score add(Score other) {
            return new Score(indent + other.indent, penalty + other.penalty);
        }

        boolean isAtMost(Score other) {
            return INDENT_WEIGHT * Integer.signum(indent - other.indent) + penalty <= other.penalty;
        }
    }

    /** Consecutive blank lines, and the indentation of the line that ends them. */
    private record Gap(int blankCount, int indent) {}

    /** Returns the best end, from {@code minEnd} to {@code maxEnd}, for a run of {@code length} lines. */
    int selectEnd(int minEnd, int maxEnd, int length) {
        int bestEnd = maxEnd;
        Score best = null;
        for (int end = Math.max(minEnd, maxEnd - Math.min(length + 1, MAX_SLIDE_LINE_COUNT)); end <= maxEnd; end++) {
            Score score = scoreBoundary(end).add(scoreBoundary(end - length));
            if (best == null || score.isAtMost(best)) {
                best = score;
                bestEnd = end;
            }
        }
        return bestEnd;
    }

    /** Scores the boundary before {@code line}. */
    private Score scoreBoundary(int line) {
        Gap before = measureGap(line - 1, -1);
        Gap next = measureGap(line + 1, 1);
        int lineIndent = line < text.size() ? measureIndent(line) : NO_INDENT;
        Gap after = lineIndent == NO_INDENT ? new Gap(1 + next.blankCount(), next.indent()) : new Gap(0, lineIndent);
        int blankCount = before.blankCount() + after.blankCount();
        int penalty = (line == 0 ? 1 : 0) + (line == text.size() ? 21 : 0) - 30 * blankCount + 6 * after.blankCount();
        if (before.indent() != NO_INDENT && after.indent() > before.indent()) {
            penalty += blankCount > 0 ? 10 : -4;
        } else if (after.indent() != NO_INDENT && after.indent() < before.indent()) {
            boolean opensBlock = next.indent() > after.indent();
            penalty += blankCount > 0 ? 17 : opensBlock ? 24 : 23;
        }
        return new Score(after.indent(), penalty);
    }

    private Gap measureGap(int firstLine, int step) {
        int blankCount = 0;
        for (int line = firstLine; line >= 0 && line < text.size(); line += step) {
            int indent = measureIndent(line);
            if (indent != NO_INDENT) {
                return new Gap(blankCount, indent);
            }
            if (++blankCount == MAX_BLANK_COUNT) {
                return new Gap(blankCount, 0);
            }
        }
        return new Gap(blankCount, NO_INDENT);
    }

    private int measureIndent(int line) {
        ByteBuffer content = text.getRawString(line);
        int indent = 0;
        while (content.hasRemaining() && indent < MAX_INDENT) {
            switch (content.get()) {
                case ' ' -> indent++;
                case '\t' -> indent += 8 - indent % 8;
                case '\r' -> {}
                default -> {
                    return indent;
                }
            }
        }
        return indent < MAX_INDENT ? NO_INDENT : MAX_INDENT;
    }
}
