package dev.packtable.store.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import org.eclipse.jgit.internal.storage.pack.BinaryDelta;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrimmedDeltasTest {
    private final Random random = new Random(1);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1000, 1030, 2100, 70_000, 3_000_000})
    void smallEditsGiveASmallDelta(int size) {
        String base = TestHistory.createRandomBytes(random, size);
        assertSmallDelta(base, base);
        assertSmallDelta(base, base + "suffix");
        assertSmallDelta(base, "prefix" + base);
        assertSmallDelta(base, base.substring(10));
        assertSmallDelta(base, base.substring(0, size - 10));
        for (int i = 0; i < 10; i++) {
            StringBuilder result = new StringBuilder(base);
            for (int edit = random.nextInt(3); edit >= 0; edit--) {
                int offset = random.nextInt(result.length());
                result.replace(
                        offset, offset + random.nextInt(9), TestHistory.createRandomBytes(random, random.nextInt(9)));
            }
            assertSmallDelta(base, result.toString());
        }
    }

    @Test
    void prefixAndSuffixOfRepetitiveContentDoNotOverlap() {
        assertSmallDelta("x".repeat(9000), "x".repeat(5000));
        assertSmallDelta("x".repeat(5000), "x".repeat(9000));
    }

    @Test
    void mostlyNewContentGivesNoDelta() {
        String prefix = TestHistory.createRandomBytes(random, 2000);
        assertThat(createDelta(prefix, prefix + TestHistory.createRandomBytes(random, 5000)))
                .isNull();
    }

    private void assertSmallDelta(String base, String result) {
        byte[] delta = ScratchSpace.toArray(createDelta(base, result));
        assertThat(new String(BinaryDelta.apply(base.getBytes(ISO_8859_1), delta), ISO_8859_1).equals(result))
                .isTrue();
        assertThat(delta).hasSizeLessThan(200 + result.length() / 5000);
    }

    private ByteBuffer createDelta(String base, String result) {
        return TrimmedDeltas.create(
                ISO_8859_1.encode(base), ISO_8859_1.encode(result), new ScratchSpace(directory, StoreFixture.RUNTIME));
    }
}
