package dev.packtable.frontend.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.frontend.access.PushAuthorizer;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.request.LatestProgress;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RefResult;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.RequestMemory;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * One push. See gitprotocol-pack(5). A ref is reported as rejected only if it is known to be unchanged; any other
 * failure propagates, and ends the conversation without a report.
 */
final class ReceivePack {
    static final RefFormat REF_FORMAT = new RefFormat.Version0(
            GitService.RECEIVE_PACK,
            "report-status report-status-v2 delete-refs side-band-64k quiet atomic ofs-delta push-options");

    private final GitSession session;
    private final PushAuthorizer authorizer;
    private final PacketWriter writer;
    private final PushArguments arguments = new PushArguments();
    private final List<String> warnings = new CopyOnWriteArrayList<>();
    private String unpackStatus = "ok";
    private boolean hasShownProgress;

    ReceivePack(GitSession session, PushAuthorizer authorizer) {
        this.authorizer = authorizer;
        this.session = session;
        this.writer = session.getWriter();
    }

    void serve() throws IOException {
        try {
            arguments.parse(session.createReader(), RequestMemory::reserveInputMemory);
        } finally {
            // A client that asked for a side band expects even a syntax error on it.
            writer.startSideBand(arguments.getCapabilities());
        }
        // No commands: the client is up to date, or is probing its credentials before a large push.
        if (arguments.getCommands().isEmpty()) {
            return;
        }
        session.getRequest().setKind("push");
        List<RefResult> results = pushOrRefuse();
        session.getPermit().releaseSlot();
        if (hasShownProgress) {
            writer.writeProgress("Processing the push: done.\n");
        }
        for (String warning : warnings) {
            writer.writeProgress("warning: " + warning + "\n");
        }
        if (isReportRequested()) {
            writeReport(results);
        }
        writer.endSideBand();
    }

    private List<RefResult> pushOrRefuse() throws IOException {
        try {
            return push();
        } catch (InvalidRequestException | RepositoryNotFoundException | UnavailableException e) {
            if (!isReportRequested() || RequestCancellation.hasCommitted()) {
                throw e;
            }
            String reason = session.getRequest().recordFailure(e).detail();
            if (e instanceof InvalidRequestException) {
                unpackStatus = reason;
                reason = "unpacker error";
            }
            return Collections.nCopies(arguments.getCommands().size(), new RefResult.Rejected(reason));
        }
    }

    private List<RefResult> push() throws IOException {
        LatestProgress progress = new LatestProgress("Processing the push");
        try (var _ = session.startHeartbeat(() -> writeProgress(progress.getReport()))) {
            Repository repository = session.openRepository(Workload.PUSH);
            arguments.getClientFormat().checkAgainst(repository);
            boolean isAtomic = arguments.getCapabilities().contains("atomic");
            InputStream pack = arguments.hasPack() ? session.openPack() : null;
            PushRequest request = authorizer.createRequest(
                    repository,
                    session.getGrant(),
                    session.getCall().grantReader(),
                    new PushAuthorizer.Proposal(arguments.getCommands(), isAtomic, arguments.getOptions()));
            return repository.push(request, pack, new PushListener(progress, warnings));
        }
    }

    private void writeProgress(LatestProgress.Report report) throws IOException {
        hasShownProgress = !arguments.getCapabilities().contains("quiet");
        String total = report.totalCount() > 0 ? "/" + report.totalCount() : "";
        String counts = report.completedCount() > 0 ? ": " + report.completedCount() + total : "...";
        writer.writeProgress(hasShownProgress ? report.phase() + counts + "\r" : "");
    }

    private boolean isReportRequested() {
        return arguments.getCapabilities().contains("report-status")
                || arguments.getCapabilities().contains("report-status-v2");
    }

    private void writeReport(List<RefResult> results) throws IOException {
        writeReportLine("unpack " + ProtocolLines.sanitizeMessage(unpackStatus, PacketWriter.MAX_MESSAGE_LENGTH));
        for (int i = 0; i < results.size(); i++) {
            String name = arguments.getCommands().get(i).name();
            writeReportLine(
                    switch (results.get(i)) {
                        case RefResult.Updated _ -> "ok " + name;
                        case RefResult.Rejected(String reason) ->
                            "ng " + name + " " + ProtocolLines.sanitizeMessage(reason, PacketWriter.MAX_MESSAGE_LENGTH);
                    });
        }
        writer.getDataStream().write("0000".getBytes(ISO_8859_1));
    }

    private void writeReportLine(String line) throws IOException {
        writer.getDataStream().write(PacketWriter.encodePacket(line + "\n"));
    }

    private record PushListener(ProgressListener progress, List<String> warnings) implements ProgressListener {
        @Override
        public void onProgress(String phase, long completedCount, long totalCount) {
            progress.onProgress(phase, completedCount, totalCount);
        }

        @Override
        public void onWarning(String message) {
            warnings.add(message);
        }
    }
}
