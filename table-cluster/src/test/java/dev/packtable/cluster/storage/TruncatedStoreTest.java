package dev.packtable.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.storage.SequencedStore.Origin;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Truncates, deletes or alters one file of a real RocksDB store. The store must hold every write, or not count as intact. */
class TruncatedStoreTest {
    private static final long DELETED = -1;

    @TempDir
    Path original;

    @TempDir
    Path copy;

    private int keyCount;

    private static RocksStore openRocks(Path directory) {
        return new RocksStore(directory, 8 << 20, () -> {}, _ -> {});
    }

    private static void openStore(Path directory, Consumer<SequencedStore> action) throws IOException {
        try (WatermarkFile watermark = new WatermarkFile(directory.resolve("watermark"));
                RocksStore rocks = openRocks(directory)) {
            action.accept(new SequencedStore(rocks, watermark, "node"));
        }
    }

    private static byte[] toKey(int index) {
        return new byte[] {1, (byte) index};
    }

    private Batch createBatch() {
        return new Batch().put(toKey(keyCount++), new byte[100]);
    }

    /** Opening the store turns the writes of the previous call into a table file. */
    private void openAndWrite() throws IOException {
        openStore(original, store -> {
            assertThat(store.getOrigin()).isEqualTo(keyCount == 0 ? Origin.NEW : Origin.INTACT);
            IntStream.range(0, 3).forEach(_ -> store.write(createBatch()).join());
        });
    }

    /** Writes as release 0.2.0 does. */
    private void openAndWriteWithoutMarker() {
        try (RocksStore rocks = openRocks(original)) {
            Batch batch = createBatch();
            ByteBuffer header =
                    ByteBuffer.allocate(16).putInt(2).putLong(keyCount).put(new byte[] {'n', 'o', 'd', 'e'});
            rocks.write(batch.put(new byte[2], header.array())).join();
        }
    }

    private List<Path> listFiles(String namePattern) throws IOException {
        try (Stream<Path> files = Files.list(original)) {
            return files.filter(file -> file.getFileName().toString().matches(namePattern))
                    .toList();
        }
    }

    /** Copies the whole store, and returns the copy of {@code file}. */
    private Path copyStore(Path file) throws IOException {
        Directories.deleteRecursively(copy);
        Files.createDirectory(copy);
        for (Path source : listFiles(".*")) {
            Files.copy(source, copy.resolve(source.getFileName()));
        }
        return copy.resolve(file.getFileName());
    }

    private void copyAndTruncate(Path file, long sizeBytes) throws IOException {
        Path target = copyStore(file);
        if (sizeBytes == DELETED) {
            Files.delete(target);
            return;
        }
        try (FileChannel channel = FileChannel.open(target, StandardOpenOption.WRITE)) {
            channel.truncate(sizeBytes);
        }
    }

    private void assertEveryLossIsDetected(String namePattern) throws IOException {
        List<Path> files = listFiles(namePattern);
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            long fullSize = Files.size(file);
            long[] sizes = LongStream.of(DELETED, 0, fullSize / 2, fullSize - 200, fullSize - 32, fullSize - 1)
                    .filter(size -> size >= DELETED)
                    .toArray();
            for (long size : sizes) {
                copyAndTruncate(file, size);
                assertCompleteOrDetected(file.getFileName() + " with " + size + " of " + fullSize + " bytes");
            }
        }
    }

    private void assertCompleteOrDetected(String description) throws IOException {
        try {
            openStore(copy, store -> {
                if (store.getOrigin() != Origin.LOST_WRITES) {
                    assertThat(IntStream.range(0, keyCount))
                            .as(description)
                            .allMatch(index -> store.get(toKey(index)) != null);
                }
            });
        } catch (StorageException e) {
            assertThat(e.getKind()).as("%s: %s", description, e).isEqualTo(StorageException.Kind.CORRUPTION);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"MANIFEST.*", ".*\\.log", ".*\\.sst", "CURRENT", "OPTIONS.*", "IDENTITY"})
    void detectsLossInEachKindOfFile(String namePattern) throws IOException {
        for (int count = 0; count < 3; count++) {
            openAndWrite();
        }
        assertEveryLossIsDetected(namePattern);
    }

    /** The timeout ends a test whose thread loops in RocksDB. */
    @ParameterizedTest
    @ValueSource(strings = {"MANIFEST.*", ".*\\.log"})
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void detectsDamagedRecordType(String namePattern) throws IOException {
        openAndWrite();
        Path file = listFiles(namePattern).getFirst();
        for (int type : new int[] {0, 3, 5, 6, 7, 8, 9, 10, 11, 17, 129, 130, 131}) {
            ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
            int secondHeaderOffset = 7 + content.getChar(4);
            content.put(secondHeaderOffset + 6, (byte) type);
            Files.write(copyStore(file), content.array());
            assertCompleteOrDetected(file.getFileName() + " with type " + type);
        }
    }

    @Test
    void detectsLossOfFirstWrites() throws IOException {
        openAndWrite();
        openAndWrite();
        assertEveryLossIsDetected("MANIFEST.*");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void detectsLossOfWritesOfEarlierRelease(boolean afterRollback) throws IOException {
        if (afterRollback) {
            openAndWrite();
        }
        openAndWriteWithoutMarker();
        openAndWriteWithoutMarker();
        openAndWrite();
        assertEveryLossIsDetected("MANIFEST.*");
    }

    @Test
    void reportsGapUntilFirstWrite() throws IOException {
        for (int count = 0; count < 3; count++) {
            openAndWrite();
        }
        Path manifest = listFiles("MANIFEST.*").getFirst();
        copyAndTruncate(manifest, Files.size(manifest) - 32);

        openStore(copy, store -> {
            assertThat(store.get(toKey(keyCount - 1))).isNotNull();
            assertThat(store.getOrigin()).isEqualTo(Origin.LOST_WRITES);
        });
        openStore(copy, store -> {
            assertThat(store.getOrigin()).isEqualTo(Origin.LOST_WRITES);
            store.write(new Batch()).join();
        });
        openStore(copy, store -> assertThat(store.getOrigin()).isEqualTo(Origin.INTACT));
    }
}
