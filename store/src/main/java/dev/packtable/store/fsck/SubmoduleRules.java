package dev.packtable.store.fsck;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks one {@code .gitmodules} for values that make an old git run a command, leave its directory or leak a credential. */
final class SubmoduleRules {
    private static final int MAX_FILE_BYTES = 16 << 20;

    /** Each variable repeats the name of its section, so without this bound the work could be quadratic. */
    private static final int MAX_TOTAL_NAME_BYTES = 4 * MAX_FILE_BYTES;

    private static final Pattern VARIABLE_NAME = Pattern.compile("(?s)submodule\\.(.*)\\.([^.]*+)");
    private static final Pattern PARENT_DIRECTORY = Pattern.compile("(^|[/\\\\])\\.\\.([/\\\\]|\\z)");
    private static final Pattern RELATIVE_OR_GIT_URL = Pattern.compile("\\.\\.?[/\\\\]|git://");

    /** A relative URL that replaces the host of the superproject's. */
    private static final Pattern HOST_ESCAPE = Pattern.compile("(?:\\.[/\\\\])*+(?:\\.\\.?[/\\\\])++[:/]");

    private static final Pattern LINE_FEED = Pattern.compile("\\n|%0[Aa]");
    private static final Pattern BAD_ESCAPE = Pattern.compile("%(?!\\p{XDigit}{2})");
    private static final Pattern CURL_PREFIX = Pattern.compile("(?:ht|f)tps?::|(?=(?:ht|f)tps?://)");
    private static final Pattern CURL_URL =
            Pattern.compile("(?s)(?<scheme>[A-Za-z][A-Za-z0-9+.-]*+)://(?<user>[^/?#@]*+@|)"
                    + "(?<authority>[\\w.:\\[\\]-]*+)(?<path>/[^?#]*+|)(?<query>[?#].*|)");
    private static final Pattern PORT = Pattern.compile(":([^:\\]]++)\\z");
    private static final int MAX_PORT = 65_535;

    private final Consumer<Defect> defects;
    private int totalNameBytes;

    private SubmoduleRules(Consumer<Defect> defects) {
        this.defects = defects;
    }

    static void checkFile(ByteBuffer content, Consumer<Defect> defects) {
        if (content.remaining() > MAX_FILE_BYTES) {
            defects.accept(Defect.GITMODULES_LARGE);
        } else {
            ConfigScanner.scanVariables(
                    new String(ScratchSpace.toArray(content), ISO_8859_1), new SubmoduleRules(defects)::checkVariable);
        }
    }

    /** Returns whether to continue with the next variable. */
    private boolean checkVariable(String variableName, String value) {
        totalNameBytes += variableName.length();
        if (totalNameBytes > MAX_TOTAL_NAME_BYTES) {
            defects.accept(Defect.GITMODULES_LARGE);
            return false;
        }
        Matcher name = VARIABLE_NAME.matcher(truncateAtNul(variableName));
        if (name.matches()) {
            checkSetting(name.group(1), name.group(2), truncateAtNul(value));
        }
        return true;
    }

    private void checkSetting(String submodule, String key, String value) {
        if (submodule.isEmpty() || PARENT_DIRECTORY.matcher(submodule).find()) {
            defects.accept(Defect.GITMODULES_NAME);
        } else if (key.equals("url") && !isSafeUrl(value)) {
            defects.accept(Defect.GITMODULES_URL);
        } else if (key.equals("path") && value.startsWith("-")) {
            defects.accept(Defect.GITMODULES_PATH);
        } else if (key.equals("update") && value.startsWith("!")) {
            defects.accept(Defect.GITMODULES_UPDATE);
        }
    }

    private static boolean isSafeUrl(String url) {
        if (RELATIVE_OR_GIT_URL.matcher(url).lookingAt()) {
            // Git decodes no escape before the first colon.
            return !url.contains("\n")
                    && !LINE_FEED.matcher(url).find(url.indexOf(':') + 1)
                    && !HOST_ESCAPE.matcher(url).lookingAt();
        }
        Matcher curlPrefix = CURL_PREFIX.matcher(url);
        return curlPrefix.lookingAt() ? isSafeCurlUrl(url.substring(curlPrefix.end())) : !url.startsWith("-");
    }

    private static boolean isSafeCurlUrl(String url) {
        Matcher parts = CURL_URL.matcher(url);
        if (!parts.matches()
                || BAD_ESCAPE.matcher(url).find()
                || !isValidAuthority(parts.group("scheme"), parts.group("authority"))) {
            return false;
        }
        Deque<String> segments = new ArrayDeque<>();
        for (String segment : parts.group("path")
                .replaceFirst("^/", "")
                .replaceAll("%2[Ee]", ".")
                .split("/", -1)) {
            if (segment.equals("..")) {
                if (segments.pollLast() == null) {
                    return false;
                }
            } else if (!segment.equals(".")) {
                segments.add(segment);
            }
        }
        return !LINE_FEED
                .matcher(parts.group("user") + String.join("/", segments) + parts.group("query"))
                .find();
    }

    private static boolean isValidAuthority(String scheme, String authority) {
        if (authority.isEmpty() || authority.startsWith(":")) {
            return scheme.equalsIgnoreCase("file") && authority.length() <= 1;
        }
        Matcher port = PORT.matcher(authority);
        return !port.find()
                || (port.group(1).matches("0*+[1-9]\\d{0,4}") && Integer.parseInt(port.group(1)) <= MAX_PORT);
    }

    /** Git handles names and values as C strings. */
    private static String truncateAtNul(String text) {
        int nulIndex = text.indexOf('\0');
        return nulIndex < 0 ? text : text.substring(0, nulIndex);
    }
}
