package dev.packtable.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuarantineTest {
    @ParameterizedTest
    @CsvSource({"false, 1000, true", "false, 999, false", "true, 1000, false"})
    void storeIsKeptUntilItIsRebuiltOrItsSpaceIsNeeded(
            boolean rebuilt, long spareBytes, boolean expectedToRemain, @TempDir Path dataDirectory)
            throws IOException {
        Path store = Files.createDirectory(dataDirectory.resolve("content"));
        Files.write(store.resolve("file"), new byte[1000]);
        Quarantine.addStore(store);
        Quarantine.deleteStores(dataDirectory, rebuilt, spareBytes);
        assertThat(store).doesNotExist();
        assertThat(Files.exists(dataDirectory.resolve("content.corrupt"))).isEqualTo(expectedToRemain);
    }
}
