package dev.packtable.store.chunk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ChunkRowsTest {
    private static final ByteString PREFIX = ByteString.fromHex("0a0b0c0d");

    /** The ID and both CRCs are the published check values of this input. */
    @Test
    void rowHasTheDocumentedLayout() {
        ByteBuffer chunk = US_ASCII.encode("123456789");
        ByteString id = ByteString.fromHex("15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225");

        ByteString row = ChunkRows.encode(PREFIX, ChunkRows.computeId(chunk), chunk);

        assertThat(row).isEqualTo(PREFIX.concat(id).concat(ByteString.fromHex("e3069283" + "cbf43926")));
        assertThat(ChunkRows.getId(row)).isEqualTo(id);
        assertThat(ChunkRows.getId(id)).isEqualTo(id);
    }

    @Test
    void bothRowFormatsRefuseEveryFlippedBitAndTruncation() {
        byte[] bytes = new byte[300];
        new SplittableRandom(1).nextBytes(bytes);
        ByteBuffer chunk = ByteBuffer.wrap(bytes);
        ByteString id = ChunkRows.computeId(chunk);
        for (ByteString row : new ByteString[] {id, ChunkRows.encode(PREFIX, id, chunk)}) {
            assertThat(ChunkRows.matchesChecksum(row, chunk)).isTrue();
            assertThat(ChunkRows.matchesId(row, chunk)).isTrue();
            for (int bitIndex = 0; bitIndex < bytes.length * Byte.SIZE; bitIndex++) {
                byte[] corrupt = bytes.clone();
                corrupt[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
                assertThat(ChunkRows.matchesChecksum(row, ByteBuffer.wrap(corrupt)))
                        .isFalse();
                assertThat(ChunkRows.matchesChecksum(row, ByteBuffer.wrap(bytes, 0, bitIndex / Byte.SIZE)))
                        .isFalse();
            }
        }
    }
}
