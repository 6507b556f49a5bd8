package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.layout.TestPack;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.StoreRuntime;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.eclipse.jgit.util.io.CountingOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds the entries that a response has re-encoded and not yet written, which it holds on the heap. */
class SectionWriterTest {
    private static final int FILE_COUNT = 30;
    private static final int FILE_BYTES = 1 << 20;
    private static final int MAX_UNWRITTEN_FILE_COUNT = 18;

    @ParameterizedTest(name = "{0} bytes appended")
    @ValueSource(ints = {10, 270_000})
    void responseWithoutBasesReencodesFewFilesAhead(int appendedBytes, @TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        Random random = new Random(1);
        List<ObjectId> wants = new ArrayList<>();
        // These fill the first batch, which is not prefetched.
        for (int i = 0; i < 3; i++) {
            wants.add(pushWholeBlob(fixture, random));
        }
        for (int i = 0; i < FILE_COUNT; i++) {
            // Files with one base would be sent as deltas against each other.
            byte[] base = createRandomBytes(random, FILE_BYTES - appendedBytes);
            ObjectId baseId = TestPack.computeBlobId(base);
            new TestPack().addObject(OBJ_BLOB, base).pushTag(fixture.store.open(UPSTREAM), baseId);
            byte[] suffix = createRandomBytes(random, appendedBytes);
            wants.add(TestPack.computeBlobId(
                    ByteBuffer.allocate(FILE_BYTES).put(base).put(suffix).array()));
            new TestPack()
                    .addDelta(baseId, TestPack.createDelta(base.length, 1, suffix))
                    .pushTag(fixture.store.open(UPSTREAM), wants.getLast());
        }
        // This gives the last batch an uncached chunk.
        wants.add(pushWholeBlob(fixture, random));
        var request =
                new FetchRequest(wants, List.of(), List.of(), new Deepen.None(), ObjectFilter.NONE, true, true, false);
        // Each prefetch ends before the next write, as it does for a slow client.
        StoreRuntime runtime = new InlineRuntime();
        Counter reencodedCount = runtime.getMetrics().counter("packtable.reencoded.objects");

        try (RepositoryStore store = new TableRepositoryStore(
                fixture.tables,
                StoreFixture.createOptions(directory, false),
                runtime,
                StoreCaches.create(runtime, 16 << 20),
                ObjectHasher.DEFAULT)) {
            store.open(UPSTREAM).planPack(request).writeTo(new CountingOutputStream(OutputStream.nullOutputStream()) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    assertThat((long) reencodedCount.count() - getCount() / FILE_BYTES)
                            .isLessThanOrEqualTo(MAX_UNWRITTEN_FILE_COUNT);
                    super.write(bytes, offset, length);
                }
            });
        }

        assertThat(reencodedCount.count()).isEqualTo(FILE_COUNT);
    }

    private static ObjectId pushWholeBlob(StoreFixture fixture, Random random) throws IOException {
        byte[] content = createRandomBytes(random, 200_000);
        ObjectId id = TestPack.computeBlobId(content);
        new TestPack().addObject(OBJ_BLOB, content).pushTag(fixture.store.open(UPSTREAM), id);
        return id;
    }

    private static byte[] createRandomBytes(Random random, int length) {
        return TestHistory.createRandomBytes(random, length).getBytes(ISO_8859_1);
    }
}
