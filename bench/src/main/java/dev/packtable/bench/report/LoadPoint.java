package dev.packtable.bench.report;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** The latency of one request kind in one open-loop run: a line of {@code load.jsonl}. */
public record LoadPoint(
        String system,
        double unitsPerSecond,
        String request,
        long sampleCount,
        double p50Millis,
        double p99Millis,
        double limitMillis) {
    private static final ObjectMapper JSON = new ObjectMapper();

    public static List<LoadPoint> readPoints(Path file) throws IOException {
        try (MappingIterator<LoadPoint> points = JSON.readerFor(LoadPoint.class).readValues(file.toFile())) {
            return points.readAll();
        }
    }

    void appendPoint(Path file) throws IOException {
        Files.writeString(
                file, JSON.writeValueAsString(this) + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
