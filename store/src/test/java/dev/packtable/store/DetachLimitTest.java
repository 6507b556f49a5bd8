package dev.packtable.store;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.repository.TableRepositoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DetachLimitTest {
    private static final int MAX_PACK_BYTES = 10_000;

    @Test
    void detachIsNotLimitedByThePackSizeOfAPush(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        String content = TestHistory.createRandomBytes(new Random(1), 2 * MAX_PACK_BYTES);
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(Map.of("file", content)));
        fixture.store.fork(UPSTREAM, FORK);
        var options = new StoreOptions(
                directory,
                1 << 20,
                MAX_PACK_BYTES,
                false,
                Duration.ofHours(1),
                Duration.ofHours(6),
                StoreOptions.DEFAULT_RETENTION_PERIOD);

        try (RepositoryStore store = new TableRepositoryStore(fixture.tables, options, fixture.metrics)) {
            store.runMaintenance(FORK, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE);
        }

        assertThat(fixture.getMemberId(FORK).pool())
                .isNotEqualTo(fixture.getMemberId(UPSTREAM).pool());
        fixture.assertCloneIsExact(FORK);
    }
}
