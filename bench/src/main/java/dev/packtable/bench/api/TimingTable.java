package dev.packtable.bench.api;

import dev.packtable.testkit.process.Subprocess;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.IntFunction;

/** Prints wall times in milliseconds, as the rows of a Markdown table. */
final class TimingTable {
    /** One measurement of a row. */
    interface Cell {
        String measureRuns(int runCount) throws IOException;
    }

    static final Cell EMPTY = _ -> "";

    private TimingTable() {}

    static void printHeader(String... titles) {
        System.out.println("\n| " + String.join(" | ", titles) + " |\n|" + " --- |".repeat(titles.length));
    }

    static void printRow(String label, int runCount, Cell... cells) throws IOException {
        StringBuilder row = new StringBuilder("| " + label + " |");
        for (Cell cell : cells) {
            row.append(' ').append(cell.measureRuns(runCount)).append(" |");
        }
        System.out.println(row);
    }

    static Cell timeCommand(Subprocess command) {
        return timeCommands(_ -> command);
    }

    /** Returns a cell with the median time of {@code commandByRun}, whose runs are numbered from 1. */
    static Cell timeCommands(IntFunction<Subprocess> commandByRun) {
        return runCount -> {
            double[] seconds = new double[runCount];
            for (int index = 0; index < runCount; index++) {
                Subprocess command = commandByRun.apply(index + 1).withOutputFile(Path.of("/dev/null"));
                seconds[index] = Timing.measureSeconds(command::run);
            }
            Arrays.sort(seconds);
            return String.format(Locale.ROOT, "%.1f", 1000 * seconds[runCount / 2]);
        };
    }
}
