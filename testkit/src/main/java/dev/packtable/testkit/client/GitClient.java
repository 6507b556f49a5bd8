package dev.packtable.testkit.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.testkit.pack.ObjectFormat;
import dev.packtable.testkit.pack.ObjectId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.io.IOCallback;
import org.eclipse.jgit.transport.PacketLineOut;
import org.jspecify.annotations.Nullable;

/**
 * The connection of one git process to one repository: protocol v2 for reads and v0 for pushes, as in stock git. Not
 * thread-safe.
 *
 * <p>Every method throws {@link RefusedException} if the server declines, {@link WrongAnswerException} if its response
 * is malformed, and another {@link IOException} if the connection fails.
 */
public final class GitClient implements Closeable {
    private static final String AGENT = "git/packtable-bench";
    private static final String PUSH_CAPABILITIES =
            "report-status side-band-64k quiet object-format=" + ObjectFormat.NAME + " agent=" + AGENT;
    private static final Map<String, String> V2_HEADERS =
            Map.of("User-Agent", AGENT, "Accept-Encoding", "gzip", "Git-Protocol", "version=2");
    private static final Map<String, String> V0_HEADERS = Map.of("User-Agent", AGENT, "Accept-Encoding", "gzip");
    private static final ContentType UPLOAD_PACK_REQUEST = ContentType.create("application/x-git-upload-pack-request");
    private static final ContentType RECEIVE_PACK_REQUEST =
            ContentType.create("application/x-git-receive-pack-request");
    private static final int MAX_UNCOMPRESSED_REQUEST_BYTES = 1024;
    private static final int HEX_LENGTH = 2 * ObjectFormat.ID_LENGTH;

    private final HttpConnection connection;
    private final String path;
    private final @Nullable Predicate<HttpConnection> pool;
    private boolean hasCapabilities;
    private boolean isResponsePending;
    private long refsListedNanos;

    /** The advertised refs that have a prefix, and the number of other lines. */
    public record RefSelection(Map<String, ObjectId> refs, int omittedCount) {}

    /** Connects to the repository {@code owner/name}. */
    public GitClient(Endpoint endpoint, String repository) throws IOException {
        this(new HttpConnection(endpoint), repository, null);
    }

    /** On close, {@code pool} is offered the connection unless a request has failed, and returns whether it took it. */
    GitClient(HttpConnection connection, String repository, @Nullable Predicate<HttpConnection> pool) {
        this.connection = connection;
        this.pool = pool;
        path = "/" + repository + ".git";
    }

    /** Returns the {@link System#nanoTime} at which the last list of refs ended, or 0. */
    public long getRefsListedNanos() {
        return refsListedNanos;
    }

    /** Runs ls-refs. No prefix means all refs. */
    public Map<String, ObjectId> listRefs(String... prefixes) throws IOException {
        List<String> arguments = new ArrayList<>(List.of("peel", "symrefs"));
        Stream.of(prefixes).forEach(prefix -> arguments.add("ref-prefix " + prefix));
        return readRefs(sendCommand("ls-refs", arguments), "").refs();
    }

    /**
     * Fetches a pack, checks its trailer, and writes it to {@code copy} unless that is null.
     *
     * @param options more arguments of the fetch command, such as {@code deepen 1}
     */
    public ReceivedPack fetchPack(
            Collection<ObjectId> wants, List<ObjectId> haves, List<String> options, @Nullable WritableByteChannel copy)
            throws IOException {
        List<String> arguments = new ArrayList<>(List.of("thin-pack", "no-progress", "ofs-delta"));
        arguments.addAll(options);
        wants.forEach(want -> arguments.add("want " + want.name()));
        haves.forEach(have -> arguments.add("have " + have.name()));
        ReceivedPack pack = haves.isEmpty() ? null : sendFetch(arguments, copy);
        if (pack == null) {
            arguments.add("done");
            pack = sendFetch(arguments, copy);
        }
        if (pack == null) {
            throw new WrongAnswerException(path + ": the response to a fetch with 'done' has no packfile section");
        }
        return pack;
    }

    /** Reads the receive-pack advertisement, as stock git does before each push. */
    public Map<String, ObjectId> listRefsForPush() throws IOException {
        return listRefsForPush("").refs();
    }

    /** Reads the receive-pack advertisement, and parses only the refs whose names start with {@code prefix}. */
    public RefSelection listRefsForPush(String prefix) throws IOException {
        PacketReader reader = requestAdvertisement("git-receive-pack", V0_HEADERS);
        WrongAnswerException.checkEqual("service header", List.of("# service=git-receive-pack"), reader.readLines());
        return readRefs(reader, prefix);
    }

    /**
     * Pushes {@code pack}, which is empty if all updates are deletions.
     *
     * @return the server's reason for each rejected ref, by name; empty if the whole push was acknowledged
     */
    public Map<String, String> pushPack(List<RefUpdate> updates, byte[] pack) throws IOException {
        return sendPush(updates, PUSH_CAPABILITIES, pack.length, output -> output.write(pack));
    }

    public Map<String, String> pushPack(List<RefUpdate> updates, Path packFile) throws IOException {
        return sendPush(updates, PUSH_CAPABILITIES, Files.size(packFile), output -> Files.copy(packFile, output));
    }

    /** Like {@link #pushPack(List, byte[])}, but the server must apply all {@code updates} or none. */
    public Map<String, String> pushPackAtomically(List<RefUpdate> updates, byte[] pack) throws IOException {
        return sendPush(updates, "atomic " + PUSH_CAPABILITIES, pack.length, output -> output.write(pack));
    }

