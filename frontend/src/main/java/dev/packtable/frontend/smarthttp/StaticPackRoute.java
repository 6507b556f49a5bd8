package dev.packtable.frontend.smarthttp;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.PackUrlSigner;
import dev.packtable.frontend.admission.AdmissionController;
import dev.packtable.frontend.admission.AdmissionPermit;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.http.ByteRange;
import dev.packtable.frontend.http.Exchange;
import dev.packtable.frontend.http.Route;
import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.frontend.request.ResponseStream;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.StaticPack;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;

/** Serves static packs. Thread-safe. Only a signature opens that of a private repository, and credentials are ignored. */
public record StaticPackRoute(RepositoryStore store, AdmissionController admission, PackUrlSigner signer) {
    private static final String PUBLIC_CACHE_CONTROL = "public, max-age=300, must-revalidate";
    private static final String SIGNED_CACHE_CONTROL = "private, no-store";

    public Route createRoute() {
        return new Route(HttpMethod.GET, "/{repository}.git/packs/{pack}.pack", "static_pack", this::servePack);
    }

    private void servePack(Exchange exchange) throws IOException {
        exchange.usePlainTextErrors();
        RepositoryName name = new RepositoryName(exchange.getPathParameter("repository"));
        String packName = exchange.getPathParameter("pack");
        exchange.getRequest().getUsage().setRepository(name.value());
        Optional<PackUrlSigner.Reader> reader = signer.verifyQuery(exchange, name, packName);
        String subject = reader.map(PackUrlSigner.Reader::subject).orElse(Grant.ANONYMOUS.subject());
        try (AdmissionPermit permit = admission.createPermit(exchange.getRequest(), subject, name.value())) {
            permit.acquireSlot(Workload.SMALL);
            exchange.setHeader(
                    HttpHeaderNames.CACHE_CONTROL, reader.isPresent() ? SIGNED_CACHE_CONTROL : PUBLIC_CACHE_CONTROL);
            sendPack(
                    exchange,
                    permit,
                    () -> findRepository(name, reader)
                            .flatMap(repository -> repository.findStaticPack(packName))
                            .orElseThrow(StaticPackRoute::createNotFoundError));
            exchange.finish();
        }
    }

    private Optional<Repository> findRepository(RepositoryName name, Optional<PackUrlSigner.Reader> reader) {
        try {
            Repository repository = store.open(name);
            if (reader.isPresent()
                    ? reader.get().repositoryId().equals(repository.getId())
                    : repository.getSettings().isPublic()) {
                ActiveRequest.recordRepository(repository);
                return Optional.of(repository);
            }
        } catch (RepositoryNotFoundException _) {
            // Answered exactly like a private repository.
        }
        return Optional.empty();
    }

    /** {@code packOpener} checks the access. It runs again after a wait, so that a cache gets no older decision. */
    private static void sendPack(Exchange exchange, AdmissionPermit permit, Supplier<StaticPack> packOpener)
            throws IOException {
        StaticPack pack = packOpener.get();
        String tag = "\"" + pack.getHash().name() + "\"";
        exchange.setHeader(HttpHeaderNames.ETAG, tag);
        exchange.setHeader(HttpHeaderNames.ACCEPT_RANGES, "bytes");
        if (exchange.trySetNotModified(tag)) {
            return;
        }
        ByteRange range = ByteRange.parse(exchange, tag, pack.getSizeBytes());
        boolean hasBody = !exchange.getMethod().equals(HttpMethod.HEAD);
        long heapBytes = pack.estimateHeapBytes(range.getSize());
        if (hasBody
                && !(permit.tryAcquireSlot(Workload.LARGE) && permit.tryReservePackMemory(Workload.LARGE, heapBytes))) {
            permit.acquireSlot(Workload.LARGE);
            permit.reservePackMemory(Workload.LARGE, heapBytes);
            pack = packOpener.get();
        }
        range.setHeaders(exchange);
        ResponseStream output = exchange.openResponse("application/x-git-packed-objects");
        if (hasBody) {
            writeRange(permit, pack, range, output);
        } else {
            // This sends the headers, whose Content-Length would otherwise be that of the empty body.
            output.reserve(1);
            output.flush();
        }
    }

    private static void writeRange(AdmissionPermit permit, StaticPack pack, ByteRange range, ResponseStream output)
            throws IOException {
        try {
            permit.runWithCpuPermit(
                    () -> pack.writeRange(permit.trackProgress(output, range.getSize()), range.start(), range.end()));
        } catch (StaleSnapshotException _) {
            throw createNotFoundError();
        }
    }

    private static ProblemException createNotFoundError() {
        return new ProblemException(Problem.NOT_FOUND, "no such static pack; clone again");
    }
}
