package dev.packtable.store.ingest;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.RoundTripCounter;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.maintenance.TestMaintenance;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColdPushTest {
    private static final int FILE_COUNT = 6000;
    private static final int FILE_BYTES = 2000;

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
            roundTripCounts.add(countPushRoundTrips(fixture, directory, tip, parent));
        }

        assertThat(roundTripCounts).allMatch(count -> count <= 7);
    }

    /** After the revert, the next delta base is in the middle of a compacted chain, which continues in the oldest segment. */
    @Test
    void revertedFileCostsNoFurtherRoundTrip(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        ObjectId tip = importFiles(fixture, 600);
        for (int edit = 1; edit <= 40; edit++) {
            tip = fixture.history.createCommit(Map.of("file0", TestHistory.createText(0) + "edit".repeat(edit)), tip);
            fixture.push(UPSTREAM, MAIN, tip);
            TestMaintenance.compactWhileDue(fixture);
        }
        String reverted = TestHistory.createText(0) + "edit".repeat(10);
        ObjectId parent = fixture.history.createCommit(Map.of("file0", reverted, "file1", "replaced"), tip);
        fixture.push(UPSTREAM, MAIN, parent);
        tip = fixture.history.createCommit(Map.of("file0", reverted + "other"), parent);

        assertThat(countPushRoundTrips(fixture, directory, tip, parent)).isLessThanOrEqualTo(7);
    }

    @Test
    void compactionDoesNotLookUpTheDeltaBasesOfPushes(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        Random random = new Random(1);
        ObjectId tip = importFiles(fixture, 600);
        for (int push = 0; push < 2; push++) {
            Map<String, String> files = new HashMap<>();
            files.put("random" + push, TestHistory.createRandomBytes(random, 40 << 10));
            for (int i = 50 * push; i < 50 * (push + 1); i++) {
                files.put("file" + i, TestHistory.createText(i) + "edit");
            }
            tip = fixture.history.createCommit(files, tip);
            fixture.push(UPSTREAM, MAIN, tip);
        }
        var keysRead = fixture.metrics.counter("packtable.object.index.keys.read");
        double startCount = keysRead.count();

        TestMaintenance.compactWhileDue(fixture);

        assertThat(fixture.store.open(UPSTREAM).getPoolStatistics().segmentCount())
                .isEqualTo(2);
        assertThat(keysRead.count() - startCount).isLessThan(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 600})
    void manyScatteredBasesAreReadAsSlices(int editCount, @TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        Random random = new Random(1);
        Map<String, String> files = new HashMap<>();
        Map<String, String> edits = new HashMap<>();
        for (int i = 0; i < FILE_COUNT; i++) {
            String path = "directory" + i / 500 + "/file" + i;
            files.put(path, TestHistory.createRandomBytes(random, FILE_BYTES));
            if (i % (FILE_COUNT / editCount) == 0) {
                edits.put(path, files.get(path) + "edit");
            }
        }
        ObjectId parent = fixture.history.createCommit(files);
        fixture.push(UPSTREAM, MAIN, parent);
        ObjectId tip = fixture.history.createCommit(edits, parent);
        var readBytes = fixture.metrics.counter("packtable.chunk.read.bytes");
        double startBytes = readBytes.count();

        int roundTripCount = countPushRoundTrips(fixture, directory, tip, parent);

        assertThat(roundTripCount).isLessThanOrEqualTo(10);
        assertThat(readBytes.count() - startBytes).isLessThan(FILE_COUNT * FILE_BYTES / 3);
    }

    /** The random file makes the first segment too large to be merged with later pushes. */
    private static ObjectId importFiles(StoreFixture fixture, int fileCount) throws IOException {
        Map<String, String> files = new HashMap<>();
        files.put("random", TestHistory.createRandomBytes(new Random(0), 400 << 10));
        for (int i = 0; i < fileCount; i++) {
            files.put("file" + i, TestHistory.createText(i));
        }
        ObjectId tip = fixture.history.createCommit(files);
        fixture.push(UPSTREAM, MAIN, tip);
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        return tip;
    }

    private static int countPushRoundTrips(StoreFixture fixture, Path directory, ObjectId tip, ObjectId parent)
            throws IOException {
        byte[] pack = fixture.history.createThinPack(List.of(tip), List.of(parent));
        RoundTripCounter counter = new RoundTripCounter();
        try (RepositoryStore store = counter.createColdStore(fixture, StoreFixture.createOptions(directory, false))) {
            assertThat(StoreFixture.pushPack(store.open(UPSTREAM), MAIN, tip, pack))
                    .isEqualTo(UPDATED);
        }
        return counter.getRoundTripCount();
    }
}
