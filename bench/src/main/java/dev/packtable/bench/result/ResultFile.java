package dev.packtable.bench.result;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.packtable.bench.workload.Observation;
import dev.packtable.bench.workload.PushLog;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * What one process measured, as gzipped JSON.
 *
 * @param client the requests of a driver or agent; null for the observer of a server
 */
public record ResultFile(
        Role role,
        int index,
        long startMillis,
        Usage usage,
        @Nullable Client client) {
    static final String SUFFIX = ".json.gz";

    private static final ObjectMapper JSON = new ObjectMapper();

    /**
     * The resources that one process and its machine used.
     *
     * @param ratesByPhase the increase per second of each counter, and the mean of each gauge
     */
    public record Usage(String machine, long pid, int coreCount, List<Map<String, Double>> ratesByPhase) {}

    /**
     * The results of a driver or agent.
     *
     * @param errors wrong answers, and a final check that could not finish
     * @param verifiedCount the repositories or writers whose refs the final check found as acknowledged
     */
    public record Client(
            RunDescription run,
            List<PhaseResult> phases,
            List<PushLog> pushLogs,
            List<Observation> observations,
            List<String> errors,
            int verifiedCount,
            @Nullable HardwareCosts hardware) {}

    public void writeFile(Path directory) throws IOException {
        Path file = Files.createDirectories(directory).resolve(role + "-" + index + SUFFIX);
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            JSON.writeValue(output, this);
        }
    }

    static ResultFile readFile(Path file) throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            return JSON.readValue(input, ResultFile.class);
        } catch (IOException e) {
            throw new IOException("cannot read the result file " + file + ": " + e.getMessage(), e);
        }
    }
}
