package dev.packtable.frontend.protocol;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.PackUrlSigner;
import dev.packtable.frontend.access.PushAuthorizer;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.admission.AdmissionController;
import dev.packtable.frontend.admission.AdmissionPermit;
import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.Heartbeats;
import dev.packtable.store.RepositoryName;
import java.net.URI;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Starts Git sessions, and holds what they share. Thread-safe. */
public final class GitProtocol {
    private final RepositoryAccess access;
    private final PushAuthorizer pushAuthorizer;
    private final AdmissionController admission;
    private final RefAdvertiser advertiser;
    private final Heartbeats heartbeats;
    private final PackUrlSigner packUrlSigner;
    private final @Nullable String packBaseUrl;

    public GitProtocol(
            RepositoryAccess access,
            PushAuthorizer pushAuthorizer,
            AdmissionController admission,
            Heartbeats heartbeats,
            long advertisementCacheBytes,
            PackUrlSigner packUrlSigner,
            @Nullable URI packBaseUrl) {
        this.packUrlSigner = packUrlSigner;
        this.packBaseUrl =
                packBaseUrl == null ? null : packBaseUrl.toASCIIString().replaceFirst("/+$", "");
        this.access = access;
        this.pushAuthorizer = pushAuthorizer;
        this.admission = admission;
        this.heartbeats = heartbeats;
        this.advertiser = new RefAdvertiser(advertisementCacheBytes);
    }

    public GitSession openSession(ActiveRequest request, GitCall call, GitStreams streams) {
        Grant grant = call.authorize();
        return new GitSession(this, request, call, grant, streams, createPermit(request, grant, call.repositoryName()));
    }

    public AdmissionPermit createPermit(ActiveRequest request, Grant grant, RepositoryName name) {
        return admission.createPermit(request, grant.subject(), name.value());
    }

    Optional<StaticPackUrls> findStaticPackUrls(GitCall call) {
        return Optional.ofNullable(packBaseUrl)
                .or(call.originReader())
                .map(baseUrl -> new StaticPackUrls(baseUrl, packUrlSigner));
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
