package dev.packtable.chaos.check;

import static dev.packtable.chaos.check.HistoryBuilder.NAME;
import static dev.packtable.chaos.check.LimitChecker.SETTLING_NANOS;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class LimitCheckerTest {
    private static final long SETTLED_NANOS = SETTLING_NANOS + 100;

    private final HistoryBuilder history = new HistoryBuilder();

    @Test
    void refusalNeedsAnEarlierLimitOfItsRepository() {
        history.addOperation(5, 6, new Request.SetLimit("owner/other", 1), Outcome.OK)
                .addOperation(7, 8, new Request.SetLimit(NAME, 1), Outcome.REFUSED)
                .addFetch(20, 30, NAME, "a", Outcome.LIMITED)
                .assertViolations(Invariant.LIMITS_ENFORCED);

        history.addOperation(25, 26, new Request.SetLimit(NAME, 1), Outcome.UNKNOWN)
                .assertViolations();
    }

    @Test
    void blockMustHoldOnceItHasSettledWithoutAFault() {
        history.addOperation(10, 11, new Request.SetLimit(NAME, 0), Outcome.OK)
                .addFetch(20, 30, NAME, "a", Outcome.OK)
                .addFetch(SETTLED_NANOS, SETTLED_NANOS + 1, NAME, "a", Outcome.OK)
                .assertViolations();

        addFaultFreeInterval().assertViolations(Invariant.LIMITS_ENFORCED);
    }

    @Test
    void liftedLimitMustNotRefuseOnceItHasSettledWithoutAFault() {
        history.addOperation(10, 11, new Request.SetLimit(NAME, 0), Outcome.OK)
                .addOperation(12, 13, new Request.LiftLimit(NAME), Outcome.OK)
                .addFetch(20, 30, NAME, "a", Outcome.LIMITED)
                .addFetch(SETTLED_NANOS, SETTLED_NANOS + 1, NAME, "a", Outcome.LIMITED)
                .assertViolations();

        addFaultFreeInterval().assertViolations(Invariant.LIMITS_ENFORCED);
    }

    private HistoryBuilder addFaultFreeInterval() {
        return history.addOperation(4, 2 * SETTLED_NANOS, new Request.RunWithoutFault(List.of("test")), Outcome.OK);
    }
}
