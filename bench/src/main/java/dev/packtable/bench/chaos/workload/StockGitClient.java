package dev.packtable.bench.chaos.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.bench.chaos.record.Outcome;
import dev.packtable.bench.chaos.record.RefChange;
import dev.packtable.bench.chaos.record.Request;
import dev.packtable.bench.chaos.record.Response;
import dev.packtable.bench.process.Directories;
import dev.packtable.bench.process.Subprocess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** One clone by the {@code git} on the PATH, with {@code transfer.fsckObjects}, and a push from it. */
final class StockGitClient implements AutoCloseable {
    private static final int TIMEOUT_EXIT_CODE = 124;
    private static final Pattern CORRUPTION = Pattern.compile(
            "inflate|corrupt|fsck error|bad object|appears twice|did not receive expected object|has \\d+ unresolved delta");
    private static final Pattern TRANSPORT_FAILURE = Pattern.compile(
            "error: 50[34]|HTTP 50[34]|curl (18|52|55|56|7) |connect to|Empty reply|[Cc]onnection reset|transfer closed");

    private final RecordingClient client;
    private final String name;
    private final Path directory;
    private final Subprocess git;

    StockGitClient(RecordingClient client, String name, int protocolVersion) throws IOException {
        this.client = client;
        this.name = name;
        directory = Files.createTempDirectory("packtable-chaos-clone-");
        byte[] credentials = ("chaos:" + client.getEndpoint().token()).getBytes(UTF_8);
        git = Subprocess.forGit("timeout")
                .withVariable("LC_ALL", "C")
                // Avoids the 401 challenge, after which git reports a lost connection as an authentication failure.
                .withVariable("GIT_CONFIG_COUNT", 1)
                .withVariable("GIT_CONFIG_KEY_0", "http.extraHeader")
                .withVariable(
                        "GIT_CONFIG_VALUE_0",
                        "Authorization: Basic " + Base64.getEncoder().encodeToString(credentials))
                .withArguments(client.getEndpoint().timeout().toSeconds(), "git", "-C", directory)
                .withArguments("-c", "transfer.fsckObjects=true", "-c", "protocol.version=" + protocolVersion);
    }

    /** Recorded as a listing, because git does not tell its wants. It checks the objects itself. */
    Response cloneRepository() {
        client.requestChallenge(name);
        return client.recordCall("git clone", new Request.ListRefs(name), () -> {
            Response response = runGit(
                    "clone",
                    "--quiet",
                    "--mirror",
                    "--template=",
                    client.getEndpoint().getGitUrl(name),
                    ".");
            return response.hasSucceeded() ? Response.ofRefs(listLocalRefs()) : response;
        });
    }

    Response sendPush(Push push) throws IOException {
        git.withArguments("unpack-objects").runWithInput(push.pack().toByteArray());
        RefChange change = push.change();
        return client.recordCall(
                "git push",
                push.toRequest(name),
                () -> runGit(
                        "push",
                        "--force-with-lease=" + change.name() + ":" + change.oldId(),
                        client.getEndpoint().getGitUrl(name),
                        change.newId() + ":" + change.name()));
    }

    @Override
    public void close() throws IOException {
        Directories.deleteRecursively(directory);
    }

    private Map<String, String> listLocalRefs() throws IOException {
        return git.run("for-each-ref", "--format=%(refname) %(objectname)")
                .lines()
                .map(line -> line.split(" ", 2))
                .collect(Collectors.toMap(fields -> fields[0], fields -> fields[1]));
    }

    private Response runGit(Object... arguments) throws IOException {
        Subprocess.Result result = git.withArguments(arguments).runUnchecked(new byte[0]);
        String error = result.error();
        if (result.exitCode() == 0) {
            return Response.OK;
        } else if (CORRUPTION.matcher(error).find()) {
            return Response.of(Outcome.CORRUPT_OBJECTS, error);
        } else if (result.exitCode() == TIMEOUT_EXIT_CODE
                || TRANSPORT_FAILURE.matcher(error).find()) {
            return Response.of(Outcome.UNKNOWN, error);
        }
        Response response = ErrorClassifier.classifyMessage(error);
        // A force push can remove an advertised tip before git requests it.
        return error.contains("not our ref") ? Response.of(Outcome.PREEMPTED, error) : response;
    }
}
