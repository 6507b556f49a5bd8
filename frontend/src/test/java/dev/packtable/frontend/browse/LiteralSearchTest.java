package dev.packtable.frontend.browse;

import static dev.packtable.frontend.browse.LiteralSearch.WINDOW_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class LiteralSearchTest {
    @Test
    void findsLiteralAtEachOffsetAroundTheEndOfAWindow() {
        LiteralSearch search = new LiteralSearch("abc");
        for (int offset = WINDOW_LENGTH - 5; offset < WINDOW_LENGTH + 5; offset++) {
            String text = "a".repeat(offset) + "abc";

            assertThat(search.findOffset(text, 0)).isEqualTo(offset);
            assertThat(search.findOffset(text + "abc", 1)).isEqualTo(offset);
            assertThat(search.occursIn(text)).isTrue();
            assertThat(new LiteralSearch("abcd").occursIn(text)).isFalse();
        }
    }

    @Test
    void returnsLengthForStartPastTheText() {
        assertThat(new LiteralSearch("").findOffset("ab", 3)).isEqualTo(2);
    }

    @Test
    void agreesWithIndexOfOnRepetitiveTexts() {
        Random random = new Random(1);
        int matchCount = 0;
        for (int i = 0; i < 30_000; i++) {
            String text = generateText(random, 200);
            String literal = generateText(random, random.nextInt(60));
            int start = random.nextInt(text.length());
            int expected = text.indexOf(literal, start);

            assertThat(new LiteralSearch(literal).findOffset(text, start))
                    .isEqualTo(expected < 0 ? text.length() : expected);
            matchCount += expected >= 0 && literal.length() > 20 ? 1 : 0;
        }
        assertThat(matchCount).isBetween(1_000, 12_000);
    }

    /** Comparing the literal at each offset would take hours. */
    @Test
    void findsLongLiteralInLinearTime() {
        String run = "a".repeat(8 << 20);

        assertThat(new LiteralSearch(run + "b").findOffset(run + run + "b", 0)).isEqualTo(run.length());
    }

    private static String generateText(Random random, int length) {
        return random.ints(length, 0, 12)
                .mapToObj(value -> value == 0 ? "\351" : "a")
                .collect(Collectors.joining());
    }
}
