package dev.packtable.store.ingest;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.RoundTripCounter;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColdPushTest {
    /** The count includes opening the repository and reserving the store's first object numbers. */
    @Test
    void roundTripsDoNotGrowWithTheDeltaChains(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        Map<String, String> files = new HashMap<>();
        for (int i = 0; i < 100; i++) {
            files.put("a" + i % 5 + "/b" + i % 4 + "/file" + i, TestHistory.createText(i));
        }
        ObjectId tip = fixture.history.createCommit(files);
        fixture.push(UPSTREAM, MAIN, tip);
        List<Integer> roundTripCounts = new ArrayList<>();
        for (int push = 0; push < 20; push++) {
            for (String path : List.of("a0/b0/file0", "a1/b1/file1", "a2/b2/file2")) {
                files.merge(path, "edit", String::concat);
            }
            ObjectId parent = tip;
            tip = fixture.history.createCommit(files, parent);
            byte[] pack = fixture.history.createThinPack(List.of(tip), List.of(parent));
            RoundTripCounter counter = new RoundTripCounter();
            try (RepositoryStore store =
                    counter.createColdStore(fixture, StoreFixture.createOptions(directory, false))) {
                assertThat(StoreFixture.pushPack(store.open(UPSTREAM), MAIN, tip, pack))
                        .isEqualTo(UPDATED);
            }
            roundTripCounts.add(counter.getRoundTripCount());
        }

        assertThat(roundTripCounts).allMatch(count -> count <= 7);
    }
}
