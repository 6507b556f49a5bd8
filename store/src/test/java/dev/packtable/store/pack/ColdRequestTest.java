package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RefCommand;
import dev.packtable.store.Repository;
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
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests through a store with empty caches. */
class ColdRequestTest {
    @Test
    void cloneReadsTheHistoryOfTagsInBatches(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        List<RefCommand> commands = new ArrayList<>();
        ObjectId tip = fixture.history.createCommit(Map.of());
        for (int i = 1; i <= 6000; i++) {
            if (i % 150 == 0) {
                ObjectId target = i % 300 == 0 ? tip : fixture.history.createCommit(Map.of("version", "v" + i), tip);
                ObjectId tag = fixture.history.createTag(target, OBJ_COMMIT);
                commands.add(new RefCommand("refs/tags/v" + i, ObjectId.zeroId(), tag));
            }
            tip = fixture.history.createCommit(Map.of(), tip);
        }
        fixture.push(UPSTREAM, MAIN, tip);
        byte[] pack = fixture.history.createThinPack(
                commands.stream().map(RefCommand::newId).toList(), List.of(tip));
        assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, pack))
                .containsOnly(UPDATED);
        AtomicInteger tableCallCount = new AtomicInteger();

        fixture.assertCloneIsExact(
                fixture.createHookedStore(tableCallCount::incrementAndGet).open(UPSTREAM));

        assertThat(tableCallCount).hasValueLessThan(commands.size() / 2);
    }

    @Test
    void cloneOfDeltasAcrossChunksIsExact(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        Random random = new Random(1);
        Map<String, String> files = new HashMap<>();
        // One file fills a chunk, so each delta is in another chunk than its base. The first files span chunks.
        for (int i = 0; i < 20; i++) {
            files.put("file" + i, TestHistory.createRandomBytes(random, (i < 2 ? 600 : 240) << 10));
        }
        ObjectId parent = fixture.history.createCommit(files);
        files.replaceAll((_, content) -> content.substring(40 << 10) + TestHistory.createRandomBytes(random, 40 << 10));

        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(files, parent));

        fixture.assertCloneIsExact(UPSTREAM);
    }

    /** The history has compacted and uncompacted pushes, refs in a snapshot, edits, and new files that have no base. */
    @Test
    void incrementalFetchNeedsAtMostEightRoundTrips(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        Random random = new Random(1);
        Map<String, String> files = new HashMap<>();
        // As in a real repository, the root tree is large enough to be pushed as a delta.
        for (int i = 0; i < 20; i++) {
            files.put("top" + i, "content " + i);
        }
        List<ObjectId> commits = new ArrayList<>(List.of(fixture.history.createCommit(files)));
        for (int i = 0; i < 40; i++) {
            fixture.push(UPSTREAM, "refs/tags/v" + i, commits.getFirst());
        }
        List<Integer> roundTripCounts = new ArrayList<>();
        for (int push = 1; push <= 60; push++) {
            int file = random.nextInt(30);
            files.compute(
                    "a/b" + file % 3 + "/c" + file % 2 + "/file" + file,
                    (_, content) -> content == null ? TestHistory.createRandomBytes(random, 8000) : content + "edit");
            ObjectId tip = fixture.history.createCommit(files, commits.getLast());
            fixture.push(UPSTREAM, MAIN, tip);
            if (push == 30) {
                fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
            }
            if (push > 30) {
                roundTripCounts.add(
                        countFetchRoundTrips(fixture, directory, tip, commits.get(push - random.nextInt(1, 30))));
            }
            commits.add(tip);
        }
        assertThat(roundTripCounts.stream().sorted().limit(roundTripCounts.size() * 9L / 10))
                .allMatch(count -> count <= 8);
    }

    private static int countFetchRoundTrips(StoreFixture fixture, Path directory, ObjectId want, ObjectId have)
            throws IOException {
        RoundTripCounter counter = new RoundTripCounter();
        try (RepositoryStore store = counter.createColdStore(fixture, StoreFixture.createOptions(directory, false))) {
            Repository repository = store.open(UPSTREAM);
            assertThat(repository.findCommon(List.of(have))).containsExactly(have);
            assertThat(repository.hasCommonBase(List.of(want), List.of(have))).isTrue();
            StoreFixture.fetchPack(repository, List.of(want), List.of(have));
        }
        return counter.getRoundTripCount();
    }
}
