package dev.packtable.store;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.table.Mutation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pauses operations before each of their calls to the tables, and runs others meanwhile. */
class InterleavingTest {
    private static final RepositoryName NEW_NAME = new RepositoryName("test/new");
    private static final String TOPIC = "refs/heads/topic";
    private static final PausedOperation.Operation MAINTENANCE = store ->
            store.runMaintenance(UPSTREAM, Set.of(MaintenanceTask.GC, MaintenanceTask.COMPACT), ProgressListener.NONE);

    enum Request {
        PUSH_OF_DUPLICATES,
        PUSH_ON_DELETED_BRANCH,
        FORK,
        DELETE,
        CLONE
    }

    @TempDir
    Path directory;

    private final TestHistory history = new TestHistory();
    private ObjectId base;
    private ObjectId topic;
    private ObjectId topicChild;
    private byte[] duplicatePack;
    private byte[] childPack;

    @BeforeEach
    void createHistory() throws IOException {
        base = history.createCommit(Map.of("a", TestHistory.createText(1)));
        topic = history.createCommit(Map.of("d/b", TestHistory.createText(2)), base);
        topicChild = history.createCommit(Map.of("d/b", TestHistory.createText(2) + "edit"), topic);
        duplicatePack = history.createThinPack(List.of(topicChild), List.of(base));
        childPack = history.createThinPack(List.of(topicChild), List.of(topic));
    }

    /** The request starts while a branch exists. The branch is then deleted, and the request ends during maintenance. */
    @ParameterizedTest
    @EnumSource
    @Execution(ExecutionMode.CONCURRENT)
    void requestAtEachStepOfMaintenance(Request request) throws IOException {
        boolean hasMoreRequestSteps = true;
        for (int requestStep = 0; hasMoreRequestSteps; requestStep++) {
            boolean hasMoreMaintenanceSteps = true;
            for (int maintenanceStep = 0; hasMoreMaintenanceSteps; maintenanceStep++) {
                StoreFixture fixture = createPool();
                try (var pausedRequest =
                        new PausedOperation(fixture, requestStep, store -> runRequest(request, fixture, store))) {
                    deleteTopic(fixture);
                    try (var maintenance = new PausedOperation(fixture, maintenanceStep, MAINTENANCE)) {
                        pausedRequest.finish();
                        maintenance.finish();
                        hasMoreRequestSteps = pausedRequest.wasPaused();
                        hasMoreMaintenanceSteps = hasMoreRequestSteps && maintenance.wasPaused();
                    }
                }
                assertAllClonesAreExact(fixture);
            }
        }
    }

