package dev.packtable.frontend.api;

import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.http.ByteRange;
import dev.packtable.frontend.http.Exchange;
import dev.packtable.store.GitObject;
import dev.packtable.store.ObjectId;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.apache.commons.io.IOUtils;
import org.eclipse.jgit.lib.Constants;

/** Entity tags and byte ranges, as in RFC 9110. Callers authorize the request first. */
final class ConditionalResponses {
    static final long MAX_SMALL_OBJECT_BYTES = 4 << 20;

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
        ByteRange range = ByteRange.parse(exchange, formatTag(id), size);
        if (size > MAX_SMALL_OBJECT_BYTES) {
            call.acquireSlot(Workload.DOWNLOAD);
        }
        try (InputStream content = object.openStream()) {
            content.skipNBytes(range.start());
            range.setHeaders(exchange);
            IOUtils.copyLarge(content, exchange.openResponse("application/octet-stream"), 0, range.getSize());
        }
    }

    private static boolean trySendNotModified(Exchange exchange, String weaknessPrefix, String tag) {
        exchange.setHeader(HttpHeaderNames.ETAG, weaknessPrefix + tag);
        // Access can be revoked and a ref can move, so every reuse is validated.
        exchange.setHeader(HttpHeaderNames.CACHE_CONTROL, "private, no-cache");
        return exchange.trySetNotModified(tag);
    }

    private static String formatTag(ObjectId... ids) {
        return Arrays.stream(ids).map(ObjectId::name).collect(Collectors.joining("-", "\"", "\""));
    }
}
