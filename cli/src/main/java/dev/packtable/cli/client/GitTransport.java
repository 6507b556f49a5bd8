package dev.packtable.cli.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.transport.PacketLineOut;
import org.eclipse.jgit.transport.SideBandOutputStream;
import org.eclipse.jgit.util.RawParseUtils;

/**
 * Git's wire protocol for one repository, without a git process. In a ref name, each {@code char} is one byte. JGit's
 * packet reader is not used because it decodes UTF-8.
 */
public record GitTransport(ApiClient api, RepositoryName name, ObjectFormat format) {
    /** The side band carries the keep-alives that stop a proxy from closing the connection during a long import. */
    private static final String PUSH_CAPABILITIES =
            "\0report-status side-band-64k quiet atomic push-options object-format=";

    private static final String IMPORT_OPTION = "packtable.import";
    private static final int LENGTH_BYTES = 4;

    /** {@code repository} is the API's description. */
    public GitTransport(ApiClient api, JsonNode repository) {
        this(api, ApiClient.getName(repository), ApiClient.getObjectFormat(repository));
    }

    /** Returns the object ID of each ref, by name, as of one instant. */
    public Map<String, String> listRefs() throws IOException, InterruptedException {
        try (InputStream response = sendCommand("ls-refs", List.of("ref-prefix " + Constants.R_REFS))) {
            return readLines(response).stream()
                    .map(line -> line.split(" ", 2))
                    .collect(Collectors.toMap(fields -> fields[1], fields -> fields[0]));
        }
    }

    /** Returns whether the repository's refs reach all of {@code ids}. */
    public boolean reachesAll(Collection<String> ids) throws IOException, InterruptedException {
        List<String> arguments = Stream.concat(Stream.of("wait-for-done"), formatLines("have ", ids))
                .toList();
        try (InputStream response = sendCommand("fetch", arguments)) {
            return formatLines("ACK ", ids).allMatch(Set.copyOf(readLines(response))::contains);
        }
    }

    /** Writes a thin pack of what {@code wants} reach and {@code haves} do not. */
    public void fetchPack(Collection<String> wants, Collection<String> haves, OutputStream output)
            throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(List.of("thin-pack", "ofs-delta", "no-progress"));
        Stream.concat(formatLines("want ", wants), formatLines("have ", haves)).forEach(arguments::add);
        arguments.add("done");
        try (InputStream response = sendCommand("fetch", arguments)) {
            // After "done", the only section is the pack. This is its header line.
            readPacket(response);
            readSideBand(response, output, OutputStream.nullOutputStream());
        }
    }

    /**
     * Applies {@code commands} atomically, as an import: they are forced, and {@code pack} may have old fsck defects.
     * Returns the server's warnings about those.
     */
    public List<String> pushImport(List<String> commands, InputStream pack) throws IOException, InterruptedException {
        ByteArrayOutputStream request = new ByteArrayOutputStream();
        PacketLineOut packets = new PacketLineOut(request);
        for (String command : commands) {
            packets.writePacket((request.size() == 0 ? command + PUSH_CAPABILITIES + format.getName() : command)
                    .getBytes(ISO_8859_1));
        }
        packets.end();
        packets.writeString(IMPORT_OPTION);
        packets.end();
        InputStream body = new SequenceInputStream(new ByteArrayInputStream(request.toByteArray()), pack);
        ByteArrayOutputStream report = new ByteArrayOutputStream();
        ByteArrayOutputStream messages = new ByteArrayOutputStream();
        try (InputStream response =
                api.callGitService(name, "git-receive-pack", BodyPublishers.ofInputStream(() -> body))) {
            readSideBand(response, report, messages);
        }
        List<String> rejections = readLines(new ByteArrayInputStream(report.toByteArray())).stream()
                .filter(line -> !line.equals("unpack ok") && !line.startsWith("ok "))
                .toList();
        if (!rejections.isEmpty()) {
            String cause = rejections.stream()
                    .filter(line -> !line.endsWith("atomic push failure"))
                    .findFirst()
                    .orElse(rejections.getFirst());
            throw RequestException.fromGitError("the push was rejected: " + Latin1Strings.toText(cause));
        }
        return messages.toString(UTF_8)
                .lines()
                .filter(line -> line.startsWith("warning: "))
                .toList();
    }

    private static Stream<String> formatLines(String prefix, Collection<String> ids) {
        return ids.stream().distinct().map(prefix::concat);
    }

    private InputStream sendCommand(String command, List<String> arguments) throws IOException, InterruptedException {
        ByteArrayOutputStream request = new ByteArrayOutputStream();
        PacketLineOut packets = new PacketLineOut(request);
        packets.writeString("command=" + command + "\n");
        packets.writeString("object-format=" + format.getName() + "\n");
        packets.writeDelim();
        for (String argument : arguments) {
            packets.writeString(argument + "\n");
        }
        packets.end();
        return api.callGitService(name, "git-upload-pack", BodyPublishers.ofByteArray(request.toByteArray()));
    }

    private static List<String> readLines(InputStream input) throws IOException {
        List<String> lines = new ArrayList<>();
        for (byte[] packet = readPacket(input); packet.length > 0; packet = readPacket(input)) {
            int length = packet[packet.length - 1] == '\n' ? packet.length - 1 : packet.length;
            lines.add(new String(packet, 0, length, ISO_8859_1));
        }
        return lines;
    }

    private static void readSideBand(InputStream input, OutputStream data, OutputStream messages) throws IOException {
        for (byte[] packet = readPacket(input); packet.length > 0; packet = readPacket(input)) {
            switch (packet[0]) {
                case SideBandOutputStream.CH_DATA -> data.write(packet, 1, packet.length - 1);
                case SideBandOutputStream.CH_PROGRESS -> messages.write(packet, 1, packet.length - 1);
                default -> throw RequestException.fromGitError(new String(packet, 1, packet.length - 1, UTF_8));
            }
        }
    }

    /** Returns no bytes for the flush packet that ends a response. */
    private static byte[] readPacket(InputStream input) throws IOException {
        int length = RawParseUtils.parseHexInt16(IOUtils.toByteArray(input, LENGTH_BYTES), 0);
        if (length == 0) {
            // The connection is reused only if the body is read to its end.
            IOUtils.consume(input);
            return new byte[0];
        }
        byte[] packet = IOUtils.toByteArray(input, length - LENGTH_BYTES);
        int messageIndex = RawParseUtils.match(packet, 0, Constants.encodeASCII("ERR "));
        if (messageIndex >= 0) {
            throw RequestException.fromGitError(new String(packet, messageIndex, packet.length - messageIndex, UTF_8));
        }
        return packet;
    }
}
