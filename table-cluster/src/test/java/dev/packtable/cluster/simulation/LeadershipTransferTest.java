package dev.packtable.cluster.simulation;

import static dev.packtable.cluster.simulation.SimulatedCluster.METADATA_GROUP_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.Request;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LeadershipTransferTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Map<RaftEnvelope.Kind, Request> lastRequests = new EnumMap<>(RaftEnvelope.Kind.class);

    @Test
    void leaderThatIsElectedAgainDoesNotRetryItsFinishedTransfer() {
        SimulatedNode preferred = cluster.getNode(
                cluster.initialMap.getTablet(METADATA_GROUP_ID).getReplicas().getFirst());
        preferred.kill();
        cluster.client.putValue("value");
        SimulatedNode leader = cluster.findLeader(METADATA_GROUP_ID);
        cluster.network.interceptor = (targetId, request) -> {
            if (request.getTabletId() == METADATA_GROUP_ID && request.hasRaft() && targetId.equals(leader.id)) {
                lastRequests.put(request.getRaft().getKind(), request);
            }
            return Duration.ZERO;
        };
        preferred.start();
        cluster.simulation.runUntil("the transfer ends", () -> lastRequests.containsKey(RaftEnvelope.Kind.APPEND));
        cluster.simulation.runFor(Duration.ofMillis(100));

        Request.Builder trigger = lastRequests.get(RaftEnvelope.Kind.APPEND).toBuilder();
        RaftEnvelope append = trigger.getRaft();
        trigger.getRaftBuilder()
                .setKind(RaftEnvelope.Kind.TRIGGER_ELECTION)
                .setLogIndex(append.getSenderLastLogIndex())
                .setLogTerm(append.getTerm());
        cluster.createTransport(preferred.id).send(leader.record, trigger.build());

        assertThat(captureLog(() -> cluster.simulation.runFor(Duration.ofSeconds(1))))
                .doesNotContain("ERROR");
        assertThat(cluster.findLeader(METADATA_GROUP_ID)).isEqualTo(leader);
    }

    /** slf4j-simple prints to {@link System#err}. */
    private static String captureLog(Runnable action) {
        PrintStream original = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            action.run();
        } finally {
            System.setErr(original);
        }
        return log.toString(UTF_8);
    }
}
