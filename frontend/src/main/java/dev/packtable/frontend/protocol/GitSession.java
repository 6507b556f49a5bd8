package dev.packtable.frontend.protocol;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.VisibleRefs;
import dev.packtable.frontend.admission.AdmissionPermit;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.Heartbeats;
import dev.packtable.frontend.request.IoTask;
import dev.packtable.frontend.request.Problem;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RequestMemory;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One HTTP request or SSH command of a Git client. Not thread-safe. Closing it releases its admission slot. */
public final class GitSession implements AutoCloseable {

    private final GitProtocol protocol;
    private final ActiveRequest request;
    private final GitCall call;
    private final GitStreams streams;
    private final AdmissionPermit permit;
    private final PacketWriter writer;
    private Grant grant;

    /** The state whose refs a fetch last listed in this conversation, until it has received a pack. */
    private @Nullable Repository advertised;

    GitSession(
            GitProtocol protocol,
            ActiveRequest request,
            GitCall call,
            Grant grant,
            GitStreams streams,
            AdmissionPermit permit) {
        this.protocol = protocol;
        this.request = request;
        this.call = call;
        this.streams = streams;
        this.permit = permit;
        this.writer = new PacketWriter(streams.output());
        this.grant = grant;
    }

    /** Writes the server's first message: its capabilities, and in protocol v0 its refs. Does not flush. */
    public void writeAdvertisement() throws IOException {
        permit.admitNewCommand(call.service() == GitService.RECEIVE_PACK ? Workload.PUSH : Workload.SMALL);
        if (call.isVersion2()) {
            UploadPackV2.writeCapabilities(
                    writer, readObjectFormat(), findStaticPackUrls().isPresent());
        } else {
            Repository repository = openForListing();
            if (call.isStateless()) {
                writer.writeLine("# service=" + call.service().getProgramName());
                writer.writeFlushPacket();
            }
            writeRefs(
                    repository,
                    call.service() == GitService.UPLOAD_PACK
                            ? UploadPackV0.getRefFormat(call.isStateless())
                            : ReceivePack.REF_FORMAT);
        }
        permit.releaseSlot();
    }

    /** Serves what follows the advertisement: one round if the call is stateless, otherwise all. Does not flush the end. */
    public void serveCommands() throws IOException {
        if (call.service() == GitService.RECEIVE_PACK) {
            new ReceivePack(this, protocol.getPushAuthorizer()).serve();
        } else if (call.isVersion2()) {
            while (new UploadPackV2(this).serveCommand() && !call.isStateless()) {
                writer.flush();
                permit.close();
            }
        } else {
            new UploadPackV0(this).serve();
        }
    }

    /** Ends the conversation with an error that git prints. Does not flush. */
    public void writeError(Problem problem) throws IOException {
        writer.writeError(problem.detail());
    }

    @Override
    public void close() {
        permit.close();
    }

    /** Waits for a slot, and then reads the current grant and repository: a client can idle between commands. */
    Repository openRepository(Workload workload) {

        permit.acquireSlot(workload);
        grant = call.authorize();
        Repository repository = call.service() == GitService.RECEIVE_PACK
                ? protocol.getAccess().openAuthorized(grant, call.repositoryName(), Permission.WRITE)
                : protocol.getAccess().openReadable(grant, call.repositoryName());
        return repository;
    }

    /** Like {@link #openRepository}, for a list of its refs. */
    Repository openForListing() {
        if (call.service() == GitService.RECEIVE_PACK) {
            return openRepository(Workload.SMALL);
        }
        permit.acquireSlot(Workload.SMALL);
        grant = call.authorize();
        return protocol.getAccess().openListable(grant, call.repositoryName());
    }

    /** Returns SHA-1 for a missing repository, which the command that follows reports. An unreadable one must look the same. */
    private ObjectFormat readObjectFormat() {
        if (!grant.allows(Permission.READ, call.repositoryName())) {
            return openRepository(Workload.SMALL).getObjectFormat();
        }
        try {
            if (!permit.mayHaveRepositoryLimit()) {
                ObjectFormat hint = protocol.getAccess().getLikelyObjectFormat(call.repositoryName());
                if (hint == ObjectFormat.SHA_1 || !grant.isBound(call.repositoryName())) {
                    return hint;
                }
            }
            return openRepository(Workload.SMALL).getObjectFormat();
        } catch (RepositoryNotFoundException _) {
            return ObjectFormat.SHA_1;
        }
    }

    /** Like {@link #openRepository}, but returns the advertised state if a force push has since dropped one of {@code wants}. */
    Repository openForFetch(Collection<ObjectId> wants) {
        Repository current = openRepository(Workload.SMALL);
        return advertised != null
                        && advertised.getRefLogId().equals(current.getRefLogId())
                        && !advertised.getVersion().equals(current.getVersion())
                        && advertised.getSettings().equals(current.getSettings())
                        && !current.findReachable(wants).containsAll(wants)
                ? advertised
                : current;
    }

    /** Ends a fetch, so that a later one gets only what the refs reach by then. */
    void discardAdvertised() {
        advertised = null;
    }

    void writeRefs(Repository repository, RefFormat format) throws IOException {
        advertised = call.service() == GitService.UPLOAD_PACK ? repository : null;
        VisibleRefs refs = call.service() == GitService.RECEIVE_PACK
                ? VisibleRefs.forPush(repository, grant)
                : new VisibleRefs(repository, grant);
        protocol.getAdvertiser().writeRefs(refs, format, streams.output());
        writer.writeFlushPacket();
    }

    PacketReader createReader() {
        return new PacketReader(streams.input(), RequestMemory::reserveInputMemory);
    }

    /** Runs {@code sender} and flushes about once a second, if the client can receive progress. */
    Heartbeats.Heartbeat startHeartbeat(IoTask sender) {
        return protocol.getHeartbeats().start(() -> {
            if (streams.canSendProgress().getAsBoolean()) {
                sender.run();
                writer.flush();
            }
        });
    }

    /** Returns nothing if neither {@code pack_base_url} nor the request gives a base for them. */
    Optional<StaticPackUrls> findStaticPackUrls() {
        return protocol.findStaticPackUrls(call);
    }

    ActiveRequest getRequest() {
        return request;
    }

    Grant getGrant() {
        return grant;
    }

    GitCall getCall() {
        return call;
    }

    /** Returns the pack of a push. The store closes it between the upload and the work that needs a slot. */
    InputStream openPack() {
        return new FilterInputStream(streams.input()) {
            @Override
            public int available() throws IOException {
                if (in.available() == 0) {
                    streams.inputWaiter().run();
                }
                return in.available();
            }

            @Override
            public void close() {
                permit.restoreSlot(Workload.PUSH);
            }
        };
    }

    AdmissionPermit getPermit() {
        return permit;
    }

    PacketWriter getWriter() {
        return writer;
    }
}
