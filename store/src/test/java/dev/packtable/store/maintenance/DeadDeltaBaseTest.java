package dev.packtable.store.maintenance;

import static dev.packtable.store.MaintenanceTask.COMPACT;
import static dev.packtable.store.MaintenanceTask.GC;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static dev.packtable.table.KnownIssue.assertFixed;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.MemoryLayout;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RefCommand;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.layout.TestPack;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.table.KnownIssue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.eclipse.jgit.internal.storage.pack.DeltaEncoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** GC of a blob of random blocks and a secret, while live deltas copy its blocks. */
class DeadDeltaBaseTest {
    private static final int BLOCK_BYTES = 1_000;
    private static final int BLOCK_COUNT = 300;
    private static final int VERSION_BLOCK_COUNT = 100;
    private static final String SECRET = TestHistory.createRandomBytes(new Random(2), 32);
    private static final String BASE = TestHistory.createRandomBytes(new Random(1), BLOCK_COUNT * BLOCK_BYTES) + SECRET;

    @TempDir
    private Path directory;

    private StoreFixture fixture;
    private ObjectId baseId;

    @BeforeEach
    void pushBase() throws IOException {
        fixture = new StoreFixture(directory);
        baseId = fixture.history.createBlob(BASE);
        new TestPack().addObject(OBJ_BLOB, BASE.getBytes(ISO_8859_1)).pushTag(fixture.store.open(UPSTREAM), baseId);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 3", "true, 3"})
    void requestedGcErasesTheBaseWithoutExpansion(boolean isOneSegment, int strideBlocks) throws IOException {
        pushDeltas(
                index -> IntStream.range(0, VERSION_BLOCK_COUNT).map(block -> block + index * 7 % 60 * strideBlocks));
        deleteBase(isOneSegment);
        assertThat(isSecretStored()).isTrue();

        runWithoutDeltaSearch(GC);

        assertThat(isSecretStored()).isFalse();
        assertStorageIsBounded();
        fixture.assertCloneIsExact(fixture.createColdStore().open(UPSTREAM));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyRequestedGcErasesTheBaseOfDissimilarDeltas(boolean isOneSegment) throws IOException {
        pushDissimilarDeltas();
        deleteBase(isOneSegment);

        assertThat(TestMaintenance.create(fixture).collectIfDue()).isTrue();
        assertStorageIsBounded();
        TestMaintenance.sweepTwice(fixture);
        fixture.assertCloneIsExact(fixture.createColdStore().open(UPSTREAM));
        fixture.runMaintenance(UPSTREAM, GC);

        assertThat(isSecretStored()).isFalse();
        fixture.assertCloneIsExact(fixture.createColdStore().open(UPSTREAM));
    }

    /** The compaction holds 45 of the 61 objects at once. */
    @Test
    void rewriteInPartsStoresASharedDeadBaseOnce() throws IOException {
        pushDissimilarDeltas();
        deleteBase(/* isOneSegment= */ true);
        PoolMaintenance maintenance = TestMaintenance.create(fixture);
        new GarbageCollector(
                        maintenance.services(),
                        maintenance
                                .services()
                                .readPoolOrThrow(maintenance.poolId())
                                .loader(),
                        TestMaintenance.createRetention(maintenance.services()))
                .collect(/* isRequested= */ false);
        ObjectLoader loader =
                maintenance.services().readPoolOrThrow(maintenance.poolId()).loader();
        var memory = new MemoryBudget(new MemoryPool(MemoryLayout.forHeap(20_000), _ -> {}));

        assertThat(new Compactor(
                                maintenance.services(),
                                memory,
                                maintenance.compactor().deletions())
                        .compact(loader, loader.getManifest().getSegments(), ProgressListener.NONE))
                .isTrue();

        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(61);
        assertStorageIsBounded();
        TestMaintenance.sweepTwice(fixture);
        fixture.assertCloneIsExact(fixture.createColdStore().open(UPSTREAM));
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void requestedGcDoesNotExpandDissimilarDeltas() throws IOException {
        pushDissimilarDeltas();
        deleteBase(/* isOneSegment= */ false);

        runWithoutDeltaSearch(GC);

        assertFixed("[stored bytes]", this::assertStorageIsBounded);
    }

    private void pushDissimilarDeltas() throws IOException {
        Random random = new Random(3);
        pushDeltas(_ -> random.ints(VERSION_BLOCK_COUNT, 0, BLOCK_COUNT));
    }

    /** Pushes and tags 60 deltas. {@code blockSelector} returns the blocks that the one with a given index copies. */
    private void pushDeltas(IntFunction<IntStream> blockSelector) throws IOException {
        TestPack pack = new TestPack();
        List<RefCommand> commands = new ArrayList<>();
        for (int index = 0; index < 60; index++) {
            StringBuilder version = new StringBuilder("version " + index);
            ByteArrayOutputStream delta = new ByteArrayOutputStream();
            DeltaEncoder encoder =
                    new DeltaEncoder(delta, BASE.length(), version.length() + (long) VERSION_BLOCK_COUNT * BLOCK_BYTES);
            encoder.insert(version.toString());
            for (int block : blockSelector.apply(index).toArray()) {
                encoder.copy((long) block * BLOCK_BYTES, BLOCK_BYTES);
                version.append(BASE, block * BLOCK_BYTES, (block + 1) * BLOCK_BYTES);
            }
            pack.addDelta(baseId, delta.toByteArray());
            commands.add(new RefCommand(
                    "refs/tags/" + index, ObjectId.zeroId(), fixture.history.createBlob(version.toString())));
        }
        assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, pack.toBytes()))
                .containsOnly(UPDATED);
    }

    private void deleteBase(boolean isOneSegment) throws IOException {
        if (isOneSegment) {
            runWithoutDeltaSearch(COMPACT);
        }
        fixture.push(UPSTREAM, "refs/tags/" + baseId.name(), ObjectId.zeroId());
    }

    /** Runs {@code task} as in a pool that is too large for a delta search. */
    private void runWithoutDeltaSearch(MaintenanceTask task) {
        StoreRuntime runtime = new InlineRuntime() {
            @Override
            public boolean exceeds(Threshold threshold, long size) {
                return threshold == Threshold.DELTA_SEARCH_OBJECT_COUNT || super.exceeds(threshold, size);
            }

            // The only such task is the renewal of a lease.
            @Override
            public void startIoTask(Runnable renewal) {}

            @Override
            public void schedule(Duration delay, Runnable deletion) {}
        };
        try (var store =
                new TableRepositoryStore(fixture.tables, StoreFixture.createOptions(directory, false), runtime)) {
            store.runMaintenance(UPSTREAM, Set.of(task), ProgressListener.NONE);
        }
    }

    private void assertStorageIsBounded() {
        assertThat(fixture.store.open(UPSTREAM).getPoolStatistics().storedBytes())
                .as("stored bytes")
                .isLessThan(10L * BASE.length() + (1 << 20));
    }

    private boolean isSecretStored() {
        TestMaintenance.sweepTwice(fixture);
        return fixture.chunks.getValues().values().stream()
                .anyMatch(chunk -> new String(chunk, ISO_8859_1).contains(SECRET));
    }
}
