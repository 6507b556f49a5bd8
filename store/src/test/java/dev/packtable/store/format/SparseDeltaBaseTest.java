package dev.packtable.store.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.support.ScratchSpace;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparseDeltaBaseTest {
    private ScratchSpace scratch;

    @BeforeEach
    void createScratch(@TempDir Path directory) {
        scratch = new ScratchSpace(directory, new InlineRuntime());
    }

    @Test
    void deltaProducesTheResultOrExceedsTheLimit() {
        Random random = new Random(1);
        for (int i = 0; i < 2000; i++) {
            int symbolCount = 1 << random.nextInt(9);
            byte[] base = createContent(random, random.nextInt(1 << random.nextInt(14)), symbolCount);
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            for (int j = random.nextInt(5); j >= 0; j--) {
                int start = random.nextInt(base.length + 1);
                output.writeBytes(createContent(random, random.nextInt(1, 300), symbolCount));
                output.write(base, start, random.nextInt(base.length - start + 1));
            }
            ByteBuffer result = ByteBuffer.wrap(output.toByteArray());
            DeltaBase index = new SparseDeltaBase(ByteBuffer.wrap(base));
            int deltaBytes = index.computeDeltaSize(result, 1 << 20);

            ByteBuffer delta = index.createDelta(result, deltaBytes, scratch);

            assertThat(Deltas.apply(ByteBuffer.wrap(base), delta, scratch)).isEqualTo(result);
            assertThat(index.createDelta(result, deltaBytes - 1, scratch)).isNull();
        }
    }

    @ParameterizedTest
    @CsvSource({"2000000, 2200000", "2200000, 2000000", "20000000, 20000000"})
    void deltaHoldsLittleMoreThanTheEdits(int baseBytes, int resultBytes) {
        byte[] content = createContent(new Random(1), Math.max(baseBytes, resultBytes) + 7, 256);
        byte[] result = Arrays.copyOfRange(content, 7, resultBytes + 7);
        for (int i = 0; i < 100; i++) {
            result[i * (resultBytes / 100)]++;
        }

        ByteBuffer delta = Deltas.create(ByteBuffer.wrap(content, 0, baseBytes), ByteBuffer.wrap(result), scratch);

        assertThat(delta.remaining()).isLessThan(Math.max(0, resultBytes - baseBytes) + 4000);
    }

    private static byte[] createContent(Random random, int length, int symbolCount) {
        byte[] content = new byte[length];
        for (int i = 0; i < length; i++) {
            content[i] = (byte) random.nextInt(symbolCount);
        }
        return content;
    }
}
