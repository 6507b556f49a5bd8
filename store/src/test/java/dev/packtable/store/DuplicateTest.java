package dev.packtable.store;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.layout.TestPack;
import dev.packtable.table.DataLossException;
import io.micrometer.core.instrument.Counter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DuplicateTest {
    private StoreFixture fixture;
    private TestHistory history;

    @BeforeEach
    void createEmptyFork(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
        history = fixture.history;
        fixture.store.fork(UPSTREAM, FORK);
    }

    @Test
    void resentObjectsAreNotStoredAgain() throws IOException {
        ObjectId tip = createLinearHistory(30);
        fixture.push(UPSTREAM, MAIN, tip);
        PoolStatistics before = fixture.store.open(FORK).getPoolStatistics();
        fixture.push(FORK, MAIN, tip);
        assertThat(fixture.store.open(FORK).getPoolStatistics()).isEqualTo(before);
        fixture.assertCloneIsExact(FORK);
    }

    @Test
    void policyIsNotToldOfTheAddedEmptyTree() throws IOException {
        ObjectId tip = history.createCommit(Map.of());
        byte[] pack =
                new TestPack().addObject(OBJ_COMMIT, history.readObject(tip)).toBytes();
        List<Long> objectCounts = new ArrayList<>();
        PushPolicy policy = push -> {
            objectCounts.add(push.objectSizes().getCount());
            return Map.of();
        };
        var request = new PushRequest(
                List.of(new RefCommand(MAIN, ObjectId.zeroId(), tip)), true, /* isAdmin= */ true, policy, "test");

        fixture.store.open(UPSTREAM).push(request, new ByteArrayInputStream(pack), ProgressListener.NONE);

        assertThat(objectCounts).containsExactly(1L);
    }

    @Test
    void duplicateCommitMayOmitTheEmptyTree() throws IOException {
        ObjectId tip = history.createCommit(Map.of());
        fixture.push(UPSTREAM, MAIN, tip);
        byte[] pack =
                new TestPack().addObject(OBJ_COMMIT, history.readObject(tip)).toBytes();

        assertThat(StoreFixture.pushPack(fixture.store.open(FORK), MAIN, tip, pack))
                .isEqualTo(UPDATED);

        fixture.assertCloneIsExact(FORK);
    }

    @Test
    void omittedEmptyTreeIsNotLookedUpForEachCommit() throws IOException {
        int commitCount = 200;
        ObjectId tip = history.createCommit(Map.of());
        TestPack pack = new TestPack().addObject(OBJ_COMMIT, history.readObject(tip));
        for (int i = 1; i < commitCount; i++) {
            tip = history.createCommit(Map.of(), tip);
            pack.addObject(OBJ_COMMIT, history.readObject(tip));
        }
        AtomicInteger callCount = new AtomicInteger();
        RepositoryStore store = fixture.createHookedStore(callCount::incrementAndGet);

        assertThat(StoreFixture.pushPack(store.open(UPSTREAM), MAIN, tip, pack.toBytes()))
                .isEqualTo(UPDATED);
        assertThat(callCount).hasValueLessThan(commitCount);
    }

    @Test
    void largePushFindsDuplicatesWithoutObjectIndexReads() throws IOException {
        ObjectId tip = createCommitForPoolScan();
        fixture.push(UPSTREAM, MAIN, tip);
        PoolStatistics before = fixture.store.open(FORK).getPoolStatistics();
        Counter keysRead = fixture.metrics.counter("packtable.object.index.keys.read");
        double keysBefore = keysRead.count();

        fixture.push(FORK, MAIN, tip);

        assertThat(keysRead.count()).isEqualTo(keysBefore);
        assertThat(fixture.store.open(FORK).getPoolStatistics()).isEqualTo(before);
        fixture.assertCloneIsExact(FORK);
    }

    @Test
    void largePushSucceedsDespiteALostLocalIndex() throws IOException {
        ObjectId tip = createCommitForPoolScan();
        fixture.push(UPSTREAM, MAIN, tip);
        // The blobs are shorter than their rows, so the largest cell is their local index.
        var cells = fixture.chunks.getValues();
        cells.remove(Collections.max(cells.keySet(), Comparator.comparingInt(key -> cells.get(key).length)));
        fixture.assertCloneIsExact(UPSTREAM);

        fixture.push(FORK, MAIN, tip);

        fixture.assertCloneIsExact(FORK);
        assertThat(fixture.objectIndex.getValues()).as("one number per object").hasSize(ObjectIndex.BATCH_SIZE + 3);
        fixture.createColdStore().runMaintenance(FORK, Set.of(MaintenanceTask.COMPACT), ProgressListener.NONE);
        fixture.assertCloneIsExact(FORK);
    }

    @Test
    void smallPushThatResendsTheTipIsAFastForward() throws IOException {
        ObjectId base = history.createCommit(Map.of("a", "a"));
        ObjectId tip = history.createCommit(Map.of("b", "b"), base);
        fixture.push(FORK, MAIN, base);
        byte[] fullPack = history.createThinPack(List.of(tip), List.of());
        assertThat(StoreFixture.pushPack(fixture.createColdStore().open(FORK), MAIN, tip, fullPack))
                .isEqualTo(UPDATED);
        assertThat(fixture.getObjectCount(FORK)).isEqualTo(6);
    }

    @Test
    void rebaseStoresOnlyCommitsAndItsCloneNeedsNoLookup() throws IOException {
        fixture.push(UPSTREAM, MAIN, createLinearHistory(40));
        long objectCount = fixture.getObjectCount(FORK);
        fixture.push(FORK, MAIN, createLinearHistory(30));
        assertThat(fixture.getObjectCount(FORK)).isEqualTo(objectCount + 30);
        Counter keysRead = fixture.metrics.counter("packtable.object.index.keys.read");
        double keysBefore = keysRead.count();
        fixture.assertCloneIsExact(FORK);
        assertThat(keysRead.count()).isPositive().isEqualTo(keysBefore);
    }

    @Test
    void collisionIsRejectedAndChangesNothing() throws IOException {
        ObjectId weakId = ObjectId.fromString("1".repeat(40));
        RepositoryStore store = fixture.createStore(fixture.tables, false, (_, _, _) -> weakId);
        byte[] firstPack = history.createThinPack(List.of(history.createBlob("first")), List.of());
        byte[] otherPack = history.createThinPack(List.of(history.createBlob("other")), List.of());
        assertThat(StoreFixture.pushPack(store.open(UPSTREAM), "refs/tags/a", weakId, firstPack))
                .isEqualTo(UPDATED);
        var chunksBefore = Set.copyOf(fixture.chunks.getValues().keySet());

        assertThatThrownBy(() -> StoreFixture.pushPack(store.open(FORK), "refs/tags/a", weakId, otherPack))
                .isInstanceOf(InvalidRequestException.class)
                .hasMessageContaining("collision");

        assertThat(store.open(FORK).listRefs("", "")).isEmpty();
        assertThat(fixture.chunks.getValues().keySet()).isEqualTo(chunksBefore);
        assertThat(store.open(UPSTREAM)
                        .findObject(weakId)
                        .orElseThrow()
                        .openStream()
                        .readAllBytes())
                .asString(UTF_8)
                .isEqualTo("first");
    }

    /** With 1 file the whole segment is one cell; with 400 only a data chunk is lost. */
    @ParameterizedTest
    @ValueSource(ints = {1, 400})
    void pushedCopyReplacesALostOne(int fileCount) throws IOException {
        ObjectId tip = history.createCommit(
                IntStream.range(0, fileCount).boxed().collect(Collectors.toMap(i -> "f" + i, TestHistory::createText)));
        fixture.push(UPSTREAM, MAIN, tip);
        fixture.assertCloneIsExact(fixture.store.open(UPSTREAM));
        var cells = fixture.chunks.getValues();
        cells.remove(Collections.max(cells.keySet(), Comparator.comparingInt(key -> cells.get(key).length)));
        assertThat(fixture.runMaintenance(FORK, MaintenanceTask.VERIFY).affectedRepositories())
                .containsExactly(UPSTREAM);
        assertThatThrownBy(() -> fixture.assertCloneIsExact(UPSTREAM)).isInstanceOf(DataLossException.class);

        fixture.push(FORK, MAIN, tip);

        fixture.assertCloneIsExact(UPSTREAM);
        assertThat(fixture.runMaintenance(FORK, MaintenanceTask.COMPACT, MaintenanceTask.VERIFY)
                        .affectedRepositories())
                .isEmpty();
        assertThat(fixture.getObjectCount(FORK)).isEqualTo(fileCount + 2);
        fixture.assertCloneIsExact(FORK);
    }

    @Test
    void verifyRewritesLostIndexCells() throws IOException {
        ObjectId tip = createLinearHistory(3);
        fixture.push(UPSTREAM, MAIN, tip);
        fixture.objectIndex.getValues().clear();
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.VERIFY).repairedCopyCount())
                .isEqualTo(fixture.getObjectCount(UPSTREAM));
        assertThat(fixture.createColdStore().open(UPSTREAM).findReachable(List.of(tip)))
                .containsExactly(tip);
    }

    @Test
    void duplicateCommitWithoutItsHistoryIsRefused() throws IOException {
        ObjectId secret = history.createCommit(Map.of("secret", "secret"));
        ObjectId tip = history.createCommit(Map.of("secret", "", "a", "a"), secret);
        fixture.push(UPSTREAM, MAIN, tip);
        byte[] pack = history.createThinPack(List.of(tip), List.of(secret));
        assertThat(StoreFixture.pushPack(fixture.store.open(FORK), MAIN, tip, pack))
                .isEqualTo(new RefResult.Rejected("missing necessary objects"));
    }

    private ObjectId createCommitForPoolScan() throws IOException {
        return history.createCommit(IntStream.rangeClosed(0, ObjectIndex.BATCH_SIZE)
                .boxed()
                .collect(Collectors.toMap(i -> "f" + i, String::valueOf)));
    }

    /** Each call gives the same trees under new commits. */
    private ObjectId createLinearHistory(int commitCount) throws IOException {
        Random random = new Random(1);
        ObjectId tip = history.createRandomCommit(random);
        for (int i = 1; i < commitCount; i++) {
            tip = history.createRandomCommit(random, tip);
        }
        return tip;
    }
}
