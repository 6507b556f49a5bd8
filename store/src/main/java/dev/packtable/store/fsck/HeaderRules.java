package dev.packtable.store.fsck;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.ObjectFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks the headers of one commit or tag. */
public final class HeaderRules {
    private static final Set<String> TYPE_NAMES = Set.of("blob", "tree", "commit", "tag");
    private static final String MAX_DATE = Long.toString(Long.MAX_VALUE);

    /** Git cannot parse a tag with fewer bytes beside the ID of its target, although its fsck has no message for one. */
    private static final int MIN_TAG_BYTES = 24;

    /** Any time zone is harmless, and so is anything that follows the address without a space. */
    private static final Pattern IDENTITY = Pattern.compile("[^<>]*+(?<= )<[^<>]*+>(?:(?! )| [ \\t]*+(0|[1-9]\\d*+) )");

    /** The first of these that matches the start of an invalid identity names its defect. */
    private static final List<Map.Entry<Pattern, Defect>> IDENTITY_DEFECTS = List.of(
            Map.entry(Pattern.compile("<"), Defect.MISSING_NAME_BEFORE_EMAIL),
            Map.entry(Pattern.compile("[^<>]*+\\z"), Defect.MISSING_EMAIL),
            Map.entry(Pattern.compile("[^<>]*+>"), Defect.BAD_NAME),
            Map.entry(Pattern.compile("[^<]*+(?<! )"), Defect.MISSING_SPACE_BEFORE_EMAIL),
            Map.entry(Pattern.compile("[^<]*+<[^<>]*+(?!>)"), Defect.BAD_EMAIL),
            Map.entry(Pattern.compile("[^>]*+> [ \\t]*+0"), Defect.ZERO_PADDED_DATE));

    private final String text;
    private final ObjectFormat format;
    private final Consumer<Defect> defects;
    private int offset;

    private HeaderRules(byte[] object, ObjectFormat format, Consumer<Defect> defects) {
        text = new String(object, ISO_8859_1);
        this.format = format;
        this.defects = defects;
    }

    public static void checkCommit(byte[] commit, ObjectFormat format, Consumer<Defect> defects) {
        new HeaderRules(commit, format, defects).checkCommitHeaders();
    }

    public static void checkTag(byte[] tag, ObjectFormat format, Consumer<Defect> defects) {
        new HeaderRules(tag, format, defects).checkTagHeaders();
    }

    private void checkCommitHeaders() {
        if (checkTermination() && text.indexOf('\0') >= 0) {
            defects.accept(Defect.NUL_IN_COMMIT);
        }
        String tree = readHeader("tree ");
        require(tree != null, Defect.MISSING_TREE);
        require(tree == null || format.isId(tree), Defect.BAD_TREE_SHA1);
        for (String parent = readHeader("parent "); parent != null; parent = readHeader("parent ")) {
            require(format.isId(parent), Defect.BAD_PARENT_SHA1);
        }
        require(offset < text.length(), Defect.TRUNCATED_OBJECT);
        require(checkIdentity("author "), Defect.MISSING_AUTHOR);
        while (checkIdentity("author ")) {
            defects.accept(Defect.MULTIPLE_AUTHORS);
        }
        require(checkIdentity("committer "), Defect.MISSING_COMMITTER);
    }

    private void checkTagHeaders() {
        checkTermination();
        String target = readHeader("object ");
        require(target != null, Defect.MISSING_OBJECT);
        require(target == null || format.isId(target), Defect.BAD_OBJECT_SHA1);
        String type = readHeader("type ");
        require(type != null, Defect.MISSING_TYPE_ENTRY);
        require(type == null || TYPE_NAMES.contains(type), Defect.BAD_TYPE);
        require(readHeader("tag ") != null, Defect.MISSING_TAG_ENTRY);
        require(
                offset <= text.length() && text.length() >= format.getHexLength() + MIN_TAG_BYTES,
                Defect.TRUNCATED_OBJECT);
        checkIdentity("tagger ");
    }

    /** Returns whether the headers are complete lines without a NUL. */
    private boolean checkTermination() {
        int blankLineIndex = text.indexOf("\n\n");
        boolean hasNul = text.indexOf('\0', 0, blankLineIndex < 0 ? text.length() : blankLineIndex) >= 0;
        boolean isTerminated = blankLineIndex >= 0 || text.endsWith("\n");
        require(!hasNul, Defect.NUL_IN_HEADER);
        require(isTerminated, Defect.UNTERMINATED_HEADER);
        return !hasNul && isTerminated;
    }

    /** Returns false if the next line does not start with {@code prefix}. */
    private boolean checkIdentity(String prefix) {
        String identity = readHeader(prefix);
        if (identity == null) {
            return false;
        }
        Matcher match = IDENTITY.matcher(identity);
        if (match.lookingAt()) {
            require(match.group(1) == null || isInDateRange(match.group(1)), Defect.BAD_DATE_OVERFLOW);
        } else {
            defects.accept(IDENTITY_DEFECTS.stream()
                    .filter(rule -> rule.getKey().matcher(identity).lookingAt())
                    .map(Map.Entry::getValue)
                    .findFirst()
                    .orElse(Defect.BAD_DATE));
        }
        return true;
    }

    private static boolean isInDateRange(String digits) {
        return digits.length() < MAX_DATE.length()
                || (digits.length() == MAX_DATE.length() && digits.compareTo(MAX_DATE) <= 0);
    }

    /** Consumes the next line and returns its value, if it starts with {@code prefix}. */
    private @Nullable String readHeader(String prefix) {
        if (!text.startsWith(prefix, offset)) {
            return null;
        }
        int valueStart = offset + prefix.length();
        int lineFeedIndex = text.indexOf('\n', valueStart);
        offset = (lineFeedIndex < 0 ? text.length() : lineFeedIndex) + 1;
        return text.substring(valueStart, offset - 1);
    }

    private void require(boolean condition, Defect defect) {
        if (!condition) {
            defects.accept(defect);
        }
    }
}
