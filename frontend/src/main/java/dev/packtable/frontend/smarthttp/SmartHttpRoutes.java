package dev.packtable.frontend.smarthttp;

import dev.packtable.frontend.access.Authenticator;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.affinity.RequestForwarder;
import dev.packtable.frontend.http.Exchange;
import dev.packtable.frontend.http.RequestBody;
import dev.packtable.frontend.http.Route;
import dev.packtable.frontend.protocol.GitCall;
import dev.packtable.frontend.protocol.GitProtocol;
import dev.packtable.frontend.protocol.GitService;
import dev.packtable.frontend.protocol.GitSession;
import dev.packtable.frontend.protocol.GitStreams;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.frontend.request.ResponseStream;
import dev.packtable.store.RepositoryName;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** The three endpoints under {@code /OWNER/NAME}, with or without {@code .git}. Thread-safe. */
public final class SmartHttpRoutes {
    private static final String BASE_PATH = "/{repository}/";

    /** git reads the refusal of a push only after it has sent the whole pack. */
    private static final Duration MAX_SKIP_TIME = Duration.ofMinutes(2);

    /** Before a large request, git tests its credentials with a lone flush packet. */
    private static final String PROBE_CONTENT_LENGTH = "4";

    private final Authenticator authenticator;
    private final GitProtocol protocol;
    private final RequestForwarder forwarder;

    public SmartHttpRoutes(Authenticator authenticator, GitProtocol protocol, RequestForwarder forwarder) {
        this.forwarder = forwarder;
        this.authenticator = authenticator;
        this.protocol = protocol;
    }

    public List<Route> listRoutes() {
        return List.of(
                new Route(
                        HttpMethod.POST,
                        BASE_PATH + "git-upload-pack",
                        "upload_pack",
                        exchange -> serveCommands(exchange, GitService.UPLOAD_PACK),
                        /* startsBriefly= */ true),
                new Route(
                        HttpMethod.GET,
                        BASE_PATH + "info/refs",
                        "info_refs",
                        this::serveAdvertisement,
                        /* startsBriefly= */ true),
                new Route(
                        HttpMethod.POST,
                        BASE_PATH + "git-receive-pack",
                        "receive_pack",
                        exchange -> serveCommands(exchange, GitService.RECEIVE_PACK)));
    }

    private void serveAdvertisement(Exchange exchange) throws IOException {
        exchange.usePlainTextErrors();
        GitCall call = createCall(exchange, GitService.fromProgramName(exchange.getQueryParameter("service", "")));
        preventPushResend(exchange, call);
        if (call.service() == GitService.RECEIVE_PACK) {
            forwarder.servePushAdvertisement(exchange, call, _ -> writeAdvertisement(exchange, call));
        } else {
            writeAdvertisement(exchange, call);
        }
    }

    private void writeAdvertisement(Exchange exchange, GitCall call) throws IOException {
        try (GitSession session = openSession(exchange, call, exchange.getRequestBody(), "advertisement")) {
            session.writeAdvertisement();
            exchange.finish();
        }
    }

    private void serveCommands(Exchange exchange, GitService service) throws IOException {
        exchange.usePlainTextErrors();
        GitCall call = createCall(exchange, service);
        // A cross-site form cannot send this type, so it cannot push with a browser's stored credentials.
        String expectedType = formatContentType(service, "request");
        if (!expectedType.equals(exchange.getHeader(HttpHeaderNames.CONTENT_TYPE))) {
            throw new ProblemException(Problem.UNSUPPORTED_MEDIA_TYPE, "Content-Type must be " + expectedType);
        }
        forwarder.serveRequest(exchange, call, body -> serveLocally(exchange, call, body));
    }

    private void serveLocally(Exchange exchange, GitCall call, InputStream body) throws IOException {
        try (InputStream input = exchange.decodeBody(body);
                GitSession session = openSession(exchange, call, input, "result")) {
            if (PROBE_CONTENT_LENGTH.equals(exchange.getHeader(HttpHeaderNames.CONTENT_LENGTH))) {
                preventPushResend(exchange, call);
            }
            try {
                session.serveCommands();
            } catch (RuntimeException e) {
                reportFailure(exchange, session, e);
            }
            exchange.getRequestBody().skipRemaining(MAX_SKIP_TIME);
            exchange.finish();
        }
    }

    /**
     * Makes the push that follows {@code exchange} use a new connection. libcurl silently resends a request whose reused
     * connection is lost, and the second copy of an applied push would be rejected. See journal/resent-push.md.
     */
    private static void preventPushResend(Exchange exchange, GitCall call) {
        if (call.service() == GitService.RECEIVE_PACK && !RequestForwarder.isForwarded(exchange)) {
            exchange.disableKeepAlive();
        }
    }

    /** git prints the text of an in-band error, but only the code of an HTTP one. It acts on 401, and proxies on 429 and 503. */
    private static void reportFailure(Exchange exchange, GitSession session, RuntimeException failure)
            throws IOException {
        Problem problem = exchange.getRequest().recordFailure(failure);
        if (!exchange.isCommitted()
                && (problem.status() == Problem.UNAUTHORIZED || Problem.isRetryable(problem.status()))) {
            throw failure;
        }
        session.writeError(problem);
    }

    private GitCall createCall(Exchange exchange, GitService service) {
        Supplier<Grant> grantReader = () -> authenticator.authenticateRequest(exchange);
        RepositoryName name =
                new RepositoryName(removeSuffix(removeSuffix(exchange.getPathParameter("repository"), "/"), ".git"));
        exchange.getRequest().getUsage().setRepository(name.value());
        return new GitCall(service, name, grantReader, exchange.getHeader("git-protocol"), true, exchange::findOrigin);
    }

    private static String removeSuffix(String text, String suffix) {
        return text.endsWith(suffix) ? text.substring(0, text.length() - suffix.length()) : text;
    }

    private GitSession openSession(Exchange exchange, GitCall call, InputStream input, String responseKind) {
        ResponseStream output = exchange.openResponse(formatContentType(call.service(), responseKind));
        RequestBody body = exchange.getRequestBody();
        return protocol.openSession(
                exchange.getRequest(),
                call,
                new GitStreams(input, output, body::isComplete, () -> body.awaitData(GitStreams.MIN_INPUT_PAUSE)));
    }

    private static String formatContentType(GitService service, String messageKind) {
        return "application/x-" + service.getProgramName() + "-" + messageKind;
    }
}
