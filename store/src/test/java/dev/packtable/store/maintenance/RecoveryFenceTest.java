package dev.packtable.store.maintenance;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.pool.Pools;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.table.CellKey;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deferred deletions, with and without a tablet recovery that undoes the write which made the cells garbage. */
class RecoveryFenceTest {
    private StoreFixture fixture;
    private Pools pools;
    private Runnable rollback;
    private Set<CellKey> initialChunkKeys;

    @BeforeEach
    void pushCommit(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        pools = fixture.createPools();
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(Map.of("a", "a")));
        rollback = ((InMemoryMetadataTable) fixture.tables.metadata()).createRollback();
        initialChunkKeys = Set.copyOf(fixture.chunks.getValues().keySet());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void compactionDeletesItsInputsUnlessItWasUndone(boolean isRecovered) throws IOException {
        List<Runnable> deferredTasks = new ArrayList<>();
        BackgroundTasks tasks = new BackgroundTasks(new InlineRuntime() {
            @Override
            public void schedule(Duration delay, Runnable task) {
                deferredTasks.add(task);
            }
        });
        Compactor compactor = new Compactor(
                new MemoryBudget(pools.getRuntime().getMemory()),
                new DeletionQueue(fixture.chunks, Duration.ZERO, tasks, 1 << 20));
        new PoolMaintenance(
                        pools, pools.getRuntime(), fixture.getMemberId(UPSTREAM).pool(), compactor)
                .runOnRequest(/* shouldCollect= */ false, /* shouldCompact= */ true, ProgressListener.NONE);

        assertDeletionIsFenced(isRecovered, () -> deferredTasks.forEach(Runnable::run));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sweepDeletesAPoolUnlessItsDeletionWasUndone(boolean isRecovered) throws IOException {
        PoolMaintenance maintenance = TestMaintenance.create(fixture);
        fixture.store.delete(UPSTREAM);
        maintenance.collectIfDue();
        Sweeper sweeper = new Sweeper(fixture.tables, pools, pools.getRuntime());
        sweeper.findGarbage();

        assertDeletionIsFenced(isRecovered, sweeper::deleteGarbage);

        assertThat(fixture.objectIndex.getValues()).hasSize(isRecovered ? 3 : 0);
    }

    private void assertDeletionIsFenced(boolean isRecovered, Runnable deletion) throws IOException {
        if (isRecovered) {
            rollback.run();
            deletion.run();
            assertThat(fixture.chunks.getValues().keySet()).containsAll(initialChunkKeys);
            fixture.assertCloneIsExact(UPSTREAM);
        } else {
            deletion.run();
            assertThat(fixture.chunks.getValues().keySet()).doesNotContainAnyElementsOf(initialChunkKeys);
        }
    }
}
