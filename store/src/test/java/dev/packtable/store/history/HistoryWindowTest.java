package dev.packtable.store.history;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.RoundTripCounter;
import dev.packtable.store.StoreFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryWindowTest {
    private static final int COMMIT_COUNT = 3000;
    private static final int COMMITS_PER_VERSION = 30;
    private static final String PATH = "a/b/file";

    @Test
    void coldLogOfAPathReadsItsHistoryInBatches(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        List<ObjectId> changes = new ArrayList<>();
        ObjectId tip = fixture.history.createCommit(Map.of());
        for (int i = 0; i < COMMIT_COUNT; i++) {
            // Each commit changes every directory of the path.
            tip = fixture.history.createCommit(
                    Map.of(PATH, "version " + i / COMMITS_PER_VERSION, "a/b/other", "edit " + i), tip);
            if (i % COMMITS_PER_VERSION == 0) {
                changes.add(tip);
            }
        }
        fixture.push(UPSTREAM, MAIN, tip);
        RoundTripCounter counter = new RoundTripCounter();

        try (RepositoryStore store = counter.createColdStore(fixture, StoreFixture.createOptions(directory, false))) {
            Repository repository = store.open(UPSTREAM);
            assertThat(repository.openHistory(repository).streamCommits(tip, null, PATH))
                    .containsExactlyElementsOf(changes.reversed());
        }

        assertThat(counter.getRoundTripCount()).as(counter.formatCalls()).isLessThanOrEqualTo(26);
    }
}
