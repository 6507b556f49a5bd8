package dev.packtable.frontend.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.ObjectFilter;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the filter specifications of {@code git rev-list --filter} that the store supports. */
final class FilterParser {
    /** Also bounds the nesting of {@code combine:}. */
    private static final int MAX_LENGTH = 1_024;

    private static final Pattern BLOB_LIMIT = Pattern.compile("blob:limit=([0-9]+)([kmgKMG]?)");

    private FilterParser() {}

    static ObjectFilter parseFilter(String specification) {
        if (specification.length() > MAX_LENGTH) {
            throw ProtocolLines.createSyntaxError("more than " + MAX_LENGTH + " bytes in filter", specification);
        }
        Matcher blobLimit = BLOB_LIMIT.matcher(specification);
        String argument = specification.substring(specification.indexOf(':') + 1);
        if (specification.equals("blob:none")) {
            return new ObjectFilter(0, Integer.MAX_VALUE);
        } else if (blobLimit.matches()) {
            int shift =
                    10 * List.of("", "k", "m", "g").indexOf(blobLimit.group(2).toLowerCase(Locale.ROOT));
            long limit = ProtocolLines.parseNumber("blob size limit", blobLimit.group(1), 0, Long.MAX_VALUE >> shift);
            return new ObjectFilter(limit << shift, Integer.MAX_VALUE);
        } else if (specification.startsWith("tree:")) {
            long depth = ProtocolLines.parseNumber("tree depth", argument, 0, Long.MAX_VALUE);
            return new ObjectFilter(Long.MAX_VALUE, Math.clamp(depth, 0, Integer.MAX_VALUE));
        } else if (specification.startsWith("combine:")) {
            return Arrays.stream(argument.split("\\+", -1))
                    .map(part -> parseFilter(decodePart(part)))
                    .reduce(ObjectFilter.NONE, ObjectFilter::combineWith);
        }
        throw ProtocolLines.createSyntaxError(
                "the supported filters are blob:none, blob:limit, tree and combine, not", specification);
    }

    private static String decodePart(String part) {
        try {
            return URLDecoder.decode(part, ISO_8859_1);
        } catch (IllegalArgumentException e) {
            throw ProtocolLines.createSyntaxError("invalid percent-encoding in filter", part);
        }
    }
}
