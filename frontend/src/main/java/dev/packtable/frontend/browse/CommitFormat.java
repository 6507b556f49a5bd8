package dev.packtable.frontend.browse;

import static java.util.Objects.requireNonNullElse;

import dev.packtable.frontend.access.VisibleRefs;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.ObjectId;
import dev.packtable.store.Ref;
import dev.packtable.store.RequestMemory;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/**
 * Expands the {@code $Format:...$} keywords of {@code export-subst}, with the placeholders of {@code git log --format}.
 * Like git, it leaves an unknown placeholder as it is. Not thread-safe.
 */
final class CommitFormat {
    private static final Pattern KEYWORD = Pattern.compile("\\$Format:([^$]*+)\\$");
    private static final Pattern PLACEHOLDER =
            Pattern.compile("%(x\\p{XDigit}{2}|[ac][a-zA-Z]|\\(describe[^)]{0,200}\\)|[a-zA-Z%])");
    private static final Pattern PARAGRAPH_END = Pattern.compile("\n\\s*\n");

    private final RepositoryBrowser browser;
    private final CommitInfo commit;
    private final Map<String, String> expansions = new HashMap<>();

    /** As in git, only the first {@code %(describe)} of an archive is expanded, since it walks history. */
    private int descriptionCount;

    CommitFormat(RepositoryBrowser browser, CommitInfo commit) {
        this.browser = browser;
        this.commit = commit;
    }

    /** Takes and returns a byte string. */
    String expandKeywords(String content) {
        return KEYWORD.matcher(content).replaceAll(keyword -> Matcher.quoteReplacement(expandFormat(keyword.group(1))));
    }

    private String expandFormat(String format) {
        return PLACEHOLDER.matcher(format).replaceAll(placeholder -> {
            if (placeholder.group(1).startsWith("(") && descriptionCount++ > 0) {
                return Matcher.quoteReplacement(placeholder.group());
            }
            String value = expansions.computeIfAbsent(placeholder.group(1), this::expandPlaceholder);
            RequestMemory.reserveMemory(4L * value.length());
            return Matcher.quoteReplacement(value);
        });
    }

    private String expandPlaceholder(String name) {
        String message = Latin1Strings.fromText(commit.message());
        String[] paragraphs = PARAGRAPH_END.split(message.replaceFirst("^\\s*\n", ""), 2);
        return switch (name.charAt(0)) {
            case '%' -> "%";
            case 'n' -> "\n";
            case 'x' -> name.length() == 1 ? "%x" : Character.toString(HexFormat.fromHexDigits(name.substring(1)));
            case 'H' -> commit.id();
            case 'h' -> abbreviateId(commit.id());
            case 'T' -> commit.treeId();
            case 't' -> abbreviateId(commit.treeId());
            case 'P' -> String.join(" ", commit.parentIds());
            case 'p' -> commit.parentIds().stream().map(this::abbreviateId).collect(Collectors.joining(" "));
            case 'B' -> message;
            case 's' -> paragraphs[0].lines().map(String::stripTrailing).collect(Collectors.joining(" "));
            case 'b' -> paragraphs.length > 1 ? paragraphs[1] : "";
            case 'D' -> formatDecorations("", "");
            case 'd' -> formatDecorations(" (", ")");
            case '(' -> new TagDescription(browser, name).describeCommit(ObjectId.fromString(commit.id()));
            case 'a' -> formatPerson(commit.author(), name);
            case 'c' -> formatPerson(commit.committer(), name);
            default -> "%" + name;
        };
    }

    private String abbreviateId(String id) {
        return browser.getHistory().abbreviateId(ObjectId.fromString(id));
    }

    private String formatDecorations(String prefix, String suffix) {
        ObjectId id = ObjectId.fromString(commit.id());
        VisibleRefs refs = browser.getRefs();
        List<String> labels = new ArrayList<>();
        for (Ref ref : refs.streamRefs("", "")
                .filter(ref -> id.equals(requireNonNullElse(ref.peeledId(), ref.id())))
                .toList()
                .reversed()) {
            String label = org.eclipse.jgit.lib.Repository.shortenRefName(ref.name());
            if (ref.name().equals(refs.getHeadTarget())) {
                labels.addFirst("HEAD -> " + label);
            } else {
                labels.add(ref.name().startsWith(Constants.R_TAGS) ? "tag: " + label : label);
            }
        }
        return labels.isEmpty() ? "" : prefix + String.join(", ", labels) + suffix;
    }

    private static String formatPerson(CommitInfo.@Nullable Person person, String placeholder) {
        if (person == null) {
            return "";
        }
        OffsetDateTime time = OffsetDateTime.parse(person.time());
        return switch (placeholder.substring(1)) {
            case "n", "N" -> Latin1Strings.fromText(person.name());
            case "e", "E" -> Latin1Strings.fromText(person.email());
            case "l", "L" -> Latin1Strings.fromText(person.email().replaceFirst("@.*", ""));
            case "t" -> Long.toString(time.toEpochSecond());
            case "I" -> person.time();
            case "i" -> formatTime(time, "yyyy-MM-dd HH:mm:ss Z");
            case "s" -> formatTime(time, "yyyy-MM-dd");
            case "d" -> formatTime(time, "EEE MMM d HH:mm:ss yyyy Z");
            case "D" -> formatTime(time, "EEE, d MMM yyyy HH:mm:ss Z");
            default -> "%" + placeholder;
        };
    }

    private static String formatTime(OffsetDateTime time, String pattern) {
        return DateTimeFormatter.ofPattern(pattern, Locale.US).format(time);
    }
}
