package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.table.StorageTime;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
    private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();
    private static final long TOLERANCE_MILLIS = 100;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final SimulatedClient client = new SimulatedClient(cluster, "reader");

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void oneWrongClockIsIgnored(int yearCount) {
        for (SimulatedNode node : cluster.nodes) {
            node.clockOffsetMillis += yearCount * YEAR_MILLIS;

            assertAccurate(readTime());

            node.clockOffsetMillis -= yearCount * YEAR_MILLIS;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void boundsContainTheTimeWithOneWrongClockAndOneDeadNode(int yearCount) {
        cluster.nodes.get(0).clockOffsetMillis += yearCount * YEAR_MILLIS;
        cluster.nodes.get(1).kill();

        StorageTime time = readTime();

        assertThat(time.earliestMillis()).isLessThanOrEqualTo(getTrueMillis() + TOLERANCE_MILLIS);
        assertThat(time.latestMillis()).isGreaterThanOrEqualTo(getTrueMillis() - 3_000);
        assertThat(time.latestMillis() - time.earliestMillis()).isGreaterThan(YEAR_MILLIS - TOLERANCE_MILLIS);
    }

    @Test
    void minorityEndsNothingAndStartsNothingEarly() {
        assertAccurate(readTime());
        cluster.nodes.get(0).kill();
        cluster.nodes.get(1).kill();

        for (int yearCount : new int[] {-1, 2}) {
            cluster.nodes.get(2).clockOffsetMillis += yearCount * YEAR_MILLIS;

            StorageTime time = readTime();

            assertThat(time.hasReached(1)).isFalse();
            assertThat(time.latestMillis()).isGreaterThan(getTrueMillis() - TOLERANCE_MILLIS);
        }
        cluster.nodes.get(2).kill();
        long offsetMillis = client.clock.findEstimate().orElseThrow().latestMillis() - getTrueMillis();
        assertThatThrownBy(this::readTime).isInstanceOf(UnavailableException.class);
        assertThat(client.clock.findEstimate().orElseThrow().latestMillis() - getTrueMillis())
                .as("the estimate advances during the failed read")
                .isBetween(offsetMillis - TOLERANCE_MILLIS, offsetMillis + TOLERANCE_MILLIS);
    }

    @Test
    void estimateFollowsTheNodesWithoutRead() {
        client.clock.startRefreshing(client.process);
        cluster.simulation.runUntil(
                "there is an estimate", () -> client.clock.findEstimate().isPresent());
        assertAccurate(client.clock.findEstimate().orElseThrow());

        cluster.nodes.forEach(node -> node.clockOffsetMillis += YEAR_MILLIS);
        cluster.simulation.runFor(Duration.ofSeconds(25));

        assertAccurate(client.clock.findEstimate().orElseThrow().plusMillis(-YEAR_MILLIS));
    }

    private StorageTime readTime() {
        return client.await(client.clock.readTime(client.process));
    }

    private long getTrueMillis() {
        return SimulatedNode.START_EPOCH_MILLIS
                + Duration.ofNanos(cluster.simulation.getNanoTime()).toMillis();
    }

    private void assertAccurate(StorageTime time) {
        assertThat(time.earliestMillis()).isGreaterThan(getTrueMillis() - TOLERANCE_MILLIS);
        assertThat(time.latestMillis()).isLessThan(getTrueMillis() + TOLERANCE_MILLIS);
    }
}
