package dev.packtable.bench;

import dev.packtable.bench.report.LatencyPlot;
import dev.packtable.bench.report.LoadPoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "plot", description = "Prints an SVG plot of latency against load.")
final class PlotCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "LOAD_FILE", description = "The load.jsonl files of earlier runs.")
    private List<Path> loadFiles = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        List<LoadPoint> points = new ArrayList<>();
        for (Path file : loadFiles) {
            points.addAll(LoadPoint.readPoints(file));
        }
        System.out.print(LatencyPlot.renderSvg(points));
        return 0;
    }
}
