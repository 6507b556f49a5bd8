package dev.packtable.system;

import static dev.packtable.system.GitObjects.createChain;
import static dev.packtable.system.ProtocolTestBase.MAIN;
import static dev.packtable.system.ProtocolTestBase.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loses two of three replicas permanently, and recovers from one that lacks acknowledged writes. Front ends stay up. */
@Tag("long")
class RecoveryTest {
    private static final String SURVIVOR = "storage-2";

    private final RawObject base = createChain("base", 5).getLast();
    private final RawObject lostTip = createChain("lost", 5, base).getLast();
    private TestCluster cluster;
    private GitClient source;
    private RepositoryName repository;

    @BeforeEach
    void pushBase(@TempDir Path directory) throws Exception {
        cluster = TestCluster.create();
        repository = cluster.getFrontend(0).createRepository();
        source = GitClient.initBare(directory.resolve("source.git"), Protocol.V2);
        pushRef(0, MAIN, base);
        // A push waits for only two replicas. This makes sure that the survivor has every cell.
        cluster.getFrontend(0).runMaintenance(repository, MaintenanceTask.VERIFY);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void lostContentMovesRefsBackUntilItIsPushedAgain() throws Exception {
        // Salvage needs the ref log, which would be lost if this front end archived it as content.
        disableMaintenance("frontend-1");
        // With a full disk, the survivor refuses content but still replicates metadata.
        Path configFile = cluster.getDirectory().resolve(SURVIVOR, "config.yaml");
        String config = Files.readString(configFile);
        restartSurvivor(configFile, config.replaceAll("min_free_disk:.*", "") + "min_free_disk: 1000000GiB\n");
        pushRef(1, MAIN, lostTip);
        pushRef(1, TOPIC, lostTip);
        cluster.killNode("storage-0");
        // Only the survivor can complete the quorum of this write, so it has all earlier ones.
        cluster.getFrontend(0).getApi().updateRepository(repository, Map.of("public", true));
        cluster.killNode("storage-1");
        Files.writeString(configFile, config);
        cluster.killNode(SURVIVOR);

        assertThat(recoverFromSurvivor())
                .contains(
                        "%s: %s moved back to %s (was %s)".formatted(repository, MAIN, base.getId(), lostTip.getId()),
                        "%s: %s deleted (was %s)".formatted(repository, TOPIC, lostTip.getId()));

        assertServesOnlyBase();
        source.run("push", "--mirror", getGitUrl(1));
        assertServesSource();
    }

    @Test
    void lostMetadataLeavesNoTraceOfItsPushes() throws Exception {
        cluster.killNode(SURVIVOR);
        // The lost push and the next one both reserve a block of object numbers.
        pushRef(1, MAIN, lostTip);
        source.assertMirroredBy(getGitUrl(1));
        cluster.killNode("storage-0");
        cluster.killNode("storage-1");

        assertThat(recoverFromSurvivor())
                .contains("after log index", repository + ": its settings may be older", "Repositories changed: 1")
                .doesNotContain("(was ", "ref log", "lost its name", "object numbers");

        assertServesOnlyBase();
        pushRef(0, TOPIC, createChain("new", 100, base).getLast());
        GitClient emptyClient = GitClient.initBare(source.createSibling().directory(), Protocol.V2);
        assertThat(emptyClient.execute("fetch", getGitUrl(1), lostTip.getId()).expectFailure())
                .contains("not our ref");
        source.run("push", "--mirror", getGitUrl(1));
        assertServesSource();
    }

    private void restartSurvivor(Path configFile, String config) throws Exception {
        // This front end may archive the ref log soon after its push. With a full disk, the survivor could not copy
        // that chunk, which salvage needs.
        cluster.killNode("frontend-0");
        cluster.killNode(SURVIVOR);
        Files.writeString(configFile, config);
        cluster.run("cluster", "start-node", SURVIVOR);
        cluster.run("cluster", "start-node", "frontend-0");
        cluster.waitUntilReady(SURVIVOR);
        cluster.waitUntilReady("frontend-0");
        // Fills the front end's cache, which must stay correct across the recovery.
        source.assertMirroredBy(getGitUrl(0));
    }

    private void disableMaintenance(String frontendId) throws Exception {
        cluster.killNode(frontendId);
        Path configFile = cluster.getDirectory().resolve(frontendId, "config.yaml");
        Files.writeString(configFile, Files.readString(configFile) + "automatic_maintenance: false\n");
        cluster.run("cluster", "start-node", frontendId);
        cluster.waitUntilReady(frontendId);
    }

    private String recoverFromSurvivor() {
        cluster.run("cluster", "start-node", SURVIVOR);
        assertThat(cluster.execute("cluster", "recover-tablet").expectFailure()).contains("--accept-data-loss");
        return cluster.run(
                "cluster",
                "recover-tablet",
                "--accept-data-loss",
                "--output-dir",
                cluster.getDirectory().resolve("salvaged"));
    }

    private void assertServesOnlyBase() throws IOException {
        assertThat(source.cloneFrom(getGitUrl(1), "--mirror").listRefs()).containsExactly(base.getId() + "\t" + MAIN);
    }

    private void assertServesSource() throws IOException {
        source.assertMirroredBy(getGitUrl(0));
        assertThat(cluster.run("verify")).contains("0 objects lost");
    }

    private void pushRef(int frontendIndex, String name, RawObject target) throws IOException {
        source.setRef(name, target);
        source.run("push", getGitUrl(frontendIndex), name);
    }

    private String getGitUrl(int frontendIndex) throws IOException {
        return cluster.getFrontend(frontendIndex).getGitUrl(repository);
    }
}
