package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefResult;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.RoundTripCounter;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.MetadataTable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fetches that name what a force push or deletion has made unreachable. Each uses a store with empty caches. */
class ReplacedTipsTest {
    private static final String TOPIC = "refs/heads/topic";

    private final Queue<Runnable> scheduledCollections = new ArrayDeque<>();
    private Duration clockOffset = Duration.ZERO;
    private StoreOptions options;
    private StoreFixture fixture;
    private ObjectId base;
    private ObjectId parent;
    private ObjectId tip;

    @BeforeEach
    void pushBranches(@TempDir Path directory) throws IOException {
        options = StoreFixture.createOptions(directory, /* isMaintenanceAutomatic= */ true);
        fixture = new StoreFixture(directory);
        base = fixture.history.createCommit(Map.of("file", "base"));
        parent = fixture.history.createCommit(Map.of("file", "parent"), base);
        tip = fixture.history.createCommit(Map.of("file", "tip"), parent);
        fixture.push(UPSTREAM, MAIN, base);
        fixture.push(UPSTREAM, TOPIC, tip);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void wantsMayNameReplacedHistory(boolean isDeletion) throws IOException {
        fixture.push(UPSTREAM, TOPIC, isDeletion ? ObjectId.zeroId() : base);

        assertServed(List.of(tip));
        assertServed(List.of(parent, fixture.history.getTree(tip)));
    }

    @Test
    void havesAndShallowIdsMayNameReplacedHistory() throws IOException {
        fixture.push(UPSTREAM, TOPIC, base);

        Repository repository = createStore().open(UPSTREAM);
        assertThat(repository.findCommon(List.of(parent))).containsExactly(parent);
        assertThat(repository.hasCommonBase(List.of(tip), List.of(parent))).isTrue();
        byte[] pack = StoreFixture.fetchPack(repository, List.of(tip), List.of(parent));
        assertThat(fixture.history.indexPack(pack, List.of(parent))).hasSize(3);
        FetchRequest deepening = new FetchRequest(
                List.of(tip),
                List.of(tip),
                List.of(tip),
                new Deepen.ByDepth(2, false),
                ObjectFilter.NONE,
                true,
                true,
                false);
        assertThat(repository.computeShallowUpdate(deepening).unshallowIds()).containsExactly(tip);
    }

    @Test
    void everyTipOfManyForcePushesIsServed() throws IOException {
        assertServed(forcePushRepeatedly());
    }

    @Test
    void everyTipOfALargeDeletionIsServed() throws IOException {
        List<RefCommand> deletions = new ArrayList<>();
        for (int i = 0; i <= Threshold.OVERLAY_REF_COUNT.getDefaultValue(); i++) {
            ObjectId commit = fixture.history.createCommit(Map.of("file", "version " + i), base);
            ObjectId target = List.of(
                            commit,
                            fixture.history.createTag(commit, OBJ_COMMIT),
                            fixture.history.getTree(commit),
                            fixture.history.createBlob("blob " + i))
                    .get(i % 4);
            fixture.push(UPSTREAM, "refs/tags/v" + i, target);
            deletions.add(new RefCommand("refs/tags/v" + i, target, ObjectId.zeroId()));
        }
        assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), deletions, null))
                .containsOnly(UPDATED);

        assertServed(deletions.stream().map(RefCommand::oldId).toList());
    }

    @Test
    void readsAndPushesCannotUseReplacedHistory() throws IOException {
        fixture.push(UPSTREAM, TOPIC, base);

        Repository repository = fixture.store.open(UPSTREAM);
        StoreFixture.fetchPack(repository, List.of(tip), List.of());
        assertThat(repository.findObject(tip)).isEmpty();
        assertThat(repository.findReachable(List.of(tip))).isEmpty();
        assertThat(StoreFixture.pushPack(repository, TOPIC, tip, null))
                .isEqualTo(new RefResult.Rejected("missing necessary objects"));
    }

    @Test
    void forkDoesNotInheritReplacedTips() throws IOException {
        fixture.push(UPSTREAM, TOPIC, base);
        fixture.store.fork(UPSTREAM, FORK);

        assertTipIsRefused(FORK);
        assertServed(List.of(tip));
    }

    @ParameterizedTest
    @EnumSource(names = {"GC", "DETACH"})
    void requestedTaskEndsTheException(MaintenanceTask task) throws IOException {
        fixture.store.fork(UPSTREAM, FORK);
        fixture.push(UPSTREAM, TOPIC, base);
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT, MaintenanceTask.VERIFY);
        assertServed(List.of(tip));

        fixture.runMaintenance(UPSTREAM, task);

        assertTipIsRefused(UPSTREAM);
    }

    @Test
    void manyForcePushesDoNotExposeTheReplacedTipsOfASibling() throws IOException {
        fixture.store.fork(UPSTREAM, FORK);
        ObjectId secret = fixture.history.createCommit(Map.of("file", "secret"), base);
        fixture.push(FORK, "refs/heads/secret", secret);
        fixture.push(FORK, "refs/heads/secret", ObjectId.zeroId());
        forcePushRepeatedly();

        assertThat(createStore().open(FORK).findCommon(List.of(secret))).containsExactly(secret);
        assertThat(createStore().open(UPSTREAM).findCommon(List.of(secret, tip)))
                .containsExactly(tip);
    }

    @Test
    void onlyTheChangeFromPrivateToPublicEndsTheException() throws IOException {
        fixture.push(UPSTREAM, TOPIC, base);
        setPublic(false);
        assertServed(List.of(tip));

        setPublic(true);
        assertTipIsRefused(UPSTREAM);

        fixture.push(UPSTREAM, TOPIC, parent);
        fixture.push(UPSTREAM, TOPIC, base);
        setPublic(true);
        assertServed(List.of(parent));
        assertTipIsRefused(UPSTREAM);
    }

    @Test
    void exceptionEndsWithTheGracePeriod() throws IOException {
        fixture.push(UPSTREAM, TOPIC, base);

        clockOffset = options.gracePeriod().minusMinutes(10);
        assertServed(List.of(tip));
        clockOffset = options.gracePeriod();
        assertTipIsRefused(UPSTREAM);
    }

    @Test
    void cachedTipExpiresBeforeANewerOne() throws IOException {
        ObjectId draft = fixture.history.createCommit(Map.of("file", "draft"), base);
        fixture.push(UPSTREAM, TOPIC, draft);
        RepositoryStore store = createStore();
        clockOffset = options.gracePeriod().dividedBy(2);
        StoreFixture.pushPack(store.open(UPSTREAM), TOPIC, base, null);
        assertThat(store.open(UPSTREAM).findCommon(List.of(tip, draft))).containsOnly(tip, draft);

        clockOffset = options.gracePeriod();

        assertThat(store.open(UPSTREAM).findCommon(List.of(tip, draft))).containsExactly(draft);
    }

    @Test
    void automaticGcKeepsReplacedHistoryUntilItExpires() throws IOException {
        StoreFixture.pushPack(createStore().open(UPSTREAM), TOPIC, base, null);

        scheduledCollections.remove().run();
        assertServed(List.of(tip));

        clockOffset = options.gracePeriod();
        scheduledCollections.remove().run();
        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(3);
        // A front end with a slow clock must not serve what GC has removed.
        clockOffset = Duration.ZERO;
        assertTipIsRefused(UPSTREAM);
    }

    @Test
    void replacedTipsAddNoRoundTripToAFetchOfTheRefs() throws IOException {
        fixture.push(UPSTREAM, MAIN, tip);
        forcePushRepeatedly();
        int roundTripCount = countFetchRoundTrips();

        setPublic(true);

        assertThat(countFetchRoundTrips()).isEqualTo(roundTripCount);
    }

    @Test
    void clusterVersionTwoWritesNoCell() throws IOException {
        MetadataTable metadata = fixture.tables.metadata();
        Tables tables = new Tables(fixture.chunks, fixture.objectIndex, StoreFixture.withClusterVersion(metadata, 2));

        assertThat(StoreFixture.pushPack(createStore(tables).open(UPSTREAM), TOPIC, base, null))
                .isEqualTo(UPDATED);

        assertThat(fixture.createPools()
                        .getMetadata()
                        .read(fixture.getMemberId(UPSTREAM).pool(), PoolCell.REPLACED_TIPS.createQuery())
                        .listAll())
                .isEmpty();
    }

    /** Writes more cells than are read with the refs. */
    private List<ObjectId> forcePushRepeatedly() throws IOException {
        List<ObjectId> tips = new ArrayList<>();
        for (int i = 0; i < Threshold.REPLACED_TIPS_CELL_COUNT.getDefaultValue() + 5; i++) {
            tips.add(fixture.history.createCommit(Map.of("file", "draft " + i), base));
            fixture.push(UPSTREAM, TOPIC, tips.getLast());
        }
        return tips;
    }

    private int countFetchRoundTrips() throws IOException {
        RoundTripCounter counter = new RoundTripCounter();
        try (RepositoryStore store =
                counter.createColdStore(fixture, StoreFixture.createOptions(options.scratchDirectory(), false))) {
            StoreFixture.fetchPack(store.open(UPSTREAM), List.of(tip), List.of(base));
        }
        return counter.getRoundTripCount();
    }

    private void setPublic(boolean isPublic) {
        fixture.store.updateSettings(
                UPSTREAM, _ -> new RepositorySettings(UPSTREAM, "main", isPublic, true, List.of(), List.of()));
    }

    private void assertServed(List<ObjectId> wants) throws IOException {
        byte[] pack = StoreFixture.fetchPack(createStore().open(UPSTREAM), wants, List.of());
        assertThat(fixture.history.indexPack(pack, List.of()))
                .containsExactlyInAnyOrderElementsOf(fixture.history.listReachable(wants));
    }

    private void assertTipIsRefused(RepositoryName name) {
        Repository repository = createStore().open(name);
        assertThat(repository.findCommon(List.of(tip))).isEmpty();
        assertThatThrownBy(() -> StoreFixture.fetchPack(repository, List.of(tip), List.of()))
                .hasMessage("not our ref " + tip.name());
    }

    private RepositoryStore createStore() {
        return createStore(fixture.tables);
    }

    private RepositoryStore createStore(Tables tables) {
        return new TableRepositoryStore(tables, options, new InlineRuntime() {
            @Override
            public long getEpochMillis() {
                return System.currentTimeMillis() + clockOffset.toMillis();
            }

            @Override
            public void startIoTask(Runnable task) {
                StoreFixture.RUNTIME.startIoTask(task);
            }

            @Override
            public void await(CompletableFuture<?> future) {
                future.handle((_, _) -> true).join();
            }

            @Override
            public boolean await(CompletableFuture<?> future, Duration timeout) {
                return future.handle((_, _) -> true)
                        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                        .join();
            }

            @Override
            public void schedule(Duration delay, Runnable task) {
                if (delay.equals(options.gracePeriod())) {
                    scheduledCollections.add(task);
                }
            }
        });
    }
}
