package dev.packtable.cluster.simulation;

import static dev.packtable.cluster.simulation.SimulatedCluster.METADATA_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.Transport;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.WriteResult;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Chosen fault sequences for one Raft group, including each known way in which MicroRaft alone goes wrong. */
class MetadataScenarioTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedClient client = cluster.client;
    private final SimulatedNode leader = cluster.findLeader(METADATA_GROUP_ID);
    private final SimulatedNode follower = cluster.getNodesExcept(leader).getFirst();
    private final SimulatedNode otherFollower = cluster.getNodesExcept(leader).getLast();

    private void putManyValues(int count, int valueSize) {
        for (int done = 0; done < count; done += 500) {
            Stream.generate(() -> client.startPut("x".repeat(valueSize)))
                    .limit(500)
                    .toList()
                    .forEach(client::await);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesLeaderWithinThreeSecondsWithoutRequests(boolean paused) {
        client.putValue("old");
        Runnable fault = paused ? leader.process::pause : leader::kill;
        fault.run();
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(cluster.getNodesExcept(leader))
                .anyMatch(node ->
                        node.getReport().getReplicas((int) METADATA_GROUP_ID).getLeader());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitingRequestReplacesLeaderBeforeHeartbeatTimeout(boolean paused) {
        client.putValue("old");
        Runnable fault = paused ? leader.process::pause : leader::kill;
        fault.run();

        assertThat(cluster.measureTime(() -> client.putValue("new"))).isLessThan(Duration.ofMillis(800));
    }

    @Test
    void slowNetworkDoesNotRepeatElections() {
        client.putValue("value");
        Set<Integer> electionTerms = new HashSet<>();
        cluster.network.interceptor = (_, request) -> {
            if (request.getTabletId() == METADATA_GROUP_ID
                    && request.hasRaft()
                    && request.getRaft().getKind() == RaftEnvelope.Kind.VOTE) {
                electionTerms.add(request.getRaft().getTerm());
            }
            return request.hasConfirmTerm() ? Duration.ofMillis(400) : Duration.ZERO;
        };

        IntStream.range(0, 20).forEach(_ -> client.getValue());

        assertThat(electionTerms).hasSizeLessThanOrEqualTo(2);
    }

    /** Returns the number of vote requests from now on. */
    private static AtomicInteger cutLeaderFromClientAndOneFollower(SimulatedCluster cluster) {
        SimulatedNode leader = cluster.findLeader(METADATA_GROUP_ID);
        AtomicInteger voteCount = new AtomicInteger();
        cluster.network.interceptor = (_, request) -> {
            voteCount.addAndGet(request.hasRaft() && request.getRaft().getKind() == RaftEnvelope.Kind.VOTE ? 1 : 0);
            return Duration.ZERO;
        };
        cluster.network.cutBothWays(leader.id, cluster.client.id);
        cluster.network.cutBothWays(leader.id, cluster.getNodesExcept(leader).getFirst().id);
        return voteCount;
    }

    @Test
    void requestsThatFollowersRefuseBeforeFinalizationDoNotDeposeLeader() {
        SimulatedCluster unfinalized = SimulatedCluster.createAtVersion(3);
        unfinalized.client.putValue("old");
        AtomicInteger voteCount = cutLeaderFromClientAndOneFollower(unfinalized);

        assertThatThrownBy(unfinalized.client::getValue).isInstanceOf(UnavailableException.class);
        assertThat(voteCount).hasValue(0);
    }

    @Test
    void requestsToFollowersDoNotDeposeLeaderThatHasQuorum() {
        client.putValue("old");
        AtomicInteger voteCount = cutLeaderFromClientAndOneFollower(cluster);

        for (int count = 0; count < 60; count++) {
            assertThat(client.getValue()).isEqualTo("old");
            simulation.runFor(Duration.ofMillis(100));
        }
        assertThat(voteCount).hasValue(0);
    }

    @Test
    void pausedFormerLeaderNeverServesOldValue() {
        SimulatedClient reader = new SimulatedClient(cluster, "reader");
        reader.putValue("old");
        leader.process.pause();
        cluster.isolateFromNodes(leader);
        cluster.getNodesExcept(leader).forEach(node -> cluster.network.cutBothWays(reader.id, node.id));
        client.putValue("new");

        CompletableFuture<String> read = reader.startGet();
        simulation.runFor(Duration.ofMillis(10));
        leader.process.resume();
        assertThatThrownBy(() -> reader.await(read)).isInstanceOf(UnavailableException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"old disk", "old machine image", "empty disk", "new machine"})
    void nodeThatLostWritesNeverHelpsElectLeaderThatLacksThem(String loss) {
        client.putValue("old");
        simulation.runFor(Duration.ofSeconds(1));
        Runnable loseData = switch (loss) {
            case "empty disk" -> follower::emptyDisk;
            case "new machine" -> follower::replaceMachine;
            default -> follower.takeImage(loss.equals("old machine image"));
        };
        cluster.network.cutBothWays(leader.id, otherFollower.id);
        client.putValue("new");
        simulation.runFor(Duration.ofSeconds(2));
        leader.kill();
        loseData.run();
        follower.start();
        cluster.network.heal();

        simulation.runFor(Duration.ofSeconds(20));
        assertThatThrownBy(client::getValue).isInstanceOf(UnavailableException.class);
        assertThat(follower.getReport().getReady()).isFalse();
        leader.start();
        cluster.runUntilCaughtUp();
        leader.kill();
        assertThat(client.getValue()).isEqualTo("new");
    }

    @Test
    void twoNewMachinesDoNotBootstrapAnEmptyCluster() {
        client.putValue("value");
        leader.kill();
        for (SimulatedNode node : cluster.getNodesExcept(leader)) {
            node.replaceMachine();
            node.start();
        }
        simulation.runFor(Duration.ofSeconds(20));
        assertThatThrownBy(client::getValue).isInstanceOf(UnavailableException.class);
    }

    @Test
    void twoOfThreeNodesServeAfterWholeClusterRestart() {
        client.putValue("value");
        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.getNodesExcept(leader).forEach(SimulatedNode::start);
        assertThat(client.getValue()).isEqualTo("value");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeWaitsForTwoDisksButReadWaitsForNone(boolean leaderIsSlow) {
        client.putValue("old");
        otherFollower.kill();
        (leaderIsSlow ? leader : follower).raftStore.syncNanos =
                Duration.ofMillis(400).toNanos();
        CompletableFuture<WriteResult> write = client.startPut("new");
        simulation.runFor(Duration.ofMillis(100));
        assertThat(client.getValue()).isEqualTo("old");
        assertThat(write).isNotDone();
        assertThat(client.await(write).isApplied()).isTrue();
    }

    @Test
    void writeThatBothFollowersHoldDoesNotWaitForTheLeadersDiskAndSurvivesItsCrash() {
        client.putValue("old");
        leader.raftStore.syncNanos = Duration.ofSeconds(10).toNanos();
        assertThat(cluster.measureTime(() -> List.of("first", "second").forEach(client::putValue)))
                .isLessThan(Duration.ofMillis(50));

        leader.kill();
        follower.kill();
        leader.raftStore.syncNanos = follower.raftStore.syncNanos;
        leader.start();
        assertThat(client.getValue()).isEqualTo("second");
    }

    @Test
    void leaderWaitsForItsDiskOnceMegabytesArePending() {
        leader.raftStore.syncNanos = Duration.ofSeconds(10).toNanos();
        List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
        for (int count = 0; count < 100; count++) {
            writes.add(client.startPut("x".repeat(60_000)));
            simulation.runFor(Duration.ofMillis(8));
        }
        simulation.runFor(Duration.ofMillis(100));
        assertThat(writes).filteredOn(CompletableFuture::isDone).hasSizeBetween(40, 70);
    }

    @Test
    void readWaitsForQuorumUntilDeadline() {
        client.putValue("value");
        cluster.getNodesExcept(leader).forEach(SimulatedNode::kill);
        Duration waited = cluster.measureTime(
                () -> assertThatThrownBy(client::getValue).isInstanceOf(UnavailableException.class));
        assertThat(waited).isBetween(SimulatedClient.DEADLINE, SimulatedClient.DEADLINE.plusMillis(500));
        assertThatThrownBy(() -> client.putValue("refused")).isInstanceOf(UnavailableException.class);

        simulation.schedule(Duration.ofSeconds(2).toNanos(), follower::start);
        assertThat(client.getValue()).isEqualTo("value");
    }

    @Test
    void readsThatWaitOutAnOutageShareTheirRetriesAndEndTogether() {
        client.putValue("value");
        leader.kill();
        follower.kill();
        List<CompletableFuture<String>> reads = new ArrayList<>();
        List<CompletableFuture<?>> otherReads = new ArrayList<>();
        for (int count = 0; count < 500; count++) {
            reads.add(client.startGet());
            otherReads.add(
                    client.metadata.read(client.process, ByteString.copyFromUtf8("partition-" + count), List.of()));
            simulation.runFor(Duration.ofMillis(2));
        }
        Counter requests = cluster.meters.counter("packtable.storage.requests");
        double startCount = requests.count();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(requests.count() - startCount)
                .as("at most one round of 3 replicas per 25 ms")
                .isBetween(20.0, 120.0);

        follower.start();
        simulation.runUntil("a read ends", () -> reads.stream().anyMatch(CompletableFuture::isDone));
        simulation.runFor(Duration.ofMillis(400));
        assertThat(reads).allSatisfy(read -> assertThat(read).isCompletedWithValue("value"));
        assertThat(otherReads).allSatisfy(read -> assertThat(read).isCompleted());
    }

    @Test
    void retryOfAppliedWriteIsNotAppliedAgain() {
        SimulatedClient writer = new SimulatedClient(cluster, "writer");
        writer.putValue("first");
        cluster.network.cutOneWay(leader.id, writer.id);
        CompletableFuture<WriteResult> unanswered = writer.startPut("second");
        simulation.runFor(Duration.ofMillis(100));
        assertThat(client.getValue()).isEqualTo("second");
        client.putValue("third");
        cluster.network.heal();
        assertThat(writer.await(unanswered).isApplied()).isTrue();
        assertThat(client.getValue()).isEqualTo("third");
    }

    @Test
    void leaderWithManyUncommittedWritesCanStartNewTerm() {
        client.putValue("old");
        List<SimulatedClient> writers = IntStream.range(0, 50)
                .mapToObj(index -> new SimulatedClient(cluster, "writer-" + index))
                .toList();
        writers.forEach(writer -> writer.putValue("old"));
        long firstIndex = client.collectNodeReports()
                .reports()
                .getReplicaReport(cluster.initialMap.getTablet(METADATA_GROUP_ID), leader.id)
                .getLastLogIndex();
        cluster.getNodesExcept(leader).forEach(SimulatedNode::kill);
        List<CompletableFuture<WriteResult>> writes = writers.stream()
                .flatMap(writer -> Stream.generate(() -> writer.startPut("x")).limit(100))
                .toList();
        simulation.runFor(Duration.ofMillis(20));
        writers.forEach(writer -> writer.process.kill());
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(writes).noneMatch(CompletableFuture::isDone);
        assertThat(leader.getReport().getReplicas((int) METADATA_GROUP_ID).getLastLogIndex() - firstIndex)
                .isBetween(1000L, 1100L);
        follower.start();
        new SimulatedClient(cluster, "writer").putValue("new");
    }

    /** The larger log has snapshots, taken both by size and by entry count. */
    @ParameterizedTest
    @CsvSource({"2500, 1", "9000, 300"})
    void emptiedReplicaCatchesUpOnLongLogInFewRoundTrips(int writeCount, int valueSize) {
        putManyValues(writeCount, valueSize);
        client.putValue("last");
        AtomicInteger messageCount = new AtomicInteger();
        Set<String> snapshotParticipantIds = new HashSet<>();
        cluster.network.interceptor = (targetId, request) -> {
            if (request.getTabletId() == METADATA_GROUP_ID
                    && request.getRaft().getKind().name().startsWith("INSTALL_SNAPSHOT")) {
                snapshotParticipantIds.addAll(
                        List.of(targetId, request.getRaft().getSender().getNodeId()));
            }
            messageCount.addAndGet(request.hasRaft() && targetId.equals(follower.id) ? 1 : 0);
            return Duration.ZERO;
        };
        follower.emptyDisk();
        follower.start();
        cluster.runUntilCaughtUp();
        assertThat(messageCount).hasValueLessThan(200);
        assertThat(snapshotParticipantIds).isEqualTo(valueSize > 1 ? Set.of(leader.id, follower.id) : Set.of());

        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.getNodesExcept(leader).forEach(SimulatedNode::start);
        assertThat(client.getValue()).isEqualTo("last");
    }

    @Test
    void logOfLargeEntriesIsCompactedAcrossLeaderChanges() {
        for (int round = 0; round < 12; round++) {
            putManyValues(1000, 1000);
            SimulatedNode current = cluster.findLeader(METADATA_GROUP_ID);
            simulation.runFor(Duration.ofSeconds(1));
            current.process.pause();
            client.putValue("round " + round);
            current.process.resume();
            simulation.runFor(Duration.ofSeconds(2));
            assertThat(current.raftStore.entries.size()).isLessThan(4000);
        }
        assertThat(client.getValue()).isEqualTo("round 11");
    }

    @Test
    void leaderReadsOlderLargeEntriesFromItsStore() {
        // The log is kept only while it is much smaller than the state.
        for (int index = 0; index < 24; index++) {
            Mutation put = new Mutation.Put(
                    ByteString.copyFromUtf8("large" + index), ByteString.copyFrom(new byte[1_000_000]));
            client.await(
                    client.metadata.write(client.process, ByteString.copyFromUtf8("other"), List.of(), List.of(put)));
        }
        simulation.runFor(Duration.ofSeconds(1));
        leader.raftStore.readByteCount = 0;
        follower.kill();
        String value = "x".repeat(100_000);
        IntStream.range(0, 50).forEach(index -> client.putValue(value + index));
        assertThat(leader.raftStore.readByteCount).isZero();
        follower.start();
        cluster.runUntilCaughtUp();
        assertThat(leader.raftStore.readByteCount).isGreaterThan(47L * value.length());
        leader.kill();
        otherFollower.kill();
        assertThat(follower.raftStore
                        .entries
                        .subMap(new byte[] {2}, new byte[] {3})
                        .values())
                .filteredOn(stored -> stored.length / value.length() == 1)
                .hasSize(50);
        otherFollower.start();
        assertThat(client.getValue()).isEqualTo(value + 49);
    }

    @Test
    void nodeThatIsCatchingUpGetsNoLeadership() {
        SimulatedNode preferred = cluster.getNode(
                cluster.initialMap.getTablet(METADATA_GROUP_ID).getReplicas().getFirst());
        cluster.network.interceptor = (_, request) -> request.getBackground() ? Duration.ofDays(1) : Duration.ZERO;
        preferred.emptyDisk();
        preferred.start();
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.findLeader(METADATA_GROUP_ID)).isNotEqualTo(preferred);
        cluster.network.interceptor = (_, _) -> Duration.ZERO;
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.findLeader(METADATA_GROUP_ID)).isEqualTo(preferred);
    }

    @Test
    void voterWithLongerLogButLowerTermIsElected() {
        client.putValue("old");
        // The follower wins a pre-vote, but its vote requests do not arrive, so it raises its term again and again.
        cluster.network.interceptor = (targetId, request) -> {
            String senderId = request.getRaft().getSender().getNodeId();
            if (senderId.equals(follower.id)
                    && request.getRaft().getKind() == RaftEnvelope.Kind.VOTE
                    && request.getTabletId() == METADATA_GROUP_ID) {
                cluster.isolateFromNodes(follower);
            }
            boolean competes =
                    senderId.equals(otherFollower.id) && request.getRaft().getKind() == RaftEnvelope.Kind.PRE_VOTE;
            return competes ? Duration.ofDays(1) : Duration.ZERO;
        };
        simulation.runFor(Duration.ofSeconds(1));
        leader.kill();
        simulation.runFor(Duration.ofSeconds(5));
        cluster.network.interceptor = (_, _) -> Duration.ZERO;
        leader.start();
        client.putValue("new");
        leader.kill();
        follower.kill();
        simulation.runFor(Duration.ofSeconds(3));
        cluster.network.heal();
        follower.start();
        assertThat(client.getValue()).isEqualTo("new");
    }

    /** Malformed; an unknown mutation, condition or field of the write; a put with an unknown field; a mutation of no kind. */
    @ParameterizedTest
    @ValueSource(strings = {"ff", "1a027a00", "12027a00", "7801", "1a040a027801", "1a00"})
    void unsupportedWriteIsRefusedBeforeItIsLogged(String commandHex) {
        client.putValue("value");
        LongSupplier lastLogIndex = () -> client.collectNodeReports()
                .reports()
                .getNodeReport(leader.id)
                .getReplicas((int) METADATA_GROUP_ID)
                .getLastLogIndex();
        long expectedIndex = lastLogIndex.getAsLong();
        Request request = Request.newBuilder()
                .setTabletId(METADATA_GROUP_ID)
                .setMetadataWrite(ByteString.fromHex(commandHex))
                .build();
        Reply reply =
                client.await(cluster.createTransport("writer").call(leader.record, request, Duration.ofSeconds(1)));
        assertThat(reply.getStatus()).isEqualTo(Status.INVALID);
        assertThat(lastLogIndex.getAsLong()).isEqualTo(expectedIndex);
    }

    @Test
    void replicaStopsWhenItsStateMachineFails() {
        Transport transport = cluster.createTransport(leader.id);
        cluster.network.interceptor = (targetId, request) -> {
            if (!targetId.equals(follower.id) || request.getRaft().getEntriesCount() == 0) {
                return Duration.ZERO;
            }
            cluster.network.interceptor = (_, _) -> Duration.ZERO;
            Request.Builder withUnknownMutation = request.toBuilder();
            withUnknownMutation.getRaftBuilder().getEntriesBuilder(0).setCommand(ByteString.fromHex("1a027a00"));
            transport.send(follower.record, withUnknownMutation.build());
            return Duration.ofDays(1);
        };
        var _ = client.startPut("value");
        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(2)))
                .hasMessage("NoNodeFailure: " + follower.id)
                .hasRootCauseMessage("the write has a mutation of an unknown kind");
    }

    @Test
    void targetOfLeadershipTransferMayLoseItsDisk() {
        SimulatedNode preferred = cluster.getNode(
                cluster.initialMap.getTablet(METADATA_GROUP_ID).getReplicas().getFirst());
        preferred.kill();
        client.putValue("old");
        preferred.start();
        AtomicBoolean transferring = new AtomicBoolean();
        cluster.network.interceptor = (_, request) -> {
            transferring.compareAndSet(
                    false,
                    request.getTabletId() == METADATA_GROUP_ID
                            && request.getRaft().getKind() == RaftEnvelope.Kind.TRIGGER_ELECTION);
            return Duration.ZERO;
        };
        simulation.runUntil("a transfer starts", transferring::get);
        preferred.emptyDisk();
        preferred.start();
        client.putValue("new");
        cluster.runUntilCaughtUp();
    }

    @Test
    void leadershipTransferDelaysConcurrentWritesOnlyBriefly() {
        SimulatedNode preferred = cluster.getNode(
                cluster.initialMap.getTablet(METADATA_GROUP_ID).getReplicas().getFirst());
        preferred.kill();
        client.putValue("old");
        preferred.start();
        cluster.runUntilCaughtUp();
        assertThat(cluster.findLeader(METADATA_GROUP_ID)).isNotEqualTo(preferred);
        cluster.nodes.forEach(
                node -> node.raftStore.syncNanos = Duration.ofMillis(10).toNanos());
        long startNanos = simulation.getNanoTime();
        while (!client.process.hasElapsed(startNanos, Duration.ofSeconds(15))) {
            assertThat(cluster.measureTime(() -> client.putValue("new"))).isLessThan(Duration.ofMillis(300));
        }
        assertThat(cluster.findLeader(METADATA_GROUP_ID)).isEqualTo(preferred);
    }

    @Test
    void refusalOfAppendFromOldTermReportsNoLogMismatch() {
        List<Request> requests = new ArrayList<>();
        cluster.network.interceptor = (targetId, request) -> {
            if (request.getTabletId() == METADATA_GROUP_ID && request.hasRaft() && !targetId.equals(otherFollower.id)) {
                requests.add(request);
            }
            return Duration.ZERO;
        };
        client.putValue("value");
        Request.Builder delayed = requests.stream()
                .filter(request -> request.getRaft().getEntriesCount() > 0)
                .findFirst()
                .orElseThrow()
                .toBuilder();
        delayed.getRaftBuilder().setTerm(delayed.getRaft().getTerm() - 1);
        cluster.createTransport(leader.id).send(follower.record, delayed.build());
        simulation.runFor(Duration.ofMillis(100));
        assertThat(requests)
                .map(Request::getRaft)
                .filteredOn(message -> message.getKind() == RaftEnvelope.Kind.APPEND_FAILURE)
                .map(RaftEnvelope::getLogIndex)
                .containsExactly(0L);
    }
}
