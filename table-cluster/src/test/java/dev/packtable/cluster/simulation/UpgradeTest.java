package dev.packtable.cluster.simulation;

import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.proto.ClientRecord;
import dev.packtable.cluster.proto.Software;
import dev.packtable.table.KnownIssue;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UpgradeTest {
    private static final Software OLD = ClusterVersions.THIS_BUILD;
    private static final int OLD_VERSION = OLD.getMaxClusterVersion();
    private static final Software NEW =
            OLD.toBuilder().setMaxClusterVersion(OLD_VERSION + 1).build();

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final SimulatedClient operator = startClient("", NEW);

    private SimulatedClient startClient(String name, Software software) {
        SimulatedClient client = new SimulatedClient(
                cluster,
                name,
                ClientRecord.newBuilder().setName(name).setSoftware(software).build());
        cluster.simulation.runFor(Duration.ofSeconds(1));
        return client;
    }

    private void restartInTurn(List<SimulatedNode> nodes, Software software) {
        for (SimulatedNode node : nodes) {
            node.kill();
            operator.putValue(node.id);
            node.software = software;
            node.start();
            cluster.runUntilCaughtUp();
        }
    }

    private int finalizeUpgrade() {
        return operator.await(operator.admin.finalizeUpgrade(operator.process));
    }

    private static int getVersion(SimulatedClient client) {
        return client.await(client.metadata.getClusterVersion(client.process));
    }

    @Test
    void versionRisesOnlyWhenFinalizedWithEveryProcessUpgraded() {
        SimulatedClient frontend = startClient("frontend", OLD);
        restartInTurn(cluster.nodes, NEW);
        restartInTurn(cluster.nodes.subList(0, 1), OLD);
        assertThatThrownBy(this::finalizeUpgrade)
                .hasMessageEndingWith("is not supported by node node-0, front end frontend");
        cluster.nodes.getFirst().kill();
        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("'node-0' is unreachable");

        restartInTurn(cluster.nodes.subList(0, 1), NEW);
        frontend.process.kill();
        frontend = startClient("frontend", NEW);
        assertThat(getVersion(frontend)).isEqualTo(OLD_VERSION);
        assertThat(finalizeUpgrade()).isEqualTo(OLD_VERSION + 1);
        assertThat(finalizeUpgrade()).isEqualTo(OLD_VERSION + 1);
        cluster.simulation.runFor(Duration.ofSeconds(3));
        assertThat(getVersion(frontend)).isEqualTo(OLD_VERSION + 1);
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void finalizationIsRefusedForOldFrontendWithTheNameOfANewOne() {
        restartInTurn(cluster.nodes, NEW);
        startClient("127.0.0.1:8080", OLD);
        startClient("127.0.0.1:8080", NEW);

        // The latest ping decides which front end is seen, so the attempts span several ping intervals.
        for (int attempt = 0; attempt < 20; attempt++) {
            assertFixed(
                    "Expecting code to raise a throwable",
                    () -> assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("front end 127.0.0.1:8080"));
            cluster.simulation.runFor(Duration.ofMillis(300));
        }
    }

    @Test
    void oldBuildIsRefusedAfterFinalization() {
        restartInTurn(cluster.nodes, NEW);
        finalizeUpgrade();
        cluster.simulation.runFor(Duration.ofSeconds(3));
        String expected = "the cluster version is " + (OLD_VERSION + 1);
        assertThatThrownBy(cluster.client::getValue)
                .isInstanceOf(UnavailableException.class)
                .hasMessageStartingWith(expected);

        SimulatedNode node = cluster.nodes.getFirst();
        node.kill();
        node.software = OLD;
        assertThatThrownBy(node::start).hasMessageStartingWith(expected);
        node.emptyDisk();
        node.start();
        assertThatThrownBy(() -> cluster.simulation.runFor(Duration.ofSeconds(2)))
                .cause()
                .hasMessageStartingWith(expected);
        assertThat(node.getReport().getAdmitted()).isFalse();
    }
}
