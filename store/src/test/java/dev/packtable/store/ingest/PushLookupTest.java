package dev.packtable.store.ingest;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.StoreFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Counts the object-index keys that pushes of over 64 objects read. */
class PushLookupTest {
    private static final int FILE_COUNT = 100;

    private StoreFixture fixture;
    private ObjectId tip;
    private int pushCount;

    @BeforeEach
    void pushUntilLookupsAreSkipped(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        tip = fixture.history.createCommit(Map.of("first", "content"));
        fixture.push(UPSTREAM, MAIN, tip);
        for (int i = 0; i < 4; i++) {
            assertThat(countKeysOfPush(Map.of())).isGreaterThan(FILE_COUNT);
        }
    }

    @Test
    void pushSkipsLookupAfterLookupsWithoutDuplicate() throws IOException {
        assertThat(countKeysOfPush(Map.of())).isZero();

        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void unpredictedDuplicateIsLinkedAndRestoresLookups() throws IOException {
        // Another store pushes the blob, so its number is not cached in the fixture's store.
        ObjectId topic = fixture.history.createCommit(Map.of("shared", "shared content"));
        try (var otherStore = fixture.createColdStore()) {
            byte[] pack = fixture.history.createThinPack(List.of(topic), List.of());
            assertThat(StoreFixture.pushPack(otherStore.open(UPSTREAM), "refs/heads/topic", topic, pack))
                    .isEqualTo(StoreFixture.UPDATED);
        }

        countKeysOfPush(Map.of("shared", "shared content"));

        assertThat(fixture.getObjectCount(UPSTREAM))
                .isEqualTo(fixture.history.listReachable(List.of(tip, topic)).size());
        assertThat(countKeysOfPush(Map.of())).isGreaterThan(FILE_COUNT);
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.VERIFY).affectedRepositories())
                .isEmpty();
    }

    /** Pushes {@link #FILE_COUNT} new files and {@code extraFiles}. */
    private double countKeysOfPush(Map<String, String> extraFiles) throws IOException {
        Map<String, String> files = new HashMap<>(extraFiles);
        pushCount++;
        for (int i = 0; i < FILE_COUNT; i++) {
            files.put("directory" + pushCount + "/file" + i, "content " + pushCount + " " + i);
        }
        ObjectId parent = tip;
        tip = fixture.history.createCommit(files, parent);
        byte[] pack = fixture.history.createThinPack(List.of(tip), List.of(parent));
        var keysRead = fixture.metrics.counter("packtable.object.index.keys.read");
        double startCount = keysRead.count();
        assertThat(StoreFixture.pushPack(fixture.store.open(UPSTREAM), MAIN, tip, pack))
                .isEqualTo(StoreFixture.UPDATED);
        return keysRead.count() - startCount;
    }
}
