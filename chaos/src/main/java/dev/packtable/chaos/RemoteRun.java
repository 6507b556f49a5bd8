package dev.packtable.chaos;

import dev.packtable.chaos.record.HistoryFile;
import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.workload.Probes;
import dev.packtable.chaos.workload.TargetCluster;
import dev.packtable.chaos.workload.Workload;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.process.Progress;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options and steps of {@link ChaosScenario#REMOTE}. It starts, stops and inspects no node. */
final class RemoteRun {
    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            description = "For REMOTE, the base URL of each front end.")
    private List<URI> urls = List.of();

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "For REMOTE, a token with admin permission on *.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "For REMOTE, the PEM certificate of the CA of https URLs.")
    private @Nullable Path caFile;

    @Option(
            names = "--seconds",
            description = "For REMOTE, how long the clients run. Every fault must end within that time.")
    private int durationSeconds = 300;

    void checkOptions(CommandLine commandLine, boolean isSelected) {
        if (urls.isEmpty() == isSelected || (tokenFile == null) == isSelected) {
            throw new ParameterException(commandLine, "--scenario REMOTE, --url and --token-file require each other");
        }
        for (URI url : urls) {
            if (!(caFile == null ? "http" : "https").equals(url.getScheme())
                    || url.getPort() < 0
                    || !url.getPath().isEmpty()) {
                throw new ParameterException(
                        commandLine, "--url must be http://HOST:PORT, or https://HOST:PORT with --ca-file: " + url);
            }
        }
    }

    void recordHistory(ChaosCommand options, long seed) throws IOException {
        try (HistoryFile history = new HistoryFile(options.getHistoryFile(seed));
                Workload workload = new Workload(
                        createTarget(options.getExecutable()),
                        history,
                        new SplittableRandom(seed),
                        options.scenario.getTextBlobBytes())) {
            Probes probes = workload.createProbes();
            probes.createRepositories();
            workload.startClients(options.clientsPerFrontend);
            workload.startForgeClients();
            Progress.log("seed %d: the clients run for %d s", seed, durationSeconds);
            Timing.sleep(Duration.ofSeconds(durationSeconds));
            workload.stopClients();
            Audit audit = new Audit(seed, options.getHistoryFile(seed), history, workload, probes);
            if (audit.assertStep(
                    Invariant.CLUSTER_RECOVERS, "each front end accepts a push", probes::pushThroughEachFrontend)) {
                audit.cloneRepositories(urls.size());
                audit.checkRequests();
            }
        }
    }

    private TargetCluster createTarget(Path executable) throws IOException {
        String token = Files.readString(Objects.requireNonNull(tokenFile)).strip();
        List<String> selectionOptions =
                new ArrayList<>(List.of("--url=" + urls.getFirst(), "--token-file=" + tokenFile));
        SocketFactory sockets = SocketFactory.getDefault();
        if (caFile != null) {
            sockets = Endpoint.createTlsSocketFactory(caFile);
            selectionOptions.add("--ca-file=" + caFile);
        }
        SequencedMap<String, Endpoint> frontends = new LinkedHashMap<>();
        for (URI url : urls) {
            frontends.put("frontend-" + frontends.size(), new Endpoint(url, token, sockets));
        }
        return new TargetCluster(frontends, executable, selectionOptions);
    }
}
