package dev.packtable.cluster.simulation;

import static dev.packtable.cluster.simulation.SimulatedCluster.METADATA_GROUP_ID;
import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.proto.HistoryPosition;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.MetadataReadResult;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.Transport;
import dev.packtable.table.KnownIssue;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A machine is restored from an image while one peer is stale and the other is unreachable, so no peer can object. */
class RestoredMachineTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final SimulatedClient witness = cluster.client;
    private final SimulatedClient otherClient = new SimulatedClient(cluster, "other");
    private final SimulatedNode leader = cluster.findLeader(METADATA_GROUP_ID);

    private void loseAcknowledgedWrites(Runnable stopLeader) {
        loseAcknowledgedWrites(5, stopLeader);
    }

    private void loseAcknowledgedWrites(int writeCount, Runnable stopLeader) {
        restoreMachineAfterWrites(writeCount, stopLeader);
        assertThat(otherClient.getValue()).isEqualTo("old");
    }

    private void restoreMachineAfterWrites(int writeCount, Runnable stopLeader) {
        SimulatedNode restored = cluster.getNodesExcept(leader).getFirst();
        SimulatedNode stale = cluster.getNodesExcept(leader).getLast();
        witness.putValue("old");
        cluster.simulation.runFor(Duration.ofSeconds(1));
        stale.kill();
        Runnable restoreImage = restored.takeImage(true);
        IntStream.range(0, writeCount).forEach(_ -> witness.putValue("new"));
        stopLeader.run();
        restoreImage.run();
        restored.start();
        stale.start();
    }

    private static void assertHalted(ThrowingCallable request) {
        assertThatThrownBy(request)
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("lost acknowledged writes");
    }

    /** After 20 writes, the group's version is above the one that the witness has seen. */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "20, false", "20, true"})
    void clientThatSawLostWriteHaltsGroupUntilRecovery(int laterWriteCount, boolean witnessWrites) {
        loseAcknowledgedWrites(leader::kill);
        IntStream.range(0, laterWriteCount).forEach(_ -> otherClient.putValue("old"));

        assertHalted(witnessWrites ? () -> witness.putValue("refused") : witness::getValue);
        assertHalted(otherClient::getValue);
        cluster.getNodesExcept(leader).forEach(SimulatedNode::kill);
        cluster.getNodesExcept(leader).forEach(SimulatedNode::start);
        assertHalted(() -> otherClient.putValue("refused"));
        assertThat(witness.collectNodeReports().listTabletsWithoutQuorum()).containsExactly(METADATA_GROUP_ID);

        witness.await(witness.admin.recoverTablet(witness.process, METADATA_GROUP_ID));
        assertThat(witness.getValue()).isEqualTo("old");
        witness.putValue("recovered");
        leader.start();
        cluster.runUntilConverged(3);
        assertThat(otherClient.getValue()).isEqualTo("recovered");
    }

    @Test
    void replicaThatAppliedLostWriteHaltsGroup() {
        loseAcknowledgedWrites(leader.process::pause);
        leader.process.resume();
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertHalted(otherClient::getValue);
    }

    private void killLeaderAfterCommitRecord() {
        cluster.simulation.runFor(Duration.ofMillis(200));
        leader.kill();
    }

    private void restartLeaderAndAssertHalted() {
        leader.start();
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThatThrownBy(otherClient::getValue).isInstanceOf(UnavailableException.class);
        assertThat(leader.getReport().getReplicasList())
                .anyMatch(replica -> replica.getTabletId() == METADATA_GROUP_ID && replica.getDiverged());
    }

    private void recoverTablets() {
        for (long tabletId : otherClient.collectNodeReports().listTabletsWithoutQuorum()) {
            otherClient.await(otherClient.admin.recoverTablet(otherClient.process, tabletId));
        }
        cluster.runUntilConverged(3);
    }

    @Test
    void restartedReplicaKeepsLostWritesForRecovery() {
        loseAcknowledgedWrites(this::killLeaderAfterCommitRecord);
        restartLeaderAndAssertHalted();
        leader.kill();
        restartLeaderAndAssertHalted();

        recoverTablets();
        assertThat(otherClient.getValue()).isEqualTo("new");
    }

    @Test
    void replicaThatCrashesTenMillisecondsAfterOneWriteKeepsIt() {
        loseAcknowledgedWrites(1, () -> {
            cluster.simulation.runFor(Duration.ofMillis(10));
            leader.kill();
        });
        restartLeaderAndAssertHalted();

        recoverTablets();
        assertThat(otherClient.getValue()).isEqualTo("new");
    }

    @Test
    void replacedReplicaHaltsGroupBeforeItIsDeleted() {
        loseAcknowledgedWrites(this::killLeaderAfterCommitRecord);
        cluster.addNodeInZoneOf(leader);
        assertThat(cluster.runUntilConverged(3).getTablet(METADATA_GROUP_ID).getHosts())
                .doesNotContain(leader.id);

        leader.start();
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertHalted(otherClient::getValue);
        recoverTablets();
        otherClient.putValue("recovered");
    }

    /** Appends the entries with which {@code termCount} new leaders would start their terms. */
    private void startTerms(int termCount) {
        Transport transport = cluster.createTransport("test");
        NodeRecord currentLeader = cluster.findLeader(METADATA_GROUP_ID).record;
        for (int termId = 1; termId <= termCount; termId++) {
            Request request = Request.newBuilder()
                    .setTabletId(METADATA_GROUP_ID)
                    .setMetadataWrite(
                            MetadataWrite.newBuilder().setTermId(termId).build().toByteString())
                    .build();
            otherClient
                    .await(transport.call(currentLeader, request, SimulatedClient.DEADLINE))
                    .getResponseOrThrow();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clientHaltsGroupAfterHundredsOfTerms(boolean witnessWrites) {
        loseAcknowledgedWrites(leader::kill);
        startTerms(300);

        assertHalted(witnessWrites ? () -> witness.putValue("refused") : witness::getValue);
        assertHalted(otherClient::getValue);
    }

    /** A replica whose snapshot ends at a membership change is ahead of a leader that has applied the same log. */
    @Test
    void positionJustAheadInTheCurrentTermHaltsNothing() {
        witness.putValue("value");
        MetadataReadResult current = readFromLeader(HistoryPosition.getDefaultInstance())
                .getResponseOrThrow()
                .getMetadataRead();

        readFromLeader(HistoryPosition.newBuilder()
                .setVersion(current.getVersion() + 1)
                .setTermId(current.getTermId())
                .build());

        assertThat(witness.getValue()).isEqualTo("value");
    }

    private Reply readFromLeader(HistoryPosition observed) {
        Request request = Request.newBuilder()
                .setTabletId(METADATA_GROUP_ID)
                .setMetadataRead(MetadataRead.newBuilder().setObserved(observed))
                .build();
        return witness.await(cluster.createTransport("test").call(leader.record, request, SimulatedClient.DEADLINE));
    }

    /** After 1,000 writes, the new leader sends a snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {20, 1000})
    void recoveryKeepsHistoryWithMoreWrites(int laterWriteCount) {
        String laterValue = "x".repeat(400);
        loseAcknowledgedWrites(this::killLeaderAfterCommitRecord);
        IntStream.range(0, laterWriteCount).forEach(_ -> otherClient.putValue(laterValue));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        restartLeaderAndAssertHalted();

        recoverTablets();
        assertThat(witness.getValue()).isEqualTo(laterValue);
    }

    @Test
    @ExpectedToFail(value = "no running process holds any trace of the lost writes", withExceptions = KnownIssue.class)
    void groupServesNoOldValueWhileEveryWitnessIsDown() {
        restoreMachineAfterWrites(5, leader::kill);

        assertFixed(
                "Expecting code to raise a throwable",
                () -> assertThatThrownBy(otherClient::getValue).isInstanceOf(UnavailableException.class));
    }
}
