package dev.packtable.chaos.workload;

import static dev.packtable.chaos.workload.WorkloadState.MAIN;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.cluster.SshIdentity;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One clone by the {@code git} on the PATH, with {@code transfer.fsckObjects}, and later requests from it. Not thread-safe. */
final class StockGitClient implements AutoCloseable {
    private static final int TIMEOUT_EXIT_CODE = 124;
    private static final Pattern CORRUPTION = Pattern.compile(
            "inflate|corrupt|fsck error|bad object|appears twice|did not receive expected object|has \\d+ unresolved delta"
                    + "|does not match expected hash|finish_http_pack_request");
    private static final Pattern TRANSPORT_FAILURE = Pattern.compile(
            "error: 50[34]|HTTP 50[34]|curl (18|52|55|56|7) |connect to|Empty reply|[Cc]onnection reset|transfer closed"
                    + "|gnutls_handshake|GnuTLS recv error|SSL_(connect|read)|TLS connect error"
                    + "|closed by remote host|Connection closed by \\S+ port|client_loop: send disconnect"
                    + "|failed to get '\\w+' url .*\n(?!The requested URL returned error)");

    private final RecordingClient client;
    private final WorkloadState state;
    private final String name;
    private final String url;
    private final String protocol;
    private final Path directory;
    private final Subprocess git;

    /** Uses SSH if {@code sshIdentity} is not null. */
    StockGitClient(
            RecordingClient client,
            WorkloadState state,
            String name,
            int protocolVersion,
            @Nullable SshIdentity sshIdentity)
            throws IOException {
        this.client = client;
        this.state = state;
        this.name = name;
        url = sshIdentity == null
                ? client.getEndpoint().getGitUrl(name)
                : SshIdentity.getGitUrl(client.getEndpoint(), name);
        protocol = sshIdentity == null ? "git" : "git+ssh";
        directory = Files.createTempDirectory("packtable-chaos-clone-");
        byte[] credentials = ("chaos:" + client.getEndpoint().token()).getBytes(UTF_8);
        git = Subprocess.forGit("timeout")
                .withVariable("GIT_SSH_COMMAND", sshIdentity == null ? "false" : sshIdentity.getCommand())
                // The other clients verify the cluster's self-signed certificate.
                .withVariable("GIT_SSL_NO_VERIFY", 1)
                // Avoids the 401 challenge, after which git reports a lost connection as an authentication failure.
                .withVariable("GIT_CONFIG_COUNT", 1)
                .withVariable("GIT_CONFIG_KEY_0", "http.extraHeader")
                .withVariable(
                        "GIT_CONFIG_VALUE_0",
                        "Authorization: Basic " + Base64.getEncoder().encodeToString(credentials))
                .withArguments(client.getEndpoint().timeout().toSeconds(), "git", "-C", directory)
                .withArguments("-c", "transfer.fsckObjects=true", "-c", "protocol.version=" + protocolVersion)
                .withArguments("-c", "fetch.uriProtocols=http,https");
    }

    /** Recorded as a listing, because git does not tell its wants. It hashes the objects itself. */
    Response cloneRepository(CloneFilter filter) {
        client.requestChallenge(name);
        return client.recordCall(protocol + " clone " + filter.option, new Request.ListRefs(name), () -> {
            Response response = runGit("clone", "--quiet", "--mirror", "--template=", filter.option, url, ".");
            if (response.detail().contains("not our ref") && response.outcome() == Outcome.UNREACHABLE) {
                // A force push can remove an advertised tip before git requests it.
                return Response.of(Outcome.PREEMPTED, response.detail());
            }
            return response.hasSucceeded() ? inspectClone(filter) : response;
        });
    }

    /** Pushes a new commit, if {@code clonedRefs} have the main branch. Requires a full clone. */
    void advanceMain(Map<String, String> clonedRefs, RandomGenerator random) throws IOException {
        String oldId = clonedRefs.get(MAIN);
        if (oldId != null) {
            GeneratedCommit base = state.getCommit(oldId);
            Push push = Push.ofCommits(MAIN, oldId, state.createCommit(base, random), base);
            git.withArguments("unpack-objects").runWithInput(push.pack().toByteArray());
            client.recordCall(
                    protocol + " push",
                    push.toRequest(name),
                    () -> runGit(
                            "push",
                            "--force-with-lease=" + MAIN + ":" + oldId,
                            url,
                            push.changes().getFirst().newId() + ":" + MAIN));
        }
    }

    /** Makes a partial clone fetch a blob that {@code commit} introduced, unless the clone has that blob. */
    void fetchBlobIfMissing(GeneratedCommit commit) throws IOException {
        ObjectId blobId = commit.newObjects.getFirst().object().id;
        if (!listLocalObjects().contains(blobId)) {
            client.recordCall(
                    protocol + " lazy fetch",
                    new Request.ReadObjects(name, Set.of(commit.id), false),
                    () -> runGit("cat-file", "-s", blobId.name()));
        }
    }

    @Override
    public void close() throws IOException {
        Directories.deleteRecursively(directory);
    }

    private Response inspectClone(CloneFilter filter) throws IOException {
        Set<ObjectId> receivedIds = listLocalObjects();
        Map<String, String> refs = listLocalRefs(git);
        Response response = filter.checkObjects(
                refs.entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, ref -> state.getCommit(ref.getValue()))),
                receivedIds);
        return response.hasSucceeded() ? Response.ofRefs(refs) : response;
    }

    private Set<ObjectId> listLocalObjects() throws IOException {
        return git.run("cat-file", "--batch-all-objects", "--batch-check=%(objectname)")
                .lines()
                .map(ObjectId::fromString)
                .collect(Collectors.toSet());
    }

    /** Returns the refs of the repository in which {@code git} runs. */
    static Map<String, String> listLocalRefs(Subprocess git) throws IOException {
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
        }
        Response response = ErrorClassifier.classifyMessage(error);
        boolean isInterrupted = result.exitCode() == TIMEOUT_EXIT_CODE
                || TRANSPORT_FAILURE.matcher(error).find();
        return isInterrupted && response.outcome() != Outcome.INTERNAL_ERROR
                ? Response.of(Outcome.UNKNOWN, error)
                : response;
    }
}
