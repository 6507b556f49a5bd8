package dev.packtable.frontend.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.frontend.request.ResponseStream;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** One HTTP request and its response. Not thread-safe. Parameters are byte strings, as the store's ref names are. */
public final class Exchange {
    private static final AsciiString REQUEST_ID = AsciiString.cached("x-request-id");
    private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.cached("x-content-type-options");
    private static final AsciiString FORWARDED_PROTOCOL = AsciiString.cached("x-forwarded-proto");
    private static final Pattern HOST_SYNTAX = Pattern.compile("[\\w.:\\[\\]-]{1,300}");
    private static final Pattern REQUEST_ID_SYNTAX = Pattern.compile("[A-Za-z0-9._-]{1,64}");

    private final HttpConnection connection;
    private final HttpRequest requestHead;
    private final QueryStringDecoder uri;
    private final ActiveRequest request;
    private final RequestBody requestBody;
    private final HttpResponse responseHead;
    private final ResponseBody responseBody;
    private @Nullable Matcher pathMatch;
    private boolean hasPlainTextErrors;
    private boolean isFinished;

    Exchange(HttpConnection connection, HttpRequest requestHead) {
        this.connection = connection;
        this.requestHead = requestHead;
        uri = QueryStringDecoder.builder()
                .charset(ISO_8859_1)
                .semicolonIsNormalChar(true)
                .build(requestHead.uri());
        String proposedId = requestHead.headers().get(REQUEST_ID);
        boolean isIdValid =
                proposedId != null && REQUEST_ID_SYNTAX.matcher(proposedId).matches();
        request = new ActiveRequest(isIdValid ? proposedId : ActiveRequest.generateId(), connection);
        requestBody = new RequestBody(connection, request, HttpUtil.is100ContinueExpected(requestHead));
        responseHead = new DefaultHttpResponse(requestHead.protocolVersion(), HttpResponseStatus.OK);
        responseHead
                .headers()
                .set(REQUEST_ID, request.getId())
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(CONTENT_TYPE_OPTIONS, "nosniff");
        responseBody = new ResponseBody(
                connection, request, responseHead, !requestHead.method().equals(HttpMethod.HEAD));
    }

    public ActiveRequest getRequest() {
        return request;
    }

    public @Nullable String getHeader(CharSequence name) {
        return requestHead.headers().get(name);
    }

    /** Returns the scheme, host and port that the client used. Its headers decide them, so only that client may get the result. */
    public Optional<String> findOrigin() {
        boolean isHttps = connection.getChannel().pipeline().get(SslHandler.class) != null
                || "https".equalsIgnoreCase(getHeader(FORWARDED_PROTOCOL));
        return Optional.ofNullable(getHeader(HttpHeaderNames.HOST))
                .filter(host -> HOST_SYNTAX.matcher(host).matches())
                .map(host -> (isHttps ? "https://" : "http://") + host);
    }

    /** Returns -1 for a chunked body. */
    public long getContentLength() {
        return HttpUtil.isTransferEncodingChunked(requestHead) ? -1 : HttpUtil.getContentLength(requestHead, 0L);
    }

    /** Returns the request line and headers for another front end, which then logs the same request ID. */
    public HttpRequest copyRequestHead() {
        return new DefaultHttpRequest(
                HttpVersion.HTTP_1_1,
                requestHead.method(),
                requestHead.uri(),
                requestHead.headers().copy().set(REQUEST_ID, request.getId()));
    }

    /** Returns the part of the path that matched {@code {name}} in the route's template. */
    public String getPathParameter(String name) {
        return requireNonNull(pathMatch).group(name);
    }

    /** Returns a query parameter, or {@code defaultValue} if it is absent or empty. */
    public String getQueryParameter(String name, String defaultValue) {
        List<String> values = decodeUri(uri::parameters).get(name);
        return values == null || values.getLast().isEmpty() ? defaultValue : values.getLast();
    }

    /** Throws if the query has a parameter that is not among {@code knownNames}. */
    public void checkQueryParameters(List<String> knownNames) {
        for (String name : decodeUri(uri::parameters).keySet()) {
            if (!knownNames.contains(name)) {
                throw new ProblemException(
                        Problem.BAD_REQUEST,
                        "unknown query parameter '" + Latin1Strings.toText(name) + "'; this endpoint takes "
                                + knownNames);
            }
        }
    }