    @Override
    public void close() throws IOException {
        if (pool == null || isResponsePending || !pool.test(connection)) {
            connection.close();
        }
    }

    private Map<String, String> sendPush(
            List<RefUpdate> updates, String capabilities, long packBytes, IOCallback<OutputStream> packWriter)
            throws IOException {
        ByteArrayOutputStream commands = new ByteArrayOutputStream();
        PacketLineOut packets = new PacketLineOut(commands);
        String suffix = "\0 " + capabilities;
        for (RefUpdate update : updates) {
            packets.writeString(update.oldId().name() + " " + update.newId().name() + " " + update.name() + suffix);
            suffix = "";
        }
        packets.end();
        HttpEntity body = new EntityTemplate(commands.size() + packBytes, RECEIVE_PACK_REQUEST, null, output -> {
            commands.writeTo(output);
            packWriter.execute(output);
        });
        return readRejections(updates, sendRequest("POST", "/git-receive-pack", V0_HEADERS, body));
    }

    private Map<String, String> readRejections(List<RefUpdate> updates, PacketReader reader) throws IOException {
        ByteArrayOutputStream report = new ByteArrayOutputStream();
        WritableByteChannel reportChannel = Channels.newChannel(report);
        for (ByteBuffer data = reader.readSideBandData(); data != null; data = reader.readSideBandData()) {
            reportChannel.write(data);
        }
        finishResponse(reader);
        List<String> lines = new PacketReader(new ByteArrayInputStream(report.toByteArray())).readLines();
        WrongAnswerException.checkEqual("lines of the status report", 1 + updates.size(), lines.size());
        Map<String, String> rejections = new HashMap<>();
        for (String line : lines.subList(1, lines.size())) {
            if (!line.startsWith("ok ")) {
                String[] fields = line.split(" ", 3);
                rejections.put(fields[1], lines.getFirst().equals("unpack ok") ? fields[2] : lines.getFirst());
            }
        }
        return rejections;
    }

    private @Nullable ReceivedPack sendFetch(List<String> arguments, @Nullable WritableByteChannel copy)
            throws IOException {
        PacketReader reader = sendCommand("fetch", arguments);
        String line;
        do {
            line = reader.readLine();
        } while (line != null && !line.equals("packfile"));
        ReceivedPack pack = line == null ? null : ReceivedPack.drainPack(reader, copy);
        finishResponse(reader);
        return pack;
    }

    private PacketReader sendCommand(String command, List<String> arguments) throws IOException {
        if (!hasCapabilities) {
            PacketReader reader = requestAdvertisement("git-upload-pack", V2_HEADERS);
            List<String> lines = reader.readLines();
            // The service header is optional in protocol v2.
            List<String> capabilities = lines.contains("# service=git-upload-pack") ? reader.readLines() : lines;
            if (!capabilities.contains("version 2")) {
                throw new WrongAnswerException(path + ": the server does not advertise protocol version 2");
            }
            hasCapabilities = true;
        }
        ByteArrayOutputStream request = new ByteArrayOutputStream();
        PacketLineOut packets = new PacketLineOut(request);
        packets.writeString("command=" + command + "\n");
        packets.writeString("agent=" + AGENT);
        packets.writeString("object-format=" + ObjectFormat.NAME);
        packets.writeDelim();
        for (String argument : arguments) {
            packets.writeString(argument + "\n");
        }
        packets.end();
        return sendRequest("POST", "/git-upload-pack", V2_HEADERS, encodeRequest(request));
    }

    private static HttpEntity encodeRequest(ByteArrayOutputStream request) throws IOException {
        if (request.size() <= MAX_UNCOMPRESSED_REQUEST_BYTES) {
            return new ByteArrayEntity(request.toByteArray(), UPLOAD_PACK_REQUEST);
        }
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream gzip = new GZIPOutputStream(compressed)) {
            request.writeTo(gzip);
        }
        return new ByteArrayEntity(compressed.toByteArray(), UPLOAD_PACK_REQUEST, "gzip");
    }

    private PacketReader requestAdvertisement(String service, Map<String, String> headers) throws IOException {
        return sendRequest("GET", "/info/refs?service=" + service, headers, null);
    }

    private PacketReader sendRequest(
            String method, String suffix, Map<String, String> headers, @Nullable HttpEntity body) throws IOException {
        isResponsePending = true;
        return new PacketReader(connection.sendRequest(method, path + suffix, headers, body));
    }

    private void finishResponse(PacketReader reader) throws IOException {
        reader.readEnd();
        isResponsePending = false;
    }

    /** Reads {@code ID SP name}, which attributes follow in v2 and capabilities in v0. */
    private RefSelection readRefs(PacketReader reader, String prefix) throws IOException {
        Map<String, ObjectId> refs = new LinkedHashMap<>();
        byte[] prefixBytes = prefix.getBytes(UTF_8);
        int omittedCount = 0;
        for (String line; (line = reader.readLineIfMatching(HEX_LENGTH + 1, prefixBytes)) != null; ) {
            if (line.isEmpty()) {
                omittedCount++;
                continue;
            }
            int end = HEX_LENGTH + 1;
            while (end < line.length() && line.charAt(end) > ' ') {
                end++;
            }
            refs.put(line.substring(HEX_LENGTH + 1, end), ObjectId.fromString(line.substring(0, HEX_LENGTH)));
        }
        finishResponse(reader);
        refsListedNanos = System.nanoTime();
        refs.remove("capabilities^{}");
        return new RefSelection(refs, omittedCount);
    }
}
