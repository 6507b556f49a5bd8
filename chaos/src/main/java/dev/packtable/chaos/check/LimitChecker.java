package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Requires a limit as the cause of each 429, and a 429 from each front end that has had time to learn of a block. */
final class LimitChecker {
    static final long SETTLING_NANOS = Duration.ofSeconds(15).toNanos();

    /** Tells whether the front end of {@code operation} had to reach storage from {@code startNanos} to the operation's end. */
    interface Availability {
        boolean wasServing(Operation operation, long startNanos);
    }

    private LimitChecker() {}

    /** The changes of one repository's limit must not overlap. */
    static List<Violation> findViolations(List<Operation> history, Availability availability) {
        Map<String, List<Operation>> changesByName = new HashMap<>();
        for (Operation operation : history) {
            if (operation.request() instanceof Request.ChangeLimit change
                    && operation.response().outcome().mayHaveEffect()) {
                changesByName
                        .computeIfAbsent(change.repository(), _ -> new ArrayList<>())
                        .add(operation);
            }
        }
        List<Violation> violations = new ArrayList<>();
        for (Operation operation : history) {
            String name = operation.request() instanceof Request.OnRepository request ? request.repository() : "";
            List<Operation> changes = changesByName.getOrDefault(name, List.of()).stream()
                    .filter(change -> change.startNanos() < operation.endNanos())
                    .toList();
            Optional<Request> settled = findSettledChange(operation, changes, availability);
            if (operation.response().outcome() == Outcome.LIMITED
                    && (changes.isEmpty() || settled.orElse(null) instanceof Request.LiftLimit)) {
                violations.add(new Violation(Invariant.LIMITS_ENFORCED, "no limit explains the refusal", operation));
            } else if (operation.response().hasSucceeded()
                    && settled.orElse(null) instanceof Request.SetLimit(String _, double rate)
                    && rate == 0) {
                violations.add(new Violation(Invariant.LIMITS_ENFORCED, "a blocked repository was served", operation));
            }
        }
        return violations;
    }

    /** Returns the last of {@code changes}, if the front end of {@code operation} must have applied it. */
    private static Optional<Request> findSettledChange(
            Operation operation, List<Operation> changes, Availability availability) {
        long settlingStartNanos = operation.startNanos() - SETTLING_NANOS;
        return changes.stream()
                .reduce((_, later) -> later)
                .filter(last -> last.response().hasSucceeded()
                        && last.endNanos() < settlingStartNanos
                        && availability.wasServing(operation, settlingStartNanos))
                .map(Operation::request);
    }
}
