package dev.packtable.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.storage.SequencedStore.Origin;
import java.io.IOException;
import java.nio.ByteBuffer;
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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Truncates or deletes one file of a real RocksDB store. The store must hold every write, or not count as intact. */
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

    private void copyAndTruncate(Path file, long sizeBytes) throws IOException {
        Directories.deleteRecursively(copy);
        Files.createDirectory(copy);
        for (Path source : listFiles(".*")) {
            Files.copy(source, copy.resolve(source.getFileName()));
        }
        Path target = copy.resolve(file.getFileName());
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
