package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RequestCancellation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Selects lines in time linear in their length. A search for literals finds the candidates, and RE2/J decides those of a
 * regular expression. As in git, each line of the pattern is an alternative. Immutable and thread-safe.
 */
public final class GrepPattern {
    private static final int MAX_PATTERN_BYTES = 1_000;
    private static final int MAX_EXPANDED_SIZE = 100_000;
    private static final int MAX_INSTRUCTION_COUNT = 2_500;
    private static final int CHARACTERS_PER_CHECK = 1 << 10;

    /** Receives the bounds of a line without its line feed, and returns whether the search continues. */
    @FunctionalInterface
    interface LineVisitor {
        boolean visitLine(int start, int end);
    }

    private final List<LiteralSearch> literals = new ArrayList<>();
    private final List<byte[]> literalBytes = new ArrayList<>();

    /** Empty if each line with a literal matches. */
    private final List<Pattern> regexes = new ArrayList<>();

    private final boolean foldsCase;

    /** {@code pattern} is a byte string. */
    public GrepPattern(String pattern, boolean isRegex, boolean ignoresCase) {
        if (pattern.isEmpty() || pattern.length() > MAX_PATTERN_BYTES) {
            throw new InvalidRequestException("pattern must have 1 to " + MAX_PATTERN_BYTES + " bytes");
        }
        if (isRegex && !Latin1Strings.isUtf8(pattern)) {
            throw new InvalidRequestException("with regex=true, pattern must be UTF-8");
        }
        String text = Latin1Strings.toText(pattern);
        foldsCase = ignoresCase || (isRegex && RegexSyntax.hasCaseFlag(text));
        List<String> required = new ArrayList<>();
        if (isRegex || (ignoresCase && Latin1Strings.isUtf8(pattern) && !text.equals(pattern))) {
            for (String line : text.split("\n", -1)) {
                String regex = isRegex ? line : Pattern.quote(line);
                regexes.add(compileRegex(regex, ignoresCase));
                required.addAll(RegexSyntax.listRequiredLiterals(regex, foldsCase));
            }
        } else {
            required.addAll(List.of(pattern.split("\n", -1)));
        }
        for (String literal : required) {
            literalBytes.add(literal.getBytes(ISO_8859_1));
            literals.add(new LiteralSearch(toSearchText(literalBytes.getLast(), literal.length())));
        }
    }

    boolean mightMatch(NgramFilter filter) {
        for (byte[] literal : literalBytes) {
            if (filter.mightContain(literal)) {
                return true;
            }
        }
        return false;
    }

    /** Visits the matching lines among the first {@code length} bytes of {@code lines}. Returns false if {@code visitor} did. */
    boolean forEachMatch(byte[] lines, int length, LineVisitor visitor) {
        String text = toSearchText(lines, length);
        int[] literalOffsets = new int[literals.size()];
        Arrays.fill(literalOffsets, -1);
        for (int offset = findLiteral(text, 0, literalOffsets); offset < length; ) {
            int start = text.lastIndexOf('\n', offset - 1) + 1;
            int lineFeed = text.indexOf('\n', offset);
            int end = lineFeed < 0 ? length : lineFeed;
            if (isMatch(lines, start, end) && !visitor.visitLine(start, end)) {
                return false;
            }
            offset = findLiteral(text, end + 1, literalOffsets);
        }
        return true;
    }

    /** Returns the first offset of a literal from {@code start}, or the length. {@code offsets} keeps each literal's last result. */
    private int findLiteral(String text, int start, int[] offsets) {
        int first = text.length();
        for (int i = 0; i < offsets.length; i++) {
            if (offsets[i] < start) {
                offsets[i] = literals.get(i).findOffset(text, start);
            }
            first = Math.min(first, offsets[i]);
        }
        return first;
    }

    private boolean isMatch(byte[] lines, int start, int end) {
        if (regexes.isEmpty()) {
            return true;
        }
        RequestCancellation.checkCancelled();
        CharSequence line =
                new ObservedText(new String(lines, start, end - start, UTF_8), GrepPattern::checkCancelledAt);
        return regexes.stream().anyMatch(regex -> regex.matcher(line).find());
    }

    private String toSearchText(byte[] bytes, int length) {
        if (!foldsCase) {
            return new String(bytes, 0, length, ISO_8859_1);
        }
        byte[] folded = new byte[length];
        for (int i = 0; i < length; i++) {
            // The two differences are both negative only from A to Z. Without a branch, the loop is vectorized.
            folded[i] = (byte) (bytes[i] | (((('A' - 1 - bytes[i]) & (bytes[i] - 'Z' - 1)) >> 8) & 0x20));
        }
        return new String(folded, ISO_8859_1);
    }

    private Pattern compileRegex(String regex, boolean ignoresCase) {
        if (foldsCase && RegexSyntax.hasUnfoldableCharacter(regex)) {
            throw new InvalidRequestException("a pattern that ignores case cannot have, or span, U+1C80 to U+1C88");
        }
        try {
            // RE2/J has no limit of its own, and expands repetitions until the heap is full.
            if (RegexSyntax.estimateExpandedSize(regex) <= MAX_EXPANDED_SIZE) {
                Pattern compiled = Pattern.compile(regex, ignoresCase ? Pattern.CASE_INSENSITIVE : 0);
                if (compiled.programSize()
                                + regexes.stream()
                                        .mapToInt(Pattern::programSize)
                                        .sum()
                        <= MAX_INSTRUCTION_COUNT) {
                    return compiled;
                }
            }
        } catch (PatternSyntaxException e) {
            throw new InvalidRequestException("pattern is not valid RE2 syntax: " + e.getDescription(), e);
        }
        throw new InvalidRequestException(
                "pattern has too many repetitions: the limit is " + MAX_INSTRUCTION_COUNT + " instructions");
    }

    /** Lets a request yield its CPU, or end, within one long line. */
    private static void checkCancelledAt(int index) {
        if (index % CHARACTERS_PER_CHECK == CHARACTERS_PER_CHECK - 1) {
            RequestCancellation.checkCancelled();
        }
    }
}
