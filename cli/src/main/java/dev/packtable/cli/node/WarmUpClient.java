package dev.packtable.cli.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Sends the requests of git commands as stock git does, and API calls. Not thread-safe. Bodies are Latin-1 strings. */
final class WarmUpClient {
    static final String BRANCH = "refs/heads/main";

    private static final ObjectMapper JSON = new ObjectMapper();

    private final WarmUpConnection connection;
    private final String authorization;

    WarmUpClient(WarmUpConnection connection, String token) {
        this.connection = connection;
        authorization = "Basic " + Base64.getEncoder().encodeToString(("git:" + token).getBytes(ISO_8859_1));
    }

    JsonNode callApi(String path, Map<String, ?> body) throws IOException {
        return JSON.readTree(
                sendRequest("/api/v1/repositories" + path, "application/json", JSON.writeValueAsString(body)));
    }

    void listRefs(String repository) throws IOException {
        startCommand(repository, "git-upload-pack");
        callUploadPack(
                repository,
                "ls-refs",
                "peel",
                "symrefs",
                "unborn",
                "ref-prefix HEAD",
                "ref-prefix refs/heads/",
                "ref-prefix refs/tags/");
    }

    /** Returns the pack. {@code arguments} follow the want. */
    String fetchPack(String repository, String wantedId, String... arguments) throws IOException {
        listRefs(repository);
        String response = callUploadPack(
                repository,
                "fetch",
                Stream.concat(
                                Stream.of("thin-pack", "no-progress", "include-tag", "ofs-delta", "want " + wantedId),
                                Stream.of(arguments))
                        .toArray(String[]::new));
        StringBuilder pack = new StringBuilder();
        for (int offset = 0; offset < response.length(); ) {
            int end = offset + Math.max(4, Integer.parseInt(response, offset, offset + 4, 16));
            if (response.startsWith("\1", offset + 4)) {
                pack.append(response, offset + 5, end);
            }
            offset = end;
        }
        if (pack.isEmpty()) {
            throw new IOException("a fetch of the warm-up returned no pack: " + response);
        }
        return pack.toString();
    }

    void pushPack(String repository, String oldId, String newId, String pack) throws IOException {
        startCommand(repository, "git-receive-pack");
        String command =
                oldId + " " + newId + " " + BRANCH + "\0 report-status-v2 side-band-64k quiet object-format=sha1";
        String report = callService(repository, "git-receive-pack", encodeLines(command) + "0000" + pack);
        if (!report.contains("ok " + BRANCH)) {
            throw new IOException("a push of the warm-up was rejected: " + report);
        }
    }

    /** Each command has a new connection. Half of them start without credentials, as git does unless it is configured otherwise. */
    private void startCommand(String repository, String service) throws IOException {
        connection.disconnect();
        String path = "/" + repository + ".git/info/refs?service=" + service;
        if (ThreadLocalRandom.current().nextBoolean()) {
            var _ = connection.sendRequest(createRequest(path, ""));
        }
        sendRequest(path, "", "");
    }

    private String callUploadPack(String repository, String command, String... arguments) throws IOException {
        return callService(
                repository,
                "git-upload-pack",
                encodeLines("command=" + command, "agent=packtable", "object-format=sha1") + "0001"
                        + encodeLines(arguments) + "0000");
    }

    private String callService(String repository, String service, String body) throws IOException {
        return sendRequest("/" + repository + ".git/" + service, "application/x-" + service + "-request", body);
    }

    /** Throws unless the status is 2xx. */
    private String sendRequest(String path, String contentType, String body) throws IOException {
        FullHttpRequest request = createRequest(path, body);
        request.headers().set("Authorization", authorization);
        if (!body.isEmpty()) {
            request.headers().set("Content-Type", contentType).setInt("Content-Length", body.length());
        }
        WarmUpConnection.Response response = connection.sendRequest(request);
        if (!response.isSuccess()) {
            throw new IOException("the request for " + path + " failed: " + response.body());
        }
        return response.body();
    }

    /** Returns a GET if {@code body} is empty, and otherwise a POST. */
    private static FullHttpRequest createRequest(String path, String body) {
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                body.isEmpty() ? HttpMethod.GET : HttpMethod.POST,
                path,
                Unpooled.wrappedBuffer(body.getBytes(ISO_8859_1)));
        request.headers().set("Host", "localhost").set("Accept", "*/*").set("Git-Protocol", "version=2");
        return request;
    }

    private static String encodeLines(String... lines) {
        StringBuilder packets = new StringBuilder();
        for (String line : lines) {
            packets.append(HexFormat.of().toHexDigits((short) (line.length() + 5)))
                    .append(line)
                    .append('\n');
        }
        return packets.toString();
    }
}
