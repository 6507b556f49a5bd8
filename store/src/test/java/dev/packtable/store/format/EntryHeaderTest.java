package dev.packtable.store.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntryHeaderTest {
    private static final List<Long> DISTANCES = List.of(1L, 127L, 128L, 16_511L, 16_512L, 1L << 31, 1L << 45);

    @Test
    void rewritesEveryDeltaHeaderLikeANewEncoding() {
        IntStream.range(0, 31)
                .flatMap(bitCount -> IntStream.of((1 << bitCount) - 1, 1 << bitCount))
                .forEach(size -> {
                    assertRewrites(EntryHeader.ofRefDelta(size, ObjectId.fromString("f0".repeat(20))));
                    DISTANCES.forEach(distance -> assertRewrites(EntryHeader.ofOffsetDelta(size, distance)));
                });
    }

    private static void assertRewrites(EntryHeader stored) {
        byte[] chunk = new byte[2 * EntryHeader.MAX_BYTES];
        int payloadOffset =
                ByteBuffer.wrap(chunk).position(5).put(stored.encode()).position();
        for (long distance : DISTANCES) {
            ByteBuffer output = ByteBuffer.allocate(EntryHeader.MAX_BYTES);

            assertThat(EntryHeader.rewriteAsOffsetDelta(chunk, 5, distance, ObjectFormat.SHA_1, output))
                    .isEqualTo(payloadOffset);
            assertThat(output.flip())
                    .isEqualTo(EntryHeader.ofOffsetDelta(stored.inflatedSize(), distance)
                            .encode());
        }
    }
}
