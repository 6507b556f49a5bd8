package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexRebuildTest {
    private static final String TOPIC = "refs/heads/topic";

    @TempDir
    Path directory;

    private final TestHistory history = new TestHistory();

    @Test
    void thinPushFindsBasesWhoseCellsWereLost() throws IOException {
        StoreFixture fixture = new StoreFixture(directory, history);
        ObjectId base = history.createCommit(Map.of("a", TestHistory.createText(1)));
        ObjectId tip = history.createCommit(Map.of("a", TestHistory.createText(1) + "edit"), base);
        fixture.push(UPSTREAM, MAIN, base);
        fixture.objectIndex.recoverFromEmptyReplica();

        assertThat(StoreFixture.pushPack(
                        fixture.createColdStore().open(UPSTREAM),
                        MAIN,
                        tip,
                        history.createThinPack(List.of(tip), List.of(base))))
                .isEqualTo(UPDATED);

        fixture.assertCloneIsExact(UPSTREAM);
    }

    /** Each push has the same new blob. The first starts before the recovery, and the second rebuilds the index. */
    @Test
    void recoveryAtEachStepOfAPushNumbersNoObjectTwice() throws IOException {
        ObjectId first = history.createCommit(Map.of("a", "shared"));
        ObjectId second = history.createCommit(Map.of("b", "shared"));
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            StoreFixture fixture = new StoreFixture(directory, history);
            try (var firstPush = new PausedOperation(fixture, step, store -> pushWholeHistory(store, MAIN, first))) {
                fixture.objectIndex.recoverFromEmptyReplica();
                pushWholeHistory(fixture.store, TOPIC, second);
                firstPush.finish();
                hasMoreSteps = firstPush.wasPaused();
            }
            assertEachObjectIsStoredOnce(fixture, first, second);
        }
    }

    @Test
    void recoveryAtEachStepOfAPushHidesNoPublishedObject() throws IOException {
        ObjectId first = history.createCommit(Map.of("a", "shared"));
        ObjectId second = history.createCommit(Map.of("b", "shared"));
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            StoreFixture fixture = new StoreFixture(directory, history);
            fixture.push(UPSTREAM, MAIN, first);
            try (var push = new PausedOperation(fixture, step, store -> pushWholeHistory(store, TOPIC, second))) {
                fixture.objectIndex.recoverFromEmptyReplica();
                push.finish();
                hasMoreSteps = push.wasPaused();
            }
            assertEachObjectIsStoredOnce(fixture, first, second);
        }
    }

    @Test
    void hashesObjectsWhoseLocalIndexIsLostToo() throws IOException {
        StoreFixture fixture = new StoreFixture(directory, history);
        // A smaller segment embeds its local indexes in its header.
        Map<String, String> files =
                IntStream.range(0, 3000).boxed().collect(Collectors.toMap(i -> "file-" + i, i -> "text " + i));
        ObjectId first = history.createCommit(files);
        ObjectId second = history.createCommit(Map.of("copy", "text 7"));
        fixture.push(UPSTREAM, MAIN, first);
        ObjectId blob = history.createBlob("text 7");
        assertThat(fixture.chunks
                        .getValues()
                        .values()
                        .removeIf(chunk -> ObjectInfo.parseAll(chunk, ObjectFormat.SHA_1)
                                .anyMatch(object -> object.id().equals(blob))))
                .isTrue();
        fixture.objectIndex.recoverFromEmptyReplica();

        pushWholeHistory(fixture.createColdStore(), TOPIC, second);

        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void metadataRollbackRestoresObjectsWhoseCellsWereSwept() throws IOException {
        StoreFixture fixture = new StoreFixture(directory, history);
        ObjectId first = history.createCommit(Map.of("a", "shared"));
        ObjectId second = history.createCommit(Map.of("b", "shared"));
        fixture.push(UPSTREAM, MAIN, first);
        Runnable rollback = ((InMemoryMetadataTable) fixture.tables.metadata()).createRollback();
        // This is all that remains of a GC and a sweep after the rollback.
        fixture.objectIndex.getValues().clear();
        rollback.run();

        pushWholeHistory(fixture.createColdStore(), TOPIC, second);

        assertEachObjectIsStoredOnce(fixture, first, second);
    }

    private void pushWholeHistory(RepositoryStore store, String ref, ObjectId tip) throws IOException {
        assertThat(StoreFixture.pushPack(
                        store.open(UPSTREAM), ref, tip, history.createThinPack(List.of(tip), List.of())))
                .isEqualTo(UPDATED);
    }

    private void assertEachObjectIsStoredOnce(StoreFixture fixture, ObjectId... tips) throws IOException {
        assertThat(fixture.getObjectCount(UPSTREAM))
                .isEqualTo(history.listReachable(List.of(tips)).size());
        fixture.assertCloneIsExact(UPSTREAM);
    }
}
