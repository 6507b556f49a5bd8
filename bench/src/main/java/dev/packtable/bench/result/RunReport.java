package dev.packtable.bench.result;

import static dev.packtable.bench.result.MarkdownTable.formatCell;

import dev.packtable.bench.workload.Observation;
import dev.packtable.bench.workload.PushLog;
import dev.packtable.testkit.client.WrongAnswerException;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The merged result files of one run. */
public final class RunReport {
    private static final int MAX_PRINTED_ERRORS = 10;

    private final List<ResultFile> files;
    private final List<ResultFile.Client> clients;
    private final RunDescription run;
    private final Duration clockTolerance;

    /** Throws {@link IllegalArgumentException} unless {@code files} are of one run and include every client's. */
    public RunReport(List<ResultFile> files, Duration clockTolerance) {
        this.files = files.stream()
                .sorted(Comparator.comparing(ResultFile::role).thenComparingInt(ResultFile::index))
                .toList();
        this.clockTolerance = clockTolerance;
        clients = this.files.stream()
                .map(ResultFile::client)
                .filter(Objects::nonNull)
                .toList();
        if (clients.isEmpty()) {
            throw new IllegalArgumentException("no result file of a driver");
        }
        run = clients.getFirst().run();
        for (ResultFile file : files) {
            ResultFile.Client client = file.client();
            if (file.startMillis() != run.startMillis()
                    || file.usage().ratesByPhase().size() != run.phases().size()
                    || (client != null && !client.run().equals(run))) {
                throw new IllegalArgumentException(
                        "the result file of %s %d has other options than %s".formatted(file.role(), file.index(), run));
            }
        }
        checkIndexes(Role.DRIVER, run.driverCount());
        checkIndexes(Role.AGENT, run.agentCount());
    }

    public static RunReport readReport(List<Path> directories, Duration clockTolerance) throws IOException {
        List<ResultFile> files = new ArrayList<>();
        for (Path directory : directories) {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.filter(file -> file.toString().endsWith(ResultFile.SUFFIX))
                        .toList()) {
                    files.add(ResultFile.readFile(path));
                }
            }
        }
        return new RunReport(files, clockTolerance);
    }

    /** Prints Markdown that ends with one line per phase. Returns the exit code, which is 1 if a check failed. */
    public int printReport(PrintStream output) {
        HardwareCosts hardware = Objects.requireNonNull(clients.getFirst().hardware());
        List<PhaseReport> phases = IntStream.range(0, run.phases().size())
                .mapToObj(index -> new PhaseReport(run, files, hardware, index))
                .toList();
        output.printf(
                "## %s%n%n%d drivers and %d agents, %s.%n%n%s%n",
                run.workload(),
                run.driverCount(),
                run.agentCount(),
                run.reusesConnections() ? "reusing connections" : "with a new connection per git command",
                describeLimit(hardware));
        phases.forEach(phase -> output.println(phase.formatSection()));
        output.println("### Summary\n");
        for (ResultFile file : files) {
            if (file.usage().ratesByPhase().getLast().isEmpty()) {
                output.printf("- **%s %d exited during the run.**%n", file.role(), file.index());
            }
        }
        List<String> errors = listErrors();
        errors.stream().limit(MAX_PRINTED_ERRORS).forEach(error -> output.println("- **FAILED:** " + error));
        if (errors.isEmpty()) {
            output.printf(
                    "- No answer was wrong. %,d were checked across processes, and the final check found every acknowledged push of %,d repositories or writers.%n",
                    clients.stream()
                            .mapToInt(client -> client.observations().size())
                            .sum(),
                    clients.stream().mapToInt(ResultFile.Client::verifiedCount).sum());
        }
        phases.forEach(phase -> output.println("- " + phase.formatSummary()));
        return errors.isEmpty() ? 0 : 1;
    }

    /** Returns the errors of the clients, and those that only the pushes of another client reveal. */
    private List<String> listErrors() {
        List<String> errors = new ArrayList<>();
        Map<String, PushLog> logsByRepository = clients.stream()
                .flatMap(client -> client.pushLogs().stream())
                .collect(Collectors.toMap(PushLog::repository, log -> log));
        for (ResultFile.Client client : clients) {
            errors.addAll(client.errors());
            for (Observation observation : client.observations()) {
                try {
                    Objects.requireNonNull(logsByRepository.get(observation.repository()), observation.repository())
                            .checkObservation(observation, clockTolerance);
                } catch (WrongAnswerException e) {
                    errors.add(e.toString());
                }
            }
        }
        return errors;
    }

    private void checkIndexes(Role role, int expectedCount) {
        List<Integer> indexes = files.stream()
                .filter(file -> file.role() == role)
                .map(ResultFile::index)
                .toList();
        if (!indexes.equals(IntStream.range(0, expectedCount).boxed().toList())) {
            throw new IllegalArgumentException("expected the result files of %d %ss, found the indexes %s"
                    .formatted(expectedCount, role, indexes));
        }
    }

    private static String describeLimit(HardwareCosts hardware) {
        return """
                **How the limits are counted.** The first driver measured %s CPU seconds per GB for SHA-1, %s for AES-GCM \
                and %s for a socket, %s ms of CPU for one side of a small exchange, and a round trip of %s ms. A TLS \
                handshake counts %s ms. A request needs its handshake, git's 2 or 3 HTTP exchanges and one read of 2 replicas, \
                and its pack is hashed, encrypted and sent once. A push also needs two writes to 3 replicas. All else is \
                cached, and disks take no time.
                """.formatted(
                        formatCell(hardware.hashSecondsPerGigabyte()),
                        formatCell(hardware.cipherSecondsPerGigabyte()),
                        formatCell(hardware.sendSecondsPerGigabyte()),
                        formatCell(hardware.exchangeMicros() / 1e3),
                        formatCell(hardware.roundTripMicros() / 1e3),
                        formatCell(HardwareCosts.HANDSHAKE_MICROS / 1e3));
    }
}
