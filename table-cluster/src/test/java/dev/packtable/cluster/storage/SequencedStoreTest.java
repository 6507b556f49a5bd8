package dev.packtable.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.storage.SequencedStore.Origin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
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
        openAndWrite(rocks -> rocks.write(new Batch().put(new byte[2], new byte[] {0, 0, 0, 2}))
                .join());
        assertThatThrownBy(() -> openAndWrite(_ -> {})).hasMessage("the store has format version 2, expected 1");
    }
}
