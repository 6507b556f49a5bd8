package dev.packtable.store.repository;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.store.Event;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RefCommand;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.SalvagedRepository;
import dev.packtable.store.SalvagedRepository.Loss;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.maintenance.TestMaintenance;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.table.CellKey;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import dev.packtable.table.KnownIssue;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RepairReport;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Detaches a fork while one replica of the new pool is down, and then loses the other two. */
class RetainedSourceTest {
    private static final String TOPIC = "refs/heads/topic";

    @TempDir
    Path directory;

    private StoreFixture fixture;
    private MemberId sourceId;
    private Map<String, ObjectId> sourceRefs;

    @BeforeEach
    void createFork() throws IOException {
        fixture = new StoreFixture(directory);
        ObjectId base = fixture.history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, base);
        fixture.store.fork(
                UPSTREAM, FORK, _ -> {}, _ -> new RepositorySettings(FORK, "main", true, true, List.of(), List.of()));
        fixture.push(FORK, TOPIC, fixture.history.createCommit(Map.of("b", "b"), base));
        sourceId = fixture.getMemberId(FORK);
        sourceRefs = readRefs(FORK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void salvageKeepsRepositoryWhoseNewPoolIsLost(boolean isLastMember) throws IOException {
        String id = fixture.store.open(FORK).getId();
        if (isLastMember) {
            fixture.store.delete(UPSTREAM);
        }
        detachWithoutMetadataReplica();
        runSweep(createStoreWithoutMetadataReplica());
        loseNewPool();
        runSweep(createStore(fixture.tables));
        if (!isLastMember) {
            fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC);
        }

        assertThat(salvageAllPools()).containsOnlyOnce(new SalvagedRepository(FORK, Set.of(Loss.DETACH), List.of()));

        Repository fork = fixture.store.open(FORK);
        assertThat(readRefs(FORK)).isEqualTo(sourceRefs);
        assertThat(fork.getId()).isEqualTo(id);
        assertThat(fork.getSettings().isPublic()).isFalse();
        assertThat(fork.getSettings().isUnconfirmed()).isTrue();
        assertThat(fork.readRefLog(0, 10, _ -> {})).hasSize(1);
        fixture.assertCloneIsExact(FORK);
        assertThat(salvageAllPools()).isEmpty();

        fixture.push(FORK, "refs/heads/later", sourceRefs.get(TOPIC));
        assertThat(fixture.store.readEvents("", 100).events())
                .filteredOn(event -> event.repositoryId().equals(id))
                .flatMap(Event::commands)
                .extracting(RefCommand::name)
                .contains(TOPIC, "refs/heads/later");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void salvageRestoresSourceOfACopyThatLostChunks(boolean isCopySalvagedFirst) throws IOException {
        PoolId newPool = detachAndLoseChunks();
        if (isCopySalvagedFirst) {
            salvagePools(List.of(newPool));
            runSweep(createStore(fixture.tables));
        }

        List<SalvagedRepository> reports = salvagePools(List.of(sourceId.pool(), newPool));

        RepositoryName name = new RepositoryName("test/salvaged-" + Long.toHexString(sourceId.member()));
        assertThat(reports).contains(new SalvagedRepository(name, Set.of(Loss.DETACH), List.of()));
        assertThat(readRefs(name)).isEqualTo(sourceRefs);
        fixture.assertCloneIsExact(name);
        assertThat(fixture.store.list("", "", 10))
                .extracting(Repository::getId)
                .hasSize(3)
                .doesNotHaveDuplicates();
    }

    @Test
    void sourceAndCopyGetDistinctIdsAlthoughTheReservationIsLost() {
        PoolId newPool = detachAndLoseChunks();
        for (int index = 0; index < 16; index++) {
            getMetadata()
                    .write(
                            ByteString.copyFromUtf8("repository_id/" + index),
                            List.of(),
                            List.of(Mutation.deleteRange(KeyRange.ALL)));
        }

        salvagePools(List.of(newPool, sourceId.pool()));

        assertThat(fixture.store.list("", "", 10))
                .extracting(Repository::getId)
                .hasSize(3)
                .doesNotHaveDuplicates();
    }

    @Test
    void salvageDiscardsSourceOfAnIntactCopy() throws IOException {
        detachWithoutMetadataReplica();
        fixture.push(FORK, TOPIC, fixture.history.createCommit(Map.of("c", "c"), sourceRefs.get(TOPIC)));
        getMetadata().createRollback().run();

        assertThat(salvageAllPools()).flatMap(SalvagedRepository::losses).doesNotContain(Loss.DETACH);

        assertThat(fixture.store.list("", "", 10)).hasSize(2);
        assertSweepRemovesSource(createStore(fixture.tables));
    }

    @Test
    void sweepRemovesSourceOnceAllReplicasHaveTheCopy() {
        detachWithoutMetadataReplica();

        assertSweepRemovesSource(createStore(fixture.tables));
    }

    @Test
    void deletedRepositoryIsNotRestored() {
        detachWithoutMetadataReplica();
        fixture.store.delete(FORK);

        assertThat(salvageAllPools()).isEmpty();

        assertSweepRemovesSource(createStoreWithoutMetadataReplica());
    }

    @Test
    void gcOnRequestRemovesObjectsOfTheSource() {
        detachWithoutMetadataReplica();

        fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC);

        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(3);
    }

