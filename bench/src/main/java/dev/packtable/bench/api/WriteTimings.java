package dev.packtable.bench.api;

import static dev.packtable.bench.api.ApiTestbed.SOURCE_NAME;
import static dev.packtable.bench.api.ApiTestbed.createGit;
import static dev.packtable.bench.api.TimingTable.printHeader;
import static dev.packtable.bench.api.TimingTable.printRow;
import static dev.packtable.bench.api.TimingTable.timeCommand;
import static dev.packtable.bench.api.TimingTable.timeCommands;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.packtable.testkit.cluster.SshIdentity;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** Times the endpoints that change repositories and SSH keys, and their listings. */
record WriteTimings(ApiTestbed testbed) {
    private static final int RUN_COUNT = 21;
    private static final String FIRST_FORK_PATH = "/repositories/fork/r1";
    private static final ObjectMapper JSON = new ObjectMapper();

    void printTable() throws IOException {
        Subprocess git = createGit(testbed.directory());
        Subprocess forkGit = createGit(testbed.directory().resolve("fork1"));
        String tipId = testbed.createSourceGit("rev-parse", "HEAD").run().strip();
        String keyPath = "/ssh-keys/"
                + SshIdentity.generateKey(testbed.directory().resolve("timed-key"))
                        .registerKey(testbed.getFrontend(0));

        printHeader("Call, in ms", "packtable", "git");
        printRow(
                "Create",
                RUN_COUNT,
                timeWrites("POST", "/repositories", run -> Map.of("name", "new/r" + run)),
                timeCommands(run -> git.withArguments("init", "--bare", "new" + run)));
        printRow(
                "Fork",
                RUN_COUNT,
                timeWrites("POST", "/repositories", run -> Map.of("name", "fork/r" + run, "fork_of", SOURCE_NAME)),
                timeCommands(run ->
                        git.withArguments("clone", "--bare", "--shared", testbed.getSourceDirectory(), "fork" + run)));
        printRow(
                "Update a ref",
                RUN_COUNT,
                timeWrites("POST", FIRST_FORK_PATH + "/-/refs", run -> createRefUpdate(run, tipId)),
                timeCommands(run -> forkGit.withArguments("update-ref", "--create-reflog", getPullRef(run), tipId)));
        printRow(
                "Read the ref log",
                RUN_COUNT,
                timeRead(FIRST_FORK_PATH + "/-/ref-log"),
                timeCommand(forkGit.withArguments("reflog", "--all")));
        printRow(
                "Set the default branch",
                RUN_COUNT,
                timeWrites("PATCH", FIRST_FORK_PATH, run -> Map.of("default_branch", "b" + run)),
                timeCommands(run -> forkGit.withArguments("symbolic-ref", "HEAD", "refs/heads/b" + run)));
        printRow("List repositories", RUN_COUNT, timeRead("/repositories"));
        printRow(
                "Delete a fork",
                RUN_COUNT,
                timeCommands(run -> testbed.createRequest(0, "/repositories/fork/r" + run, "--request", "DELETE")),
                timeCommands(
                        run -> Subprocess.of("rm", "-r", testbed.directory().resolve("fork" + run))));
        printRow("List SSH keys", RUN_COUNT, timeRead("/ssh-keys"));
        printRow("Read an SSH key", RUN_COUNT, timeRead(keyPath));
        printRow("Change an SSH key", RUN_COUNT, timeWrites("PATCH", keyPath, run -> Map.of("subject", "user" + run)));
    }

    private TimingTable.Cell timeRead(String path) {
        return timeCommand(testbed.createRequest(0, path));
    }

    private TimingTable.Cell timeWrites(String method, String path, IntFunction<Object> bodyByRun) {
        return timeCommands(run -> {
            JsonNode body = JSON.valueToTree(bodyByRun.apply(run));
            return testbed.createRequest(0, path, "--request", method, "--data", body);
        });
    }

    private static Map<String, Object> createRefUpdate(int pullNumber, String tipId) {
        Map<String, String> update = Map.of(
                "name", getPullRef(pullNumber), "old_id", ObjectId.zeroId().name(), "new_id", tipId);
        return Map.of("source", SOURCE_NAME, "updates", List.of(update));
    }

    private static String getPullRef(int pullNumber) {
        return "refs/pull/" + pullNumber + "/head";
    }
}
