package dev.packtable.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class RepositoryNameSyntaxTest {
    private static final String LEVEL = "(?!\\.{1,2}(/|$))[A-Za-z0-9_.][A-Za-z0-9_.-]{0,99}";
    private static final Pattern SYNTAX = Pattern.compile(LEVEL + "(/" + LEVEL + ")+");
    private static final List<String> PARTS = List.of(
            "/", "/", "/", ".", ".", "a", "a", "z", "A", "Z", "0", "9", "_", "-", " ", "\n", "\u00e9", "x".repeat(99));

    @Test
    void acceptsExactlyTheNamesOfTheGrammar() {
        Random random = new Random(0);
        int validCount = 0;
        for (int i = 0; i < 50_000; i++) {
            String name =
                    random.ints(3 + i % 4, 0, PARTS.size()).mapToObj(PARTS::get).collect(Collectors.joining());
            boolean isValid =
                    catchThrowableOfType(InvalidRequestException.class, () -> new RepositoryName(name)) == null;

            assertThat(isValid)
                    .as(name)
                    .isEqualTo(name.length() <= 255 && SYNTAX.matcher(name).matches());
            validCount += isValid ? 1 : 0;
        }
        assertThat(validCount).isGreaterThan(1_000);
    }
}