    @Test
    void gcOnRequestRemovesSourceWhoseRecordIsRewrittenAtAnyTableCall() throws IOException {
        AtomicInteger callCount = new AtomicInteger(1);
        for (int callIndex = 0; callIndex < callCount.getAndSet(0); callIndex++) {
            createFork();
            detachWithoutMetadataReplica();
            int rewriteCallIndex = callIndex;
            try (RepositoryStore store = fixture.createHookedStore(() -> {
                if (callCount.getAndIncrement() == rewriteCallIndex) {
                    RepositoryState.read(fixture.createServices(), sourceId)
                            .ifPresent(pointer -> assertThat(
                                            pointer.replaceRecord(pointer.startWrite(), pointer.getRecord())
                                                    .tryCommit())
                                    .isTrue());
                }
            })) {
                store.runMaintenance(UPSTREAM, Set.of(MaintenanceTask.GC), ProgressListener.NONE);
            }

            assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(3);
        }
    }

    @Test
    void deletedRepositoryIsRestoredBesideTheRedirectOfItsIdAtAnyTableCall() throws IOException {
        AtomicInteger callCount = new AtomicInteger(1);
        for (int callIndex = 0; callIndex < callCount.getAndSet(0); callIndex++) {
            createFork();
            String id = fixture.store.open(FORK).getId();
            MetadataTable withoutIdWrites = (MetadataTable) Proxy.newProxyInstance(
                    MetadataTable.class.getClassLoader(),
                    new Class<?>[] {MetadataTable.class},
                    (_, method, arguments) -> {
                        if (method.getName().equals("write")
                                && ((ByteString) arguments[0]).toStringUtf8().startsWith("repository_id/")) {
                            throw new UnavailableException("no quorum");
                        }
                        return method.invoke(getMetadata(), arguments);
                    });
            detachFork(createStore(new Tables(fixture.chunks, fixture.objectIndex, withoutIdWrites)));
            fixture.store.delete(FORK);
            int sweepCallIndex = callIndex;

            try (RepositoryStore store = fixture.createHookedStore(() -> {
                if (callCount.getAndIncrement() == sweepCallIndex) {
                    runSweep(createStore(fixture.tables));
                }
            })) {
                assertThat(store.getDeleted().restore(id, null, _ -> {})).isPresent();
            }
        }
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void salvageKeepsRepositoryWhoseOldPoolWasCollected() {
        detachWithoutMetadataReplica();
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC);
        loseNewPool();
        salvageAllPools();

        KnownIssue.assertFixed("not found", () -> assertThat(readRefs(FORK)).isEqualTo(sourceRefs));
    }

    private void assertSweepRemovesSource(TableRepositoryStore store) {
        runSweep(store);
        assertThat(RepositoryState.read(fixture.createServices(), sourceId)).isEmpty();
        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(3);
    }

    /** Returns the new pool. */
    private PoolId detachAndLoseChunks() {
        ContentTable chunks = replaceMethod(
                ContentTable.class, fixture.chunks, "repair", new RepairReport(0, List.of(), Set.of("storage-0")));
        detachFork(createStore(new Tables(chunks, fixture.objectIndex, getMetadata())));
        PoolId newPool = fixture.getMemberId(FORK).pool();
        Map<CellKey, byte[]> survivors = new TreeMap<>(fixture.chunks.getValues());
        survivors.keySet().removeIf(key -> WriteId.parse(key.column()).pool().equals(newPool));
        fixture.chunks.recoverFromEmptyReplica();
        fixture.chunks.getValues().putAll(survivors);
        return newPool;
    }

    private void detachWithoutMetadataReplica() {
        detachFork(createStoreWithoutMetadataReplica());
    }

    private static void detachFork(TableRepositoryStore store) {
        try (store) {
            store.runMaintenance(FORK, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE);
        }
    }

    private void loseNewPool() {
        ByteString partition = fixture.getMemberId(FORK).pool().toBytes();
        getMetadata().write(partition, List.of(), List.of(Mutation.deleteRange(KeyRange.ALL)));
        getMetadata().createRollback().run();
    }

    /** Runs the sweep's steps on the old pool, and closes {@code store}. */
    private void runSweep(TableRepositoryStore store) {
        try (store) {
            store.createDetacher().resolveIfInterrupted(sourceId.pool());
        }
        TestMaintenance.collectIfDue(fixture, sourceId.pool());
        TestMaintenance.sweepTwice(fixture);
    }

    private List<SalvagedRepository> salvageAllPools() {
        try (var store = createStore(fixture.tables)) {
            return salvagePools(store.createSalvager().listPools());
        }
    }

    private List<SalvagedRepository> salvagePools(List<PoolId> pools) {
        var listener = new SalvagerTest.RecordingListener(new ArrayList<>(), directory, new ArrayList<>());
        try (var store = createStore(fixture.tables)) {
            pools.forEach(pool -> store.createSalvager().salvagePool(pool, ProgressListener.NONE, listener));
        }
        return listener.reports();
    }

    private TableRepositoryStore createStoreWithoutMetadataReplica() {
        return createStore(new Tables(
                fixture.chunks,
                fixture.objectIndex,
                replaceMethod(MetadataTable.class, getMetadata(), "isOnAllReplicas", false)));
    }

    private TableRepositoryStore createStore(Tables tables) {
        return fixture.createStore(tables, false, ObjectHasher.DEFAULT);
    }

    private InMemoryMetadataTable getMetadata() {
        return (InMemoryMetadataTable) fixture.tables.metadata();
    }

    private Map<String, ObjectId> readRefs(RepositoryName name) {
        Map<String, ObjectId> refs = new TreeMap<>();
        fixture.store.open(name).listRefs("", "").forEach(ref -> refs.put(ref.name(), ref.id()));
        return refs;
    }

    /** Returns a view of {@code table} in which the method {@code methodName} returns {@code result}. */
    private static <T> T replaceMethod(Class<T> type, T table, String methodName, Object result) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) ->
                        method.getName().equals(methodName) ? result : method.invoke(table, arguments)));
    }
}
