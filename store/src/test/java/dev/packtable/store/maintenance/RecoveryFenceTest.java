package dev.packtable.store.maintenance;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.table.CellKey;
import dev.packtable.table.ContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Deferred deletions, with and without a tablet recovery that undoes the write which made the cells garbage. */
class RecoveryFenceTest {
    enum Recovery {
        NONE,
        BEFORE_CHECK,
        /** The front end is paused between its last metadata read and the delete. */
        AFTER_CHECK
    }

    private Runnable deleteListener = () -> {};
    private StoreFixture fixture;
    private StoreServices services;
    private Runnable rollback;
    private Set<CellKey> initialChunkKeys;

    @BeforeEach
    void pushCommit(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        services = fixture.createServices();
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(Map.of("a", "a")));
        rollback = ((InMemoryMetadataTable) fixture.tables.metadata()).createRollback();
        initialChunkKeys = Set.copyOf(fixture.chunks.getValues().keySet());
    }

    @ParameterizedTest
    @EnumSource
    void compactionDeletesItsInputsUnlessItWasUndone(Recovery recovery) throws IOException {
        List<Runnable> deferredTasks = new ArrayList<>();
        BackgroundTasks tasks = new BackgroundTasks(new InlineRuntime() {
            @Override
            public void schedule(Duration delay, Runnable task) {
                deferredTasks.add(task);
            }
        });
        Compactor compactor = new Compactor(
                services,
                new MemoryBudget(services.runtime().getMemory()),
                new DeletionQueue(services.metadata(), observeDeletes(fixture.chunks), Duration.ZERO, tasks, 1 << 20));
        new PoolMaintenance(
                        services,
                        services.runtime(),
                        fixture.getMemberId(UPSTREAM).pool(),
                        compactor,
                        TestMaintenance.createRetention(services),
                        new MajorLeaseQueue(services.metadata(), services.runtime()))
                .runOnRequest(/* shouldCollect= */ false, /* shouldCompact= */ true, ProgressListener.NONE);

        assertDeletionIsFenced(recovery, () -> deferredTasks.forEach(Runnable::run));
    }

    @ParameterizedTest
    @EnumSource
    void sweepDeletesAPoolUnlessItsDeletionWasUndone(Recovery recovery) throws IOException {
        PoolMaintenance maintenance = TestMaintenance.create(fixture);
        fixture.disableRetention(UPSTREAM);
        fixture.store.delete(UPSTREAM);
        maintenance.collectIfDue();
        Tables tables = new Tables(
                observeDeletes(fixture.chunks), observeDeletes(fixture.objectIndex), fixture.tables.metadata());
        Sweeper sweeper = TestMaintenance.findGarbage(tables, services);

        assertDeletionIsFenced(
                recovery,
                () -> new BackgroundTasks(new InlineRuntime()).runNow("sweep", sweeper, sweeper::deleteGarbage));

        assertThat(fixture.objectIndex.getValues()).hasSize(recovery == Recovery.NONE ? 0 : 3);
    }

    private void assertDeletionIsFenced(Recovery recovery, Runnable deletion) throws IOException {
        if (recovery != Recovery.NONE) {
            if (recovery == Recovery.BEFORE_CHECK) {
                recoverMetadata();
            } else {
                deleteListener = this::recoverMetadata;
            }
            deletion.run();
            assertThat(fixture.chunks.getValues().keySet()).containsAll(initialChunkKeys);
            fixture.assertCloneIsExact(UPSTREAM);
        } else {
            deletion.run();
            assertThat(fixture.chunks.getValues().keySet()).doesNotContainAnyElementsOf(initialChunkKeys);
        }
    }

    private void recoverMetadata() {
        rollback.run();
        fixture.chunks.raiseDeletionFence();
        fixture.objectIndex.raiseDeletionFence();
    }

    private ContentTable observeDeletes(ContentTable table) {
        return (ContentTable) Proxy.newProxyInstance(
                ContentTable.class.getClassLoader(), new Class<?>[] {ContentTable.class}, (_, method, arguments) -> {
                    if (method.getName().equals("delete")) {
                        deleteListener.run();
                    }
                    try {
                        return method.invoke(table, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
