package dev.packtable.frontend.api;

import static java.util.Objects.requireNonNullElse;

import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.http.Exchange;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.GitObject;
import dev.packtable.store.ObjectId;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.io.IOUtils;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/** Entity tags and byte ranges, as in RFC 9110. Callers authorize the request first. */
final class ConditionalResponses {
    static final long MAX_SMALL_OBJECT_BYTES = 4 << 20;
    private static final Pattern RANGE_SYNTAX =
            Pattern.compile("bytes=(?:([0-9]{1,18})-([0-9]{1,18})?|-([0-9]{1,18}))");

    /** {@code end} is exclusive. */
    private record ByteRange(long start, long end) {}

    private ConditionalResponses() {}

    /** Tags an answer that its URL and {@code ids} determine. Answers 304 and returns true if the client has it. */
    static boolean trySendNotModified(ApiCall call, ObjectId... ids) {
        return trySendNotModified(call.exchange(), "W/", formatTag(ids));
    }

    /** Sends the content of an object, or the one range of it that the request names. */
    static void sendObject(ApiCall call, ObjectId id, GitObject object) throws IOException {
        Exchange exchange = call.exchange();
        exchange.setHeader("x-git-object-type", Constants.typeString(object.getType()));
        exchange.setHeader(HttpHeaderNames.ACCEPT_RANGES, "bytes");
        if (trySendNotModified(exchange, "", formatTag(id))) {
            return;
        }
        long size = object.getSize();
        ByteRange requested = parseRange(exchange, formatTag(id), size);
        if (size > MAX_SMALL_OBJECT_BYTES) {
            call.acquireSlot(Workload.DOWNLOAD);
        }
        ByteRange range = requireNonNullElse(requested, new ByteRange(0, size));
        try (InputStream content = object.openStream()) {
            content.skipNBytes(range.start());
            if (requested != null) {
                exchange.setStatus(HttpResponseStatus.PARTIAL_CONTENT.code());
                exchange.setHeader(
                        HttpHeaderNames.CONTENT_RANGE, "bytes " + range.start() + "-" + (range.end() - 1) + "/" + size);
            }
            exchange.setHeader(HttpHeaderNames.CONTENT_LENGTH, range.end() - range.start());
            IOUtils.copyLarge(
                    content, exchange.openResponse("application/octet-stream"), 0, range.end() - range.start());
        }
    }

    private static boolean trySendNotModified(Exchange exchange, String weaknessPrefix, String tag) {
        exchange.setHeader(HttpHeaderNames.ETAG, weaknessPrefix + tag);
        // Access can be revoked and a ref can move, so every reuse is validated.
        exchange.setHeader(HttpHeaderNames.CACHE_CONTROL, "private, no-cache");
        String cachedTags = exchange.getHeader(HttpHeaderNames.IF_NONE_MATCH);
        boolean isCached = cachedTags != null && (cachedTags.equals("*") || cachedTags.contains(tag));
        if (isCached) {
            exchange.setStatus(HttpResponseStatus.NOT_MODIFIED.code());
        }
        return isCached;
    }

    /** Returns null if the whole content is to be sent, as for a malformed header or one with several ranges. */
    private static @Nullable ByteRange parseRange(Exchange exchange, String tag, long size) {
        Matcher match = RANGE_SYNTAX.matcher(requireNonNullElse(exchange.getHeader(HttpHeaderNames.RANGE), ""));
        if (!match.matches()
                || !requireNonNullElse(exchange.getHeader(HttpHeaderNames.IF_RANGE), tag)
                        .equals(tag)) {
            return null;
        }
        long start = match.group(1) == null
                ? Math.max(0, size - Long.parseLong(match.group(3)))
                : Long.parseLong(match.group(1));
        long end = match.group(2) == null ? Long.MAX_VALUE : Long.parseLong(match.group(2)) + 1;
        if (end <= start) {
            return null;
        }
        if (start >= size) {
            exchange.setHeader(HttpHeaderNames.CONTENT_RANGE, "bytes */" + size);
            throw new ProblemException(
                    HttpResponseStatus.REQUESTED_RANGE_NOT_SATISFIABLE.code(),
                    "the range is outside the object's " + size + " bytes");
        }
        return new ByteRange(start, Math.min(end, size));
    }

    private static String formatTag(ObjectId... ids) {
        return Arrays.stream(ids).map(ObjectId::name).collect(Collectors.joining("-", "\"", "\""));
    }
}
