package dev.packtable.store;

import static dev.packtable.store.MaintenanceTask.DETACH;
import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static dev.packtable.store.StoreFixture.pushCommands;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.table.Condition;
import dev.packtable.table.VersionedCell;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes that conflict with every push of their repository. */
class PushPauseTest {
    private static final long PAUSE_KIND = 3;

    private StoreFixture fixture;
    private ConstantPushes pushes;
    private ObjectId base;

    @BeforeEach
    void pushBase(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        base = fixture.history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, base);
        pushes = new ConstantPushes(fixture, base);
    }

    @AfterEach
    void closeStores() {
        pushes.close();
        fixture.store.close();
    }

    @Test
    void forkSucceedsDuringConstantPushes() throws Exception {
        assertThat(pushes.store.fork(UPSTREAM, FORK).listRefs("refs/tags/", "")).isNotEmpty();
        pushes.assertAllApplied();
    }

    @Test
    void commitEndsOnlyItsOwnPause() {
        RepositoryState state = readState();
        PoolTransaction.run(StoreFixture.RUNTIME, "the first write", first -> {
            startPause(first, state);
            PoolTransaction.run(StoreFixture.RUNTIME, "the second write", second -> {
                startPause(second, state);
                assertThat(second.tryCommitPausingPushes(state.startWrite(), state.getId()))
                        .isTrue();
                assertThat(listPauseCells()).hasSize(1);
                return true;
            });
            assertThat(first.tryCommitPausingPushes(state.startWrite(), state.getId()))
                    .isTrue();
            assertThat(listPauseCells()).isEmpty();
            return true;
        });
    }

    @Test
    void pauseDeletesExpiredCellOfFailedWriter() {
        RepositoryState state = readState();
        long member = state.getId().member();
        assertThat(state.startWrite()
                        .add(PoolCell.LEASE.createPut(LeaseRecord.getDefaultInstance(), PAUSE_KIND, member, 1, 1))
                        .tryCommit())
                .isTrue();

        PoolTransaction.run(StoreFixture.RUNTIME, "the write", transaction -> {
            startPause(transaction, state);
            return true;
        });

        assertThat(listPauseCells()).isEmpty();
    }

    @Test
    void deletionSucceedsDuringConstantPushes() {
        pushes.store.delete(UPSTREAM);

        assertThat(fixture.store.list("", "", 1)).isEmpty();
    }

    @Test
    void detachSucceedsDuringConstantPushes() throws Exception {
        var oldId = fixture.getMemberId(UPSTREAM);

        pushes.store.runMaintenance(UPSTREAM, Set.of(DETACH), ProgressListener.NONE);

        assertThat(fixture.getMemberId(UPSTREAM).pool()).isNotEqualTo(oldId.pool());
        pushes.assertAllApplied();
    }

    @Test
    void pushOfManyTagsSucceedsDuringConstantPushes() throws Exception {
        List<RefCommand> commands = IntStream.range(0, 1_000)
                .mapToObj(index -> new RefCommand("refs/tags/bulk" + index, ObjectId.zeroId(), base))
                .toList();

        assertThat(pushCommands(pushes.store.open(UPSTREAM), commands, null)).containsOnly(UPDATED);
        pushes.assertAllApplied();
    }

    @Test
    void refLogIsClearedDuringConstantPushes() throws Exception {
        pushes.store.open(UPSTREAM).clearRefLog();

        assertThat(fixture.store.open(UPSTREAM).readRefLog(0, 1, _ -> {}))
                .noneMatch(entry -> entry.commands().getFirst().name().equals(MAIN));
        pushes.assertAllApplied();
    }

    private RepositoryState readState() {
        return RepositoryState.read(fixture.createServices(), fixture.getMemberId(UPSTREAM))
                .orElseThrow();
    }

    private List<VersionedCell> listPauseCells() {
        return fixture.createServices()
                .metadata()
                .read(fixture.getMemberId(UPSTREAM).pool(), PoolCell.LEASE.createQuery(PAUSE_KIND))
                .listAll();
    }

    private static void startPause(PoolTransaction transaction, RepositoryState state) {
        for (int i = 0; i < 3; i++) {
            PoolWrite conflicting = state.startWrite().require(Condition.requireAbsent(PoolCell.CONTROL.getKey()));
            assertThat(transaction.tryCommitPausingPushes(conflicting, state.getId()))
                    .isFalse();
        }
    }
}
