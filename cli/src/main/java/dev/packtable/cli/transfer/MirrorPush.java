package dev.packtable.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.Git;
import dev.packtable.cli.support.CommandException;
import dev.packtable.store.RepositoryName;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PacketLineIn;
import org.eclipse.jgit.transport.PacketLineOut;
import org.eclipse.jgit.transport.SideBandOutputStream;
import org.eclipse.jgit.util.IO;
import org.eclipse.jgit.util.RawParseUtils;

/**
 * Does what {@code git push --mirror} does, in time linear in the number of refs. Over HTTP, git compares each refspec
 * with each ref, which takes it 10 s for 4,000 refs. Here it only builds the pack.
 */
record MirrorPush(Git source, ApiClient api) {
    private static final String ZERO_ID = ObjectId.zeroId().name();

    /** The side band carries the keep-alives that stop a proxy from closing the connection during a long import. */
    private static final String CAPABILITIES = "\0report-status side-band-64k quiet";

    /** Changes the refs of {@code target} from {@code oldRefs} to {@code newRefs}. Both map names to object IDs. */
    void pushRefs(RepositoryName target, Map<String, String> oldRefs, Map<String, String> newRefs)
            throws IOException, InterruptedException {
        // Deletions go last, so that the pack can rely on what they reach, except those in the way of a new ref.
        Map<String, String> remainingRefs = new HashMap<>(oldRefs);
        TreeSet<String> newNames = new TreeSet<>(newRefs.keySet());
        remainingRefs.keySet().removeIf(name -> hasPathConflict(name, newNames));
        sendCommands(target, listCommands(oldRefs, remainingRefs), InputStream.nullInputStream());

        List<String> commands = listCommands(remainingRefs, newRefs);
        if (remainingRefs.entrySet().containsAll(newRefs.entrySet())) {
            sendCommands(target, commands, InputStream.nullInputStream());
            return;
        }
        try (InputStream pack = source.openPack(newRefs.values(), remainingRefs.values())) {
            sendCommands(target, commands, pack);
        }
    }

    private static boolean hasPathConflict(String name, TreeSet<String> otherNames) {
        for (int index = name.indexOf('/'); index >= 0; index = name.indexOf('/', index + 1)) {
            if (otherNames.contains(name.substring(0, index))) {
                return true;
            }
        }
        return !otherNames.subSet(name + "/", name + "/" + Character.MAX_VALUE).isEmpty();
    }

    private static List<String> listCommands(Map<String, String> oldRefs, Map<String, String> newRefs) {
        return Stream.concat(oldRefs.keySet().stream(), newRefs.keySet().stream())
                .filter(name -> !Objects.equals(oldRefs.get(name), newRefs.get(name)))
                .distinct()
                .sorted()
                .map(name ->
                        oldRefs.getOrDefault(name, ZERO_ID) + " " + newRefs.getOrDefault(name, ZERO_ID) + " " + name)
                .toList();
    }

    private void sendCommands(RepositoryName target, List<String> commands, InputStream pack)
            throws IOException, InterruptedException {
        if (commands.isEmpty()) {
            return;
        }
        ByteArrayOutputStream request = new ByteArrayOutputStream();
        PacketLineOut packets = new PacketLineOut(request);
        for (String command : commands) {
            packets.writePacket((request.size() == 0 ? command + CAPABILITIES : command).getBytes(ISO_8859_1));
        }
        packets.end();
        try (InputStream response = api.callReceivePack(
                target, new SequenceInputStream(new ByteArrayInputStream(request.toByteArray()), pack))) {
            PacketLineIn report = new PacketLineIn(new ByteArrayInputStream(readDataBand(response)));
            for (String line : report.readStrings()) {
                if (!line.equals("unpack ok") && !line.startsWith("ok ")) {
                    throw new CommandException("the push was rejected: " + line);
                }
            }
        }
    }

    /** JGit's side-band reader has no public constructor, and its packet reader decodes UTF-8. */
    private static byte[] readDataBand(InputStream response) throws IOException {
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        byte[] header = new byte[4];
        while (true) {
            IO.readFully(response, header, 0, header.length);
            int packetLength = RawParseUtils.parseHexInt16(header, 0);
            if (packetLength == 0) {
                return data.toByteArray();
            }
            int band = response.read();
            byte[] payload = response.readNBytes(packetLength - header.length - 1);
            if (band == SideBandOutputStream.CH_DATA) {
                data.writeBytes(payload);
            } else if (band != SideBandOutputStream.CH_PROGRESS) {
                throw new CommandException("the push failed: " + new String(payload, UTF_8).strip());
            }
        }
    }
}
