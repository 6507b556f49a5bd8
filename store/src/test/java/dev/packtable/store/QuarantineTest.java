package dev.packtable.store;

import static dev.packtable.store.MaintenanceTask.DETACH;
import static dev.packtable.store.MaintenanceTask.GC;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.layout.TestPack;
import dev.packtable.store.maintenance.TestMaintenance;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.QuarantineProbe;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Maintenance beside a push whose policy reads its quarantine. */
class QuarantineTest {
    private static final String TOPIC = "refs/heads/topic";
    private static final String NEW_BRANCH = "refs/heads/new";
    private static final String TEXT = TestHistory.createText(2);

    private final TestHistory history = new TestHistory();
    private ObjectId base;
    private ObjectId topic;

    /** Its file is pushed as a delta against that of {@link #topic}, which it does not reach. */
    private ObjectId tip;

    private Path directory;
    private StoreFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        fixture = new StoreFixture(directory, history);
        base = history.createCommit(Map.of("a", TestHistory.createText(1)));
        topic = history.createCommit(Map.of("b", TEXT), base);
        tip = history.createCommit(Map.of("b", TEXT + "edit"), base);
        fixture.push(UPSTREAM, MAIN, base);
        fixture.push(UPSTREAM, TOPIC, topic);
    }

    @AfterEach
    void closeStore() {
        fixture.store.close();
    }

    @Test
    void gcKeepsBorrowedObjectsOnlyWhileQuarantineIsOpen() throws IOException {
        ObjectId child = history.createCommit(Map.of("c", "c"), topic);

        push(
                fixture.store.open(UPSTREAM),
                child,
                history.createThinPack(List.of(child), List.of(topic)),
                Map.of(NEW_BRANCH, "no"),
                id -> {
                    collectTopic();
                    assertReadable(id, child);
                });

        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(6);
        TestMaintenance.collectIfDue(fixture, fixture.getMemberId(UPSTREAM).pool());
        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void gcRemovesObjectsOfAPushThatFailedInItsCallback(int clusterVersion) throws IOException {
        ((InMemoryMetadataTable) fixture.tables.metadata()).setClusterVersion(clusterVersion);
        crashDuringCallback(new SystemRuntime(fixture.metrics));
        deleteTopic();

        try (RepositoryStore store = createStore(fixture.tables, createRuntime(Duration.ZERO))) {
            store.runMaintenance(UPSTREAM, Set.of(GC), ProgressListener.NONE);
        }

        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(3);
    }

    @Test
    void idOfClusterVersion2OpensNothing() throws IOException {
        pushTip(
                fixture.store,
                id -> assertThat(fixture.store.open(UPSTREAM).openQuarantine(id.substring(0, 32)))
                        .isEmpty());
    }

    /** A push closes its quarantine before it commits. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void gcKeepsObjectsOfAQuarantineThatClosesDuringItsProbe(int clusterVersion) throws IOException {
        ((InMemoryMetadataTable) fixture.tables.metadata()).setClusterVersion(clusterVersion);
        crashDuringCallback(new SystemRuntime(fixture.metrics));
        deleteTopic();
        PoolId pool = fixture.getMemberId(UPSTREAM).pool();

        try (RepositoryStore store = fixture.createHookedStore(() -> {
            if (isInProbe()) {
                fixture.createServices()
                        .metadata()
                        .write(pool, List.of(), List.of(Mutation.deleteRange(PoolCell.QUARANTINE.getRange())));
            }
        })) {
            store.runMaintenance(UPSTREAM, Set.of(GC), ProgressListener.NONE);
        }

        assertThat(listQuarantineCells(pool)).isEmpty();
        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(6);
    }

    /** Without a quorum, each such call would delay all later readers by the table's timeout. */
    @Test
    void readWhoseTimeoutPassedBehindAnotherProbeCallsNoTable() {
        String id = crashDuringCallback(new SystemRuntime(fixture.metrics));
        AtomicLong callCount = new AtomicLong();
        Tables tables = fixture.createHookedTables(() -> callCount.addAndGet(isInProbe() ? 1 : 0));
        StoreRuntime runtime = new SystemRuntime(fixture.metrics);
        AtomicLong nanos = new AtomicLong();
        StoreRuntime fastRuntime = (StoreRuntime) Proxy.newProxyInstance(
                StoreRuntime.class.getClassLoader(),
                new Class<?>[] {StoreRuntime.class},
                (_, method, arguments) -> method.getName().equals("getMonotonicNanos")
                        ? nanos.addAndGet(TimeUnit.MINUTES.toNanos(1))
                        : method.invoke(runtime, arguments));

        try (RepositoryStore store = createStore(tables, fastRuntime)) {
            assertThatThrownBy(() -> store.open(UPSTREAM).openQuarantine(id))
                    .hasMessage("the front end of the push does not answer");
        }

        assertThat(callCount).hasValue(0);
    }

    private static boolean isInProbe() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(QuarantineProbe.class.getName())));
    }

    @Test
    void quarantineOfCrashedInstanceIsUnreadable() {
        String id = crashDuringCallback(new SystemRuntime(fixture.metrics));

        try (RepositoryStore store = createStore(fixture.tables, createRuntime(Duration.ZERO))) {
            assertThatThrownBy(() -> store.open(UPSTREAM).openQuarantine(id))
                    .isInstanceOf(UnavailableException.class)
                    .hasMessage("the front end of the push does not answer");
        }
    }

    @Test
    void closedQuarantineLeavesNoCell() throws IOException {
        pushTip(fixture.store, id -> assertReadable(id, tip));

        assertThat(listQuarantineCells(fixture.getMemberId(UPSTREAM).pool())).isEmpty();
    }

    @Test
    void sweepDeletesOnlyOldCellOfDetachedRepository() throws IOException {
        PoolId oldPool = fixture.getMemberId(UPSTREAM).pool();
        fixture.store.fork(UPSTREAM, StoreFixture.FORK, _ -> {}, settings -> settings, null);
        crashDuringCallback(new SystemRuntime(fixture.metrics));
        List<VersionedCell> recentCells = listQuarantineCells(oldPool);
        crashDuringCallback(createRuntime(Duration.ofHours(-1)));
        fixture.runMaintenance(UPSTREAM, DETACH);
        fixture.runMaintenance(StoreFixture.FORK, MaintenanceTask.COMPACT);

        TestMaintenance.sweepTwice(fixture);

        assertThat(listQuarantineCells(oldPool)).hasSize(1).isEqualTo(recentCells);
    }

    @Test
    void gcKeepsDeltaBaseOfOpenQuarantine() throws IOException {
        assertThat(pushTip(fixture.store, id -> {
                    collectTopic();
                    assertReadable(id, tip);
                }))
                .containsExactly(UPDATED);

        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void poolThatDetachLeftIsDeletedAfterQuarantineIsClosed() throws IOException {
        PoolId oldPool = fixture.getMemberId(UPSTREAM).pool();

        assertThat(pushTip(fixture.store, id -> {
                    fixture.runMaintenance(UPSTREAM, DETACH);
                    TestMaintenance.collectIfDue(fixture, oldPool);
                    assertReadable(id, tip);
                }))
                .containsExactly(UPDATED);

        TestMaintenance.collectIfDue(fixture, oldPool);
        assertThat(fixture.createServices().readPool(oldPool)).isEmpty();
    }

    @Test
    void quarantineIsReadableAfterDetachAtEachStepOfPush() throws IOException {
        checkEachStepOfPush(() -> fixture.runMaintenance(UPSTREAM, DETACH), () -> {});
    }

    @Test
    void quarantineIsReadableIfItsDeltaBaseDiesAtEachStepOfPush() throws IOException {
        checkEachStepOfPush(
                () -> {
                    deleteTopic();
                    TestMaintenance.declareGarbageDead(fixture);
                },
                () -> fixture.runMaintenance(UPSTREAM, GC));
    }

    @Test
    void quarantineThatOpensAtEachStepOfGcIsReadable() throws IOException {
        ObjectId child = history.createCommit(Map.of("c", "c"), topic);
        byte[] pack = history.createThinPack(List.of(child), List.of(topic));
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            resetFixture();
            Repository repository = fixture.store.open(UPSTREAM);
            fixture.push(UPSTREAM, TOPIC, ObjectId.zeroId());
            try (var gc = new PausedOperation(
                    fixture, step, store -> store.runMaintenance(UPSTREAM, Set.of(GC), ProgressListener.NONE))) {
                hasMoreSteps = gc.wasPaused();

                List<RefResult> results = push(repository, child, pack, Map.of(), id -> {
                    gc.finish();
                    assertReadable(id, child);
                });

                gc.finish();
                assertThat(results.getFirst()).isIn(UPDATED, new RefResult.Rejected("missing necessary objects"));
            }
            fixture.assertCloneIsExact(UPSTREAM);
        }
    }

    /** Runs {@code interruption} before each step. A push that then finds no delta base is refused before its policy. */
    private void checkEachStepOfPush(Runnable interruption, Runnable callback) throws IOException {
        int readCount = 0;
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            resetFixture();
            AtomicInteger callCount = new AtomicInteger();
            try (var push = new PausedOperation(fixture, step, store -> {
                try {
                    assertThat(pushTip(store, id -> {
                                callCount.incrementAndGet();
                                callback.run();
                                assertReadable(id, tip);
                            }))
                            .containsExactly(UPDATED);
                    assertThat(callCount).hasValue(1);
                } catch (InvalidRequestException e) {
                    assertThat(e).hasMessageContaining("base");
                    assertThat(callCount).hasValue(0);
                }
            })) {
                hasMoreSteps = push.wasPaused();
                interruption.run();
                push.finish();
            }
            readCount += callCount.get();
            fixture.assertCloneIsExact(UPSTREAM);
        }
        assertThat(readCount).isGreaterThan(5);
    }

    /** Returns the ID of a quarantine that borrows {@link #topic}, and whose instance reaches no table any more. */
    private String crashDuringCallback(StoreRuntime runtime) {
        AtomicReference<String> quarantineId = new AtomicReference<>();
        Tables tables = fixture.createHookedTables(() -> {
            if (quarantineId.get() != null) {
                throw new UnavailableException("the process was killed");
            }
        });
        try (RepositoryStore store = createStore(tables, runtime)) {
            ObjectId child = assertDoesNotThrow(() -> history.createCommit(Map.of("c", "c"), topic));
            assertThatThrownBy(() -> push(
                            store.open(UPSTREAM),
                            child,
                            history.createThinPack(List.of(child), List.of(topic)),
                            Map.of(),
                            quarantineId::set))
                    .hasMessage("the process was killed");
        }
        return quarantineId.get();
    }

    private RepositoryStore createStore(Tables tables, StoreRuntime runtime) {
        return new TableRepositoryStore(tables, StoreFixture.createOptions(directory, false), runtime);
    }

    /** Returns a runtime whose clocks start at {@code clockOffset}, and skip 3 s at each wait with a timeout. */
    private StoreRuntime createRuntime(Duration clockOffset) {
        StoreRuntime runtime = new SystemRuntime(fixture.metrics);
        AtomicLong offsetMillis = new AtomicLong(clockOffset.toMillis());
        return (StoreRuntime) Proxy.newProxyInstance(
                StoreRuntime.class.getClassLoader(),
                new Class<?>[] {StoreRuntime.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getEpochMillis" -> runtime.getEpochMillis() + offsetMillis.get();
                    case "getMonotonicNanos" ->
                        runtime.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(offsetMillis.get());
                    default -> {
                        if (method.getName().equals("await") && arguments.length == 2) {
                            offsetMillis.addAndGet(3_000);
                        }
                        yield method.invoke(runtime, arguments);
                    }
                });
    }

    private List<VersionedCell> listQuarantineCells(PoolId pool) {
        return fixture.createServices()
                .metadata()
                .read(pool, PoolCell.QUARANTINE.createQuery(), PoolCell.QUARANTINE_PROBE.createQuery())
                .listAll();
    }

    private void resetFixture() throws IOException {
        closeStore();
        createFixture(directory);
    }

    private void deleteTopic() {
        assertDoesNotThrow(() -> fixture.push(UPSTREAM, TOPIC, ObjectId.zeroId()));
    }

    private void collectTopic() {
        deleteTopic();
        fixture.runMaintenance(UPSTREAM, GC);
    }

    private void assertReadable(String quarantineId, ObjectId commit) {
        try (RepositoryStore cold = fixture.createColdStore()) {
            Repository repository =
                    cold.open(UPSTREAM).openQuarantine(quarantineId).orElseThrow();
            for (ObjectId id : assertDoesNotThrow(() -> history.listReachable(List.of(commit)))) {
                assertThat(repository.findObject(id).orElseThrow().openStream())
                        .hasBinaryContent(assertDoesNotThrow(() -> history.readObject(id)));
            }
        }
    }

    private List<RefResult> pushTip(RepositoryStore store, Consumer<String> callback) throws IOException {
        byte[] pack = new TestPack()
                .addObject(OBJ_COMMIT, history.readObject(tip))
                .addObject(OBJ_TREE, history.readObject(history.getTree(tip)))
                .addDelta(history.createBlob(TEXT), TestPack.createDelta(TEXT.length(), 1, "edit".getBytes(UTF_8)))
                .toBytes();
        return push(store.open(UPSTREAM), tip, pack, Map.of(), callback);
    }

    /** Passes the ID of the open quarantine to {@code callback}. */
    private static List<RefResult> push(
            Repository repository,
            ObjectId newId,
            byte[] pack,
            Map<String, String> rejections,
            Consumer<String> callback)
            throws IOException {
        PushPolicy policy = push -> {
            try (PendingPush.Quarantine quarantine = push.quarantine().get().orElseThrow()) {
                callback.accept(quarantine.getId());
            }
            return rejections;
        };
        var command = new RefCommand(NEW_BRANCH, ObjectId.zeroId(), newId);
        return repository.push(
                new PushRequest(List.of(command), false, /* isAdmin= */ true, policy, "test"),
                new ByteArrayInputStream(pack),
                ProgressListener.NONE);
    }
}
