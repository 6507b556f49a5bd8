package dev.packtable.store.pack;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.StoreFixture;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Random;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.junit.jupiter.api.Test;

class DeferredHasherTest {
    private final byte[] content = new byte[10_000];

    @Test
    void responseThatTimedOutNeedsNoReplayAtItsEnd() throws IOException {
        DeferredHasher hasher = writeContent(Duration.ZERO);
        byte[] expected = Codecs.createDigest("SHA-1").digest(content);
        content[0]++;
        assertThat(hasher.computeTrailer().toByteArray()).isEqualTo(expected);
    }

    @Test
    void replayOfOtherBytesFails() throws IOException {
        DeferredHasher hasher = writeContent(Duration.ofDays(1));
        content[0]++;
        assertThatThrownBy(hasher::computeTrailer).isInstanceOf(UnavailableException.class);
    }

    private DeferredHasher writeContent(Duration replayTimeout) throws IOException {
        new Random(1).nextBytes(content);
        TrailerCache.Section section = output -> {
            for (int offset = 0; offset < content.length; offset += 1000) {
                output.write(content, offset, 1000);
            }
        };
        CRC32C checksum = new CRC32C();
        var hasher = new DeferredHasher(
                StoreFixture.RUNTIME,
                new CheckedOutputStream(OutputStream.nullOutputStream(), checksum),
                checksum,
                Codecs.createDigest("SHA-1"),
                section,
                replayTimeout);
        section.writeTo(hasher);
        return hasher;
    }
}
