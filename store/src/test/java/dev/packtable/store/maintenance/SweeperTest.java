package dev.packtable.store.maintenance;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.protobuf.ByteString;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushPolicy;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefResult;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.TestHistory;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.store.support.SweepSlice;
import dev.packtable.table.CellKey;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SweeperTest {
    private StoreFixture fixture;
    private StoreServices services;
    private ObjectId base;
    private ObjectId topic;

    @BeforeEach
    void pushBase(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        services = fixture.createServices();
        base = fixture.history.createCommit(Map.of("a", "a"));
        topic = fixture.history.createCommit(Map.of("b", "b"), base);
        fixture.push(UPSTREAM, MAIN, base);
    }

    @Test
    void deletesDeadCellsAndKeepsSnapshotsAndLogs() throws IOException {
        List<RefCommand> commands = IntStream.range(0, 500)
                .mapToObj(i -> new RefCommand("refs/tags/v" + i, ObjectId.zeroId(), base))
                .toList();
        StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, null);
        int chunkCount = fixture.chunks.getValues().size();
        fixture.push(UPSTREAM, "refs/heads/topic", topic);
        fixture.push(UPSTREAM, "refs/heads/topic", ObjectId.zeroId());
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC).removedObjectCount())
                .isEqualTo(3);

        TestMaintenance.sweepTwice(fixture);

        assertThat(fixture.chunks.getValues())
                .as("the earlier chunks, the dead bitmap and the header of the emptied segment")
                .hasSize(chunkCount + 2);
        assertThat(fixture.objectIndex.getValues()).hasSize(3);
        fixture.assertCloneIsExact(UPSTREAM);
        assertThat(fixture.store.open(UPSTREAM).readRefLog(0, 10, _ -> {})).hasSize(4);
    }

    @Test
    void readerThatOutlastsTheGracePeriodGetsItsClone() throws IOException {
        Repository stale = fixture.createColdStore().open(UPSTREAM);
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        TestMaintenance.sweepTwice(fixture);
        fixture.assertCloneIsExact(stale);
    }

    @Test
    void treeWalkThatOutlastsItsIndexCellsIsToldToRetry(@TempDir Path directory) throws IOException {
        Set<CellKey> baseCells = Set.copyOf(fixture.objectIndex.getValues().keySet());
        ObjectId tip = pushTopicInTwoSegments();
        // The walk needs the object index only if the cache is too small for the local indexes.
        var options = new StoreOptions(
                directory,
                /* cacheBytes= */ 1,
                1L << 30,
                false,
                Duration.ofHours(1),
                Duration.ofHours(6),
                StoreOptions.DEFAULT_RETENTION_PERIOD);
        Repository stale = new TableRepositoryStore(fixture.tables, options, fixture.metrics).open(UPSTREAM);
        fixture.objectIndex.getValues().keySet().retainAll(baseCells);
        assertThatThrownBy(() -> StoreFixture.fetchDepthOnePack(stale, tip))
                .as("the cells of live objects are lost")
                .isInstanceOf(DanglingReferenceException.class);

        collectTopic();

        assertThatThrownBy(() -> StoreFixture.fetchDepthOnePack(stale, tip)).isInstanceOf(UnavailableException.class);
    }

    @Test
    void largePushThatOutlastsItsParentIsRejected(@TempDir Path directory) throws IOException {
        Set<CellKey> baseCells = Set.copyOf(fixture.objectIndex.getValues().keySet());
        ObjectId parent = pushTopicInTwoSegments();
        ObjectId tip = fixture.history.createCommit(Map.of("d", "d"), parent);
        var pack = new ByteArrayInputStream(fixture.history.createThinPack(List.of(tip), List.of(parent)));
        PushPolicy sweepingPolicy = _ -> {
            collectTopic();
            fixture.objectIndex.getValues().keySet().retainAll(baseCells);
            return Map.of();
        };
        var request = new PushRequest(
                List.of(new RefCommand(MAIN, base, tip)), true, /* isAdmin= */ true, sweepingPolicy, "test");
        Repository repository = openAboveThreshold(directory, Threshold.INCREMENTAL_PUSH_OBJECT_COUNT);

        assertThat(repository.push(request, pack, ProgressListener.NONE))
                .containsExactly(new RefResult.Rejected("missing necessary objects"));
    }

    @Test
    void completePushThatOutlastsSomeIndexCellsIsNotRejected(@TempDir Path directory) throws IOException {
        fixture.push(UPSTREAM, "refs/heads/topic", topic);
        fixture.push(UPSTREAM, "refs/heads/topic", ObjectId.zeroId());
        Repository stale = openAboveThreshold(directory, Threshold.OPTIMISTIC_PUSH_OBJECT_COUNT);
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC);
        ByteString blobId = Codecs.encodeId(fixture.history.createBlob("b"));
        fixture.objectIndex.getValues().keySet().removeIf(key -> key.row().endsWith(blobId));
        byte[] pack = fixture.history.createThinPack(List.of(topic), List.of(base));

        assertThat(StoreFixture.pushPack(stale, MAIN, topic, pack)).isEqualTo(StoreFixture.UPDATED);
        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void unrelatedGcDoesNotTurnARejectionIntoARefusal() throws IOException {
        fixture.push(UPSTREAM, "refs/heads/topic", topic);
        fixture.push(UPSTREAM, "refs/heads/topic", ObjectId.zeroId());
        Repository stale = fixture.store.open(UPSTREAM);
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC);

        assertThat(StoreFixture.pushPack(stale, MAIN, topic, null))
                .isEqualTo(new RefResult.Rejected("missing necessary objects"));
    }

    @Test
    void thinPackForADeletedPoolIsNotCalledInvalid() throws IOException {
        ObjectId parent = fixture.history.createCommit(Map.of("b", TestHistory.createText(1)), base);
        ObjectId tip = fixture.history.createCommit(Map.of("b", TestHistory.createText(1) + "edit"), parent);
        fixture.push(UPSTREAM, MAIN, parent);
        Repository stale = fixture.createColdStore().open(UPSTREAM);
        fixture.assertCloneIsExact(stale);
        services.metadata()
                .write(fixture.getMemberId(UPSTREAM).pool(), List.of(), List.of(Mutation.deleteRange(KeyRange.ALL)));
        TestMaintenance.sweepTwice(fixture);
        byte[] pack = fixture.history.createThinPack(List.of(tip), List.of(parent));

        assertThatThrownBy(() -> StoreFixture.pushPack(stale, MAIN, tip, pack))
                .isInstanceOf(UnavailableException.class);
    }

    @Test
    void indexCellsThatBecomeGarbageDuringAPassStayReadable() throws IOException {
        fixture.push(UPSTREAM, "refs/heads/topic", topic);
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        findGarbage();
        Sweeper sweeper = findGarbage();
        Repository reader = fixture.createColdStore().open(UPSTREAM);
        fixture.push(UPSTREAM, "refs/heads/topic", ObjectId.zeroId());
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC);

        sweeper.deleteGarbage();

        assertThat(reader.findReachable(List.of(topic))).containsExactly(topic);
    }

    @Test
    void deletesEverythingOfADeletedPool() {
        fixture.disableRetention(UPSTREAM);
        PoolId pool = new PoolId(fixture.store.open(UPSTREAM).getVersion().poolId());
        fixture.store.delete(UPSTREAM);
        StoreRuntime runtime = services.runtime();
        var deletions = new DeletionQueue(
                services.metadata(), fixture.chunks, Duration.ZERO, new BackgroundTasks(runtime), 1 << 20);
        new PoolMaintenance(
                        services,
                        runtime,
                        pool,
                        new Compactor(services, new MemoryBudget(runtime.getMemory()), deletions),
                        TestMaintenance.createRetention(services),
                        new MajorLeaseQueue(services.metadata(), services.runtime()))
                .collectIfDue();
        TestMaintenance.sweepTwice(fixture);
        assertThat(fixture.chunks.getValues()).isEmpty();
        assertThat(fixture.objectIndex.getValues()).isEmpty();
    }

    @Test
    void pushThatOutlastsTwoSweepsLosesNothing(@TempDir Path directory) throws IOException {
        int step = 1;
        while (pushWithSweepsAt(step)) {
            pushBase(directory);
            step++;
        }
        assertThat(step).as("the table calls of a push").isGreaterThan(4);
    }

    @Test
    void sweepDuringADetachKeepsTheIndexOfTheNewPool(@TempDir Path directory) throws IOException {
        AtomicInteger callCount = new AtomicInteger(1);
        for (int step = 0; callCount.getAndSet(0) > step; step++) {
            pushBase(directory);
            List<Sweeper> sweepers = new ArrayList<>();
            int sweepStep = step;
            try (RepositoryStore store = fixture.createHookedStore(() -> {
                if (callCount.getAndIncrement() == sweepStep) {
                    sweepers.add(findGarbage());
                }
            })) {
                store.runMaintenance(UPSTREAM, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE);
            }
            sweepers.forEach(Sweeper::deleteGarbage);
            assertThat(fixture.createColdStore().open(UPSTREAM).findReachable(List.of(base)))
                    .as("step %d", step)
                    .containsExactly(base);
        }
    }

    @Test
    void poolWithACellOfALaterReleaseIsLeftAlone() {
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        putCell(ByteString.copyFromUtf8("Z"), ByteString.EMPTY);
        assertNothingIsDeleted("unknown kind 0x5a");
    }

    @Test
    void inconsistentPoolIsLeftAlone() throws IOException {
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        RefRecord dangling = RefRecord.newBuilder()
                .setId(Codecs.encodeId(fixture.history.createBlob("a")))
                .setType(OBJ_BLOB)
                .setNumber(1000)
                .build();
        putCell(RepositoryState.getRefKey(fixture.getMemberId(UPSTREAM), MAIN), dangling.toByteString());
        assertNothingIsDeleted("test/upstream is inconsistent");
        assertThat(fixture.metrics.counter(ConsistencyCheck.FAILURE_METRIC).count())
                .isEqualTo(2);
        assertThatThrownBy(() -> fixture.store.fork(UPSTREAM, FORK)).isInstanceOf(DanglingReferenceException.class);
    }

    @Test
    void claimFromAWrongClockDoesNotStopTheSweep(@TempDir Path directory) {
        ByteString key = ByteString.copyFromUtf8("sweep");
        LeaseRecord claim = LeaseRecord.newBuilder()
                .setExpiryEpochMillis(Instant.now().plus(Duration.ofDays(365)).toEpochMilli())
                .build();
        fixture.tables.metadata().write(key, List.of(), List.of(new Mutation.Put(key, claim.toByteString())));
        SweepScheduler scheduler = new SweepScheduler(
                fixture.tables,
                services,
                StoreFixture.createOptions(directory, true),
                new BackgroundTasks(services.runtime()),
                rows -> new ChunkScan(fixture.chunks, services, rows, _ -> false, _ -> {}),
                List.of());
        assertThat(Stream.generate(scheduler::tryClaimSlice)
                        .limit(17)
                        .flatMap(Optional::stream)
                        .map(SweepSlice::index))
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, 16).boxed().toList());
    }

    @Test
    void writeOfTwoPushedSegmentsIsRefused() {
        PoolWrite write = new PoolWrite(
                        services,
                        services.readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool())
                                .loader()
                                .getSnapshot())
                .put(PoolCell.PUSHED_SEGMENT.getKey(1), ByteString.EMPTY)
                .put(PoolCell.PUSHED_SEGMENT.getKey(2), ByteString.EMPTY);
        assertThatThrownBy(write::tryCommit).hasMessageContaining("only one pushed segment");
    }

    private void putCell(ByteString key, ByteString value) {
        fixture.tables
                .metadata()
                .write(
                        fixture.getMemberId(UPSTREAM).pool().toBytes(),
                        List.of(),
                        List.of(new Mutation.Put(key, value)));
    }

    private void assertNothingIsDeleted(String expectedMessage) {
        var chunkKeys = Set.copyOf(fixture.chunks.getValues().keySet());
        assertThatThrownBy(() -> fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC))
                .hasMessageContaining(expectedMessage);
        TestMaintenance.sweepTwice(fixture);
        assertThat(fixture.chunks.getValues().keySet()).isEqualTo(chunkKeys);
        assertThat(fixture.objectIndex.getValues()).hasSize(3);
    }

    /** Returns whether the push made more than {@code step} calls to the tables. */
    private boolean pushWithSweepsAt(int step) throws IOException {
        AtomicInteger callCount = new AtomicInteger();
        RepositoryStore store = fixture.createHookedStore(() -> {
            if (callCount.getAndIncrement() == step) {
                TestMaintenance.sweepTwice(fixture);
            }
        });
        byte[] pack = fixture.history.createThinPack(List.of(topic), List.of(base));
        assertThat(StoreFixture.pushPack(store.open(UPSTREAM), MAIN, topic, pack))
                .isEqualTo(UPDATED);
        fixture.assertCloneIsExact(UPSTREAM);
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.VERIFY).repairedCopyCount())
                .isZero();
        return callCount.get() > step;
    }

    private Repository openAboveThreshold(Path directory, Threshold exceeded) {
        StoreRuntime runtime = new InlineRuntime() {
            @Override
            public boolean exceeds(Threshold threshold, long size) {
                return threshold == exceeded || super.exceeds(threshold, size);
            }
        };
        return new TableRepositoryStore(fixture.tables, StoreFixture.createOptions(directory, false), runtime)
                .open(UPSTREAM);
    }

    private ObjectId pushTopicInTwoSegments() throws IOException {
        ObjectId tip = fixture.history.createCommit(Map.of("c", "c"), topic);
        fixture.push(UPSTREAM, "refs/heads/topic", topic);
        fixture.push(UPSTREAM, "refs/heads/topic", tip);
        return tip;
    }

    private void collectTopic() {
        try {
            fixture.push(UPSTREAM, "refs/heads/topic", ObjectId.zeroId());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC);
    }

    private Sweeper findGarbage() {
        return TestMaintenance.findGarbage(fixture.tables, services);
    }
}
