package dev.packtable.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.RepositoryName;
import dev.packtable.testkit.pack.ObjectFormat;
import dev.packtable.testkit.pack.ObjectId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Speaks smart HTTP directly, to send what stock git would not. */
record WireClient(Frontend frontend, RepositoryName repository, Protocol protocol) {
    static final String UPLOAD_PACK = "git-upload-pack";
    static final String RECEIVE_PACK = "git-receive-pack";
    static final String FLUSH = "0000";

    /** A response without its progress messages. Errors on side band 3 are among {@code lines}. */
    record Response(int status, List<String> lines, byte[] pack) {
        /** Checks the pack's trailer, and returns its object count, or 0 if there is no pack. */
        int countObjects() {
            if (pack.length == 0) {
                return 0;
            }
            MessageDigest digest = ObjectFormat.createDigest();
            digest.update(pack, 0, pack.length - ObjectFormat.ID_LENGTH);
            assertThat(Arrays.copyOfRange(pack, pack.length - ObjectFormat.ID_LENGTH, pack.length))
                    .as("pack trailer")
                    .isEqualTo(digest.digest());
            return ByteBuffer.wrap(pack).getInt(8);
        }

        @Override
        public String toString() {
            return "HTTP " + status + " " + lines + " and " + countObjects() + " objects";
        }
    }

    Response fetch(String... arguments) throws IOException, InterruptedException {
        return readResponse(startFetch(arguments));
    }

    /** Returns when the response's headers have arrived. Until its body is read, the server gets backpressure. */
    HttpResponse<InputStream> startFetch(String... arguments) throws IOException, InterruptedException {
        return startPost(UPLOAD_PACK, encodeFetch(List.of(arguments)).getBytes(ISO_8859_1));
    }

    /** Encodes the arguments of a v2 fetch command, of which the first is a want, for this client's protocol. */
    private String encodeFetch(List<String> arguments) {
        if (protocol == Protocol.V2) {
            return encodeLine("command=fetch") + encodeLine("object-format=" + ObjectFormat.NAME) + "0001"
                    + encodeLines(arguments, ".*") + FLUSH;
        }
        String capabilities = arguments.stream()
                .filter(argument -> argument.matches("include-tag|thin-pack|deepen-relative"))
                .map(" "::concat)
                .collect(Collectors.joining());
        return encodeLine(arguments.getFirst() + " multi_ack_detailed side-band-64k" + capabilities)
                + encodeLines(arguments.subList(1, arguments.size()), "(want|shallow|deepen|deepen-not) .*")
                + FLUSH
                + encodeLines(arguments, "have .*")
                + (arguments.contains("done") ? encodeLine("done") : FLUSH);
    }

    Response createRef(String name, RawObject target, byte[] pack) throws IOException, InterruptedException {
        return post(RECEIVE_PACK, encodeRefCreations(Map.of(name, target), "report-status", pack));
    }

    static byte[] encodeRefCreations(Map<String, RawObject> targets, String capabilities, byte[] pack) {
        List<String> lines = new ArrayList<>();
        targets.forEach((name, target) -> lines.add(ObjectId.zeroId().name() + " " + target.getId() + " " + name));
        lines.set(0, lines.getFirst() + "\0" + capabilities);
        String commands = encodeLines(lines, "(?s).*") + FLUSH;
        return ByteBuffer.allocate(commands.length() + pack.length)
                .put(commands.getBytes(ISO_8859_1))
                .put(pack)
                .array();
    }

    Response post(String service, byte[] body) throws IOException, InterruptedException {
        return readResponse(startPost(service, body));
    }

    HttpResponse<InputStream> startPost(String service, byte[] body) throws IOException, InterruptedException {
        HttpRequest.Builder request = frontend.createRequest("/" + repository + ".git/" + service)
                .header("Content-Type", "application/x-" + service + "-request")
                .header("Git-Protocol", "version=" + protocol.getVersion())
                .POST(BodyPublishers.ofByteArray(body));
        return frontend.send(request, BodyHandlers.ofInputStream());
    }

    static Response readResponse(HttpResponse<InputStream> response) throws IOException {
        try (InputStream body = response.body()) {
            if (response.statusCode() != 200) {
                return new Response(
                        response.statusCode(), List.of(new String(body.readAllBytes(), UTF_8)), new byte[0]);
            }
            List<String> lines = new ArrayList<>();
            ByteArrayOutputStream pack = new ByteArrayOutputStream();
            for (byte[] header = body.readNBytes(4); header.length > 0; header = body.readNBytes(4)) {
                byte[] payload = body.readNBytes(Math.max(0, Integer.parseInt(new String(header, US_ASCII), 16) - 4));
                if (payload.length > 0 && payload[0] == 1) {
                    pack.write(payload, 1, payload.length - 1);
                } else if (payload.length > 0 && payload[0] != 2) {
                    lines.add(new String(payload, ISO_8859_1).trim());
                }
            }
            return new Response(200, lines, pack.toByteArray());
        }
    }

    static String encodeLine(String text) {
        return "%04x%s\n".formatted(text.length() + 5, text);
    }

    private static String encodeLines(List<String> lines, String regex) {
        return lines.stream()
                .filter(line -> line.matches(regex))
                .map(WireClient::encodeLine)
                .collect(Collectors.joining());
    }
}
