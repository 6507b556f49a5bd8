package dev.packtable.cluster.content;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.rpc.Attachment;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.KeyValueStore;
import dev.packtable.cluster.storage.RocksStore;
import dev.packtable.cluster.storage.ValueFiles;
import dev.packtable.table.TestCells;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpaceReclaimerTest {
    private static final int VALUE_BYTES = 100_000;

    @TempDir
    Path directory;

    private final RandomGenerator random = new SplittableRandom(1);
    private long freeDiskBytes = 1 << 30;
    private ValueFiles files;
    private RocksStore store;
    private CellStore cells;
    private SpaceReclaimer reclaimer;

    @BeforeEach
    void openStore() throws IOException {
        files = new ValueFiles(directory.resolve("values"), _ -> {});
        store = new RocksStore(directory, 64 << 20, files::sync, _ -> {});
        store.setFreeDiskBytes(freeDiskBytes);
        cells = new CellStore(store, files);
        reclaimer = new SpaceReclaimer(cells, null, Runnable::run, () -> freeDiskBytes);
    }

    @AfterEach
    void closeStore() throws IOException {
        store.close();
        files.close();
    }

    private WriteCells createWrite(int count, int valueSize) {
        WriteCells.Builder write = WriteCells.newBuilder();
        TestCells.createCells(random, count, valueSize)
                .forEach(cell -> write.addCells(ContentKeys.createCell(
                        ContentKeys.encode(ContentKeys.LARGE_VALUE_TABLE_ID, cell.key()), cell.value())));
        return write.build();
    }

    /** Writes {@code count} cells, deletes all but ten, and returns those. */
    private List<ContentCell> writeAndKeepTen(int count, int valueSize) {
        WriteCells write = createWrite(count, valueSize);
        cells.write(write, store::write).join();
        List<ByteString> deletedKeys =
                write.getCellsList().stream().skip(10).map(ContentCell::getKey).toList();
        cells.write(WriteCells.newBuilder().addAllDeletedKeys(deletedKeys).build(), store::write)
                .join();
        return write.getCellsList().subList(0, 10);
    }

    private void runPasses() {
        IntStream.range(0, 4).forEach(_ -> reclaimer.runPass());
    }

    private static long sumFileSizes(Path parent) throws IOException {
        try (Stream<Path> paths = Files.list(parent)) {
            return paths.mapToLong(path -> path.toFile().length()).sum();
        }
    }

    private void assertReadable(List<ContentCell> expected) {
        assertThat(expected).allMatch(cell -> cells.findVerified(cell.getKey()).equals(Optional.of(cell)));
    }

    @Test
    void freesDeletedValuesInFiles() throws IOException {
        List<ContentCell> kept = writeAndKeepTen(50, VALUE_BYTES);
        runPasses();
        assertThat(sumFileSizes(directory.resolve("values"))).isBetween(10L * VALUE_BYTES, 10L * VALUE_BYTES + 100);
        assertReadable(kept);
    }

    @Test
    void deferredValueIsLoadedFromItsNewFileUnlessItWasDeleted() {
        WriteCells write = createWrite(50, VALUE_BYTES);
        cells.write(write, store::write).join();
        List<ByteString> keys =
                write.getCellsList().stream().map(ContentCell::getKey).toList();
        var kept = (Attachment.Deferred)
                cells.loadForSending(keys.getFirst(), true).value();
        var deleted =
                (Attachment.Deferred) cells.loadForSending(keys.getLast(), true).value();

        cells.write(
                        WriteCells.newBuilder()
                                .addAllDeletedKeys(keys.subList(1, 50))
                                .build(),
                        store::write)
                .join();
        runPasses();

        ByteBuffer target = ByteBuffer.allocate(VALUE_BYTES);
        assertThat(kept.loader().test(target)).isTrue();
        assertThat(ByteString.copyFrom(target.flip()))
                .isEqualTo(write.getCells(0).getValue());
        assertThat(deleted.loader().test(target.clear())).isFalse();
    }

    @Test
    void truncatedValueIsNotDeferred() throws IOException {
        WriteCells write = createWrite(1, VALUE_BYTES);
        cells.write(write, store::write).join();
        try (var file =
                new RandomAccessFile(directory.resolve("values/00000001.values").toFile(), "rw")) {
            file.setLength(VALUE_BYTES / 2);
        }

        assertThat(cells.loadForSending(write.getCells(0).getKey(), true)
                        .value()
                        .size())
                .isZero();
    }

    @Test
    void sizeEstimateCountsCopiedValuesOnce() {
        writeAndKeepTen(50, VALUE_BYTES);

        runPasses();

        assertThat(cells.estimateBytes(new byte[] {1}, new byte[] {2}) / VALUE_BYTES)
                .isEqualTo(10);
    }

    @Test
    void freesDeletedValuesInRocksDb() {
        List<ContentCell> kept = writeAndKeepTen(1000, 5000);
        runPasses();
        Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> sumFileSizes(directory) < 500_000);
        assertReadable(kept);
    }

    @Test
    void compactsRocksDbAfterRestartOnceThereIsSpace() throws IOException {
        store.setFreeDiskBytes(0);
        List<ContentCell> kept = writeAndKeepTen(1000, 5000);
        runPasses();
        closeStore();
        assertThat(sumFileSizes(directory)).isGreaterThan(5_000_000);
        openStore();
        runPasses();
        Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> sumFileSizes(directory) < 100_000);
        assertReadable(kept);
    }

    @Test
    void busyNodeKeepsPartlyDeletedFileWhileTotalGarbageIsSmall() throws IOException {
        cells.write(createWrite(30, VALUE_BYTES), store::write).join();
        files.seal(1);
        writeAndKeepTen(16, VALUE_BYTES);
        runPasses();
        assertThat(sumFileSizes(directory.resolve("values")) / VALUE_BYTES).isEqualTo(46);
    }

    @Test
    void keepsFileWhoseValuesAreNotCommittedYet() {
        WriteCells write = createWrite(3, VALUE_BYTES);
        CompletableFuture<Done> commitAllowed = new CompletableFuture<>();
        CompletableFuture<Done> written =
                cells.write(write, batch -> commitAllowed.thenCompose(_ -> store.write(batch)));
        runPasses();
        commitAllowed.complete(Done.DONE);
        written.join();
        runPasses();
        assertReadable(write.getCellsList());
    }

    @Test
    void freesLittleGarbageOnlyWhenIdle() throws IOException {
        List<ContentCell> kept = writeAndKeepTen(11, VALUE_BYTES);
        runPasses();
        assertThat(sumFileSizes(directory.resolve("values"))).isGreaterThan(11L * VALUE_BYTES);
        runPasses();
        assertThat(sumFileSizes(directory.resolve("values"))).isLessThan(11L * VALUE_BYTES);
        assertReadable(kept);
    }

    @Test
    void copiesNothingUntilThereIsSpaceForIt() throws IOException {
        writeAndKeepTen(50, VALUE_BYTES);
        freeDiskBytes = 10L * VALUE_BYTES;
        runPasses();
        assertThat(sumFileSizes(directory.resolve("values")) / VALUE_BYTES).isEqualTo(50);
        freeDiskBytes *= 2;
        runPasses();
        assertThat(sumFileSizes(directory.resolve("values")) / VALUE_BYTES).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rewriteDoesNotUndoConcurrentDelete(boolean deletesRange) {
        List<ContentCell> kept = writeAndKeepTen(50, VALUE_BYTES);
        ByteString deletedKey = kept.getFirst().getKey();
        byte[] successor = ContentKeys.getSuccessor(deletedKey).toByteArray();
        Batch delete = deletesRange
                ? new Batch().deleteRange(deletedKey.toByteArray(), successor)
                : new Batch().delete(deletedKey.toByteArray());
        AtomicBoolean deleted = new AtomicBoolean();
        KeyValueStore deletingAfterRead = (KeyValueStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {KeyValueStore.class}, (_, method, arguments) -> {
                    Object result = method.invoke(store, arguments);
                    if (method.getName().equals("get")
                            && ByteString.copyFrom((byte[]) arguments[0]).equals(deletedKey)
                            && !deleted.getAndSet(true)) {
                        cells.rewriteFence.submitBatch(delete, store::write).join();
                    }
                    return result;
                });
        cells = new CellStore(deletingAfterRead, files);
        reclaimer = new SpaceReclaimer(cells, null, Runnable::run, () -> freeDiskBytes);

        runPasses();

        assertThat(deleted).isTrue();
        assertThat(cells.contains(deletedKey)).isFalse();
        assertReadable(kept.subList(1, kept.size()));
    }

    @Test
    void newValuesDoNotReuseIdOfLostFile() throws IOException {
        List<ContentCell> lost = writeAndKeepTen(10, VALUE_BYTES);
        files.delete(1);
        closeStore();
        openStore();

        assertThat(cells.sealFilesOfLostValues()).isEqualTo(10);
        cells.write(createWrite(10, VALUE_BYTES), store::write).join();

        assertThat(lost).allMatch(cell -> cells.isValueLost(cell.getKey()));
    }
}
