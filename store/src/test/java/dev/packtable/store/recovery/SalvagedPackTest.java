package dev.packtable.store.recovery;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.maintenance.TestMaintenance;
import dev.packtable.store.pool.ObjectLoader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SalvagedPackTest {
    private static final String TOPIC = "refs/heads/topic";
    private static final int OBJECT_COUNT_OFFSET = 8;

    @Test
    void objectWithTwoNumbersIsSavedOnce(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        ObjectId base = fixture.history.createCommit(Map.of("a", "a"));
        ObjectId first = fixture.history.createCommit(Map.of("b", TestHistory.createText(1)), base);
        ObjectId second = fixture.history.createCommit(Map.of("b", TestHistory.createText(1) + "edit"), first);
        fixture.push(UPSTREAM, MAIN, base);
        fixture.push(UPSTREAM, TOPIC, first);
        fixture.push(UPSTREAM, TOPIC, ObjectId.zeroId());
        ObjectLoader loader = fixture.createServices()
                .readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool())
                .loader();
        assertThat(TestMaintenance.declareGarbageDead(fixture)).isEqualTo(3);
        fixture.push(UPSTREAM, TOPIC, first);
        fixture.push(UPSTREAM, TOPIC, second);
        loader = loader.refresh();
        Path file = Files.createFile(directory.resolve("salvaged.pack"));

        new SalvagedPack(
                        fixture.createServices().scratch(),
                        loader,
                        loader.listNumbers(loader.getManifest().getSegments()))
                .writeTo(file);

        byte[] pack = Files.readAllBytes(file);
        Set<ObjectId> expected = fixture.history.listReachable(List.of(second));
        assertThat(ByteBuffer.wrap(pack).getInt(OBJECT_COUNT_OFFSET)).isEqualTo(expected.size());
        assertThat(fixture.history.indexPack(pack, List.of())).containsExactlyInAnyOrderElementsOf(expected);
    }
}
