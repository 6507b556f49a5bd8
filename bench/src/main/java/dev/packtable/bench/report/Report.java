package dev.packtable.bench.report;

import dev.packtable.testkit.process.Progress;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One row per metric and one column per system, with every run's value. Thread-safe. */
public final class Report {
    public static final String SUBJECT = "packtable";
    public static final String PEER = "git";
    public static final String CACHED_PEER = "git with cache";

    private record Row(@Nullable Goal goal, Map<String, List<Double>> valuesBySystem) {}

    /** The values of one system under metrics that start with {@code prefix}. */
    public record Section(Report report, String prefix, String system) {
        public void addValue(String metric, double value) {
            addValue(metric, null, value);
        }

        public void addValue(String metric, @Nullable Goal goal, double value) {
            report.addValue(prefix + ": " + metric, goal, system, value);
        }
    }

    private final Path outputDirectory;
    private final Map<String, Row> rows = new LinkedHashMap<>();
    private final Set<String> systems = new LinkedHashSet<>();
    private final List<String> notes = new ArrayList<>();

    public Report(Path outputDirectory) {
        this.outputDirectory = outputDirectory;
    }

    public Section getSection(String prefix, String system) {
        return new Section(this, prefix, system);
    }

    public Section getSubjectSection(String prefix) {
        return getSection(prefix, SUBJECT);
    }

    public void addValue(String metric, String system, double value) {
        addValue(metric, null, system, value);
    }

    public synchronized void addValue(String metric, @Nullable Goal goal, String system, double value) {
        Progress.log("%s: %s: %s", system, metric, formatNumber(value));
        systems.add(system);
        rows.computeIfAbsent(metric, _ -> new Row(goal, new HashMap<>()))
                .valuesBySystem()
                .computeIfAbsent(system, _ -> new ArrayList<>())
                .add(value);
    }

    /** Returns packtable's values of {@code metric} so far. */
    public synchronized List<Double> getSubjectValues(String metric) {
        Row row = rows.get(metric);
        return row == null ? List.of() : List.copyOf(row.valuesBySystem().getOrDefault(SUBJECT, List.of()));
    }

    public synchronized void addNote(String note) {
        Progress.log("%s", note);
        notes.add(note);
    }

    public synchronized void addLoadPoint(LoadPoint point) throws IOException {
        point.appendPoint(outputDirectory.resolve("load.jsonl"));
    }

    /** Writes the report so far, and returns its path. */
    public Path writeMarkdown() throws IOException {
        return Files.writeString(outputDirectory.resolve("report.md"), renderMarkdown());
    }

    synchronized String renderMarkdown() {
        StringBuilder text =
                new StringBuilder("| Median (range) | " + String.join(" | ", systems) + " | Ratio | Goal | Met |\n");
        text.repeat("| --- ", systems.size() + 4).append("|\n");
        rows.forEach((metric, row) -> {
            text.append("| ").append(metric);
            systems.forEach(system ->
                    text.append(" | ").append(formatValues(row.valuesBySystem().getOrDefault(system, List.of()))));
            text.append(" | ").append(formatVerdict(row)).append(" |\n");
        });
        notes.forEach(note -> text.append("\n- ").append(note));
        return text + "\n";
    }

    public static double computeMedian(List<Double> values) {
        List<Double> sorted = values.stream().sorted().toList();
        return sorted.isEmpty()
                ? Double.NaN
                : (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
    }

    /** Rounds to 3 significant digits. */
    public static String formatNumber(double value) {
        return Double.isFinite(value)
                ? BigDecimal.valueOf(value)
                        .round(new MathContext(3))
                        .stripTrailingZeros()
                        .toPlainString()
                : String.valueOf(value);
    }

    private static String formatValues(List<Double> values) {
        if (values.size() <= 1) {
            return values.isEmpty() ? "" : formatNumber(values.getFirst());
        }
        return "%s (%s to %s)"
                .formatted(
                        formatNumber(computeMedian(values)),
                        formatNumber(Collections.min(values)),
                        formatNumber(Collections.max(values)));
    }

    private static String formatVerdict(Row row) {
        Goal goal = row.goal();
        ToDoubleFunction<String> medianOfSystem =
                system -> computeMedian(row.valuesBySystem().getOrDefault(system, List.of()));
        double value = medianOfSystem.applyAsDouble(SUBJECT);
        double peerValue = Stream.of(PEER, CACHED_PEER)
                .mapToDouble(medianOfSystem)
                .filter(median -> !Double.isNaN(median))
                .reduce(goal == null || goal.isUpperBound() ? Math::min : Math::max)
                .orElse(Double.NaN);
        double ratio = peerValue > 0 ? value / peerValue : Double.NaN;
        String ratioText = Double.isNaN(ratio) ? "" : formatNumber(ratio) + "x";
        if (goal == null) {
            return ratioText + " | |";
        }
        double judged = goal.isRelative() ? ratio : value;
        return ratioText + " | " + goal.formatBound() + " | "
                + (Double.isNaN(judged) ? "" : goal.isMetBy(judged) ? "yes" : "NO");
    }
}
