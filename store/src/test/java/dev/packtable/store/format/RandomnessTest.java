package dev.packtable.store.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomnessTest {
    @ParameterizedTest
    @ValueSource(ints = {512, 2048, 16_384})
    void onlyRandomBytesAreIncompressible(int size) {
        byte[] bytes = new byte[size];
        new Random(size).nextBytes(bytes);
        assertThat(Randomness.isIncompressible(ByteBuffer.wrap(bytes))).isTrue();

        assertThat(Randomness.isIncompressible(
                        US_ASCII.encode(Base64.getEncoder().encodeToString(bytes))))
                .isFalse();
        assertThat(Randomness.isIncompressible(ByteBuffer.allocate(size))).isFalse();

        // The bytes stay uniform.
        System.arraycopy(bytes, 3, bytes, size / 2, size / 4);
        assertThat(Randomness.isIncompressible(ByteBuffer.wrap(bytes))).isFalse();
    }
}
