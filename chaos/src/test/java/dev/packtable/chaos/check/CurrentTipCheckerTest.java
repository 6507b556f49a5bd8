package dev.packtable.chaos.check;

import static dev.packtable.chaos.record.Invariant.COMMITS_APPLY_ONCE;

import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

class CurrentTipCheckerTest {
    private static final String MESSAGE = "message";
    private static final RefChange COMMIT = new RefChange(MESSAGE, "a", "b");
    private static final RefChange REPEATED_COMMIT = new RefChange(MESSAGE, "b", "c");
    private static final Response ACKNOWLEDGED = Response.ofLog(List.of(List.of(COMMIT)));

    @Test
    void acknowledgedCallMustBeAppliedExactlyOnce() {
        createHistory(ACKNOWLEDGED, COMMIT).assertViolations();
        createHistory(ACKNOWLEDGED).assertViolations(COMMITS_APPLY_ONCE);
        createHistory(ACKNOWLEDGED, REPEATED_COMMIT, COMMIT).assertViolations(COMMITS_APPLY_ONCE);
    }

    @Test
    void answerMustHaveIdAndParentOfCommit() {
        createHistory(ACKNOWLEDGED, new RefChange(MESSAGE, "c", "b")).assertViolations(COMMITS_APPLY_ONCE);
        createHistory(ACKNOWLEDGED, new RefChange(MESSAGE, "a", "c")).assertViolations(COMMITS_APPLY_ONCE);
    }

    @Test
    void refusedCallMustNotBeApplied() {
        Response refused = Response.of(Outcome.REFUSED, "");
        createHistory(refused).assertViolations();
        createHistory(refused, COMMIT).assertViolations(COMMITS_APPLY_ONCE);
    }

    @Test
    void callWithUnknownOutcomeMayBeAppliedAtMostOnce() {
        Response unknown = Response.of(Outcome.UNKNOWN, "");
        createHistory(unknown).assertViolations();
        createHistory(unknown, COMMIT).assertViolations();
        createHistory(unknown, REPEATED_COMMIT, COMMIT).assertViolations(COMMITS_APPLY_ONCE);
    }

    @Test
    void commitMustHaveCall() {
        createHistory(ACKNOWLEDGED, new RefChange("other", "b", "c"), COMMIT).assertViolations(COMMITS_APPLY_ONCE);
    }

    private static HistoryBuilder createHistory(Response response, RefChange... commits) {
        return new HistoryBuilder()
                .addOperation(10, 20, new Request.CommitOnCurrentTip(MESSAGE), response)
                .addOperation(30, 40, new Request.ReadCurrentTipCommits(), Response.ofLog(List.of(List.of(commits))));
    }
}
