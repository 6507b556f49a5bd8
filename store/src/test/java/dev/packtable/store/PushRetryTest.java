package dev.packtable.store;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pauses a push before each of its calls to the tables, and lets another write make it retry. */
class PushRetryTest {
    private static final ObjectId ZERO = ObjectId.zeroId();

    @TempDir
    Path directory;

    private final TestHistory history = new TestHistory();
    private ObjectId base;

    @BeforeEach
    void createBase() throws IOException {
        base = history.createCommit(Map.of("a", "a"));
    }

    /** Up to 32 refs are overlay cells, and more are a layer. */
    @ParameterizedTest
    @ValueSource(ints = {32, 33})
    void refsFollowARenumbering(int refCount) throws IOException {
        ObjectId shared = history.createCommit(Map.of("shared", "shared"), base);
        ObjectId own = history.createCommit(Map.of("own", "own"), shared);
        byte[] sharedPack = history.createThinPack(List.of(shared), List.of(base));
        byte[] ownPack = history.createThinPack(List.of(own), List.of(base));
        runAtEachStep(
                store -> pushTags(store, FORK, "own", refCount, ZERO, own, ownPack),
                store -> pushTags(store, UPSTREAM, "shared", refCount, ZERO, shared, sharedPack));
    }

    @ParameterizedTest
    @ValueSource(ints = {32, 33})
    void retryReadsTheObjectsOfTheConflictingPush(int refCount) throws IOException {
        ObjectId first = history.createCommit(Map.of("first", "first"), base);
        ObjectId second = history.createCommit(Map.of("second", "second"), base);
        byte[] firstPack = history.createThinPack(List.of(first), List.of(base));
        byte[] secondPack = history.createThinPack(List.of(second), List.of(base));
        runAtEachStep(
                store -> {
                    pushTags(store, FORK, "first", refCount, ZERO, first, firstPack);
                    pushTags(store, FORK, "first", refCount, first, ZERO, null);
                },
                store -> pushTags(store, FORK, "second", refCount, ZERO, second, secondPack));
    }

    @Test
    void refsCanNameObjectsOfBothTheSourceAndTheRepository() throws IOException {
        StoreFixture fixture = createPool();
        ObjectId upstreamTip = history.createCommit(Map.of("a", "upstream"), base);
        ObjectId forkTip = history.createCommit(Map.of("a", "fork"), base);
        fixture.push(UPSTREAM, MAIN, upstreamTip);
        fixture.push(FORK, MAIN, forkTip);
        var commands = List.of(
                new RefCommand("refs/pull/1/base", ZERO, upstreamTip),
                new RefCommand("refs/pull/1/head", ZERO, forkTip));
        var request = new PushRequest(commands, true, /* isAdmin= */ true, PushPolicy.ALLOW_ALL, "test");

        assertThat(fixture.store.open(UPSTREAM).pushFrom(fixture.store.open(FORK), request))
                .containsExactly(UPDATED, UPDATED);
        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void pushWithASourceIsRejectedIfGcRemovedItsDeltaBase() throws IOException {
        StoreFixture fixture = createPool();
        ObjectId topic = history.createCommit(Map.of("b", TestHistory.createText(1)), base);
        ObjectId child = history.createCommit(Map.of("b", TestHistory.createText(1) + "edit"), base);
        ObjectId merge = history.createCommit(Map.of(), child, topic);
        fixture.push(FORK, "refs/heads/topic", topic);
        Repository stale = fixture.store.open(FORK);
        fixture.push(FORK, "refs/heads/topic", ZERO);
        fixture.runMaintenance(FORK, MaintenanceTask.GC);
        var request = new PushRequest(
                List.of(new RefCommand(MAIN, base, child)), true, /* isAdmin= */ true, PushPolicy.ALLOW_ALL, "test");
        var pack = new ByteArrayInputStream(history.createThinPack(List.of(merge), List.of(topic)));

        assertThat(stale.pushFrom(fixture.store.open(UPSTREAM), request, pack, ProgressListener.NONE))
                .containsExactly(new RefResult.Rejected("missing necessary objects"));
    }

    private void runAtEachStep(PausedOperation.Operation paused, PausedOperation.Operation other) throws IOException {
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            StoreFixture fixture = createPool();
            try (var operation = new PausedOperation(fixture, step, paused)) {
                other.run(fixture.store);
                operation.finish();
                hasMoreSteps = operation.wasPaused();
            }
            fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC);
            fixture.assertCloneIsExact(UPSTREAM);
            fixture.assertCloneIsExact(FORK);
            fixture.store.close();
        }
    }

    private StoreFixture createPool() throws IOException {
        StoreFixture fixture = new StoreFixture(directory, history);
        fixture.push(UPSTREAM, MAIN, base);
        fixture.store.fork(UPSTREAM, FORK);
        return fixture;
    }

    private static void pushTags(
            RepositoryStore store,
            RepositoryName name,
            String prefix,
            int count,
            ObjectId oldId,
            ObjectId newId,
            byte[] pack)
            throws IOException {
        List<RefCommand> commands = IntStream.range(0, count)
                .mapToObj(i -> new RefCommand("refs/tags/" + prefix + i, oldId, newId))
                .toList();
        assertThat(StoreFixture.pushCommands(store.open(name), commands, pack)).containsOnly(UPDATED);
    }
}
