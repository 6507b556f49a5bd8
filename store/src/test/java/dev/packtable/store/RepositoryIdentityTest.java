package dev.packtable.store;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A repository stays the same one, and stays visible, through renames and detaches. */
class RepositoryIdentityTest {
    private static final RepositoryName NEW_NAME = new RepositoryName("test/new");

    private StoreFixture fixture;

    @BeforeEach
    void createStore(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
    }

    @Test
    void idSurvivesRenameDetachAndRestoreButIsNotReused() {
        Repository original = fixture.store.open(UPSTREAM);
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.DETACH);
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.DETACH);
        Repository renamed = fixture.store.updateSettings(UPSTREAM, _ -> RepositorySettings.createDefault(NEW_NAME));
        assertThat(renamed.getId()).isEqualTo(original.getId());
        assertThat(renamed.getRefLogId()).isEqualTo(original.getRefLogId());

        fixture.store.delete(NEW_NAME);
        assertThat(fixture.store
                        .create(RepositorySettings.createDefault(NEW_NAME))
                        .getId())
                .isNotEqualTo(original.getId());
        Repository restored = fixture.store.create(original.getSettings(), ObjectFormat.SHA_1, original.getId());
        assertThat(restored.getId()).isEqualTo(original.getId());
        assertThat(restored.getRefLogId()).isNotEqualTo(original.getRefLogId());
    }

    @Test
    void idThatIsInUseIsRefused() {
        String id = fixture.store.open(UPSTREAM).getId();
        assertIdIsRefused(fixture.store, id);
        detachAtEachStep(store -> assertIdIsRefused(store, id));
        fixture.store.delete(UPSTREAM);
        fixture.store.create(RepositorySettings.createDefault(UPSTREAM), ObjectFormat.SHA_1, id);

        assertIdIsRefused(fixture.store, id);
        assertThatThrownBy(() -> fixture.store.fork(UPSTREAM, FORK, _ -> {}, settings -> settings, id))
                .hasMessageContaining(id);
    }

    @Test
    void onlyOneOfTwoConcurrentRestoresGetsTheId() {
        String id = "1".repeat(32);
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            try (var first = new PausedOperation(fixture, step, store -> createUnlessTaken(store, FORK, id))) {
                hasMoreSteps = first.wasPaused();
                createUnlessTaken(fixture.store, NEW_NAME, id);
                first.finish();
            }

            List<Repository> restored = fixture.store.list("", "", 10).stream()
                    .filter(repository -> repository.getId().equals(id))
                    .toList();
            assertThat(restored).hasSize(1);
            fixture.store.delete(restored.getFirst().getSettings().name());
        }
    }

    @Test
    void creationRefusesIdThatWasDetachedBeforeVersion3() {
        String id = fixture.store.open(UPSTREAM).getId();
        runAtVersion2(() -> fixture.runMaintenance(UPSTREAM, MaintenanceTask.DETACH));

        assertIdIsRefused(fixture.store, id);
    }

    @Test
    void renameDuringTheBackfillHidesNoId(@TempDir Path directory) {
        String id = "1".repeat(32);
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            fixture = new StoreFixture(directory);
            runAtVersion2(() -> fixture.store.create(RepositorySettings.createDefault(FORK), ObjectFormat.SHA_1, id));
            try (var paused = new PausedOperation(fixture, step, store -> assertIdIsRefused(store, id))) {
                hasMoreSteps = paused.wasPaused();
                fixture.store.updateSettings(
                        FORK, _ -> RepositorySettings.createDefault(new RepositoryName("a/first")));
                paused.finish();
            }
            fixture.store.close();
        }
    }

    /** Cluster version 2 had no registry of IDs. */
    private void runAtVersion2(Runnable task) {
        task.run();
        ((InMemoryMetadataTable) fixture.tables.metadata()).deletePartitions("repository_id/");
    }

    private static void assertIdIsRefused(RepositoryStore store, String id) {
        assertThatThrownBy(() -> store.create(RepositorySettings.createDefault(NEW_NAME), ObjectFormat.SHA_1, id))
                .isInstanceOf(NameTakenException.class)
                .hasMessageContaining(id);
    }

    private static void createUnlessTaken(RepositoryStore store, RepositoryName name, String id) {
        try {
            store.create(RepositorySettings.createDefault(name), ObjectFormat.SHA_1, id);
        } catch (NameTakenException e) {
            assertThat(e).hasMessageContaining(id);
        }
    }

    @Test
    void listingDuringADetachIsComplete() {
        detachAtEachStep(store -> assertThat(store.list("", "", 10)).hasSize(1));
    }

    @Test
    void updateDuringADetachReturnsTheNewSettings() {
        var settings = new RepositorySettings(UPSTREAM, "trunk", true, true, List.of(), List.of());
        detachAtEachStep(store -> assertThat(
                        store.updateSettings(UPSTREAM, _ -> settings).getSettings())
                .isEqualTo(settings));
    }

    @Test
    void gcWithADetachCollectsTheFormerPool() throws IOException {
        fixture.store.fork(UPSTREAM, FORK);
        fixture.push(FORK, MAIN, fixture.history.createCommit(Map.of("a", "a")));
        fixture.runMaintenance(FORK, MaintenanceTask.DETACH, MaintenanceTask.GC);
        assertThat(fixture.getObjectCount(UPSTREAM)).isZero();
        fixture.assertCloneIsExact(FORK);
    }

    @Test
    void onlyADefaultBranchThatNobodyChoseFollowsTheFirstPush() throws IOException {
        ObjectId commit = fixture.history.createCommit(Map.of("a", "a"));
        fixture.store.create(RepositorySettings.createDefault(NEW_NAME));
        for (RepositoryName name : List.of(UPSTREAM, NEW_NAME)) {
            for (String ref : List.of("refs/tags/v1", "refs/heads/master", MAIN)) {
                fixture.push(name, ref, commit);
            }
        }
        assertThat(fixture.store.open(NEW_NAME).getSettings().defaultBranch()).isEqualTo("master");
        assertThat(fixture.store.open(UPSTREAM).getSettings().defaultBranch()).isEqualTo("main");
    }

    private void detachAtEachStep(PausedOperation.Operation operation) {
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            try (var paused = new PausedOperation(fixture, step, operation)) {
                fixture.runMaintenance(UPSTREAM, MaintenanceTask.DETACH);
                paused.finish();
                hasMoreSteps = paused.wasPaused();
            }
        }
    }
}
