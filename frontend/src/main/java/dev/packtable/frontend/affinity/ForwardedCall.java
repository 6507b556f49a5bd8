package dev.packtable.frontend.affinity;

import dev.packtable.frontend.http.Exchange;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.frontend.request.ResponseStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request to a peer, and relays a successful response. A refusal is left to this front end to repeat, unless
 * it is due to slow storage. That includes a 429: the requests of one command reach several front ends, and a front end's part
 * of a rate limit leaves room only for the commands that it has admitted itself.
 *
 * <p>A read can be served again until the client has a part of the response. The body of a push is sent only after the peer's
 * {@code 100 Continue}. Until then it cannot take effect there, and from then on a failure leaves its outcome unknown.
 */
final class ForwardedCall {
    private static final long DISCONNECT_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Multiplies the failover timeout of a read while storage is slow. */
    private static final int SLOW_STORAGE_TIMEOUT_FACTOR = 10;

    enum Outcome {
        RELAYED,
        /** The peer has answered that it changed nothing. */
        REFUSED,
        /** The peer is unreachable or slow, and has changed nothing. */
        FAILED
    }

    /** {@code idleTimeout} bounds each wait for a peer that has accepted the request. */
    record Timeouts(Duration failoverTimeout, Duration idleTimeout) {}

    /** Ends a call without saying anything about the peer. */
    private static final class ClientException extends IOException {
        private static final long serialVersionUID = 1;

        ClientException(@Nullable IOException cause) {
            super("the client has disconnected, or stopped reading", cause);
        }
    }

    private final Exchange exchange;
    private final Peer peer;
    private final boolean isStorageSlow;
    private final PoolLoad load;
    private final Timeouts timeouts;
    private boolean mayHaveTakenEffect;
    private boolean isSlow;

    ForwardedCall(Exchange exchange, PeerSelector.Selection selection, PoolLoad load, Timeouts timeouts) {
        this.exchange = exchange;
        peer = selection.peer();
        isStorageSlow = selection.isStorageSlow();
        this.load = load;
        this.timeouts = timeouts;
    }

    /** Unless the result is {@link Outcome#RELAYED}, nothing has been sent to the client, and this front end must serve it. */
    Outcome forwardRequest(HttpRequest head, byte[] body, boolean isWrite) throws IOException {
        long deadlineNanos = System.nanoTime() + timeouts.failoverTimeout().toNanos();
        try {
            PeerConnection connection = peer.acquireConnection(deadlineNanos);
            try {
                ByteBuf content = Unpooled.wrappedBuffer(body);
                return isWrite
                        ? forwardPush(connection, head, content, deadlineNanos)
                        : forwardRead(connection, head, content, deadlineNanos);
            } finally {
                peer.releaseConnection(connection);
            }
        } catch (ClientException e) {
            throw e;
        } catch (IOException e) {
            peer.recordFailure(System.nanoTime(), String.valueOf(e.getMessage()));
            if (mayHaveTakenEffect) {
                throw new ProblemException(
                        Problem.UNKNOWN_OUTCOME,
                        "outcome unknown: the front end that had the push did not confirm it, and it may still take effect");
            }
            if (exchange.isCommitted()) {
                throw new ProblemException(Problem.UNAVAILABLE, "the front end that was sending the pack has failed");
            }
            return Outcome.FAILED;
        }
    }

    private Outcome forwardRead(PeerConnection connection, HttpRequest head, ByteBuf body, long deadlineNanos)
            throws IOException {
        connection.send(new DefaultFullHttpRequest(
                head.protocolVersion(), head.method(), head.uri(), body, head.headers(), EmptyHttpHeaders.INSTANCE));
        if (!awaitResponse(connection, deadlineNanos)) {
            long timeoutNanos =
                    SLOW_STORAGE_TIMEOUT_FACTOR * timeouts.failoverTimeout().toNanos();
            if (!isStorageSlow || !connection.awaitMessage(System.nanoTime() + timeoutNanos)) {
                return Outcome.FAILED;
            }
        }
        return handleResponse(connection, connection.readHead(deadlineNanos));
    }

