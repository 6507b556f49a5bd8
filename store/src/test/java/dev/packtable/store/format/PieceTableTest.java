package dev.packtable.store.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.StoreFixture;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PieceTableTest {
    @TempDir
    Path directory;

    @Test
    void composedDeltasGiveEachVersion() {
        ScratchSpace scratch = new ScratchSpace(directory, StoreFixture.RUNTIME);
        Random random = new Random(1);
        byte[] initial = new byte[4000];
        random.nextBytes(initial);
        ByteBuffer content = ByteBuffer.wrap(initial);
        PieceTable table = PieceTable.of(content);
        for (int i = 0; i < 300; i++) {
            int size = content.remaining();
            int cut = random.nextInt(size - 10);
            int removed = random.nextInt(10);
            ByteBuffer next = ByteBuffer.allocate(size - removed + 4)
                    .put(content.slice(cut + removed, size - cut - removed))
                    .putInt(i)
                    .put(content.slice(0, cut))
                    .flip();
            table = table.apply(Deltas.create(content, next, scratch), scratch);
            content = next;
            assertThat(table.toBuffer(scratch)).isEqualTo(content);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {16_383, 16_384, 16_385})
    void deltaWithMorePiecesThanTheTableHolds(int pieceCount) {
        ScratchSpace scratch = new ScratchSpace(directory, StoreFixture.RUNTIME);
        ByteBuffer base = ByteBuffer.wrap(new byte[] {1, 2, 3});
        ByteBuffer delta = ByteBuffer.allocate(4 + 3 * pieceCount).put(new byte[] {
            3, (byte) (pieceCount | 0x80), (byte) ((pieceCount >> 7) | 0x80), (byte) (pieceCount >> 14)
        });
        byte[] expected = new byte[pieceCount];
        for (int i = 0; i < pieceCount; i++) {
            delta.put(new byte[] {(byte) 0x91, (byte) (i % 2 * 2), 1});
            expected[i] = base.get(i % 2 * 2);
        }
        assertThat(PieceTable.of(base).apply(delta.flip(), scratch).toBuffer(scratch))
                .isEqualTo(ByteBuffer.wrap(expected));
    }
}
