package dev.packtable.store.repository;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushPolicy;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RefCommand;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.maintenance.TestMaintenance;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interrupts a detach before each of its calls to the tables, and lets the sweep resolve it. */
class DetacherTest {
    private StoreFixture fixture;
    private StoreServices services;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void interruptedDetachLosesNothingAndLeaksNoPool(boolean isKilled, @TempDir Path directory) throws IOException {
        Set<Integer> poolCounts = new HashSet<>();
        for (int step = 0;
                detachWithInterruption(directory, step, isKilled, this::resolveInterruptedDetaches);
                step++) {
            RepositoryName laterFork = new RepositoryName("test/later-fork");
            fixture.store.fork(FORK, laterFork);
            resolveInterruptedDetaches();

            Set<PoolId> expectedPools = Stream.of(UPSTREAM, FORK)
                    .map(name ->
                            new PoolId(fixture.store.open(name).getVersion().poolId()))
                    .collect(Collectors.toSet());
            assertThat(listPoolsWithChunks())
                    .filteredOn(pool -> services.readPool(pool).isPresent())
                    .as("step %d", step)
                    .containsExactlyInAnyOrderElementsOf(expectedPools);
            assertThat(fixture.store.open(FORK).findRef(MAIN)).isPresent();
            fixture.assertCloneIsExact(FORK);
            fixture.assertCloneIsExact(laterFork);
            poolCounts.add(expectedPools.size());
        }
        assertThat(poolCounts).containsExactlyInAnyOrder(1, 2);
    }

    @Test
    void cancelledDetachDoesNotCopyAForcedUpdate(@TempDir Path directory) throws IOException {
        for (int step = 0; detachWithInterruption(directory, step, false, this::fenceCopyAndForceUpdate); step++) {
            fixture.assertCloneIsExact(FORK);
        }
    }

    @Test
    void gcOfACopyWaitsUntilItsDetachIsResolved(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        services = fixture.createServices();
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(Map.of("a", "lost")));
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(Map.of("a", "current")));
        PoolId pool = fixture.getMemberId(UPSTREAM).pool();
        services.metadata().write(pool, List.of(), List.of(PoolCell.DETACH_SOURCE.createPut(ByteString.EMPTY)));

        TestMaintenance.collectIfDue(fixture, pool);
        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(6);

        services.metadata().write(pool, List.of(), List.of(Mutation.deleteKey(PoolCell.DETACH_SOURCE.getKey())));
        TestMaintenance.collectIfDue(fixture, pool);
        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(3);
    }

    /** Rewrites the marker, which is the first of the sweep's steps. */
    private void fenceCopyAndForceUpdate() {
        for (PoolId pool : listPoolsWithChunks()) {
            Detacher.readMarker(services, pool)
                    .ifPresent(marker -> services.metadata()
                            .write(pool, List.of(), List.of(new Mutation.Put(marker.key(), marker.value()))));
        }
        try {
            Repository fork = fixture.store.open(FORK);
            ObjectId root = fixture.history.createCommit(Map.of("b", "b"));
            var command = new RefCommand(MAIN, fork.findRef(MAIN).orElseThrow().id(), root);
            var request = new PushRequest(
                    List.of(command),
                    true,
                    /* isAdmin= */ true,
                    PushPolicy.ALLOW_ALL,
                    "test",
                    Set.of(MAIN),
                    /* isImport= */ false);
            var pack = new ByteArrayInputStream(fixture.history.createThinPack(List.of(root), List.of()));
            assertThat(fork.push(request, pack, ProgressListener.NONE)).containsExactly(UPDATED);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A front end that is not killed pauses until its lease has expired. Returns false if it finished before {@code step}. */
    private boolean detachWithInterruption(Path directory, int step, boolean isKilled, Runnable pauseAction)
            throws IOException {
        fixture = new StoreFixture(directory);
        services = fixture.createServices();
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(Map.of("a", "a")));
        fixture.store.fork(UPSTREAM, FORK);
        AtomicInteger callCount = new AtomicInteger();
        try (RepositoryStore store = fixture.createHookedStore(() -> {
            int call = callCount.getAndIncrement();
            if (isKilled && call >= step) {
                throw new UnavailableException("the process was killed");
            } else if (call == step) {
                pauseAction.run();
            }
        })) {
            store.runMaintenance(FORK, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE);
        } catch (UnavailableException e) {
            assertThat(callCount).hasValueGreaterThan(step);
        }
        return callCount.get() > step;
    }

    private void resolveInterruptedDetaches() {
        try (TableRepositoryStore store = fixture.createStore(fixture.tables, false, ObjectHasher.DEFAULT)) {
            for (PoolId pool : listPoolsWithChunks()) {
                services.metadata().write(pool, List.of(), List.of(Mutation.deleteRange(PoolCell.LEASE.getRange())));
                store.createDetacher().resolveIfInterrupted(pool);
            }
        }
    }

    private Set<PoolId> listPoolsWithChunks() {
        return fixture.chunks.getValues().keySet().stream()
                .map(key -> WriteId.parse(key.column()).pool())
                .collect(Collectors.toSet());
    }
}
