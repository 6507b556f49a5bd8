package dev.packtable.frontend.smarthttp;

import static dev.packtable.frontend.access.ForgeClient.Method.GET;
import static dev.packtable.frontend.access.ForgeClient.Method.IDEMPOTENT_POST;
import static dev.packtable.frontend.access.ForgeClient.Method.NON_IDEMPOTENT_POST;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.access.Authenticator;
import dev.packtable.frontend.access.ForgeClient;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.LfsServer;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.admission.AdmissionController;
import dev.packtable.frontend.admission.AdmissionPermit;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.http.Exchange;
import dev.packtable.frontend.http.Route;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.RepositoryName;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Passes Git LFS's JSON calls to the forge's server. File content goes there directly, by the URLs in its answers. */
public record LfsRoutes(Authenticator authenticator, AdmissionController admission, LfsServer server) {
    /** The reservation that each call starts with covers an answer of this size. */
    private static final int SMALL_ANSWER_BYTES = 128 << 10;

    private static final String BATCH_PATH = "/objects/batch";
    private static final List<String> LOCK_QUERY_NAMES = List.of("path", "id", "cursor", "limit", "refspec");

    public List<Route> listRoutes() {
        return List.of(
                createRoute(IDEMPOTENT_POST, BATCH_PATH),
                createRoute(GET, "/locks"),
                createRoute(NON_IDEMPOTENT_POST, "/locks"),
                createRoute(IDEMPOTENT_POST, "/locks/verify"),
                createRoute(NON_IDEMPOTENT_POST, "/locks/{id}/unlock"));
    }

    private Route createRoute(ForgeClient.Method method, String path) {
        return new Route(
                method == GET ? HttpMethod.GET : HttpMethod.POST,
                "/{repository}.git/info/lfs" + path,
                "lfs",
                exchange -> serveCall(exchange, method, path));
    }

    private void serveCall(Exchange exchange, ForgeClient.Method method, String path) throws IOException {
        RepositoryName name = new RepositoryName(exchange.getPathParameter("repository"));
        boolean isPost = method != GET;
        // A cross-site form cannot send this type.
        if (isPost
                && !String.valueOf(exchange.getHeader(HttpHeaderNames.CONTENT_TYPE))
                        .startsWith(LfsServer.MEDIA_TYPE)) {
            throw new ProblemException(Problem.UNSUPPORTED_MEDIA_TYPE, "Content-Type must be " + LfsServer.MEDIA_TYPE);
        }
        exchange.getRequest().getUsage().setRepository(name.value());
        String subject = authenticator
                .authenticate(exchange.getHeader(HttpHeaderNames.AUTHORIZATION))
                .subject();
        try (AdmissionPermit permit = admission.createPermit(exchange.getRequest(), subject, name.value());
                MemoryPool.Reservation memory = admission.createQueryReservation()) {
            permit.admitNewCommand(Workload.SMALL);
            permit.acquireSlot(Workload.SMALL);
            ByteArrayOutputStream body = new ByteArrayOutputStream();
            boolean isRead = !isPost;
            if (isPost) {
                JsonNode json = Json.read(exchange.getRequestBody(), JsonNode.class);
                isRead = path.equals(BATCH_PATH)
                        && json.path("operation").asText().equals("download");
                Json.writeLine(body, json);
            }
            Grant grant = authenticator.authenticate(exchange.getHeader(HttpHeaderNames.AUTHORIZATION));
            LfsServer.Endpoint endpoint = server.authorize(grant, name, isRead ? Permission.READ : Permission.WRITE);
            // A slow LFS server must not take the slots of Git requests, so memory bounds the waiting calls.
            long callBytes = Json.MAX_DOCUMENT_BYTES + 4L * body.size();
            // Slow readers leave a quarter of the memory to API queries, and those of large answers another to LFS
            // calls.
            memory.awaitSize(callBytes, memory.getLimitBytes() / 4, Duration.ZERO);
            permit.releaseSlot();
            ForgeClient.Answer answer = server.forwardCall(
                    endpoint,
                    method,
                    formatTarget(exchange, path),
                    body.toByteArray(),
                    answerBytes -> memory.awaitSize(
                            callBytes + answerBytes - SMALL_ANSWER_BYTES, memory.getLimitBytes() / 2, Duration.ZERO));
            exchange.setStatus(answer.status());
            if (answer.retryAfter() != null) {
                exchange.setHeader(HttpHeaderNames.RETRY_AFTER, answer.retryAfter());
            }
            answer.body().writeTo(exchange.openResponse(LfsServer.MEDIA_TYPE));
            exchange.finish();
        }
    }

    private static String formatTarget(Exchange exchange, String path) {
        String lockId = path.contains("{id}") ? exchange.getPathParameter("id") : "";
        if (!lockId.matches("[\\w=-]*")) {
            throw new InvalidRequestException("a lock ID may have only letters, digits, '_', '=' and '-'");
        }
        QueryStringEncoder target = new QueryStringEncoder(path.replace("{id}", lockId), ISO_8859_1);
        for (String name : LOCK_QUERY_NAMES) {
            if (!exchange.getQueryParameter(name, "").isEmpty()) {
                target.addParam(name, exchange.getQueryParameter(name, ""));
            }
        }
        return target.toString();
    }
}
