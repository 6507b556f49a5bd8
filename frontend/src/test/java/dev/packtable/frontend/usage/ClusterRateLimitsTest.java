package dev.packtable.frontend.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.frontend.admission.RateLimits.Scope;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.WriteResult;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deterministic simulation of many front ends, whose monotonic clocks have random origins and whose rounds are not aligned. */
final class ClusterRateLimitsTest {
    private static final String SUBJECT = "alice";
    private static final int SETTLING_SECONDS = 15;
    private static final int ROUND_MILLIS = (int) ClusterRateLimits.ROUND_INTERVAL.toMillis();

    private record FrontEnd(ClusterRateLimits limits, int phaseMillis) {}

    private final Random random = new Random(1);
    private final FaultyTable table = new FaultyTable();
    private final LimitStore store = new LimitStore(table.delegate);
    private final List<FrontEnd> frontEnds = new ArrayList<>();
    private IntSupplier balancer = () -> random.nextInt(frontEnds.size());
    private int requestsPerCommand = 1;
    private long nowMillis;

    @ParameterizedTest
    @CsvSource({
        "1, 10, 1000, 1",
        "3, 5, 12, 1",
        "3, 5, 2000, 1",
        "3, 0.5, 100, 1",
        "3, 1, 30, 3",
        "3, 500, 5000, 3",
        "200, 1, 20, 1",
        "200, 10, 30, 1",
        "200, 10, 5000, 1",
        "200, 1000, 3000, 1",
        "200, 30, 100, 3"
    })
    void admitsBetweenHalfAndTwiceTheLimit(
            int frontEndCount, double limit, double offeredRate, int requestsPerCommand) {
        this.requestsPerCommand = requestsPerCommand;
        startWithLimit(frontEndCount, limit);
        runLoad(offeredRate, SETTLING_SECONDS);

        for (int i = 0; i < 4; i++) {
            assertThat(runLoad(offeredRate, 20)).as("period %d", i).isBetween(limit / 2, limit * 2);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 0.005, 40", "3, 0.005, 40", "3, 0.02, 10", "30, 0.005, 40", "30, 0.02, 10"})
    void limitOfAFewRequestsPerMinuteHoldsForASparseLoad(int frontEndCount, double limit, int periodSeconds) {
        startWithLimit(frontEndCount, limit);
        int requestCount = 300;
        int admittedCount = 0;
        for (int i = 0; i < requestCount; i++) {
            for (int round = 0; round < 1_000 * periodSeconds / ROUND_MILLIS; round++) {
                nowMillis += ROUND_MILLIS;
                frontEnds.forEach(frontEnd -> runRound(frontEnd.limits()));
            }
            admittedCount += sendCommand(frontEnds.get(balancer.getAsInt()).limits()) ? 1 : 0;
        }

        assertThat((double) admittedCount / (requestCount * periodSeconds)).isBetween(limit / 2, limit * 2);
    }

    @ParameterizedTest
    @CsvSource({"1, 100, 30", "3, 100, 30", "200, 100, 30", "200, 5000, 1500"})
    void admitsAllOfALoadWellBelowTheLimit(int frontEndCount, double limit, double offeredRate) {
        startWithLimit(frontEndCount, limit);

        assertThat(runLoad(offeredRate, 60)).isGreaterThan(0.999 * offeredRate);
    }

    @Test
    void followsLoadThatMovesToOneFrontEndWhileTheOthersStop() {
        startWithLimit(20, 40);
        runLoad(1_000, 30);

        frontEnds.subList(1, frontEnds.size()).clear();
        runLoad(1_000, SETTLING_SECONDS);

        assertThat(runLoad(1_000, 10)).isBetween(20.0, 80.0);
    }

    @Test
    void followsLoadThatLeavesMostFrontEnds() {
        startWithLimit(20, 40);
        runLoad(1_000, 30);

        balancer = () -> 0;
        runLoad(1_000, SETTLING_SECONDS);

        assertThat(runLoad(1_000, 10)).isBetween(20.0, 80.0);
    }

    @Test
    void pausesGainAClientNothing() {
        startWithLimit(10, 50);
        runLoad(2_000, SETTLING_SECONDS);

        double admittedCount = 0;
        for (int i = 0; i < 4; i++) {
            runLoad(0, 20);
            admittedCount += 5 * runLoad(2_000, 5);
        }

        assertThat(admittedCount / 100).isLessThan(2 * 50);
    }

    @ParameterizedTest
    @CsvSource({"0.3", "1"})
    void keepsItsRateWhileStorageFails(double failureProbability) {
        startWithLimit(10, 50);
        runLoad(1_000, SETTLING_SECONDS);

        table.failureProbability = failureProbability;

        assertThat(runLoad(1_000, 60)).isBetween(25.0, 100.0);
    }

    @Test
    void trafficIsLinearInTheNumberOfFrontEnds() {
        startWithLimit(200, 100);
        runLoad(0, 10);
        assertThat(table.writeCount).isZero();
        runLoad(2_000, SETTLING_SECONDS);
        table.writeCount = 0;
        table.readCellCount = 0;

        runLoad(2_000, 20);

        int roundCount = 20_000 / ROUND_MILLIS;
        assertThat(table.writeCount).isLessThan(roundCount * 210);
        assertThat(table.readCellCount).isLessThan(roundCount * 4 * 200);
    }

    @Test
    void loadsAdditionsChangesAndDeletions() {
        startWithLimit(1, 0);
        ClusterRateLimits limits = frontEnds.getFirst().limits();
        limits.runRound();
        assertThatThrownBy(() -> limits.chargeRequest(Scope.SUBJECT, SUBJECT, true))
                .hasMessage("an operator has blocked the subject 'alice'");

        store.deleteLimit(Scope.SUBJECT, SUBJECT);
        store.putLimit(new Limit(Scope.REPOSITORY, SUBJECT, 1));
        limits.runRound();
        assertThat(limits.listLimits()).containsExactly(new Limit(Scope.REPOSITORY, SUBJECT, 1));
        assertThat(limits.hasRepositoryLimits()).isTrue();

        store.putLimit(new Limit(Scope.REPOSITORY, SUBJECT, 2));
        limits.runRound();
        assertThat(limits.listLimits()).containsExactly(new Limit(Scope.REPOSITORY, SUBJECT, 2));
    }

    @Test
    void refusesALimitBeyondTheMaximumCount() {
        for (int i = 0; i < LimitStore.MAX_LIMIT_COUNT; i++) {
            store.putLimit(new Limit(Scope.SUBJECT, "subject-" + i, 1));
        }

        assertThatThrownBy(() -> store.putLimit(new Limit(Scope.SUBJECT, SUBJECT, 1)))
                .hasMessageContaining("at most 10000 limits");
        store.putLimit(new Limit(Scope.SUBJECT, "subject-0", 2));
        assertThat(store.findLimit(Scope.SUBJECT, "subject-0")).contains(new Limit(Scope.SUBJECT, "subject-0", 2));
    }

    private void startWithLimit(int frontEndCount, double limit) {
        for (int i = 0; i < frontEndCount; i++) {
            long originNanos = random.nextLong();
            frontEnds.add(new FrontEnd(
                    new ClusterRateLimits(table, "front-end-" + i, () -> originNanos + nowMillis * 1_000_000, random),
                    random.nextInt(ROUND_MILLIS)));
        }
        store.putLimit(new Limit(Scope.SUBJECT, SUBJECT, limit));
    }

    /** Offers {@code commandRate} commands per second, and returns the admitted requests per second of the complete ones. */
    private double runLoad(double commandRate, int seconds) {
        long admittedCount = 0;
        long offeredCount = 0;
        for (int millis = 1; millis <= 1_000 * seconds; millis++) {
            nowMillis++;
            frontEnds.stream()
                    .filter(frontEnd -> nowMillis % ROUND_MILLIS == frontEnd.phaseMillis())
                    .forEach(frontEnd -> runRound(frontEnd.limits()));
            for (; offeredCount < commandRate * millis / 1_000; offeredCount++) {
                admittedCount += sendCommand(frontEnds.get(balancer.getAsInt()).limits()) ? requestsPerCommand : 0;
            }
        }
        return (double) admittedCount / seconds;
    }

    private boolean sendCommand(ClusterRateLimits limits) {
        try {
            for (int i = 0; i < requestsPerCommand; i++) {
                limits.chargeRequest(Scope.SUBJECT, SUBJECT, i > 0);
            }
            return true;
        } catch (ProblemException _) {
            return false;
        }
    }

    private static void runRound(ClusterRateLimits limits) {
        try {
            limits.runRound();
        } catch (UnavailableException | UnknownOutcomeException _) {
            // The service logs the failure, and runs the next round on time.
        }
    }

    private final class FaultyTable implements MetadataTable {
        final MetadataTable delegate = new InMemoryMetadataTable();
        double failureProbability;
        int writeCount;
        int readCellCount;

        @Override
        public ReadResult read(ByteString partition, List<RangeQuery> queries) {
            if (random.nextDouble() < failureProbability) {
                throw new UnavailableException("injected");
            }
            ReadResult result = delegate.read(partition, queries);
            readCellCount += result.cells().stream().mapToInt(List::size).sum();
            return result;
        }

        @Override
        public List<WriteResult> writeBatch(
                ByteString partition,
                List<Condition> conditions,
                List<Mutation> mutations,
                List<BatchedWrite> followers) {
            throw new UnsupportedOperationException("rate limits use no batch");
        }

        @Override
        public WriteResult write(ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
            writeCount++;
            if (random.nextDouble() >= failureProbability) {
                return delegate.write(partition, conditions, mutations);
            }
            if (random.nextBoolean()) {
                delegate.write(partition, conditions, mutations);
            }
            throw new UnknownOutcomeException("injected", null);
        }
    }
}
