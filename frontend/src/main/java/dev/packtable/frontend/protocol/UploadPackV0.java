package dev.packtable.frontend.protocol;

import dev.packtable.store.FetchRequest;
import dev.packtable.store.ObjectId;
import dev.packtable.store.Repository;
import dev.packtable.store.ShallowUpdate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One fetch in protocol v0, or one round of it on a stateless transport. See gitprotocol-pack(5). */
final class UploadPackV0 {
    private static final String CAPABILITIES =
            "multi_ack multi_ack_detailed thin-pack side-band side-band-64k ofs-delta"
                    + " shallow deepen-since deepen-not deepen-relative no-progress include-tag filter"
                    + " allow-tip-sha1-in-want allow-reachable-sha1-in-want";

    private final GitSession session;
    private final PacketReader reader;
    private final PacketWriter writer;
    private final ClientFormat clientFormat = new ClientFormat();
    private final FetchArguments arguments;
    private final LinkedHashSet<ObjectId> commonIds = new LinkedHashSet<>();

    /** Any branch of the client can hold history below the boundary, so negotiation then continues to its last have. */
    private boolean isUnshallowing;

    UploadPackV0(GitSession session) {
        this.session = session;
        this.reader = session.createReader();
        this.writer = session.getWriter();
        this.arguments = new FetchArguments(session::getGrant, clientFormat);
    }

    static RefFormat getRefFormat(boolean isStateless) {
        return new RefFormat.Version0(GitService.UPLOAD_PACK, isStateless ? "no-done " + CAPABILITIES : CAPABILITIES);
    }

    void serve() throws IOException {
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
            arguments.parseLine(line);
        }
        if (arguments.getWants().isEmpty()) {
            return;
        }
        reader.requireFlush();
        session.getRequest().setKind("negotiate");
        Repository repository = session.openForFetch(arguments.getWants());
        clientFormat.checkAgainst(repository);
        if (arguments.isDeepening()) {
            ShallowUpdate update = repository.computeShallowUpdate(arguments.createRequest(repository, List.of()));
            isUnshallowing = !update.unshallowIds().isEmpty();
            PackSender.writeShallowUpdate(writer, update);
            writer.writeFlushPacket();
        }
        if (negotiate(repository)) {
            FetchRequest request = arguments.createRequest(repository, commonIds);
            new PackSender(session, arguments, repository, request, this::writeFinalAcknowledgment).sendPack();
        }
    }

    /** Returns whether a pack is due, as opposed to another request. */
    private boolean negotiate(Repository repository) throws IOException {
        if (session.getCall().isStateless()) {
            return negotiateRound(repository);
        }
        do {
            writer.flush();
            if (negotiateRound(repository)) {
                return true;
            }
        } while (reader.getTerminator() != PacketReader.Terminator.END_OF_INPUT);
        return false;
    }

    private boolean negotiateRound(Repository repository) throws IOException {
        List<ObjectId> haves = new ArrayList<>();
        String line = reader.readLine();
        for (; line != null && line.startsWith("have "); line = reader.readLine()) {
            haves.add(clientFormat.parseId(ProtocolLines.getArgument(line)));
        }
        if (line != null && !line.equals("done")) {
            throw ProtocolLines.createSyntaxError("expected have or done, not", line);
        }
        acknowledgeHaves(repository, haves);
        if (line != null) {
            return true;
        }
        // A stateless client's first request for a shallow fetch asks only for the boundary.
        if (haves.isEmpty() && reader.getTerminator() == PacketReader.Terminator.END_OF_INPUT) {
            return false;
        }
        reader.requireFlush();
        return endRound(repository);
    }

    private void acknowledgeHaves(Repository repository, List<ObjectId> haves) throws IOException {
        Set<ObjectId> reachableIds = haves.isEmpty() ? Set.of() : repository.findCommon(haves);
        for (ObjectId id : haves) {
            if (!reachableIds.contains(id) || !commonIds.add(id)) {
                continue;
            }
            if (isMultiAck()) {
                writer.writeLine("ACK " + id.name() + (isDetailed() ? " common" : " continue"));
            } else if (commonIds.size() == 1) {
                writer.writeLine("ACK " + id.name());
            }
        }
    }

    private boolean endRound(Repository repository) throws IOException {
        boolean isReady = isDetailed()
                && !isUnshallowing
                && !commonIds.isEmpty()
                && repository.hasCommonBase(arguments.getWants(), commonIds);
        if (isReady) {
            writer.writeLine("ACK " + commonIds.getLast().name() + " ready");
        }
        if (commonIds.isEmpty() || isMultiAck()) {
            writer.writeLine("NAK");
        }
        return isReady && arguments.getFlags().contains("no-done");
    }

    private void writeFinalAcknowledgment() throws IOException {
        if (commonIds.isEmpty()) {
            writer.writeLine("NAK");
        } else if (isMultiAck()) {
            writer.writeLine("ACK " + commonIds.getLast().name());
        }
        writer.startSideBand(arguments.getFlags());
    }

    private boolean isDetailed() {
        return arguments.getFlags().contains("multi_ack_detailed");
    }

    private boolean isMultiAck() {
        return isDetailed() || arguments.getFlags().contains("multi_ack");
    }
}
