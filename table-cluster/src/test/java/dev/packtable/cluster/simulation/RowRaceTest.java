package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.TestCells;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Pairs of clients write to the same row at about the same time, under seeded fault schedules. */
class RowRaceTest {
    private record Race(CompletableFuture<List<List<Cell>>> first, CompletableFuture<List<List<Cell>>> second) {
        boolean hasSucceeded() {
            return first.state() == Future.State.SUCCESS && second.state() == Future.State.SUCCESS;
        }

        int countSeenCells() {
            return first.join().getFirst().size() + second.join().getFirst().size();
        }
    }

    static LongStream getSeeds() {
        return RandomScheduleTest.getSeeds().filter(seed -> seed % 7 == 0);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getSeeds")
    void oneOfTwoWritersSeesTheOther(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(seed, 3 + (int) (seed % 3));
        Simulation simulation = cluster.simulation;
        List<SimulatedClient> clients = Workload.getClientIds().stream()
                .map(id -> new SimulatedClient(cluster, id))
                .toList();
        List<Race> races = new ArrayList<>();
        cluster.client.process.repeat(Duration.ofMillis(50), () -> {
            ByteString row = TestCells.createBytes(simulation.random, 28);
            races.add(
                    new Race(startWrite(simulation, clients.get(0), row), startWrite(simulation, clients.get(1), row)));
        });
        FaultInjector faults = new FaultInjector(cluster);
        simulation.runFor(Duration.ofSeconds(1));
        for (int count = 0; count < 10; count++) {
            faults.injectFault();
            simulation.runFor(Duration.ofMillis(simulation.random.nextInt(3000)));
        }
        assertThat(races)
                .filteredOn(Race::hasSucceeded)
                .hasSizeGreaterThan(15)
                .allMatch(race -> race.countSeenCells() > 0);
    }

    private static CompletableFuture<List<List<Cell>>> startWrite(
            Simulation simulation, SimulatedClient client, ByteString row) {
        Cell cell = new Cell(new CellKey(row, ByteString.copyFromUtf8(client.id)), new byte[0]);
        return client.process
                .sleep(Duration.ofNanos(simulation.random.nextInt(4_000_000)))
                .thenCompose(_ -> client.content.writeAndReadRows(client.process, List.of(cell)));
    }
}