    @Test
    void maintenanceKilledAtEachStep() throws IOException {
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            StoreFixture fixture = createPool();
            deleteTopic(fixture);
            try (var maintenance = new PausedOperation(fixture, step, MAINTENANCE)) {
                maintenance.kill();
                hasMoreSteps = maintenance.wasPaused();
            }
            assertAllClonesAreExact(fixture);
            runRequest(Request.PUSH_OF_DUPLICATES, fixture, fixture.store);
            expireLeases(fixture);
            MAINTENANCE.run(fixture.store);
            assertAllClonesAreExact(fixture);
            assertThat(fixture.getObjectCount(UPSTREAM))
                    .isEqualTo(history.listReachable(List.of(topicChild)).size());
            fixture.store.close();
        }
    }

    @Test
    void twoPushesOfTheSameObjectsStoreThemOnce() throws IOException {
        byte[] topicPack = history.createThinPack(List.of(topic), List.of(base));
        runAllPairs(
                store -> assertThat(StoreFixture.pushPack(store.open(UPSTREAM), TOPIC, topic, topicPack))
                        .isEqualTo(UPDATED),
                store -> assertThat(StoreFixture.pushPack(store.open(FORK), TOPIC, topicChild, duplicatePack))
                        .isEqualTo(UPDATED),
                fixture -> assertThat(fixture.getObjectCount(FORK))
                        .isEqualTo(history.listReachable(List.of(topicChild)).size()));
    }

    @ParameterizedTest
    @ValueSource(strings = {TOPIC, TOPIC + "/child"})
    void oneOfTwoConflictingRefCreationsWins(String secondRef) throws IOException {
        List<RefResult> results = new CopyOnWriteArrayList<>();
        runAllPairs(
                store -> results.add(createRef(store, TOPIC)),
                store -> results.add(createRef(store, secondRef)),
                fixture -> {
                    assertThat(results).containsOnlyOnce(UPDATED);
                    assertThat(fixture.store.open(UPSTREAM).listRefs(TOPIC, "")).hasSize(1);
                    results.clear();
                });
    }

    @Test
    void nameOfAKilledRenameIsUsableOrTaken() throws IOException {
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            StoreFixture fixture = createPool();
            try (var rename = new PausedOperation(
                    fixture,
                    step,
                    store -> store.updateSettings(FORK, _ -> RepositorySettings.createDefault(NEW_NAME)))) {
                hasMoreSteps = rename.wasPaused();
                if (fixture.store.list(FORK.value(), "", 1).isEmpty()) {
                    assertThatThrownBy(() -> fixture.store.fork(UPSTREAM, NEW_NAME))
                            .isInstanceOf(NameTakenException.class);
                    fixture.store.fork(UPSTREAM, FORK);
                    rename.finish();
                } else {
                    fixture.store.fork(UPSTREAM, NEW_NAME);
                    assertThatThrownBy(rename::finish).isInstanceOf(NameTakenException.class);
                }
            }
            assertThat(fixture.store.list("", "", 10))
                    .extracting(repository -> repository.getSettings().name())
                    .containsExactly(FORK, NEW_NAME, UPSTREAM);
        }
    }

    private RefResult createRef(RepositoryStore store, String ref) throws IOException {
        return StoreFixture.pushCommands(
                        store.open(UPSTREAM), List.of(new RefCommand(ref, ObjectId.zeroId(), base)), null)
                .getFirst();
    }

    private void runAllPairs(
            PausedOperation.Operation first, PausedOperation.Operation second, ThrowingConsumer<StoreFixture> check)
            throws IOException {
        boolean hasMoreFirstSteps = true;
        for (int firstStep = 0; hasMoreFirstSteps; firstStep++) {
            boolean hasMoreSecondSteps = true;
            for (int secondStep = 0; hasMoreSecondSteps; secondStep++) {
                StoreFixture fixture = createForkedBase();
                try (var pausedFirst = new PausedOperation(fixture, firstStep, first);
                        var pausedSecond = new PausedOperation(fixture, secondStep, second)) {
                    pausedFirst.finish();
                    pausedSecond.finish();
                    hasMoreFirstSteps = pausedFirst.wasPaused();
                    hasMoreSecondSteps = pausedSecond.wasPaused();
                }
                assertAllClonesAreExact(fixture);
                check.accept(fixture);
            }
        }
    }

    private void runRequest(Request request, StoreFixture fixture, RepositoryStore store) throws IOException {
        switch (request) {
            case PUSH_OF_DUPLICATES ->
                assertThat(StoreFixture.pushPack(store.open(UPSTREAM), MAIN, topicChild, duplicatePack))
                        .isEqualTo(UPDATED);
            case PUSH_ON_DELETED_BRANCH -> pushOnTopic(store);
            case FORK -> store.fork(FORK, NEW_NAME);
            case DELETE -> store.delete(FORK);
            case CLONE -> fixture.assertCloneIsExact(store.open(FORK));
        }
    }

    /** The push may lose its parent commit, but its result must tell whether it was applied. */
    private void pushOnTopic(RepositoryStore store) throws IOException {
        Repository repository = store.open(FORK);
        if (repository.findRef(TOPIC).isPresent()) {
            boolean isUpdated = StoreFixture.pushPack(repository, MAIN, topicChild, childPack)
                    .equals(UPDATED);
            assertThat(store.open(FORK).findRef(MAIN).orElseThrow().id()).isEqualTo(isUpdated ? topicChild : base);
        }
    }

    private StoreFixture createForkedBase() throws IOException {
        StoreFixture fixture = new StoreFixture(directory, history);
        fixture.push(UPSTREAM, MAIN, base);
        fixture.store.fork(UPSTREAM, FORK);
        return fixture;
    }

    private StoreFixture createPool() throws IOException {
        StoreFixture fixture = createForkedBase();
        fixture.push(FORK, TOPIC, topic);
        return fixture;
    }

    private static void deleteTopic(StoreFixture fixture) throws IOException {
        if (!fixture.store.list(FORK.value(), "", 1).isEmpty()) {
            fixture.push(FORK, TOPIC, ObjectId.zeroId());
        }
    }

    private static void expireLeases(StoreFixture fixture) {
        PoolId pool = new PoolId(fixture.store.open(UPSTREAM).getVersion().poolId());
        fixture.tables
                .metadata()
                .write(pool.toBytes(), List.of(), List.of(Mutation.deleteRange(PoolCell.LEASE.getRange())));
    }

    private static void assertAllClonesAreExact(StoreFixture fixture) throws IOException {
        for (Repository member : fixture.store.list("", "", 10)) {
            fixture.assertCloneIsExact(member.getSettings().name());
        }
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.VERIFY).affectedRepositories())
                .isEmpty();
    }
}