    public RequestBody getRequestBody() {
        return requestBody;
    }

    /** Removes the request's content encoding from {@code body}. */
    public InputStream decodeBody(InputStream body) throws IOException {
        return switch (requireNonNullElse(getHeader(HttpHeaderNames.CONTENT_ENCODING), "identity")) {
            case "identity" -> body;
            case "gzip", "x-gzip" -> new BufferedInputStream(new GZIPInputStream(body), 2_048);
            default ->
                throw new ProblemException(Problem.UNSUPPORTED_MEDIA_TYPE, "Content-Encoding must be gzip or identity");
        };
    }

    public void setStatus(int status) {
        request.setStatus(status);
        responseHead.setStatus(HttpResponseStatus.valueOf(status));
    }

    /** Sets the status 304 and returns true if the client has the content with the entity tag {@code tag}. */
    public boolean trySetNotModified(String tag) {
        String cachedTags = getHeader(HttpHeaderNames.IF_NONE_MATCH);
        boolean isCached = cachedTags != null && (cachedTags.equals("*") || cachedTags.contains(tag));
        if (isCached) {
            setStatus(HttpResponseStatus.NOT_MODIFIED.code());
        }
        return isCached;
    }

    public void setHeader(CharSequence name, Object value) {
        responseHead.headers().set(name, value);
    }

    /** Returns the response body. The status and headers can change until {@link #isCommitted}. */
    public ResponseStream openResponse(CharSequence contentType) {
        setHeader(HttpHeaderNames.CONTENT_TYPE, contentType);
        return responseBody;
    }

    public void sendText(String text) throws IOException {
        openResponse("text/plain; charset=utf-8").write(text.getBytes(UTF_8));
    }

    /** Returns whether a part of the response has been sent. */
    public boolean isCommitted() {
        return responseBody.isCommitted();
    }

    /** Closes the connection after this response, which must not be committed yet. */
    public void disableKeepAlive() {
        HttpUtil.setKeepAlive(responseHead, false);
    }

    /** Reports a failure as plain text, which git prints, instead of JSON. */
    public void usePlainTextErrors() {
        hasPlainTextErrors = true;
    }

    /** Sends the rest of the response. The router calls it if the handler does not. */
    public void finish() throws IOException {
        if (!isFinished) {
            isFinished = true;
            requestBody.release();
            boolean isRequestEndUnknown = isMalformed() || requestBody.isAborted() || requestBody.isContinueExpected();
            if (!isCommitted() && (!connection.isReusable() || isRequestEndUnknown)) {
                disableKeepAlive();
            }
            responseBody.finish();
        }
    }

    /** Closes the connection, so that the client cannot mistake a partial response for a whole one. */
    void abort() {
        requestBody.release();
        responseBody.discardBuffer();
        connection.disconnect();
    }

    void resetResponse() {
        responseBody.discardBuffer();
        responseHead
                .headers()
                .remove(HttpHeaderNames.CONTENT_DISPOSITION)
                .remove(HttpHeaderNames.ETAG)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
        if (responseHead.status().equals(HttpResponseStatus.PARTIAL_CONTENT)) {
            responseHead.headers().remove(HttpHeaderNames.CONTENT_RANGE);
        }
    }

    boolean hasPlainTextErrors() {
        return hasPlainTextErrors;
    }

    boolean isMalformed() {
        return requestHead.decoderResult().isFailure();
    }

    public HttpMethod getMethod() {
        return requestHead.method();
    }

    String getRawPath() {
        return uri.rawPath();
    }

    String getPath() {
        return decodeUri(uri::path);
    }

    void setPathMatch(Matcher pathMatch) {
        this.pathMatch = pathMatch;
    }

    private static <T> T decodeUri(Supplier<T> decoder) {
        try {
            return decoder.get();
        } catch (IllegalArgumentException e) {
            throw new ProblemException(Problem.BAD_REQUEST, "the URL has an invalid percent-encoding");
        }
    }
}
