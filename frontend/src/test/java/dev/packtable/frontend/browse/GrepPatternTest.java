package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.MemoryLayout;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.RequestContext;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GrepPatternTest {
    private static final List<String> REGEX_PARTS = List.of(
            "a",
            "ab",
            "abab",
            "B",
            "k",
            "é",
            "*",
            "+",
            "?",
            "{0}",
            "{0,2}",
            "{",
            "|",
            "(",
            ")",
            "(?:",
            "(?i)",
            "(?-i)",
            "[",
            "]",
            "[^",
            "-",
            "[:alpha:]",
            "\\Q",
            "\\E",
            "\\",
            "\\x61",
            "\\x{62}",
            "\\141",
            "\\pL",
            "\\b",
            ".",
            "^",
            "$");
    private static final List<String> LINE_PARTS =
            List.of("a", "ab", "abab", "b", "A", "B", "k", "\u212A", "É", "]", "|", "-", "{", "\u1C80");

    @Test
    void literalsAndFilterDropNoMatchOfRegex() {
        Random random = new Random(1);
        int matchCount = 0;
        for (int i = 0; i < 30_000; i++) {
            String regex = joinRandomParts(random, REGEX_PARTS);
            boolean ignoresCase = random.nextBoolean();
            Pattern expected;
            try {
                expected = Pattern.compile(regex, ignoresCase ? Pattern.CASE_INSENSITIVE : 0);
            } catch (PatternSyntaxException _) {
                continue;
            }
            GrepPattern pattern = new GrepPattern(Latin1Strings.fromText(regex), /* isRegex= */ true, ignoresCase);
            for (int j = 0; j < 20; j++) {
                String line = joinRandomParts(random, LINE_PARTS);
                boolean isMatch = expected.matcher(line).find();
                assertThat(isMatch(pattern, line)).as("%s in %s", regex, line).isEqualTo(isMatch);
                matchCount += isMatch ? 1 : 0;
            }
        }
        assertThat(matchCount).isGreaterThan(10_000);
    }

    @Test
    void findsLongestLiteralOfEachAlternative() {
        assertThat(RegexSyntax.listRequiredLiterals("^def \\w+_views?\\(|(a|b)self\\.x|[|]", /* ignoresCase= */ false))
                .containsExactly("_view", "self.x", "");
    }

    @Test
    void foldsUnicodeInFixedString() {
        GrepPattern pattern =
                new GrepPattern(Latin1Strings.fromText("Вé."), /* isRegex= */ false, /* ignoresCase= */ true);

        assertThat(isMatch(pattern, "\u1C80 вÉ.")).isTrue();
        assertThat(isMatch(pattern, "вÉx")).isFalse();
    }

    /** A backtracking engine would not finish. */
    @Test
    void matchesNestedRepetitionInLinearTime() {
        assertThat(isMatch(
                        new GrepPattern("(a*)*(a|aa)+$", /* isRegex= */ true, /* ignoresCase= */ false),
                        "a".repeat(100_000) + "b"))
                .isFalse();
    }

    @Test
    void cancelledRequestEndsWithinOneLongLine() {
        GrepPattern pattern = new GrepPattern("a".repeat(998) + "ba", /* isRegex= */ false, /* ignoresCase= */ false);
        byte[] line = "a".repeat(1 << 20).getBytes(UTF_8);

        new RequestContext(new MemoryPool(MemoryLayout.forHeap(0), _ -> {}), 0, Runnable::run, () -> true)
                .runRequest(() -> assertThatThrownBy(() -> pattern.forEachMatch(line, line.length, (_, _) -> true))
                        .hasMessage("the request was cancelled"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "((a{1000}){1000}){1000}",
                "a{1000}(?i){1000}\\Q\\E{1000}",
                "a{999}b{999}c{999}",
                "(a{999,}){999,}",
                "(?i)\u1C80",
                "(?i)[a-\\x{2000}]",
                "(?i)[\\\\x{2000}-\\\u3000]",
                "(?i)\\x{0001c88}",
                "\\1",
                "a{99999999999}"
            })
    void refusesRegexThatCannotBeCompiled(String regex) {
        assertThatThrownBy(() ->
                        new GrepPattern(Latin1Strings.fromText(regex), /* isRegex= */ true, /* ignoresCase= */ false))
                .isInstanceOf(InvalidRequestException.class);
    }

    private static boolean isMatch(GrepPattern pattern, String line) {
        byte[] bytes = line.getBytes(UTF_8);
        NgramFilter filter = NgramFilter.createFor(bytes.length);
        filter.addLines(bytes, bytes.length);
        return pattern.mightMatch(filter) && !pattern.forEachMatch(bytes, bytes.length, (_, _) -> false);
    }

    private static String joinRandomParts(Random random, List<String> parts) {
        return random.ints(random.nextInt(1, 8), 0, parts.size())
                .mapToObj(parts::get)
                .collect(Collectors.joining());
    }
}
