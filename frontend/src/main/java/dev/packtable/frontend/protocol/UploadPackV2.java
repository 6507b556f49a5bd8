package dev.packtable.frontend.protocol;

import dev.packtable.store.FetchRequest;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.Repository;
import dev.packtable.store.ShallowUpdate;
import dev.packtable.store.StaticPack;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** One command of protocol v2. See gitprotocol-v2(5). */
final class UploadPackV2 {
    private static final String FETCH_CAPABILITY = "fetch=shallow wait-for-done filter";
    private static final List<String> CAPABILITIES =
            List.of("version 2", "agent=packtable", "ls-refs=unborn", FETCH_CAPABILITY, "server-option");
    private static final String COMMAND_PREFIX = "command=";

    private final GitSession session;
    private final PacketReader reader;
    private final PacketWriter writer;
    private final ClientFormat clientFormat = new ClientFormat();
    private final FetchArguments arguments;
    private final List<ObjectId> haves = new ArrayList<>();

    UploadPackV2(GitSession session) {
        this.session = session;
        this.reader = session.createReader();
        this.writer = session.getWriter();
        this.arguments = new FetchArguments(session::getGrant, clientFormat);
    }

    static void writeCapabilities(PacketWriter writer, ObjectFormat format, boolean hasStaticPacks) throws IOException {
        for (String capability : CAPABILITIES) {
            writer.writeLine(
                    hasStaticPacks && capability.equals(FETCH_CAPABILITY) ? capability + " packfile-uris" : capability);
        }
        writer.writeLine(ClientFormat.formatCapability(format));
        writer.writeFlushPacket();
    }

    /** Returns false if the client ended the conversation instead of sending a command. */
    boolean serveCommand() throws IOException {
        String line = reader.readLine();
        if (line == null && reader.getTerminator() != PacketReader.Terminator.DELIMITER) {
            return false;
        }
        String command = "";
        for (; line != null; line = reader.readLine()) {

            if (line.startsWith(COMMAND_PREFIX)) {
                command = line.substring(COMMAND_PREFIX.length());
            } else {
                arguments.parseCapability(line);
            }
        }
        switch (command) {
            case "ls-refs" -> serveLsRefs();
            case "fetch" -> serveFetch();
            default -> throw ProtocolLines.createSyntaxError("unknown command", command);
        }
        return true;
    }

    private void serveLsRefs() throws IOException {
        session.getRequest().setKind("ls_refs");
        RefFormat format = RefFormat.Version2.parse(reader);
        Repository repository = session.openForListing();
        clientFormat.checkAdvertised(session.getCall().repositoryName(), repository);
        session.writeRefs(repository, format);
    }

    private void serveFetch() throws IOException {
        session.getRequest().setKind("negotiate");
        reader.readArguments(this::parseFetchArgument);
        boolean isDone = arguments.getFlags().contains("done");
        boolean isWaitingForDone = !isDone && arguments.getFlags().contains("wait-for-done");
        if (arguments.getWants().isEmpty() && !isWaitingForDone) {
            return;
        }
        Repository repository = session.openForFetch(arguments.getWants());
        clientFormat.checkAgainst(repository);
        boolean isNegotiating = isWaitingForDone || (!isDone && !haves.isEmpty());
        if (!isNegotiating || acknowledgeHaves(repository, isWaitingForDone)) {
            session.discardAdvertised();
            sendPack(repository);
        }
    }

    private void parseFetchArgument(String line) {
        if (line.startsWith("have ")) {
            haves.add(clientFormat.parseId(ProtocolLines.getArgument(line)));
        } else {
            arguments.parseLine(line);
        }
    }

    /** Returns whether the pack follows in this response. */
    private boolean acknowledgeHaves(Repository repository, boolean isWaitingForDone) throws IOException {
        // With wait-for-done, the acknowledgments can be the result of the request, so none may be missing.
        haves.retainAll(isWaitingForDone ? repository.findReachable(haves) : repository.findCommon(haves));
        boolean isReady =
                !isWaitingForDone && !haves.isEmpty() && repository.hasCommonBase(arguments.getWants(), haves);
        List<ObjectId> acknowledgedIds = haves;
        if (isReady) {
            // An acknowledgment only guides the next round, and none follows.
            acknowledgedIds = haves.subList(0, 1);
        } else if (!isWaitingForDone) {
            // With wait-for-done, "packtable import" asks which of its tips the repository reaches.
            acknowledgedIds = repository.omitImpliedHaves(haves);
        }
        writer.writeLine("acknowledgments");
        if (haves.isEmpty()) {
            writer.writeLine("NAK");
        }
        for (ObjectId id : acknowledgedIds) {
            writer.writeLine("ACK " + id.name());
        }
        if (isReady) {
            writer.writeLine("ready");
            writer.writeDelimiterPacket();
        } else {
            writer.writeFlushPacket();
        }
        return isReady;
    }

    private void sendPack(Repository repository) throws IOException {
        FetchRequest request = arguments.createRequest(repository, haves);
        Optional<StaticPackUrls> urls = arguments.getUriProtocols().isEmpty()
                ? Optional.empty()
                : session.findStaticPackUrls().filter(found -> found.hasScheme(arguments.getUriProtocols()));
        Optional<StaticPack.Offer> offer = urls.flatMap(_ -> repository.offerStaticPack(request));
        PackSender sender = new PackSender(session, arguments, repository, request, () -> {
            if (offer.isPresent()) {
                StaticPack pack = offer.get().pack();
                writer.writeLine("packfile-uris");
                writer.writeLine(pack.getHash().name() + " "
                        + urls.orElseThrow().formatUrl(repository, pack, session.getGrant()));
                writer.writeDelimiterPacket();
            }
            writer.writeLine("packfile");
            writer.startSideBand(Set.of("side-band-64k"));
        });
        offer.ifPresent(found -> sender.setPlanner(found.remainderPlanner()));
        if (arguments.isDeepening() || arguments.isClientShallow()) {
            ShallowUpdate update = sender.computeShallowUpdate();
            writer.writeLine("shallow-info");
            PackSender.writeShallowUpdate(writer, update);
            writer.writeDelimiterPacket();
        }
        sender.sendPack();
    }
}
