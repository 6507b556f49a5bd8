package dev.packtable.frontend.browse;

import static dev.packtable.frontend.browse.LiteralSearch.WINDOW_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LiteralSearchTest {
    @Test
    void findsLiteralAtEachOffsetAroundTheEndOfAWindow() {
        for (int offset = WINDOW_LENGTH - 5; offset < WINDOW_LENGTH + 5; offset++) {
            String text = "a".repeat(offset) + "abc";

            assertThat(LiteralSearch.findOffset(text, "abc", 0)).isEqualTo(offset);
            assertThat(LiteralSearch.findOffset(text + "abc", "abc", 1)).isEqualTo(offset);
            assertThat(LiteralSearch.containsLiteral(text, "abc")).isTrue();
            assertThat(LiteralSearch.containsLiteral(text, "abcd")).isFalse();
        }
    }

    @Test
    void returnsLengthForStartPastTheText() {
        assertThat(LiteralSearch.findOffset("ab", "", 3)).isEqualTo(2);
    }
}
