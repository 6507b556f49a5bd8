package dev.packtable.cluster.simulation;

import static dev.packtable.cluster.simulation.SimulatedCluster.METADATA_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.table.UnavailableException;
import dev.packtable.table.WriteResult;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many clients ask one metadata group for more than it can do at once. */
class MetadataOverloadTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation;
    private final Counter calls = cluster.meters.counter("packtable.storage.requests");
    private final List<SimulatedClient> clients = IntStream.range(0, 50)
            .mapToObj(index -> new SimulatedClient(cluster, "client-" + index))
            .toList();

    MetadataOverloadTest() {
        clients.forEach(client -> client.putValue("old"));
        // Leadership reaches the group's first replica meanwhile.
        simulation.runFor(Duration.ofSeconds(15));
    }

    /** Starts {@code countPerClient} operations on each client, one every 5 ms, and returns them when all have ended. */
    private <T> List<CompletableFuture<T>> runOperations(
            int countPerClient, Function<SimulatedClient, CompletableFuture<T>> operation) {
        List<CompletableFuture<T>> operations = new ArrayList<>();
        for (int count = 0; count < countPerClient; count++) {
            clients.forEach(client -> operations.add(operation.apply(client)));
            simulation.runFor(Duration.ofMillis(5));
        }
        CompletableFuture<Void> all = CompletableFuture.allOf(operations.toArray(CompletableFuture<?>[]::new));
        simulation.runUntil("EveryCallEnds", all::isDone);
        return operations;
    }

    @Test
    void slowGroupGetsFewerCallsThanThereAreReads() {
        cluster.network.linkDelayNanos = (_, _) -> Duration.ofMillis(40).toNanos();
        double startCount = calls.count();
        List<CompletableFuture<String>> reads = runOperations(400, SimulatedClient::startGet);
        assertThat(reads).allSatisfy(read -> assertThat(read).isCompletedWithValue("old"));
        assertThat(calls.count() - startCount).isLessThan(reads.size() / 4.0);
    }

    @Test
    void writesBeyondTheLeadersBacklogWaitInTheClients() {
        cluster.nodes.forEach(
                node -> node.raftStore.syncNanos = Duration.ofMillis(60).toNanos());
        double startCount = calls.count();
        List<CompletableFuture<WriteResult>> writes = runOperations(200, client -> client.startPut("new"));
        assertThat(writes).allSatisfy(write -> assertThat(write).isCompleted());
        assertThat(calls.count() - startCount).isLessThan(2.5 * writes.size());
    }

    @Test
    void waitingWriteOfAnInterruptedCallerIsNeverSent() {
        SimulatedClient client = clients.getFirst();
        List<CompletableFuture<WriteResult>> writes = IntStream.range(0, 200)
                .mapToObj(_ -> client.startPut("earlier"))
                .toList();
        CompletableFuture<WriteResult> interrupted = client.startPut("interrupted");
        client.process.interruptAction.run();
        writes.forEach(client::await);
        assertThat(interrupted.exceptionNow()).isInstanceOf(UnavailableException.class);
        assertThat(client.getValue()).isEqualTo("earlier");
    }

    @Test
    void writeThatNeverLeftItsClientFailsAsNotAppliedAndNamesTheCause() {
        SimulatedNode leader = cluster.findLeader(METADATA_GROUP_ID);
        cluster.nodes.forEach(node -> node.process.pause());
        SimulatedClient client = clients.getFirst();
        List<CompletableFuture<WriteResult>> writes =
                IntStream.range(0, 200).mapToObj(_ -> client.startPut("new")).toList();
        simulation.runUntil("the write ends", writes.getLast()::isDone);
        assertThat(writes.getLast().exceptionNow())
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining(leader.id + "=");
    }
}
