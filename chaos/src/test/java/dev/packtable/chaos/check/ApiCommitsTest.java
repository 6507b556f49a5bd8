package dev.packtable.chaos.check;

import static dev.packtable.chaos.check.HistoryBuilder.MAIN;
import static dev.packtable.chaos.check.HistoryBuilder.NAME;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ApiCommitsTest {
    @Test
    void acknowledgedCommitMustBeVisible() {
        Response acknowledged = Response.ofRefs(Map.of(MAIN, "b"));
        createCommit(acknowledged).addListing(30, 40, "b").assertViolations();
        createCommit(acknowledged)
                .addListing(30, 40, "a")
                .assertViolations(Invariant.NO_ACKNOWLEDGED_PUSH_LOST, Invariant.REFS_LINEARIZABLE);
    }

    @Test
    void commitWithoutResponseExplainsOneUnknownId() {
        Response unknown = Response.of(Outcome.UNKNOWN, "");
        createCommit(unknown).addListing(30, 40, "a").addListing(50, 60, "b").assertViolations();
        createCommit(unknown)
                .addListing(30, 40, "b")
                .addListing(50, 60, "c")
                .assertViolations(
                        Invariant.FAILURES_ARE_REFUSALS,
                        Invariant.NO_ACKNOWLEDGED_PUSH_LOST,
                        Invariant.REFS_LINEARIZABLE);
    }

    @Test
    void refusedCommitMustNotBeVisible() {
        createCommit(Response.of(Outcome.REFUSED, ""))
                .addListing(30, 40, "b")
                .assertViolations(
                        Invariant.FAILURES_ARE_REFUSALS,
                        Invariant.NO_ACKNOWLEDGED_PUSH_LOST,
                        Invariant.REFS_LINEARIZABLE);
    }

    private static HistoryBuilder createCommit(Response response) {
        return new HistoryBuilder().addOperation(10, 20, new Request.CreateCommit(NAME, MAIN, List.of("a")), response);
    }
}
