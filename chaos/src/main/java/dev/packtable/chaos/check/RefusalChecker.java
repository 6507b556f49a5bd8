package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Requires a recorded cause for each request that was refused, dropped or preempted. */
final class RefusalChecker {
    private static final Pattern REMOVED_REPOSITORY =
            Pattern.compile("repository (\\S+) was [a-z, ]*deleted during the request");
    private static final Pattern DELETED_POOL = Pattern.compile("pool \\S+ was deleted");

    /** The shortest {@code grace_period} of any scenario. */
    private static final Duration MIN_GRACE_PERIOD = Duration.ofSeconds(5);

    /** An interval in which {@code frontendIds} had to serve every request. */
    private record ServingInterval(long startNanos, long endNanos, List<String> frontendIds, boolean spansFaults) {
        boolean contains(Operation operation) {
            return contains(operation, operation.startNanos());
        }

        boolean contains(Operation operation, long fromNanos) {
            return fromNanos > startNanos
                    && operation.endNanos() < endNanos
                    && frontendIds.contains(operation.parseFrontendId());
        }
    }

    private final List<Operation> history;
    private final CommitGraph graph;

    RefusalChecker(List<Operation> history, CommitGraph graph) {
        this.history = history;
        this.graph = graph;
    }

    List<Violation> findViolations() {
        List<ServingInterval> intervals = listServingIntervals();
        List<Violation> violations = new ArrayList<>(LimitChecker.findViolations(
                history,
                (operation, fromNanos) ->
                        intervals.stream().anyMatch(interval -> interval.contains(operation, fromNanos))));
        for (Operation operation : history) {
            if (!operation.isClientRequest()) {
                continue;
            }
            Outcome outcome = operation.response().outcome();
            if (outcome.isUnavailable()
                    && intervals.stream()
                            .anyMatch(interval -> interval.contains(operation)
                                    && !(interval.spansFaults() && hasWaitedForMaintenance(operation)))) {
                violations.add(new Violation(
                        Invariant.ONE_REPLICA_FAILS_NO_REQUEST,
                        "the request failed although a quorum existed",
                        operation));
            } else if (outcome == Outcome.PREEMPTED && !hasCause(operation)) {
                violations.add(new Violation(
                        Invariant.FAILURES_ARE_REFUSALS,
                        "the history does not have the cause that the refusal names",
                        operation));
            }
        }
        return violations;
    }

    private List<ServingInterval> listServingIntervals() {
        List<ServingInterval> intervals = new ArrayList<>();
        for (Operation operation : history) {
            if (operation.request() instanceof Request.LoseOneReplica(List<String> frontendIds)) {
                intervals.add(new ServingInterval(
                        operation.startNanos(), operation.endNanos(), frontendIds, /* spansFaults= */ false));
            } else if (operation.request() instanceof Request.RunWithoutFault(List<String> frontendIds)) {
                intervals.add(new ServingInterval(
                        operation.startNanos(), findServingEnd(operation), frontendIds, /* spansFaults= */ true));
            }
        }
        return intervals;
    }

    /** Extends {@code faultFreeInterval} over the following faults of one replica, and the recoveries between them. */
    private long findServingEnd(Operation faultFreeInterval) {
        long endNanos = faultFreeInterval.endNanos();
        boolean mayLackQuorum = false;
        for (Operation operation : history) {
            if (operation.startNanos() <= faultFreeInterval.startNanos()) {
                continue;
            }
            // A fault of one replica is recorded as an InjectFault and then a LoseOneReplica.
            Request request = operation.request();
            if (request instanceof Request.InjectFault) {
                mayLackQuorum = true;
            } else if (request instanceof Request.RunWithoutFault && mayLackQuorum) {
                break;
            } else if (request instanceof Request.RunWithoutFault || request instanceof Request.LoseOneReplica) {
                mayLackQuorum = false;
                endNanos = operation.endNanos();
            }
        }
        return endNanos;
    }

    /**
     * Returns whether the client gave up on maintenance that had to wait for other maintenance of its pool. That must have
     * started earlier or have succeeded meanwhile, so that two calls which hang do not excuse each other.
     */
    private boolean hasWaitedForMaintenance(Operation operation) {
        if (!(operation.request() instanceof Request.RunMaintenance abandoned
                && operation.response().detail().contains("SocketTimeoutException"))) {
            return false;
        }
        PoolLineage pools = new PoolLineage(history);
        int poolId = pools.findPoolId(abandoned.repository(), operation.startNanos());
        return history.stream()
                .anyMatch(other -> other.request() instanceof Request.RunMaintenance maintenance
                        && other.endNanos() > operation.startNanos()
                        && (other.startNanos() < operation.startNanos()
                                || (other.response().hasSucceeded() && other.endNanos() < operation.endNanos()))
                        && pools.findPoolId(maintenance.repository(), other.startNanos()) == poolId);
    }

    private boolean hasCause(Operation preempted) {
        String detail = preempted.response().detail();
        Matcher removal = REMOVED_REPOSITORY.matcher(detail);
        if (removal.find()) {
            return overlaps(preempted, other -> removesRepository(other, removal.group(1)));
        }
        if (detail.contains("outlasted the grace period")) {
            return mayHaveOutlastedGracePeriod(preempted);
        }
        String name = switch (preempted.request()) {
            case Request.CopyRepository copy -> copy.source();
            case Request.OnRepository request -> request.repository();
            default -> "";
        };
        if (DELETED_POOL.matcher(detail).find()) {
            return overlaps(preempted, other -> removesRepository(other, name));
        }
        boolean isStaticPackGone = detail.contains("error: 404");
        if (isStaticPackGone || detail.contains("not our ref")) {
            return overlaps(preempted, other -> removesRepository(other, name) || dropsHistory(other, name))
                    || (isStaticPackGone && mayHaveOutlastedGracePeriod(preempted));
        }
        // What remains describes the source of a write or comparison, which a request's record does not name.
        return preempted.request() instanceof Request.UpdateRefs || detail.contains("source repository");
    }

    private boolean mayHaveOutlastedGracePeriod(Operation operation) {
        return operation.endNanos() - operation.startNanos() >= MIN_GRACE_PERIOD.toNanos()
                || overlaps(
                        operation,
                        other -> other instanceof Request.InjectFault fault
                                && fault.fault().equals("WRONG_CLOCKS"));
    }

    private boolean overlaps(Operation operation, Predicate<Request> isCause) {
        return history.stream()
                .anyMatch(other -> other.index() != operation.index()
                        && other.startNanos() < operation.endNanos()
                        && other.computeEffectDeadline() > operation.startNanos()
                        && other.response().outcome().mayHaveEffect()
                        && isCause.test(other.request()));
    }

    /** Returns whether {@code request} takes the repository from {@code name} or from its pool. */
    private static boolean removesRepository(Request request, String name) {
        return switch (request) {
            case Request.DeleteRepository delete -> delete.repository().equals(name);
            case Request.CopyRepository copy ->
                copy.removesSource() && copy.source().equals(name);
            case Request.RunMaintenance maintenance ->
                maintenance.repository().equals(name) && maintenance.tasks().contains("detach");
            default -> false;
        };
    }

    private boolean dropsHistory(Request request, String name) {
        return request instanceof Request.UpdateRefs update
                && update.repository().equals(name)
                && update.changes().stream()
                        .anyMatch(change -> change.newId().equals(RefChange.ZERO_ID) || !graph.isFastForward(change));
    }
}
