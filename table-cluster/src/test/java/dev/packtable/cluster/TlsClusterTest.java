package dev.packtable.cluster;

import static dev.packtable.cluster.TestCertificates.createAuthority;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.table.Cell;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.ContentTable;
import dev.packtable.table.ExpectedCells;
import dev.packtable.table.TestCells;
import dev.packtable.table.UnavailableException;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsClusterTest {
    @TempDir
    Path directory;

    private NetworkConfig createNetwork(X509Bundle issuer, X509Bundle trusted) throws Exception {
        return TestCertificates.createNetwork(directory, issuer, trusted);
    }

    @Test
    void servesOnlyClientsWithTrustedCertificateThatDialTheCertifiedName() throws Exception {
        X509Bundle authority = createAuthority();
        NetworkConfig trusted = createNetwork(authority, authority);
        try (LocalCluster cluster = new LocalCluster(directory, 1, trusted)) {
            assertThat(cluster.connect().getStatus().nodes()).hasSize(1);
            Address otherName =
                    new Address("localhost", cluster.getMember(0).address().port());
            NetworkConfig wrongName =
                    new NetworkConfig(trusted.clusterSecrets(), trusted.tls(), Map.of("node-0", otherName));
            for (NetworkConfig network :
                    List.of(LocalCluster.PLAIN_NETWORK, createNetwork(createAuthority(), authority), wrongName)) {
                assertThatThrownBy(cluster.connect(Duration.ofSeconds(1), network)::getStatus)
                        .isInstanceOf(UnavailableException.class);
            }
        }
    }

    @Test
    void certificatesAreReloadedUnlessTheKeyDoesNotMatch() throws Exception {
        X509Bundle oldAuthority = createAuthority();
        X509Bundle newAuthority = createAuthority();
        NetworkConfig node = createNetwork(oldAuthority, oldAuthority);
        NetworkConfig renewed = createNetwork(newAuthority, newAuthority);
        try (LocalCluster cluster = new LocalCluster(directory, 1, node)) {
            TableClient connected = cluster.connect(Duration.ofSeconds(60), createNetwork(oldAuthority, oldAuthority));
            connected.getStatus();
            assertThat(cluster.meters
                            .get("packtable.certificate.expiry.timestamp.seconds")
                            .gauge()
                            .value())
                    .isEqualTo((double) oldAuthority
                            .getCertificate()
                            .getNotAfter()
                            .toInstant()
                            .getEpochSecond());

            Files.copy(renewed.tls().certificateChain(), node.tls().certificateChain(), REPLACE_EXISTING);
            assertThatThrownBy(() -> new CredentialLoader(node, cluster.meters))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageStartingWith("cannot use");
            Files.copy(renewed.tls().privateKey(), node.tls().privateKey(), REPLACE_EXISTING);
            Files.writeString(node.tls().trustedCertificates(), "\uFEFF" + newAuthority.getCertificatePEM());

            assertThat(cluster.connect(Duration.ofSeconds(60), renewed)
                            .getStatus()
                            .nodes())
                    .allMatch(ClusterStatus.NodeStatus::ready);
            assertThat(connected.getStatus().nodes()).allMatch(ClusterStatus.NodeStatus::ready);
        }
    }

    @Test
    void oneCommonSecretSuffices() throws IOException {
        String oldSecret = "the old cluster secret";
        String newSecret = "the new cluster secret";
        try (LocalCluster cluster =
                new LocalCluster(directory, 1, new NetworkConfig(List.of(newSecret, oldSecret), null, Map.of()))) {
            for (List<String> secrets :
                    List.of(List.of(oldSecret), List.of(newSecret), List.of("the next cluster secret", newSecret))) {
                assertThat(cluster.connect(Duration.ofSeconds(60), new NetworkConfig(secrets, null, Map.of()))
                                .getStatus()
                                .nodes())
                        .allMatch(ClusterStatus.NodeStatus::ready);
            }
        }
    }

    @Test
    void replacesDeadNodeAtItsAddressAndSurvivesRestart() throws Exception {
        X509Bundle authority = createAuthority();
        NetworkConfig network = createNetwork(authority, authority);
        try (LocalCluster cluster = new LocalCluster(directory, 3, network)) {
            TableClient client = cluster.connect();
            ContentTable chunks = client.getContentTable("chunk");
            List<Cell> cells = TestCells.createCells(new SplittableRandom(1), 50, 100_000);
            chunks.write(cells);
            cluster.stopNode(0);
            Member movedSeed =
                    new Member("node-0", "zone-0", cluster.getMember(1).address());
            cluster.startNodeAt(3, cluster.getMember(0).address(), List.of(movedSeed));
            cluster.waitUntilReady();
            assertThat(client.getStatus().nodes())
                    .filteredOn(ClusterStatus.NodeStatus::reachable)
                    .extracting(node -> node.member().id())
                    .containsExactly("node-1", "node-2", "node-3");
            client.removeNode("node-0", Set.of());
            assertThat(client.getStatus().tablets())
                    .allSatisfy(tablet -> assertThat(tablet.replicas()).containsOnly("node-1", "node-2", "node-3"));

            IntStream.of(1, 2, 3).forEach(cluster::stopNode);
            cluster.startNode(3);
            ExpectedCells receiver = new ExpectedCells(cells);
            receiver.checkAndOverwrite(chunks.readBulk(TestCells.getKeys(cells), receiver));
            TestCells.assertValues(chunks.read(TestCells.getKeys(cells), CellVerifier.CHECKSUM_ONLY), cells);
            assertOneNodeIsNoQuorum(cluster, network, cluster.getMember(3));
            cluster.startNode(2);
            cluster.startNode(1);
            cluster.waitUntilReady();
        }
    }

    /** Writes through a client for which the addresses of all three replicas lead to {@code survivor}. */
    private static void assertOneNodeIsNoQuorum(LocalCluster cluster, NetworkConfig network, Member survivor) {
        NetworkConfig misrouted = new NetworkConfig(
                network.clusterSecrets(),
                network.tls(),
                Map.of("node-1", survivor.address(), "node-2", survivor.address()));
        try (TableClient client = TableClient.connect(
                new TableClientConfig("", "", List.of(cluster.getMember(0)), Duration.ofSeconds(1), misrouted),
                cluster.meters)) {
            LocalCluster.waitUntil(client::isReady);
            List<Cell> cells = TestCells.createCells(new SplittableRandom(2), 1, 10);
            LocalCluster.waitUntil(() -> assertThatThrownBy(
                            () -> client.getContentTable("chunk").write(cells))
                    .isInstanceOf(UnavailableException.class)
                    .actual()
                    .getMessage()
                    .contains("the address belongs to node 'node-3', not 'node-1'"));
        }
    }
}
