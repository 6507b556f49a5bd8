package dev.packtable.frontend.protocol;

import dev.packtable.frontend.access.PushAuthorizer;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.admission.AdmissionController;
import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.Heartbeats;
import java.util.concurrent.Semaphore;

/** Starts Git sessions, and holds what they share. Thread-safe. */
public final class GitProtocol {
    private final RepositoryAccess access;
    private final PushAuthorizer pushAuthorizer;
    private final AdmissionController admission;
    private final RefAdvertiser advertiser;
    private final Heartbeats heartbeats;

    /** One core streams about 8 Gbit/s, so half of the cores fill a server's network link. */
    private final Semaphore bulkCpuPermits =
            new Semaphore(Math.max(2, Runtime.getRuntime().availableProcessors() / 2), true);

    public GitProtocol(
            RepositoryAccess access,
            PushAuthorizer pushAuthorizer,
            AdmissionController admission,
            Heartbeats heartbeats,
            long advertisementCacheBytes) {
        this.access = access;
        this.pushAuthorizer = pushAuthorizer;
        this.admission = admission;
        this.heartbeats = heartbeats;
        this.advertiser = new RefAdvertiser(advertisementCacheBytes);
    }

    public GitSession openSession(ActiveRequest request, GitCall call, GitStreams streams) {
        return new GitSession(
                this,
                request,
                call,
                streams,
                admission.createPermit(request, call.repositoryName().value()));
    }

    Semaphore getBulkCpuPermits() {
        return bulkCpuPermits;
    }

    Heartbeats getHeartbeats() {
        return heartbeats;
    }

    RepositoryAccess getAccess() {
        return access;
    }

    PushAuthorizer getPushAuthorizer() {
        return pushAuthorizer;
    }

    RefAdvertiser getAdvertiser() {
        return advertiser;
    }
}
