package dev.packtable.frontend.http;

import static java.util.Objects.requireNonNullElse;

import dev.packtable.frontend.request.ProblemException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The part of a content that a response has, as in RFC 9110.
 *
 * @param end exclusive
 * @param isRequested whether the request named the range, so that the status is 206
 */
public record ByteRange(long start, long end, long contentSize, boolean isRequested) {
    private static final Pattern SYNTAX = Pattern.compile("bytes=(?:([0-9]{1,18})-([0-9]{1,18})?|-([0-9]{1,18}))");

    /** Selects the whole content for a malformed header, one with several ranges, or an {@code If-Range} other than {@code tag}. */
    public static ByteRange parse(Exchange exchange, String tag, long contentSize) {
        ByteRange whole = new ByteRange(0, contentSize, contentSize, /* isRequested= */ false);
        Matcher match = SYNTAX.matcher(requireNonNullElse(exchange.getHeader(HttpHeaderNames.RANGE), ""));
        if (!match.matches()
                || !requireNonNullElse(exchange.getHeader(HttpHeaderNames.IF_RANGE), tag)
                        .equals(tag)) {
            return whole;
        }
        long start = match.group(1) == null
                ? Math.max(0, contentSize - Long.parseLong(match.group(3)))
                : Long.parseLong(match.group(1));
        long end = match.group(2) == null ? Long.MAX_VALUE : Long.parseLong(match.group(2)) + 1;
        if (end <= start) {
            return whole;
        }
        if (start >= contentSize) {
            exchange.setHeader(HttpHeaderNames.CONTENT_RANGE, "bytes */" + contentSize);
            throw new ProblemException(
                    HttpResponseStatus.REQUESTED_RANGE_NOT_SATISFIABLE.code(),
                    "the range is outside the object's " + contentSize + " bytes");
        }
        return new ByteRange(start, Math.min(end, contentSize), contentSize, /* isRequested= */ true);
    }

    public long getSize() {
        return end - start;
    }

    /** Sets the status, {@code Content-Range} and {@code Content-Length} of the response. */
    public void setHeaders(Exchange exchange) {
        if (isRequested) {
            exchange.setStatus(HttpResponseStatus.PARTIAL_CONTENT.code());
            exchange.setHeader(HttpHeaderNames.CONTENT_RANGE, "bytes " + start + "-" + (end - 1) + "/" + contentSize);
        }
        exchange.setHeader(HttpHeaderNames.CONTENT_LENGTH, getSize());
    }
}
