package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The snapshots that {@code packtable backup create} derives from the previous one and the event feed. */
@Tag("both-formats")
class IncrementalBackupTest extends BackupTestBase {
    private static final RepositoryName FORK = new RepositoryName("b/app");

    @BeforeEach
    void createFirstSnapshot() {
        createSnapshot();
    }

    @Test
    void readsOnlyThePoolsThatHaveChanged() throws Exception {
        forcePush("c/tool", createCommit(createBlob("changed")));
        AtomicBoolean hasListed = new AtomicBoolean();
        cluster.runBefore("list", () -> hasListed.set(true));

        String output = cluster.run("backup", "create", outputDirectory);

        assertThat(hasListed).isFalse();
        assertThat(output).contains("c/tool: copied").doesNotContain("a/app");
        assertRestores(output.lines().toList().getLast(), readState(cluster));
    }

    @Test
    void readsOnlyTheChangedMembersOfALargePool() throws Exception {
        createLargePool();
        forcePush("b/app", createCommit(createBlob("changed"), sharedCommit));
        cluster.deleteRepository("task/1");
        cluster.updateRepository("task/2", Map.of("name", "task/1", "public", true));
        cluster.getFrontend().runMaintenance(new RepositoryName("task/3"), MaintenanceTask.DETACH);
        cluster.getApi().createRepository(new RepositoryName("task/new"), FORK);
        // The restored repository has its former ID, and another key in the same pool.
        cluster.deleteRepository("task/4");
        cluster.run("backup", "restore", outputDirectory, "task/4");

        String output = cluster.run("backup", "create", outputDirectory);

        assertThat(output).contains("copied 4 of 65 repositories").doesNotContain("a/app");
        assertRestores(output.lines().toList().getLast(), readState(cluster));
    }

    @Test
    void listsALargePoolIfACopiedRepositoryHasTakenTheNameOfAnUnchangedMember() throws Exception {
        createLargePool();
        forcePush("b/app", createCommit(createBlob("changed"), sharedCommit));
        cluster.runBefore("openPool", () -> {
            cluster.updateRepository("task/1", Map.of("name", "task/renamed"));
            cluster.updateRepository("b/app", Map.of("name", "task/1"));
        });

        String output = cluster.run("backup", "create", outputDirectory);

        assertThat(output).contains("copied 1 of 66 repositories", "a/app: copied 66 repositories");
        assertRestores(output.lines().toList().getLast(), readState(cluster));
    }

    @Test
    void copiesALargePoolAgainIfAPackIsMissing() throws Exception {
        createLargePool();
        for (Path pack : listFiles(".pack")) {
            Files.delete(pack);
        }
        forcePush("b/app", createCommit(createBlob("changed"), sharedCommit));

        String id = createSnapshot();

        assertThat(executeBackup("verify", "--snapshot", id).expectSuccess()).contains(id + ": intact");
    }

    private void createLargePool() throws Exception {
        for (int index = 0; index < 64; index++) {
            cluster.getApi().createRepository(new RepositoryName("task/" + index), new RepositoryName("a/app"));
        }
        createSnapshot();
    }

    @Test
    void omitsADeletedPool() throws Exception {
        cluster.deleteRepository("c/tool");
        assertRestores(createSnapshot(), readState(cluster));
    }

    @Test
    void followsADetachWithoutAnEvent() throws Exception {
        cluster.getFrontend().runMaintenance(FORK, MaintenanceTask.DETACH);
        assertRestores(createSnapshot(), readState(cluster));
    }

    @Test
    void keepsWhatIsDetachedBeforeItsPoolIsRead() throws Exception {
        forcePush("a/app", createCommit(createBlob("changed"), sharedCommit));
        cluster.runBefore("openPool", () -> cluster.getFrontend().runMaintenance(FORK, MaintenanceTask.DETACH));
        assertRestores(createSnapshot(), readState(cluster));
    }

    @Test
    void readsAnUnchangedPoolWhoseNameACopiedRepositoryHasTaken() throws Exception {
        forcePush("a/app", createCommit(createBlob("changed"), sharedCommit));
        cluster.runBefore("openPool", () -> {
            cluster.updateRepository("c/tool", Map.of("name", "d/tool"));
            cluster.updateRepository("b/app", Map.of("name", "c/tool"));
        });
        assertRestores(createSnapshot(), readState(cluster));
    }

    @Test
    void changeDuringABackupIsInTheNextOne() throws Exception {
        forcePush("a/app", createCommit(createBlob("changed"), sharedCommit));
        cluster.runBefore("planPoolPack", () -> forcePush("c/tool", createCommit(createBlob("later"))));
        createSnapshot();
        assertRestores(createSnapshot(), readState(cluster));
    }

    /** The feed reports two unpublished detaches as one, without the pool in between. */
    @Test
    void omitsADeletedRepositoryThatWasCopiedBetweenTwoDetaches() throws Exception {
        cluster.runBefore("openPool", () -> cluster.getFrontend().runMaintenance(FORK, MaintenanceTask.DETACH));
        createSnapshot("--full");
        cluster.getFrontend().runMaintenance(FORK, MaintenanceTask.DETACH);
        cluster.deleteRepository(FORK.value());

        assertRestores(createSnapshot(), readState(cluster));
    }

    @Test
    void listsAllRepositoriesAfterARecovery() throws Exception {
        Runnable rollback = cluster.createRollback();
        forcePush("c/tool", createCommit(createBlob("lost")));
        createSnapshot();
        rollback.run();

        assertThat(cluster.run("backup", "create", outputDirectory)).contains("a/app: copied", "c/tool: copied");
    }
}
