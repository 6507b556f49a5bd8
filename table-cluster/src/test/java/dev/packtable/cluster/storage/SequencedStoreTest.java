package dev.packtable.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.storage.SequencedStore.Origin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SequencedStoreTest {
    @TempDir
    Path directory;

    /** Opens the store, writes to it, passes the underlying store to {@code damage}, and returns what opening found. */
    private Origin openAndWrite(Consumer<KeyValueStore> damage) throws IOException {
        try (WatermarkFile watermark = new WatermarkFile(directory.resolve("watermark"));
                RocksStore rocks = new RocksStore(directory.resolve("store"), 8 << 20, () -> {}, _ -> {})) {
            SequencedStore store = new SequencedStore(rocks, watermark, "node");
            store.write(new Batch()).join();
            damage.accept(rocks);
            return store.getOrigin();
        }
    }

    @Test
    void detectsLostDataButToleratesLostWatermark() throws IOException {
        assertThat(openAndWrite(_ -> {})).isEqualTo(Origin.NEW);
        Files.delete(directory.resolve("watermark"));
        assertThat(openAndWrite(_ -> {})).isEqualTo(Origin.INTACT);
        Directories.deleteRecursively(directory.resolve("store"));
        assertThat(openAndWrite(_ -> {})).isEqualTo(Origin.LOST_WRITES);
        assertThat(openAndWrite(_ -> {})).isEqualTo(Origin.INTACT);
    }

    @Test
    void refusesAnotherFormatVersion() throws IOException {
        openAndWrite(rocks -> rocks.write(new Batch().put(new byte[2], new byte[] {0, 0, 0, 4}))
                .join());
        assertThatThrownBy(() -> openAndWrite(_ -> {})).hasMessage("the store has format version 4, expected 1 to 3");
    }

    @Test
    void firstWriteConvertsFormatVersion1() throws IOException {
        openAndWrite(rocks -> rocks.write(new Batch()
                        .put(new byte[2], HexFormat.of().parseHex("00000001" + "0000000000000007" + "6e6f6465")))
                .join());
        Origin origin = openAndWrite(rocks -> assertThat(HexFormat.of().formatHex(rocks.get(new byte[2])))
                .isEqualTo("00000002" + "0000000000000008" + "6e6f6465"));
        assertThat(origin).isEqualTo(Origin.INTACT);
    }

    @Test
    void writesWaitForWatermarkAndShareItsSync() {
        List<Long> syncedSequences = new CopyOnWriteArrayList<>(List.of(0L));
        Watermark watermark = new Watermark() {
            @Override
            public long get() {
                return syncedSequences.getLast();
            }

            @Override
            public void raise(long sequence) {
                syncedSequences.add(sequence);
            }
        };
        CompletableFuture<Void> commitAllowed = new CompletableFuture<>();
        AtomicReference<Runnable> beforeCommit = new AtomicReference<>(() -> {});
        try (RocksStore rocks =
                new RocksStore(directory, 8 << 20, () -> beforeCommit.get().run(), _ -> {})) {
            SequencedStore store = new SequencedStore(rocks, watermark, "node");
            beforeCommit.set(commitAllowed::join);
            List<CompletableFuture<Boolean>> coveredWhenAcknowledged = LongStream.rangeClosed(1, 100)
                    .mapToObj(sequence -> store.write(new Batch()).thenApply(_ -> watermark.get() >= sequence))
                    .toList();
            commitAllowed.complete(null);

            assertThat(coveredWhenAcknowledged).allMatch(CompletableFuture::join);
            assertThat(syncedSequences).as("0, and one for each group commit").hasSizeBetween(2, 3);
        }
    }

    @Test
    void storeSyncsTheNextWriteWhileTheWatermarkIsPending() throws IOException {
        BlockingQueue<Runnable> watermarkTasks = new LinkedBlockingQueue<>();
        try (WatermarkFile watermark = new WatermarkFile(directory.resolve("watermark"));
                RocksStore rocks = new RocksStore(directory.resolve("store"), 8 << 20, () -> {}, _ -> {})) {
            SequencedStore store = new SequencedStore(rocks, watermark, null, "node", watermarkTasks::add);
            List<CompletableFuture<?>> writes = List.of(store.write(new Batch()), store.write(new Batch()));
            rocks.write(new Batch()).join();
            assertThat(writes).noneMatch(CompletableFuture::isDone);
            assertThat(watermark.get()).isZero();

            watermarkTasks.remove().run();
            assertThat(watermark.get()).isEqualTo(2);
            watermarkTasks.remove().run();
            assertThat(writes).allMatch(CompletableFuture::isDone);
        }
    }
}
