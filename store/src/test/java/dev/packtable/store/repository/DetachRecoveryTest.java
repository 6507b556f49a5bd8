package dev.packtable.store.repository;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The new pool of a running detach is in a tablet of its own, whose recovery undoes the writes between any two calls. {@link
 * RetainedSourceTest} covers recoveries after the move.
 */
class DetachRecoveryTest {
    @TempDir
    Path directory;

    @Test
    void detachKeepsRefsWhicheverWritesToItsCopyAreLost() throws IOException {
        int firstLostStep = 0;
        while (detachWithRecovery(firstLostStep, firstLostStep + 1)) {
            int recoveryStep = firstLostStep + 2;
            while (detachWithRecovery(firstLostStep, recoveryStep)) {
                recoveryStep++;
            }
            firstLostStep++;
        }
        assertThat(firstLostStep).isGreaterThan(5);
    }

    /** Returns false if the repository had moved before {@code recoveryStep}. */
    private boolean detachWithRecovery(int firstLostStep, int recoveryStep) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        ObjectId tip = fixture.history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, tip);
        fixture.store.fork(UPSTREAM, FORK);
        TabletRouter router = new TabletRouter(fixture, firstLostStep, recoveryStep);
        var metadata = (MetadataTable) Proxy.newProxyInstance(
                MetadataTable.class.getClassLoader(), new Class<?>[] {MetadataTable.class}, router);
        Tables tables = new Tables(fixture.chunks, fixture.objectIndex, metadata);

        try (RepositoryStore store = fixture.createStore(tables, false, ObjectHasher.DEFAULT)) {
            store.runMaintenance(FORK, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE);
        } catch (UnavailableException _) {
            assertThat(router.hasRecovered).isTrue();
        }

        boolean hasRecovered = router.hasRecovered;
        try (RepositoryStore store = fixture.createStore(tables, false, ObjectHasher.DEFAULT)) {
            assertThat(store.open(FORK).findRef(MAIN))
                    .as("the writes of steps %d to %d are lost", firstLostStep, recoveryStep - 1)
                    .hasValueSatisfying(ref -> assertThat(ref.id()).isEqualTo(tip));
        }
        return hasRecovered;
    }

    /** Sends the calls for the new pool to a second table. Each of those is a step. */
    private static final class TabletRouter implements InvocationHandler {
        private final StoreFixture fixture;
        private final MemberId sourceId;
        private final int firstLostStep;
        private final int recoveryStep;
        private final InMemoryMetadataTable copyTablet = new InMemoryMetadataTable();
        private Runnable rollback;
        private int step;
        private volatile boolean hasRecovered;

        TabletRouter(StoreFixture fixture, int firstLostStep, int recoveryStep) {
            this.fixture = fixture;
            this.firstLostStep = firstLostStep;
            this.recoveryStep = recoveryStep;
            sourceId = fixture.getMemberId(FORK);
        }

        @Override
        public synchronized Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            if (arguments == null || !(arguments[0] instanceof ByteString partition) || !isCopy(partition)) {
                return method.invoke(fixture.tables.metadata(), arguments);
            }
            if (step == firstLostStep) {
                rollback = copyTablet.createRollback();
            } else if (step == recoveryStep && !hasMoved()) {
                rollback.run();
                hasRecovered = true;
            }
            step++;
            return method.invoke(copyTablet, arguments);
        }

        private boolean isCopy(ByteString partition) {
            ByteString sourcePartition = sourceId.pool().toBytes();
            return partition.size() == sourcePartition.size() && !partition.equals(sourcePartition);
        }

        private boolean hasMoved() {
            return RepositoryState.read(fixture.createServices(), sourceId).stream()
                    .allMatch(RepositoryState::hasMoved);
        }
    }
}
