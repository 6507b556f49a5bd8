package dev.packtable.store.simulation;

import dev.packtable.store.StaleSnapshotException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** Decides whether the cause that an {@link UnavailableException} names has occurred. A front end reports one as a 503. */
record RefusalChecker(Scheduler scheduler, FaultInjector faults, Duration gracePeriod, StepChecker steps) {
    static final String EXHAUSTION_MESSAGE = "the pool has used its object numbers";

    private static final Duration CALLBACK_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration MAX_BACKLOG_AGE = Duration.ofSeconds(1);

    boolean isJustified(Operation operation, Throwable refusal) {
        String message = String.valueOf(refusal.getMessage());
        if (message.startsWith("injected ")) {
            return true;
        }
        if (message.equals("the request was cancelled")) {
            return operation.isCancelled();
        }
        if (refusal instanceof StaleSnapshotException && operation instanceof MaintenanceOperation) {
            return false;
        }
        if (message.contains("outlasted the grace period")) {
            return hasOutlastedGracePeriod(operation);
        }
        if (message.matches(".* was renamed(, detached)? or deleted during the request")) {
            return hasChanged(operation, ModelRepository::id);
        }
        if (message.matches("pool \\S+ was deleted")) {
            return hasChanged(operation, state -> List.of(state.id(), state.pool()))
                    && (operation instanceof BackupOperation || hasOutlastedGracePeriod(operation));
        }
        if (message.equals("GC removed objects of the pool during the request")) {
            return hasGcRemovedAny(operation, ModelRepository::computeReachable);
        }
        if (message.equals("GC removed objects of the pool during the push")) {
            return operation instanceof PushOperation push
                    && (push.mayHaveExpiredQuarantine() || hasOutlastedGracePeriod(push))
                    && hasGcRemovedAny(push, _ -> push.computeQuarantineDependencies());
        }
        if (message.equals("the front end of the push does not answer")) {
            return scheduler.getTimeNanos() - operation.getStartNanos() >= CALLBACK_TIMEOUT.toNanos()
                    && faults.hasDelayedSince(operation.getStartNanos());
        }
        if (message.startsWith(EXHAUSTION_MESSAGE)) {
            return steps.hasFewNumbers();
        }
        if (message.startsWith("the pool is overloaded")) {
            // Without an injected delay, no batch waits for a whole second.
            return faults.hasDelayedSince(operation.getStartNanos() - MAX_BACKLOG_AGE.toNanos());
        }
        if (message.startsWith("the detach lost its lease")) {
            return hasLostCopy(operation);
        }
        if (message.matches(".* conflicted with other writes .*")) {
            return operation.listStates(operation.name).stream()
                    .anyMatch(state -> steps.hasCompetingWrite(operation, state.pool()));
        }
        return refusal.getCause() != null && isJustified(operation, refusal.getCause());
    }

    /** Returns whether GC has removed, during {@code operation}, an object that it needs in some state of its repositories. */
    private boolean hasGcRemovedAny(Operation operation, Function<ModelRepository, ObjectSet> neededObjects) {
        return operation.listRequiredNames().stream()
                .flatMap(name -> operation.listStates(name).stream())
                .anyMatch(state -> !steps.getPoolChecker(state.pool())
                        .computeRemovedSince(operation.getStartNanos())
                        .intersect(neededObjects.apply(state))
                        .isEmpty());
    }

    boolean hasOutlastedGracePeriod(Operation operation) {
        return scheduler.getTimeNanos() - operation.getStartNanos() >= gracePeriod.toNanos();
    }

    /** A detach pushes to a copy of the same name in a new pool, which the sweep deletes once its lease has expired. */
    private boolean hasLostCopy(Operation operation) {
        return operation instanceof MaintenanceOperation maintenance
                && maintenance.isDetach()
                && steps.isFenced(operation);
    }

    /** Returns whether a repository that {@code operation} needs has been absent, or has had two values of {@code property}. */
    private static boolean hasChanged(Operation operation, Function<ModelRepository, Object> property) {
        return operation.listRequiredNames().stream()
                .anyMatch(name -> operation.wasAbsent(name)
                        || operation.listStates(name).stream()
                                        .map(property)
                                        .distinct()
                                        .count()
                                > 1);
    }
}
