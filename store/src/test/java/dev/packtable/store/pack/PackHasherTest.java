package dev.packtable.store.pack;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.proto.TrailerRecord;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackHasherTest {
    private static final int CHUNK_BYTES = 1000;
    private static final Duration LONG_TIMEOUT = Duration.ofDays(1);
    private static final TrailerRecord UNREACHED_CHECKPOINT = TrailerRecord.newBuilder()
            .setFingerprint(ByteString.copyFromUtf8("other"))
            .build();

    private final byte[] content = new byte[10 * CHUNK_BYTES];

    @BeforeEach
    void fillContent() {
        new Random(1).nextBytes(content);
    }

    @Test
    void checkpointSkipsOnlyItsPrefix() throws IOException {
        TrailerRecord checkpoint =
                writeContent(null, LONG_TIMEOUT).listNewCheckpoints().get(6);
        content[7 * CHUNK_BYTES]++;

        PackHasher hasher = writeContent(checkpoint, LONG_TIMEOUT);

        assertThat(hasher.computeTrailer()).isEqualTo(computeSha1());
        assertThat(hasher.getSkippedBytes()).isEqualTo(7 * CHUNK_BYTES);
        assertThat(hasher.listNewCheckpoints()).hasSize(3);
    }

    @Test
    void checkpointOfOtherBytesIsReplaced() throws IOException {
        TrailerRecord checkpoint =
                writeContent(null, LONG_TIMEOUT).listNewCheckpoints().get(6);
        content[7 * CHUNK_BYTES - 1]++;

        PackHasher hasher = writeContent(checkpoint, LONG_TIMEOUT);

        assertThat(hasher.computeTrailer()).isEqualTo(computeSha1());
        assertThat(hasher.getSkippedBytes()).isZero();
        assertThat(hasher.listNewCheckpoints().getFirst())
                .isEqualTo(writeContent(null, LONG_TIMEOUT).listNewCheckpoints().get(6));
    }

    @ParameterizedTest
    @CsvSource({"3, 7000", "7, 7000", "8, 0"})
    void lateCheckpointIsUsedUnlessPassed(int arrivalChunkCount, int expectedSkippedBytes) throws IOException {
        TrailerRecord checkpoint =
                writeContent(null, LONG_TIMEOUT).listNewCheckpoints().get(6);

        PackHasher hasher = writeContent(null, LONG_TIMEOUT, Map.of(arrivalChunkCount, checkpoint));

        assertThat(hasher.computeTrailer()).isEqualTo(computeSha1());
        assertThat(hasher.getSkippedBytes()).isEqualTo(expectedSkippedBytes);
    }

    @Test
    void lateCheckpointOfOtherBytesIsNotUsed() throws IOException {
        TrailerRecord checkpoint =
                writeContent(null, LONG_TIMEOUT).listNewCheckpoints().get(6);
        content[0]++;

        PackHasher hasher = writeContent(null, LONG_TIMEOUT, Map.of(3, checkpoint));

        assertThat(hasher.computeTrailer()).isEqualTo(computeSha1());
        assertThat(hasher.getSkippedBytes()).isZero();
    }

    @Test
    void responseThatTimedOutNeedsNoReplayAtItsEnd() throws IOException {
        PackHasher hasher = writeContent(UNREACHED_CHECKPOINT, Duration.ZERO);
        byte[] expected = computeSha1();
        content[0]++;
        assertThat(hasher.computeTrailer()).isEqualTo(expected);
    }

    @Test
    void replayOfOtherBytesFails() throws IOException {
        PackHasher hasher = writeContent(UNREACHED_CHECKPOINT, LONG_TIMEOUT);
        content[0]++;
        assertThatThrownBy(hasher::computeTrailer).isInstanceOf(UnavailableException.class);
    }

    @Test
    void failedReplayLeavesNothingInTheDigest() throws IOException {
        PackHasher hasher = writeContent(UNREACHED_CHECKPOINT, LONG_TIMEOUT);
        content[0]++;
        assertThatThrownBy(hasher::computeTrailer).isInstanceOf(UnavailableException.class);
        content[0]--;
        assertThat(hasher.computeTrailer()).isEqualTo(computeSha1());
    }

    private byte[] computeSha1() {
        return Codecs.createDigest("SHA-1").digest(content);
    }

    private PackHasher writeContent(@Nullable TrailerRecord expected, Duration replayTimeout) throws IOException {
        return writeContent(expected, replayTimeout, Map.of());
    }

    private PackHasher writeContent(
            @Nullable TrailerRecord expected, Duration replayTimeout, Map<Integer, TrailerRecord> arrivalsByChunkCount)
            throws IOException {
        TrailerCache.Content pack = (output, listener) -> {
            for (int index = 0; index < content.length / CHUNK_BYTES; index++) {
                output.write(content, index * CHUNK_BYTES, CHUNK_BYTES);
                listener.handlePrefixEnd(index + 1);
            }
        };
        var hasher = new PackHasher(
                StoreFixture.RUNTIME,
                ObjectFormat.SHA_1,
                OutputStream.nullOutputStream(),
                pack,
                expected,
                replayTimeout);
        pack.writeTo(hasher, chunkCount -> {
            if (arrivalsByChunkCount.containsKey(chunkCount)) {
                hasher.expectCheckpoint(arrivalsByChunkCount.get(chunkCount));
            }
            hasher.endPrefix(Codecs.encodeLongs(chunkCount));
        });
        return hasher;
    }
}
