package dev.packtable.chaos.check;

import static dev.packtable.chaos.check.HistoryBuilder.NAME;
import static dev.packtable.chaos.record.Outcome.OK;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusalCheckerTest {
    private static final List<String> FRONTEND_IDS = List.of("test");
    private static final String FORK = "owner/fork";
    private static final Response TIMEOUT =
            Response.of(Outcome.UNKNOWN, "java.net.SocketTimeoutException: Read timed out");

    private final HistoryBuilder history = new HistoryBuilder();

    @ParameterizedTest
    @ValueSource(longs = {11, 19, 32, 41})
    void requestFailsWithoutFaultOrWhileOneReplicaRecovers(long start) {
        history.addOperation(10, 20, new Request.RunWithoutFault(FRONTEND_IDS), OK)
                .addOperation(21, 30, new Request.InjectFault("KILL_NODE", List.of()), OK)
                .addOperation(22, 29, new Request.LoseOneReplica(FRONTEND_IDS), OK)
                .addOperation(40, 50, new Request.RunWithoutFault(FRONTEND_IDS), OK)
                .addOperation(51, 60, new Request.InjectFault("KILL_TWO_NODES", List.of()), OK)
                .addOperation(70, 80, new Request.RunWithoutFault(FRONTEND_IDS), OK)
                .addFetch(49, 52, NAME, "a", Outcome.REFUSED)
                .addFetch(62, 72, NAME, "a", Outcome.REFUSED)
                .assertViolations();

        history.addFetch(start, start + 4, NAME, "a", Outcome.REFUSED)
                .assertViolations(Invariant.ONE_REPLICA_FAILS_NO_REQUEST);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "repository owner/name was renamed or deleted during the request",
                "pool 1f was deleted",
                "not our ref"
            })
    void preemptionNeedsAnOverlappingRemoval(String detail) {
        addPreemption(10, 20, detail)
                .addOperation(11, 12, new Request.DeleteRepository("owner/other"), Outcome.UNKNOWN)
                .addOperation(13, 14, new Request.DeleteRepository(NAME), Outcome.REFUSED)
                .addOperation(21, 22, new Request.DeleteRepository(NAME), Outcome.UNKNOWN)
                .assertViolations(Invariant.FAILURES_ARE_REFUSALS);

        history.addOperation(5, 6, new Request.DeleteRepository(NAME), Outcome.UNKNOWN)
                .assertViolations();
    }

    @Test
    void shortRequestCannotOutlastTheGracePeriod() {
        String detail = "the request outlasted the grace period";
        addPreemption(10, Duration.ofSeconds(6).toNanos(), detail).assertViolations();

        addPreemption(10, 20, detail).assertViolations(Invariant.FAILURES_ARE_REFUSALS);
    }

    @Test
    void abandonedMaintenanceNeedsOverlappingMaintenanceOfItsPool() {
        addAbandonedMaintenance()
                .addOperation(4, 5, new Request.CreateRepository("owner/other"), OK)
                .addOperation(15, 30, createGc("owner/other"), OK)
                .addOperation(11, 19, createGc(NAME), OK)
                .addOperation(81, 90, createGc(NAME), OK)
                .assertViolations(Invariant.ONE_REPLICA_FAILS_NO_REQUEST);

        history.addOperation(6, 7, new Request.CopyRepository(FORK, NAME, false), OK)
                .addOperation(25, 30, createGc(FORK), OK)
                .assertViolations();

        history.addOperation(8, 9, new Request.RunMaintenance(FORK, List.of("detach")), OK)
                .assertViolations(Invariant.ONE_REPLICA_FAILS_NO_REQUEST);
    }

    @Test
    void abandonedMaintenanceCallsDoNotExcuseEachOther() {
        addAbandonedMaintenance()
                .addOperation(25, 85, createGc(NAME), TIMEOUT)
                .assertViolations(Invariant.ONE_REPLICA_FAILS_NO_REQUEST);

        history.addOperation(15, 90, createGc(NAME), OK).assertViolations();
    }

    private HistoryBuilder addAbandonedMaintenance() {
        return history.addOperation(10, 100, new Request.RunWithoutFault(FRONTEND_IDS), OK)
                .addOperation(20, 80, createGc(NAME), TIMEOUT);
    }

    private static Request createGc(String name) {
        return new Request.RunMaintenance(name, List.of("gc"));
    }

    private HistoryBuilder addPreemption(long start, long end, String detail) {
        return history.addOperation(start, end, new Request.ListRefs(NAME), Response.of(Outcome.PREEMPTED, detail));
    }
}
