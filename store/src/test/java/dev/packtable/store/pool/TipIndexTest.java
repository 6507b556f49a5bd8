package dev.packtable.store.pool;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.StoreFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TipIndexTest {
    @ParameterizedTest
    @CsvSource({"100, true", "20000, false"})
    void loaderRetainsOnlyASmallTipIndex(int fileCount, boolean isRetained, @TempDir Path directory)
            throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        Map<String, String> files = IntStream.range(0, fileCount)
                .boxed()
                .collect(Collectors.toMap(i -> "d" + i % 100 + "/file" + i, i -> "content " + i));
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(files));
        ObjectId blob = fixture.history.createBlob("content 7");
        ObjectLoader loader = fixture.createServices()
                .readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool())
                .loader();
        loader.loadTipTrees();
        assertThat(loader.isNumberCached(blob)).isTrue();

        loader.releaseLargeTipIndex();

        assertThat(loader.isNumberCached(blob)).isEqualTo(isRetained);
        assertThat(loader.findNumbers(List.of(blob), loader::isLive)).containsOnlyKeys(blob);
    }
}
