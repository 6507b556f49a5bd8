package dev.packtable.bench.report;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Draws p99 latency against load: one panel per request kind, a dot per run, and a line through the medians. */
public final class LatencyPlot {
    private static final int WIDTH = 230;
    private static final int HEIGHT = 180;
    private static final int MARGIN = 60;
    private static final int COLUMN_COUNT = 3;
    private static final List<String> DECADE_LABELS = List.of("1 ms", "10 ms", "100 ms", "1 s", "10 s", "100 s");
    private static final List<String> COLORS = List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7");

    private final StringBuilder svg = new StringBuilder();
    private final List<String> systems;
    private final int maxRate;

    private LatencyPlot(List<LoadPoint> points) {
        systems = points.stream().map(LoadPoint::system).distinct().toList();
        maxRate = 4
                * (int) Math.ceil(points.stream()
                                .mapToDouble(LoadPoint::unitsPerSecond)
                                .max()
                                .orElse(1)
                        / 4);
    }

    public static String renderSvg(List<LoadPoint> points) {
        Map<String, List<LoadPoint>> panels = points.stream()
                .collect(Collectors.groupingBy(LoadPoint::request, LinkedHashMap::new, Collectors.toList()));
        LatencyPlot plot = new LatencyPlot(points);
        int panelIndex = 0;
        for (List<LoadPoint> panel : panels.values()) {
            plot.drawGroup(panelIndex++, () -> plot.drawPanel(panel));
        }
        plot.drawGroup(panelIndex, plot::drawLegend);
        return """
                <svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">
                <rect width="100%%" height="100%%" fill="white"/>
                %s</svg>
                """.formatted(
                        COLUMN_COUNT * (WIDTH + MARGIN) + MARGIN / 2,
                        (panelIndex / COLUMN_COUNT + 1) * (HEIGHT + MARGIN),
                        plot.svg);
    }

    private void drawGroup(int index, Runnable content) {
        svg.append("<g transform=\"translate(%d %d)\">\n"
                .formatted(
                        MARGIN + index % COLUMN_COUNT * (WIDTH + MARGIN),
                        MARGIN / 2 + index / COLUMN_COUNT * (HEIGHT + MARGIN)));
        content.run();
        svg.append("</g>\n");
    }

    private void drawPanel(List<LoadPoint> points) {
        drawText(WIDTH / 2, -8, "middle", "black", points.getFirst().request());
        for (int decade = 0; decade < DECADE_LABELS.size(); decade++) {
            int y = toY(Math.pow(10, decade));
            svg.append("<path d=\"M0 %dh%d\" stroke=\"#ddd\"/>\n".formatted(y, WIDTH));
            drawText(-6, y + 4, "end", "#555", DECADE_LABELS.get(decade));
        }
        for (int rate = 0; rate <= maxRate; rate += maxRate / 4) {
            drawText(toX(rate), HEIGHT + 16, "middle", "#555", String.valueOf(rate));
        }
        svg.append("<path d=\"M0 %dh%d\" stroke=\"black\" stroke-dasharray=\"4\"/>\n"
                .formatted(toY(points.getFirst().limitMillis()), WIDTH));
        systems.forEach(system -> drawSeries(
                getColor(system),
                points.stream().filter(point -> point.system().equals(system)).toList()));
    }

    private void drawSeries(String color, List<LoadPoint> points) {
        Map<Double, List<Double>> latenciesByRate = new TreeMap<>();
        for (LoadPoint point : points) {
            latenciesByRate
                    .computeIfAbsent(point.unitsPerSecond(), _ -> new ArrayList<>())
                    .add(point.p99Millis());
            svg.append("<circle cx=\"%d\" cy=\"%d\" r=\"2.5\" fill=\"%s\"/>\n"
                    .formatted(toX(point.unitsPerSecond()), toY(point.p99Millis()), color));
        }
        svg.append("<polyline fill=\"none\" stroke=\"" + color + "\" points=\"");
        latenciesByRate.forEach(
                (rate, latencies) -> svg.append(toX(rate) + "," + toY(Report.computeMedian(latencies)) + " "));
        svg.append("\"/>\n");
    }

    private void drawLegend() {
        List<String> lines = new ArrayList<>(
                List.of("x: units of the hosting mix per second", "y: p99 latency", "dashed: the limit"));
        lines.addAll(systems);
        for (int i = 0; i < lines.size(); i++) {
            drawText(
                    0,
                    20 * (i + 1),
                    "start",
                    systems.contains(lines.get(i)) ? getColor(lines.get(i)) : "black",
                    lines.get(i));
        }
    }

    private void drawText(int x, int y, String anchor, String color, String text) {
        svg.append("<text x=\"%d\" y=\"%d\" text-anchor=\"%s\" fill=\"%s\">%s</text>\n"
                .formatted(x, y, anchor, color, text.replace("&", "&amp;").replace("<", "&lt;")));
    }

    private String getColor(String system) {
        return COLORS.get(systems.indexOf(system) % COLORS.size());
    }

    private int toX(double rate) {
        return (int) Math.round(rate / maxRate * WIDTH);
    }

    private static int toY(double millis) {
        return HEIGHT - (int) Math.round(Math.clamp(Math.log10(millis) / (DECADE_LABELS.size() - 1), 0, 1) * HEIGHT);
    }
}
