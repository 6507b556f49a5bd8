package dev.packtable.store.maintenance;

import static dev.packtable.store.MaintenanceTask.COMPACT;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Deltas;
import dev.packtable.store.layout.TestPack;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

class CompactorTest {
    private StoreFixture fixture;
    private StoreServices services;
    private PoolId poolId;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
        services = fixture.createServices();
        poolId = fixture.getMemberId(UPSTREAM).pool();
    }

    @Test
    void emptyFileThatWasPushedAsADeltaIsCompacted() throws IOException {
        byte[] base = "content".getBytes(UTF_8);
        byte[] empty = {};
        assertThat(Deltas.create(ByteBuffer.wrap(base), ByteBuffer.wrap(empty), services.scratch()))
                .isNull();

        // Padded sizes give the delta the 4 bytes that git requires.
        new TestPack().addObject(OBJ_BLOB, base).pushTag(fixture.store.open(UPSTREAM), TestPack.computeBlobId(base));
        new TestPack()
                .addDelta(TestPack.computeBlobId(base), new byte[] {(byte) 0x87, 0, (byte) 0x80, 0})
                .pushTag(fixture.store.open(UPSTREAM), TestPack.computeBlobId(empty));
        fixture.runMaintenance(UPSTREAM, COMPACT);

        assertThat(readPool().getManifest().getSegments()).hasSize(1);
    }

    @Test
    void objectWithAWrongIdDoesNotStopTheMergeOfNewerSegments() throws IOException {
        ObjectId wrongId = ObjectId.fromString("1".repeat(40));
        new TestPack()
                .addObject(OBJ_BLOB, new byte[1])
                .pushTag(
                        fixture.createStore(fixture.tables, false, (_, _, _) -> wrongId)
                                .open(UPSTREAM),
                        wrongId);
        int pushCount = Threshold.COMPACTION_INPUT_COUNT.getDefaultValue();
        for (int i = 0; i < pushCount; i++) {
            pushBlob("blob" + i);
        }

        TestMaintenance.compactWhileDue(fixture);

        assertThat(readPool().getManifest().getSegments()).hasSizeLessThan(pushCount * 2 / 3);
    }

    @Test
    void deadObjectThatARefReachesIsKept() throws IOException {
        pushBlob("reachable");
        ObjectLoader loader = readPool();
        RoaringBitmap numbers = loader.listLiveNumbers();
        assertThat(new PoolWrite(services, loader.getSnapshot())
                        .putControl(loader.getManifest().getControl().toBuilder()
                                .setDead(services.writeValue(loader.getSnapshot(), Codecs.encodeBitmap(numbers))))
                        .tryCommit())
                .isTrue();

        TestMaintenance.compactFrom(fixture, 0);

        assertThat(readPool().isStored(numbers.first())).isTrue();
    }

    @Test
    void onlyALargeCompactionDropsDeadObjects() throws IOException {
        pushBlob(TestHistory.createRandomBytes(new Random(1), 50_000));
        pushBlob("live");
        ObjectId id = pushBlob("dead");
        fixture.push(UPSTREAM, "refs/tags/" + id.name(), ObjectId.zeroId());
        assertThat(new GarbageCollector(
                                fixture.createServices(),
                                readPool(),
                                TestMaintenance.createRetention(fixture.createServices()))
                        .collect(/* isRequested= */ false))
                .isOne();
        int deadNumber = readPool().getDead().first();

        TestMaintenance.compactFrom(fixture, 1);
        assertThat(readPool().isStored(deadNumber)).isTrue();
        TestMaintenance.compactFrom(fixture, 0);
        assertThat(readPool().isStored(deadNumber)).isFalse();
    }

    @Test
    void replacedBaseOfAnOlderSegmentClosesNoCycle() throws IOException {
        String text = TestHistory.createRandomBytes(new Random(1), 100_000);
        ObjectId baseId = pushBlob(text);
        int baseNumber = readPool().listLiveNumbers().first();
        pushDelta(text, text + "1");
        pushDelta(text + "1", text + "12");
        var cells = fixture.chunks.getValues();
        cells.remove(Collections.max(cells.keySet(), Comparator.comparingInt(key -> cells.get(key).length)));
        byte[] pack =
                new TestPack().addObject(OBJ_BLOB, text.getBytes(ISO_8859_1)).toBytes();
        assertThat(StoreFixture.pushPack(fixture.store.open(UPSTREAM), "refs/tags/repair", baseId, pack))
                .isEqualTo(StoreFixture.UPDATED);

        // Once the lost copy is gone, the next merge of its replacement is no longer marked as superseding.
        ObjectLoader loader = readPool();
        assertThat(TestMaintenance.create(fixture)
                        .compactor()
                        .compact(loader, loader.getManifest().getSegments().subList(0, 2), ProgressListener.NONE))
                .isTrue();
        TestMaintenance.compactFrom(fixture, 1);
        TestMaintenance.compactFrom(fixture, 1);

        assertThat(readPool().getEntry(baseNumber).baseKey()).isEqualTo(DeltaSource.NO_BASE);
        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void compactionIsDiscardedIfGcRemovesItsDeltaBase() throws IOException {
        String text = TestHistory.createRandomBytes(new Random(1), 100_000);
        ObjectId baseId = pushBlob(text);
        pushDelta(text, text + "1");
        pushBlob("other");
        ObjectLoader loaderBeforeGc = readPool();
        fixture.push(UPSTREAM, "refs/tags/" + baseId.name(), ObjectId.zeroId());
        ObjectLoader loader = readPool();
        RoaringBitmap baseNumbers =
                loader.listNumbers(loader.getManifest().getSegments().subList(0, 1));
        assertThat(new PoolWrite(services, loader.getSnapshot())
                        .putControl(loader.getManifest().getControl().toBuilder()
                                .setDead(services.writeValue(loader.getSnapshot(), Codecs.encodeBitmap(baseNumbers))))
                        .tryCommit())
                .isTrue();

        assertThat(TestMaintenance.create(fixture)
                        .compactor()
                        .compact(
                                loaderBeforeGc,
                                loaderBeforeGc.getManifest().getSegments().subList(1, 3),
                                ProgressListener.NONE))
                .isFalse();
        assertThat(readPool().getManifest().getSegments())
                .isEqualTo(loader.getManifest().getSegments());
    }

    private void pushDelta(String baseText, String text) throws IOException {
        byte[] base = baseText.getBytes(ISO_8859_1);
        ByteBuffer delta =
                Deltas.create(ByteBuffer.wrap(base), ByteBuffer.wrap(text.getBytes(ISO_8859_1)), services.scratch());
        new TestPack()
                .addDelta(TestPack.computeBlobId(base), ScratchSpace.toArray(delta))
                .pushTag(fixture.store.open(UPSTREAM), fixture.history.createBlob(text));
    }

    private ObjectId pushBlob(String text) throws IOException {
        byte[] content = text.getBytes(ISO_8859_1);
        ObjectId id = fixture.history.createBlob(text);
        new TestPack().addObject(OBJ_BLOB, content).pushTag(fixture.store.open(UPSTREAM), id);
        return id;
    }

    private ObjectLoader readPool() {
        return services.readPoolOrThrow(poolId).loader();
    }
}
