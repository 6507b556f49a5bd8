package dev.packtable.frontend.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.InvalidRequestException;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RefPatternsTest {
    /** '-' sorts before '/', and '0' after it. */
    private static final List<String> COMPONENTS = List.of("a", "a-", "a0", "b");

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "*",
                "/*",
                "main",
                "HEAD",
                "heads/*",
                "refs/heads",
                "refs/heads/",
                "refs/heads/a*",
                "refs/*/a",
                "refs/heads/**",
                "refs/heads//*",
                "refs/heads/../a",
                "refs/heads/a b",
                "refs/heads/a.lock"
            })
    void refusesInvalidPattern(String pattern) {
        assertThatThrownBy(() -> RefPatterns.parse(List.of(pattern))).isInstanceOf(InvalidRequestException.class);
    }

    @Test
    void boundsCountAndLength() {
        String longest = "refs/heads/" + "a".repeat(1_013);

        assertThat(RefPatterns.parse(Collections.nCopies(1_000, longest)).matches(longest))
                .isTrue();
        assertThatThrownBy(() -> RefPatterns.parse(Collections.nCopies(1_001, "refs/*")))
                .hasMessageContaining("at most 1000 patterns");
        assertThatThrownBy(() -> RefPatterns.parse(List.of(longest + "a"))).hasMessageContaining("1024 bytes");
    }

    @Test
    void matchesBytesOfUtf8() {
        RefPatterns patterns = RefPatterns.parse(List.of("refs/heads/\u00e9/*"));

        assertThat(patterns.matches("refs/heads/\u00c3\u00a9/a")).isTrue();
        assertThat(patterns.matches("refs/heads/\u00e9/a")).isFalse();
    }

    @Test
    void setOperationsEqualALinearSearch() {
        for (int round = 0; round < 5_000; round++) {
            List<String> first = generatePatterns();
            List<String> second = generatePatterns();
            RefPatterns firstSet = RefPatterns.parse(first);
            RefPatterns secondSet = RefPatterns.parse(second);
            String name = generateName();
            boolean isInFirst = matchLinearly(first, name);
            boolean isInSecond = matchLinearly(second, name);

            assertThat(firstSet.matches(name)).isEqualTo(isInFirst);
            assertThat(firstSet.intersect(secondSet).matches(name)).isEqualTo(isInFirst && isInSecond);
            assertThat(RefPatterns.union(List.of(firstSet, secondSet)).matches(name))
                    .isEqualTo(isInFirst || isInSecond);
            assertThat(firstSet.streamElements(name))
                    .isSorted()
                    .filteredOn(
                            element -> RefPatterns.isPrefix(element) ? name.startsWith(element) : name.equals(element))
                    .hasSize(1);
        }
    }

    private static boolean matchLinearly(List<String> patterns, String name) {
        return patterns.stream()
                .anyMatch(pattern ->
                        pattern.endsWith("*") ? name.startsWith(pattern.replace("*", "")) : name.equals(pattern));
    }

    private List<String> generatePatterns() {
        return Stream.generate(() -> generateName() + (random.nextBoolean() ? "/*" : ""))
                .limit(random.nextInt(12))
                .toList();
    }

    private String generateName() {
        return random.ints(random.nextInt(1, 4), 0, COMPONENTS.size())
                .mapToObj(COMPONENTS::get)
                .collect(Collectors.joining("/", "refs/heads/", ""));
    }
}
