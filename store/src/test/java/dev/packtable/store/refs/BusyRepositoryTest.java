package dev.packtable.store.refs;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefResult;
import dev.packtable.store.Repository;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.TestHistory;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.maintenance.TestMaintenance;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolCells;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Cell;
import dev.packtable.table.ContentTable;
import dev.packtable.table.RangeQuery;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** A repository whose merges of the overlay overlap. */
class BusyRepositoryTest {
    private static final String TOPIC = "refs/heads/topic";

    private StoreFixture fixture;
    private StoreServices services;
    private MemberId id;
    private ObjectId base;
    private int seriesCount;

    @BeforeEach
    void createRepository(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        services = fixture.createServices();
        id = fixture.getMemberId(UPSTREAM);
        base = fixture.history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, base);
        fixture.push(UPSTREAM, TOPIC, base);
        startSeries();
    }

    private void startSeries() throws IOException {
        fixture.push(UPSTREAM, "refs/heads/before" + ++seriesCount, base);
        StagedRefs first = StagedRefs.writeOverlay(services, readState());
        assertThat(first.addWithFirstMark(first.base().startWrite()).tryCommit())
                .isTrue();
        fixture.push(UPSTREAM, "refs/heads/after" + seriesCount, base);
        mergeOverlapping();
        assertThat(readState().isBusy()).isTrue();
    }

    @Test
    void pushOutlastsOneMergeButNotTwo() throws IOException {
        RepositoryState early = readState();

        fixture.push(UPSTREAM, "refs/heads/one", base);
        mergeOverlapping();
        assertThat(early.startPushWrite().tryCommit()).isTrue();

        fixture.push(UPSTREAM, "refs/heads/two", base);
        mergeOverlapping();
        assertThat(early.startPushWrite().tryCommit()).isFalse();
    }

    @Test
    void pushDoesNotOutlastAChangeOfSettings() {
        RepositoryState early = readState();

        fixture.store.updateSettings(UPSTREAM, settings -> settings);

        assertThat(early.startPushWrite().tryCommit()).isFalse();
    }

    @Test
    void pushIsRejectedAfterAMergedChangeOfItsRef() throws IOException {
        ObjectId winner = fixture.history.createCommit(Map.of("a", "winner"), base);
        ObjectId loser = fixture.history.createCommit(Map.of("a", "loser"), base);
        for (int mergeCount = 1; mergeCount <= 3; mergeCount++) {
            String name = "refs/heads/contended" + mergeCount;
            Repository early = fixture.store.open(UPSTREAM);
            fixture.push(UPSTREAM, name, winner);
            for (int i = 0; i < mergeCount; i++) {
                mergeOverlapping();
            }

            RefResult result = StoreFixture.pushPack(
                    early, name, loser, fixture.history.createThinPack(List.of(loser), List.of(base)));

            assertThat(result).isNotEqualTo(UPDATED);
            assertThat(readState().getRefs().getIdOrZero(name)).isEqualTo(winner);
        }
    }

    @Test
    void readAfterAPushReturnsOnlyItsCell() throws IOException {
        RepositoryCells known = services.caches().derived().getIfPresent(new RepositoryCells.Key(id));
        fixture.push(UPSTREAM, "refs/heads/one", base);

        PoolCells changes = services.metadata()
                .read(
                        id.pool(),
                        RepositoryCells.createQueries(id.member(), known).toArray(RangeQuery[]::new));

        assertThat(changes.list(PoolCell.REPOSITORY, id.member())).isEmpty();
        assertThat(changes.list(PoolCell.REF, id.member())).hasSize(1);
        assertCachedStateIsCurrent();
    }

    @Test
    void cachedStateFollowsMergesThatItDidNotSee() throws IOException {
        StoreServices merger = fixture.createServices();
        for (int round = 0; round < 3; round++) {
            fixture.push(UPSTREAM, "refs/heads/round" + round, base);
            mergeOverlapping(merger);
        }
        fixture.push(UPSTREAM, TOPIC, ObjectId.zeroId());
        assertCachedStateIsCurrent();

        StagedRefs last =
                StagedRefs.writeOverlay(merger, RepositoryState.read(merger, id).orElseThrow());
        assertThat(last.addTo(last.base().startWrite()).tryCommit()).isTrue();
        assertCachedStateIsCurrent();
        assertThat(readState().getOverlaySize()).isZero();
    }

    @Test
    void cachedStateEndsWithItsRepository() {
        fixture.store.fork(UPSTREAM, StoreFixture.FORK);
        assertThat(readState().isBusy()).isTrue();

        fixture.store.delete(UPSTREAM);

        assertThat(RepositoryState.read(services, id)).isEmpty();
    }

    @Test
    void witnessesProveNothingOfDroppedHistory() throws IOException {
        ObjectId dropped = fixture.history.createCommit(Map.of("a", "dropped"), base);
        ObjectId inner = fixture.history.createCommit(Map.of("a", "inner"), base);
        ObjectId outer = fixture.history.createCommit(Map.of("a", "outer"), inner);
        fixture.push(UPSTREAM, TOPIC, dropped);
        fixture.push(UPSTREAM, "refs/heads/other", outer);
        mergeOverlapping();
        fixture.push(UPSTREAM, TOPIC, ObjectId.zeroId());

        assertThat(readState().findReachable(List.of(base, dropped, inner, outer)))
                .containsOnlyKeys(base, inner, outer);
    }

    @Test
    void countsFollowEachChangeOfTheOverlay() throws IOException {
        List<RefCommand> tags = IntStream.range(0, 2000)
                .mapToObj(i -> new RefCommand("refs/tags/" + i, ObjectId.zeroId(), base))
                .toList();
        assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), tags, null))
                .containsOnly(UPDATED);
        startSeries();
        assertThat(readState().hasReferenceCounts()).isTrue();
        Random random = new Random(1);
        List<ObjectId> commits = new ArrayList<>(List.of(base));
        RepositoryState previous = readState();
        Set<ObjectId> previousExpected = Set.of(base);

        for (int step = 0; step < 60; step++) {
            String name = "refs/heads/task" + random.nextInt(5);
            if (random.nextInt(4) == 0 && readState().getRefs().find(name).isPresent()) {
                fixture.push(UPSTREAM, name, ObjectId.zeroId());
            } else {
                commits.add(fixture.history.createRandomCommit(random, commits.get(random.nextInt(commits.size()))));
                fixture.push(UPSTREAM, name, commits.getLast());
            }
            if (step % 20 == 19) {
                mergeOverlapping();
            }
            Set<ObjectId> expected = new HashSet<>(commits);
            expected.retainAll(fixture.history.listReachable(StoreFixture.listTips(fixture.store.open(UPSTREAM))));

            assertThat(readState().findReachable(commits).keySet()).isEqualTo(expected);
            assertThat(previous.findReachable(commits).keySet()).isEqualTo(previousExpected);
            previous = readState();
            previousExpected = expected;
        }
    }

    @Test
    void fetchOfTheDefaultBranchReadsNoOtherPush() throws IOException {
        ObjectId next = fixture.history.createCommit(Map.of("a", "next"), base);
        fixture.push(UPSTREAM, MAIN, next);
        StoreFixture.fetchPack(fixture.store.open(UPSTREAM), List.of(next), List.of(base));
        try (var writer = fixture.createColdStore()) {
            for (int i = 0; i < 10; i++) {
                ObjectId tip = fixture.history.createCommit(Map.of("a", "task" + i), base);
                byte[] pack = fixture.history.createThinPack(List.of(tip), List.of(base));
                assertThat(StoreFixture.pushPack(writer.open(UPSTREAM), "refs/heads/task" + i, tip, pack))
                        .isEqualTo(UPDATED);
            }
        }
        double readBytes = fixture.metrics.counter("packtable.chunk.read.bytes").count();

        StoreFixture.fetchPack(fixture.store.open(UPSTREAM), List.of(next), List.of(base));

        assertThat(fixture.metrics.counter("packtable.chunk.read.bytes").count())
                .isEqualTo(readBytes);
    }

    @Test
    void compactionSeparatesTheDefaultBranchFromOtherPushes() throws IOException {
        Random random = new Random(1);
        fixture.push(
                UPSTREAM,
                "refs/heads/large",
                fixture.history.createCommit(Map.of("large", TestHistory.createRandomBytes(random, 100_000)), base));
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        ObjectId tip = base;
        for (int i = 0; i < 40; i++) {
            tip = fixture.history.createCommit(Map.of("file" + i, TestHistory.createRandomBytes(random, 4000)), tip);
            fixture.push(UPSTREAM, MAIN, tip);
            fixture.push(
                    UPSTREAM,
                    "refs/heads/task" + i,
                    fixture.history.createCommit(
                            Map.of(
                                    "b", TestHistory.createRandomBytes(random, 40_000),
                                    "c", TestHistory.createRandomBytes(random, 40_000)),
                            base));
        }

        TestMaintenance.compactFrom(fixture, 1);

        RepositoryState state = readState();
        RoaringBitmap defaultBranch = new Graph(state.getLoader())
                .computeReachable(
                        List.of(state.getRefs().find(MAIN).orElseThrow().getTarget()));
        assertThat(state.getLoader().selectEntries(defaultBranch)).hasSizeLessThan(6);
    }

    @Test
    void newestHaveIsCommonAlthoughOneReplicaLacksIt() throws IOException {
        ObjectId next = fixture.history.createCommit(Map.of("a", "next"), base);
        fixture.push(UPSTREAM, MAIN, next);
        ContentTable laggingIndex = (ContentTable) Proxy.newProxyInstance(
                ContentTable.class.getClassLoader(), new Class<?>[] {ContentTable.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("readRowsFromAny")) {
                        return method.invoke(fixture.objectIndex, arguments);
                    }
                    return ((List<?>) method.invoke(fixture.objectIndex, arguments))
                            .stream()
                                    .map(row -> ((List<?>) row)
                                            .stream()
                                                    .filter(cell -> !((Cell) cell)
                                                            .key()
                                                            .row()
                                                            .endsWith(Codecs.encodeId(next)))
                                                    .toList())
                                    .toList();
                });

        try (var store = fixture.createStore(
                new Tables(fixture.chunks, laggingIndex, fixture.tables.metadata()), false, ObjectHasher.DEFAULT)) {
            assertThat(store.open(UPSTREAM).findCommon(List.of(next, base))).containsExactlyInAnyOrder(next, base);
        }
    }

    private void assertCachedStateIsCurrent() {
        RepositoryState expected =
                RepositoryState.read(fixture.createServices(), id).orElseThrow();
        RepositoryState actual = readState();
        assertThat(actual.getRecord()).isEqualTo(expected.getRecord());
        assertThat(actual.listOverlay(0)).isEqualTo(expected.listOverlay(0));
        assertThat(actual.getVersion()).isEqualTo(expected.getVersion());
    }

    private void mergeOverlapping() {
        mergeOverlapping(services);
    }

    private void mergeOverlapping(StoreServices merger) {
        StagedRefs staged =
                StagedRefs.writeOverlay(merger, RepositoryState.read(merger, id).orElseThrow());
        assertThat(staged.addWithNextMark(staged.base().startWrite()).tryCommit())
                .isTrue();
    }

    private RepositoryState readState() {
        return RepositoryState.read(services, id).orElseThrow();
    }
}
