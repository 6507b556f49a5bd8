package dev.packtable.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.storage.SequencedStore.Origin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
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
        openAndWrite(rocks -> rocks.write(new Batch().put(new byte[2], new byte[] {0, 0, 0, 3}))
                .join());
        assertThatThrownBy(() -> openAndWrite(_ -> {})).hasMessage("the store has format version 3, expected 1 to 2");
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
}
