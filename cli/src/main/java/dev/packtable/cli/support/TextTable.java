package dev.packtable.cli.support;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints aligned columns. */
public final class TextTable {
    private static final int COLUMN_GAP = 2;

    private TextTable() {}

    public static void print(List<String> header, List<List<String>> rows) {
        List<List<String>> lines = new ArrayList<>(rows);
        lines.addFirst(
                header.stream().map(title -> title.toUpperCase(Locale.ROOT)).toList());
        String format = IntStream.range(0, header.size())
                .map(column -> lines.stream()
                        .mapToInt(line -> line.get(column).length())
                        .max()
                        .orElseThrow())
                .mapToObj(width -> "%-" + (width + COLUMN_GAP) + "s")
                .collect(Collectors.joining());
        lines.forEach(
                line -> System.out.println(format.formatted(line.toArray()).stripTrailing()));
    }
}
