package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.support.Codecs;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackInputTest {
    @TempDir
    Path directory;

    @Test
    void blobSpansChunksAndIsADeltaBase() throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        byte[] content = new byte[3 << 20];
        new Random(1).nextBytes(content);
        ObjectId first = fixture.history.createCommit(Map.of("large", new String(content, ISO_8859_1)));
        ObjectId second =
                fixture.history.createCommit(Map.of("large", new String(content, ISO_8859_1) + "edit"), first);
        fixture.push(UPSTREAM, MAIN, first);
        fixture.push(UPSTREAM, MAIN, second);
        assertThat(fixture.history.indexPack(
                        StoreFixture.fetchDepthOnePack(fixture.store.open(UPSTREAM), second), List.of()))
                .hasSize(3);

        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);

        fixture.assertCloneIsExact(UPSTREAM);
        assertThat(fixture.store.open(UPSTREAM).getPoolStatistics().storedBytes())
                .isLessThan(content.length * 11L / 10);
        assertThat(fixture.chunks.getValues().values()).allMatch(chunk -> chunk.length <= ChunkStore.MAX_CHUNK_BYTES);
    }

    /** The trailer is recomputed, so that a mutation reaches the parsers behind the checksum. */
    @Test
    void mutatedPackIsRefusedOrStoredExactly() throws IOException {
        Random random = new Random(1);
        TestHistory history = new TestHistory();
        ObjectId tip = history.createRandomCommit(
                random, history.createRandomCommit(random, history.createRandomCommit(random)));
        byte[] validPack = history.createThinPack(List.of(tip), List.of());
        for (int offset = 0; offset < validPack.length - OBJECT_ID_LENGTH; offset += 1 + offset / 200) {
            byte[] pack = validPack.clone();
            pack[offset] ^= (byte) (1 << random.nextInt(8));
            MessageDigest digest = Codecs.createDigest("SHA-1");
            digest.update(pack, 0, pack.length - OBJECT_ID_LENGTH);
            System.arraycopy(digest.digest(), 0, pack, pack.length - OBJECT_ID_LENGTH, OBJECT_ID_LENGTH);
            StoreFixture fixture = new StoreFixture(directory, history);
            if (isAccepted(fixture, tip, pack)) {
                fixture.assertCloneIsExact(UPSTREAM);
            } else {
                assertThat(fixture.chunks.getValues()).isEmpty();
                assertThat(isAccepted(fixture, tip, Arrays.copyOf(validPack, offset)))
                        .isFalse();
            }
        }
    }

    private static boolean isAccepted(StoreFixture fixture, ObjectId tip, byte[] pack) throws IOException {
        try {
            return StoreFixture.pushPack(fixture.store.open(UPSTREAM), MAIN, tip, pack)
                    .equals(UPDATED);
        } catch (InvalidRequestException e) {
            return false;
        }
    }
}
