package dev.packtable.bench.result;

import dev.packtable.bench.report.Report;
import java.util.List;
import java.util.stream.Collectors;

/** A table whose fractional numbers are rounded to 3 digits, and left out if they are undefined. */
final class MarkdownTable {
    private final StringBuilder text = new StringBuilder();

    MarkdownTable(List<String> headings) {
        addRow(headings);
        text.append("| --- ".repeat(headings.size())).append("|\n");
    }

    void addRow(List<?> cells) {
        text.append(cells.stream().map(MarkdownTable::formatCell).collect(Collectors.joining(" | ", "| ", " |\n")));
    }

    static String formatCell(Object cell) {
        return cell instanceof Double number
                ? Double.isFinite(number) ? Report.formatNumber(number) : ""
                : cell.toString();
    }

    static String formatPercent(double fraction) {
        return Double.isFinite(fraction) ? Math.round(100 * fraction) + "%" : "";
    }

    @Override
    public String toString() {
        return text.toString();
    }
}
