package dev.packtable.cli.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Sends the requests of a {@link WarmUp}. Not thread-safe. It encodes no pack: it commits to one repository through the
 * API, fetches the thin pack of that commit, and pushes it to another. Bodies are Latin-1 strings.
 */
final class WarmUpClient {
    static final String HOST = "127.0.0.1";

    private static final String SOURCE = "warm-up/source";
    private static final String MIRROR = "warm-up/mirror";
    private static final String BRANCH = "refs/heads/main";
    private static final int FILE_COUNT = 64;
    private static final int FILES_PER_COMMIT = 3;

    private final ObjectMapper json = new ObjectMapper();
    private final Random random = new Random(0);
    private final int port;
    private final String token;
    private String tipId = ObjectId.zeroId().name();

    WarmUpClient(int port, String token) {
        this.port = port;
        this.token = token;
    }

    void createRepositories() throws IOException {
        callApi("", Map.of("name", SOURCE));
        callApi("", Map.of("name", MIRROR));
    }

    /** Sends a commit, an incremental fetch, a push and a depth-1 clone, with their ref advertisements. */
    void runRound() throws IOException {
        String parentId = tipId;
        tipId = createCommit(parentId);
        String pack = fetchPack(SOURCE, "have " + parentId);
        sendRequest("/" + MIRROR + ".git/info/refs?service=git-receive-pack", "", "");
        String report = callService(
                MIRROR,
                "git-receive-pack",
                encodeLines(parentId + " " + tipId + " " + BRANCH + "\0report-status side-band-64k") + "0000" + pack);
        if (!report.contains("ok " + BRANCH)) {
            throw new IOException("the push of the warm-up was rejected: " + report);
        }
        fetchPack(MIRROR, "deepen 1");
    }

    private String createCommit(String parentId) throws IOException {
        List<Map<String, String>> changes = random.ints(0, FILE_COUNT)
                .distinct()
                .limit(FILES_PER_COMMIT)
                .mapToObj(this::createChange)
                .toList();
        Map<String, String> author = Map.of("name", "Warm-up", "email", "warm-up@example.com");
        return callApi(
                        "/" + SOURCE + "/-/commits",
                        Map.of(
                                "ref",
                                BRANCH,
                                "old_id",
                                parentId,
                                "message",
                                "Edit files",
                                "author",
                                author,
                                "changes",
                                changes))
                .required("commit_id")
                .asText();
    }

    /** The versions of a file differ only in their last line, so they are stored as deltas. */
    private Map<String, String> createChange(int fileIndex) {
        String content =
                new Random(fileIndex).longs(256).mapToObj(value -> value + "\n").collect(Collectors.joining())
                        + random.nextLong();
        return Map.of(
                "path",
                "module" + fileIndex % 2 + "/package" + fileIndex % 8 + "/file" + fileIndex,
                "content_base64",
                Base64.getEncoder().encodeToString(content.getBytes(ISO_8859_1)));
    }

    private String fetchPack(String repository, String argument) throws IOException {
        sendRequest("/" + repository + ".git/info/refs?service=git-upload-pack", "", "");
        callService(
                repository,
                "git-upload-pack",
                encodeLines("command=ls-refs") + "0001"
                        + encodeLines("peel", "symrefs", "ref-prefix HEAD", "ref-prefix refs/heads/") + "0000");
        String response = callService(
                repository,
                "git-upload-pack",
                encodeLines("command=fetch") + "0001"
                        + encodeLines("thin-pack", "ofs-delta", "include-tag", "want " + tipId, argument, "done")
                        + "0000");
        StringBuilder pack = new StringBuilder();
        for (int offset = 0; offset < response.length(); ) {
            int end = offset + Math.max(4, Integer.parseInt(response, offset, offset + 4, 16));
            if (response.startsWith("\1", offset + 4)) {
                pack.append(response, offset + 5, end);
            }
            offset = end;
        }
        return pack.toString();
    }

    private JsonNode callApi(String path, Map<String, ?> body) throws IOException {
        return json.readTree(
                sendRequest("/api/v1/repositories" + path, "application/json", json.writeValueAsString(body)));
    }

    private String callService(String repository, String service, String body) throws IOException {
        return sendRequest("/" + repository + ".git/" + service, "application/x-" + service + "-request", body);
    }

    /** Sends a GET if {@code body} is empty, and otherwise a POST. Throws unless the status is 2xx. */
    private String sendRequest(String path, String contentType, String body) throws IOException {
        var connection =
                URI.create("http://" + HOST + ":" + port + path).toURL().openConnection(Proxy.NO_PROXY);
        connection.setRequestProperty("Authorization", "Bearer " + token);
        connection.setRequestProperty("Git-Protocol", "version=2");
        if (!body.isEmpty()) {
            connection.setRequestProperty("Content-Type", contentType);
            connection.setDoOutput(true);
            connection.getOutputStream().write(body.getBytes(ISO_8859_1));
        }
        try (InputStream response = connection.getInputStream()) {
            return new String(response.readAllBytes(), ISO_8859_1);
        }
    }

    private static String encodeLines(String... lines) {
        return Stream.of(lines)
                .map(line -> "%04x%s\n".formatted(line.length() + 5, line))
                .collect(Collectors.joining());
    }
}
