package dev.packtable.cluster.simulation;

import static dev.packtable.cluster.simulation.SimulatedCluster.METADATA_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.proto.ClientRecord;
import dev.packtable.cluster.proto.Request;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Metadata reads of a client in the zone of a follower. */
class FollowerReadTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedNode leader;
    private final SimulatedNode follower;
    private final SimulatedClient reader;
    private final List<String> readTargetIds = new ArrayList<>();
    private BiPredicate<String, Request> isDropped = (_, _) -> false;
    private int readIndexCount;
    private int confirmationCount;

    FollowerReadTest() {
        cluster.client.putValue("old");
        // Leadership reaches the group's first replica meanwhile.
        simulation.runFor(Duration.ofSeconds(15));
        leader = cluster.findLeader(METADATA_GROUP_ID);
        follower = cluster.getNodesExcept(leader).getFirst();
        reader = createReader("reader");
        cluster.network.interceptor = (targetId, request) -> {
            if (request.getTabletId() != METADATA_GROUP_ID) {
                return Duration.ZERO;
            }
            if (request.hasMetadataRead()) {
                readTargetIds.add(targetId);
            }
            readIndexCount += request.hasReadIndex() ? 1 : 0;
            confirmationCount += request.hasConfirmTerm() ? 1 : 0;
            return isDropped.test(targetId, request) ? Duration.ofDays(1) : Duration.ZERO;
        };
    }

    private SimulatedClient createReader(String id) {
        SimulatedClient client = new SimulatedClient(
                cluster,
                id,
                ClientRecord.newBuilder()
                        .setZone(follower.record.getZone())
                        .setSoftware(ClusterVersions.THIS_BUILD)
                        .build());
        assertThat(client.getValue()).isEqualTo("old");
        return client;
    }

    @Test
    void replicaInTheClientsZoneAnswersAfterOneCallToTheLeader() {
        cluster.client.putValue("new");
        confirmationCount = 0;
        assertThat(reader.getValue()).isEqualTo("new");
        assertThat(readTargetIds).containsExactly(follower.id);
        assertThat(readIndexCount).isOne();
        assertThat(confirmationCount).isZero();
    }

    @Test
    void concurrentReadsShareTheirReadIndexes() {
        List<SimulatedClient> readers = IntStream.range(0, 100)
                .mapToObj(index -> createReader("reader-" + index))
                .toList();
        readIndexCount = 0;
        List<CompletableFuture<String>> reads =
                readers.stream().map(SimulatedClient::startGet).toList();
        reads.forEach(read -> assertThat(reader.await(read)).isEqualTo("old"));
        assertThat(readIndexCount).isBetween(1, 5);
    }

    @Test
    void followerThatLacksAWriteDoesNotAnswer() {
        isDropped = (targetId, request) -> targetId.equals(follower.id) && request.hasRaft();
        cluster.client.putValue("new");
        assertThat(reader.getValue()).isEqualTo("new");
        assertThat(readTargetIds).hasSize(2).startsWith(follower.id);
    }

    @Test
    void readDoesNotUseAnIndexThatWasRequestedBeforeItArrived() {
        cluster.getNodesExcept(follower).forEach(node -> cluster.network.cutBothWays(reader.id, node.id));
        cluster.network.linkDelayNanos =
                (sourceId, targetId) -> sourceId.equals(leader.id) && targetId.equals(follower.id) ? 30_000_000 : 0;
        // The follower learns this round trip, and then repeats no request.
        for (int count = 0; count < 30; count++) {
            reader.getValue();
        }
        CompletableFuture<String> earlier = reader.startGet();
        simulation.runFor(Duration.ofMillis(2));
        cluster.client.putValue("new");
        CompletableFuture<String> later = reader.startGet();
        assertThat(earlier).isNotDone();
        assertThat(reader.await(earlier)).isEqualTo("old");
        assertThat(reader.await(later)).isEqualTo("new");
    }

    @Test
    void followerAnswersBeforeItsOwnSync() {
        follower.raftStore.syncNanos = Duration.ofSeconds(1).toNanos();
        cluster.client.putValue("new");
        assertThat(reader.getValue()).isEqualTo("new");
        assertThat(readTargetIds).containsExactly(follower.id);
    }

    @Test
    void followerAsksAgainForALostReadIndex() {
        isDropped = (_, request) -> request.hasReadIndex() && readIndexCount == 1;
        assertThat(reader.getValue()).isEqualTo("old");
        assertThat(readTargetIds).containsExactly(follower.id);
        assertThat(readIndexCount).isEqualTo(2);
    }

    @Test
    void followerThatIsCutOffFromTheOtherReplicasDoesNotAnswer() {
        cluster.isolateFromNodes(follower);
        cluster.client.putValue("new");
        cluster.getNodesExcept(follower).forEach(node -> cluster.network.cutBothWays(reader.id, node.id));
        CompletableFuture<String> read = reader.startGet();
        simulation.runFor(Duration.ofSeconds(4));
        assertThat(read).isNotDone();
        cluster.network.heal();
        assertThat(reader.await(read)).isEqualTo("new");
    }

    @Test
    void deadReplicaDoesNotTakeAllOfAThrottledReadsRetries() {
        cluster.nodes.forEach(SimulatedNode::kill);
        assertThatThrownBy(reader::getValue).isInstanceOf(UnavailableException.class);
        CompletableFuture<String> read = reader.startGet();
        simulation.runFor(Duration.ofMillis(500));
        cluster.getNodesExcept(follower).forEach(SimulatedNode::start);
        assertThat(reader.await(read)).isEqualTo("old");
    }

    @Test
    void noFollowerIsAskedBeforeClusterVersion4() {
        SimulatedCluster former = SimulatedCluster.createAtVersion(3);
        former.network.interceptor = (_, request) -> {
            assertThat(request.getAcceptsFollower() || request.hasReadIndex()).isFalse();
            return Duration.ZERO;
        };
        former.client.putValue("value");
        assertThat(former.client.getValue()).isEqualTo("value");
    }
}
