package dev.packtable.chaos.workload;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code packtable import} and {@code packtable export}. A fault may make either fail, and it is then resumed. Once
 * one exits with 0, every repository must be complete. Thread-safe.
 */
record Transfers(TargetCluster cluster) {
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final Expectation SUCCESS =
            new Expectation(Invariant.TRANSFERS_COMPLETE, "success", Response::hasSucceeded);

    /** Exports the names that start with {@code prefix}, whose refs no client may change. Returns whether it succeeded. */
    boolean exportRepositories(RecordingClient client, String prefix, Map<String, Map<String, String>> refsByName)
            throws IOException {
        Path directory = Files.createTempDirectory("packtable-chaos-export-");
        try {
            if (!runCommand(client, "export", directory, "--prefix", prefix)) {
                return false;
            }
            refsByName.forEach((name, refs) -> client.recordCall(
                    "local",
                    new Request.Assertion(Invariant.TRANSFERS_COMPLETE, "the export has all of " + name),
                    () -> checkExport(directory.resolve(name + ".git"), refs)));
            return true;
        } finally {
            Directories.deleteRecursively(directory);
        }
    }

    /** Imports {@code network} under {@code prefix}, checks it and deletes it. Returns whether the import succeeded. */
    boolean importNetwork(RecordingClient client, String prefix, ForkNetwork network) throws IOException {
        Path directory = Files.createTempDirectory("packtable-chaos-import-");
        try {
            String upstream = prefix + ForkNetwork.UPSTREAM_NAME;
            Path upstreamDirectory = directory.resolve(upstream + ".git");
            Map<String, Map<String, String>> refsByName = new TreeMap<>();
            refsByName.put(upstream, writeRepository(upstreamDirectory, null, network.createUpstreamPush()));
            for (var fork : network.forkRefs().entrySet()) {
                String name = prefix + fork.getKey();
                refsByName.put(
                        name,
                        writeRepository(
                                directory.resolve(name + ".git"),
                                upstreamDirectory,
                                network.createForkPush(fork.getValue())));
            }
            if (!runCommand(client, "import", directory)) {
                return false;
            }
            refsByName.forEach((name, refs) -> checkImport(client, name, refs));
            return true;
        } finally {
            Directories.deleteRecursively(directory);
        }
    }

    private boolean runCommand(RecordingClient client, Object... arguments) {
        Request request = new Request.Assertion(Invariant.TRANSFERS_COMPLETE, "packtable " + List.of(arguments));
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            if (client.recordCall("transfer", request, () -> cluster.runCommand(arguments))
                    .hasSucceeded()) {
                return true;
            }
        }
        return false;
    }

    private static Response checkExport(Path gitDirectory, Map<String, String> expectedRefs) {
        Subprocess git = createGit(gitDirectory);
        try {
            WrongAnswerException.checkEqual("refs", expectedRefs, StockGitClient.listLocalRefs(git));
            git.run("fsck", "--no-dangling");
            return Response.OK;
        } catch (IOException | WrongAnswerException e) {
            return Response.of(Outcome.UNEXPECTED_ERROR, e.toString());
        }
    }

    private static void checkImport(RecordingClient client, String name, Map<String, String> expectedRefs) {
        Expectation sourceRefs = new Expectation(
                Invariant.TRANSFERS_COMPLETE,
                "the refs of the source",
                listing -> listing.refs().equals(expectedRefs));
        client.withExpectation(sourceRefs).listRefs(name, RecordingClient.Listing.LS_REFS);
        client.withExpectation(SUCCESS).cloneRepository(name, expectedRefs);
        client.withExpectation(SUCCESS).deleteRepository(name);
    }

    /** Creates a bare repository with the result of {@code push}, and returns its refs. */
    private static Map<String, String> writeRepository(Path gitDirectory, @Nullable Path alternate, Push push)
            throws IOException {
        Subprocess git = createGit(Files.createDirectories(gitDirectory));
        git.run("init", "--bare", "--template=", "--initial-branch=main");
        if (alternate != null) {
            Files.writeString(gitDirectory.resolve("objects/info/alternates"), alternate.resolve("objects") + "\n");
        }
        git.withArguments("index-pack", "--stdin", "--fix-thin")
                .runWithInput(push.pack().toByteArray());
        Files.write(
                gitDirectory.resolve("packed-refs"),
                push.changes().stream()
                        .map(change -> change.newId() + " " + change.name())
                        .toList());
        return StockGitClient.listLocalRefs(git);
    }

    private static Subprocess createGit(Path gitDirectory) {
        return Subprocess.forGit("git").withArguments("--git-dir", gitDirectory);
    }
}
