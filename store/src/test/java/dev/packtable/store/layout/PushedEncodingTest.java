package dev.packtable.store.layout;

import static dev.packtable.store.MaintenanceTask.COMPACT;
import static dev.packtable.store.MaintenanceTask.GC;
import static dev.packtable.store.MaintenanceTask.VERIFY;
import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RefCommand;
import dev.packtable.store.Repository;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.format.EntryHeader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pushes whose encoding is far larger than their objects, or far smaller. */
class PushedEncodingTest {
    private static final byte[] NO_BYTES = {};

    private StoreFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, PayloadCheck.MAX_UNSAMPLED_BYTES - 11, PayloadCheck.MAX_UNSAMPLED_BYTES, 3 << 20})
    void uncompressedBlobOfAForkIsCompressedForUpstream(int size) throws IOException {
        byte[] content = Arrays.copyOf("a line of text\n".repeat(size / 10).getBytes(UTF_8), size);
        ObjectId id = TestPack.computeBlobId(content);
        fixture.store.fork(UPSTREAM, FORK);
        new TestPack()
                .addEntry(EntryHeader.ofWholeObject(OBJ_BLOB, size), TestPack.deflate(content, Deflater.NO_COMPRESSION))
                .pushTag(fixture.store.open(FORK), id);
        TestPack compressed = new TestPack().addObject(OBJ_BLOB, content);
        compressed.pushTag(openUpstream(), id);

        assertThat(fetchObject(id)).isEqualTo(compressed.toBytes());
    }

    @ParameterizedTest
    @CsvSource({"0, 100", "400, 100", "400, 100000", "1000000, 10000"})
    void paddingIsRemoved(int size, int emptyBlockCount) throws IOException {
        byte[] content = new byte[size];
        byte[] deflated = TestPack.deflate(content, Deflater.DEFAULT_COMPRESSION);
        ByteArrayOutputStream padded = new ByteArrayOutputStream();
        padded.write(deflated, 0, 2);
        for (int i = 0; i < emptyBlockCount; i++) {
            padded.writeBytes(new byte[] {0, 0, 0, -1, -1});
        }
        padded.write(deflated, 2, deflated.length - 2);
        ObjectId id = TestPack.computeBlobId(content);
        new TestPack()
                .addEntry(EntryHeader.ofWholeObject(OBJ_BLOB, size), padded.toByteArray())
                .pushTag(openUpstream(), id);

        assertThat(fetchObject(id))
                .isEqualTo(new TestPack().addObject(OBJ_BLOB, content).toBytes());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void fastCompressionIsKept(int paragraphCount) throws IOException {
        byte[] content = IntStream.range(0, paragraphCount)
                .mapToObj(TestHistory::createText)
                .collect(Collectors.joining())
                .getBytes(UTF_8);
        ObjectId id = TestPack.computeBlobId(content);
        TestPack pack = new TestPack()
                .addEntry(
                        EntryHeader.ofWholeObject(OBJ_BLOB, content.length),
                        TestPack.deflate(content, Deflater.BEST_SPEED));
        pack.pushTag(openUpstream(), id);

        assertThat(fetchObject(id)).isEqualTo(pack.toBytes());
    }

    @Test
    void deltaThatCopiesNothingIsComputedAgain() throws IOException {
        byte[] base = createRandomBytes(10_000);
        byte[] edited = Arrays.copyOf(base, base.length + 1);
        new TestPack().addObject(OBJ_BLOB, base).pushTag(openUpstream(), TestPack.computeBlobId(base));
        new TestPack()
                .addDelta(TestPack.computeBlobId(base), TestPack.createDelta(base.length, 0, edited))
                .pushTag(openUpstream(), TestPack.computeBlobId(edited));

        assertThat(getStoredBytes()).isLessThan(11_000);
        assertBlobIsReadable(edited);
    }

    /** The base exceeds zlib's window, so the whole object does not compress. */
    @ParameterizedTest
    @CsvSource({"4, 1", "64, 2"})
    void unreferencedBaseIsKeptOnlyIfTheWholeObjectExceedsTheLimit(int copyCount, int expectedObjectCount)
            throws IOException {
        byte[] base = createRandomBytes(60_000);
        byte[] content = new String(base, ISO_8859_1).repeat(copyCount).getBytes(ISO_8859_1);
        TestPack pack = new TestPack()
                .addObject(OBJ_BLOB, base)
                .addDelta(TestPack.computeBlobId(base), TestPack.createDelta(base.length, copyCount, NO_BYTES));
        pack.pushTag(openUpstream(), TestPack.computeBlobId(content));

        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(expectedObjectCount);
        assertThat(getStoredBytes()).isLessThan(computeLimit(pack));
        assertThat(fixture.runMaintenance(UPSTREAM, GC, COMPACT, VERIFY).affectedRepositories())
                .isEmpty();
        assertThat(getStoredBytes()).isLessThan(computeLimit(pack));
        assertBlobIsReadable(content);
    }

    @Test
    void deltasOnALongChainAreNotAllStoredWhole() throws IOException {
        byte[] content = createRandomBytes(60_000);
        TestPack pack = new TestPack().addObject(OBJ_BLOB, content);
        List<RefCommand> commands = new ArrayList<>();
        // A chain of 101 deltas, and 99 more on its end.
        for (int i = 0; i < 200; i++) {
            pack.addDelta(
                    TestPack.computeBlobId(content), TestPack.createDelta(content.length, 1, new byte[] {(byte) i}));
            byte[] edited = Arrays.copyOf(content, content.length + 1);
            edited[content.length] = (byte) i;
            commands.add(new RefCommand("refs/tags/" + i, ObjectId.zeroId(), TestPack.computeBlobId(edited)));
            content = i <= 100 ? edited : content;
        }

        assertThat(StoreFixture.pushCommands(openUpstream(), commands, pack.toBytes()))
                .containsOnly(UPDATED);
        assertThat(getStoredBytes()).isLessThan(computeLimit(pack));
        assertBlobIsReadable(content);
    }

    @Test
    void tagThatExpandsPastTheLimitWithoutItsBaseIsRefused() throws IOException {
        String base = "object " + TestPack.computeBlobId(NO_BYTES).name()
                + "\ntype blob\ntag t\ntagger t <t@example.com> 1 +0000\n\n"
                + HexFormat.of().formatHex(createRandomBytes(30_000));
        TestPack pack = new TestPack()
                .addObject(OBJ_BLOB, NO_BYTES)
                .addObject(OBJ_TAG, base.getBytes(UTF_8))
                .addDelta(
                        ObjectFormat.SHA_1.computeId(OBJ_TAG, UTF_8.encode(base)),
                        TestPack.createDelta(base.length(), 64, NO_BYTES));
        ObjectId id = ObjectFormat.SHA_1.computeId(OBJ_TAG, UTF_8.encode(base.repeat(64)));

        assertThatThrownBy(() -> pack.pushTag(openUpstream(), id))
                .isInstanceOf(InvalidRequestException.class)
                .hasMessageContaining("delta bases that no pushed ref reaches");
    }

    private static long computeLimit(TestPack pack) {
        return 10L * pack.toBytes().length + (1 << 20);
    }

    private static byte[] createRandomBytes(int size) {
        return TestHistory.createRandomBytes(new Random(1), size).getBytes(ISO_8859_1);
    }

    private void assertBlobIsReadable(byte[] content) throws IOException {
        assertThat(fixture.createColdStore()
                        .open(UPSTREAM)
                        .findObject(TestPack.computeBlobId(content))
                        .orElseThrow()
                        .openStream()
                        .readAllBytes())
                .isEqualTo(content);
    }

    private byte[] fetchObject(ObjectId id) throws IOException {
        return StoreFixture.fetchPack(openUpstream(), List.of(id), List.of());
    }

    private long getStoredBytes() {
        return openUpstream().getPoolStatistics().storedBytes();
    }

    private Repository openUpstream() {
        return fixture.store.open(UPSTREAM);
    }
}
