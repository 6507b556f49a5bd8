package dev.packtable.frontend.http;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;

/**
 * One endpoint.
 *
 * @param pathTemplate a path in which {@code {name}} matches within one segment, as in OpenAPI; {@code
 *     {repository}} matches all levels of a repository name, and {@code {subject}} any text
 * @param kind the label of the endpoint's metrics, and its OpenAPI operation ID
 * @param startsBriefly whether the handler, given a small body, soon ends or waits for storage. It may then start on the event loop.
 */
public record Route(HttpMethod method, String pathTemplate, String kind, Handler handler, boolean startsBriefly) {
    public Route(HttpMethod method, String pathTemplate, String kind, Handler handler) {
        this(method, pathTemplate, kind, handler, /* startsBriefly= */ false);
    }

    /** Answers a request. It runs on its own virtual thread, and an exception becomes an error response. */
    @FunctionalInterface
    public interface Handler {
        void handle(Exchange exchange) throws IOException;
    }
}