    private Outcome forwardPush(PeerConnection connection, HttpRequest head, ByteBuf body, long deadlineNanos)
            throws IOException {
        HttpUtil.set100ContinueExpected(head, true);
        connection.send(head);
        HttpResponse response = connection.readHead(deadlineNanos);
        if (response.status().equals(HttpResponseStatus.CONTINUE)) {
            connection.skipBody(deadlineNanos);
            mayHaveTakenEffect = true;
            connection.send(new DefaultLastHttpContent(body));
            // A peer that cannot reach storage refuses a push only after many seconds, in which it should get no
            // others.
            var _ = awaitResponse(
                    connection,
                    System.nanoTime() + 2 * timeouts.failoverTimeout().toNanos());
            response = connection.readHead(awaitMessage(connection));
        }
        return handleResponse(connection, response);
    }

    /** Returns whether the response has started by {@code deadlineNanos}, and otherwise counts the peer as slow. */
    private boolean awaitResponse(PeerConnection connection, long deadlineNanos) throws IOException {
        isSlow = !connection.awaitMessage(deadlineNanos);
        if (isSlow) {
            peer.recordSlowness(System.nanoTime(), "a response is late");
        }
        return !isSlow;
    }

    private Outcome handleResponse(PeerConnection connection, HttpResponse response) throws IOException {
        HttpResponseStatus status = response.status();
        if (status.equals(HttpResponseStatus.OK)) {
            relayResponse(connection, response);
            if (!isSlow) {
                peer.recordSuccess(System.nanoTime());
            }
            return Outcome.RELAYED;
        }
        if (!new Problem(status.code(), "").isRefusal()) {
            throw new IOException("it answered " + status);
        }
        mayHaveTakenEffect = false;
        if (status.equals(HttpResponseStatus.MISDIRECTED_REQUEST)) {
            peer.recordFailure(System.nanoTime(), "it answered " + status);
        } else if (status.code() == Problem.UNAVAILABLE) {
            peer.recordSlowness(System.nanoTime(), "it answered " + status);
        }
        if (status.code() == Problem.UNAVAILABLE && isStorageSlow) {
            exchange.setStatus(status.code());
            exchange.setHeader(HttpHeaderNames.RETRY_AFTER, response.headers().get(HttpHeaderNames.RETRY_AFTER));
            relayResponse(connection, response);
            return Outcome.RELAYED;
        }
        connection.skipBody(System.nanoTime() + timeouts.failoverTimeout().toNanos());
        return Outcome.REFUSED;
    }

    private void relayResponse(PeerConnection connection, HttpResponse response) throws IOException {
        String costNanos = response.headers().get(RequestForwarder.COST_HEADER);
        if (costNanos != null) {
            load.setMeanCostNanos(Long.parseLong(costNanos));
        }
        ResponseStream output = exchange.openResponse(response.headers().get(HttpHeaderNames.CONTENT_TYPE));
        boolean isStreamed = HttpUtil.isTransferEncodingChunked(response);
        try {
            for (boolean isLast = false; !isLast; ) {
                HttpContent part = connection.readPart(awaitMessage(connection));
                isLast = part instanceof LastHttpContent;
                // Progress messages must not wait for more.
                writePart(part, output, isStreamed && !isLast && !connection.awaitMessage(System.nanoTime()));
            }
        } catch (IOException e) {
            output.discardBuffer();
            if (!exchange.isCommitted()) {
                exchange.setStatus(HttpResponseStatus.OK.code());
            }
            throw e;
        }
    }

    private static void writePart(HttpContent part, ResponseStream output, boolean mustFlush) throws ClientException {
        try {
            output.reserve(part.content().readableBytes()).writeBytes(part.content());
            if (mustFlush) {
                output.flush();
            }
        } catch (IOException e) {
            throw new ClientException(e);
        } finally {
            part.release();
        }
    }

    /** Waits for the peer or for the idle timeout, whose deadline it returns. Throws if the client disconnects first. */
    private long awaitMessage(PeerConnection connection) throws IOException {
        long deadlineNanos = System.nanoTime() + timeouts.idleTimeout().toNanos();
        while (!connection.awaitMessage(System.nanoTime() + DISCONNECT_CHECK_NANOS)
                && System.nanoTime() - deadlineNanos < 0) {
            if (!exchange.getRequest().getConnection().isOpen()) {
                throw new ClientException(null);
            }
        }
        return deadlineNanos;
    }
}
