package dev.packtable.chaos.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * A cluster as its clients see it.
 *
 * @param frontends the endpoints by front end ID, in the cluster's order
 * @param executable the {@code bin/packtable} that runs commands
 * @param selectionOptions the options that direct a command to this cluster
 */
public record TargetCluster(SequencedMap<String, Endpoint> frontends, Path executable, List<String> selectionOptions) {
    public static TargetCluster ofLocal(LocalCluster cluster) {
        SequencedMap<String, Endpoint> frontends = new LinkedHashMap<>();
        cluster.getFrontends().forEach(node -> frontends.put(node.id(), node.endpoint()));
        return new TargetCluster(frontends, cluster.getExecutable(), List.of("--dir=" + cluster.getDirectory()));
    }

    /**
     * Runs a {@code packtable} command on the cluster. The detail of a success is the last line of its output. A fault
     * excuses every failure but an internal error and lost data, so the audit must require a success.
     */
    Response runCommand(Object... arguments) throws IOException {
        Subprocess.Result result = Subprocess.of("timeout", Probes.TIMEOUT.toSeconds(), executable)
                .withArguments(arguments)
                .withArguments(selectionOptions.toArray())
                .runUnchecked(new byte[0]);
        String output = new String(result.output(), UTF_8).strip();
        Response failure = ErrorClassifier.classifyMessage(result.error() + output);
        if (failure.outcome() == Outcome.INTERNAL_ERROR || failure.outcome() == Outcome.MISSING_OBJECTS) {
            return failure;
        }
        return result.exitCode() == 0
                ? Response.of(Outcome.OK, output.substring(output.lastIndexOf('\n') + 1))
                : Response.of(Outcome.UNKNOWN, failure.detail());
    }
}
