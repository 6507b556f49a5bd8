package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Operation;
import java.util.Locale;

/** An operation whose response breaks an invariant. */
public record Violation(Invariant invariant, String reason, Operation operation) {
    /** Returns a label that violations with one cause tend to share. */
    public String describeKind() {
        return invariant + " by " + operation.request().getClass().getSimpleName() + " with "
                + operation.response().outcome();
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%s: %s%n  operation %d, %.3f to %.3f s, %s: %.400s%n  %s %.400s",
                invariant,
                reason,
                operation.index(),
                operation.startNanos() / 1e9,
                operation.endNanos() / 1e9,
                operation.channel(),
                operation.request(),
                operation.response().outcome(),
                operation.response().detail());
    }
}
