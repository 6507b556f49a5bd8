package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the violations of every {@link Invariant} in one history. */
public final class HistoryChecker {
    private static final Set<Outcome> ANSWERS_THAT_NEED_QUORUM =
            EnumSet.of(Outcome.OK, Outcome.NOT_FOUND, Outcome.NO_REFS, Outcome.CONFLICT, Outcome.UNREACHABLE);

    private final List<Operation> history;
    private final CommitGraph graph;
    private final RefWrites writes;
    private final Renames renames;
    private final List<Violation> violations = new ArrayList<>();

    private HistoryChecker(List<Operation> history) {
        this.history = history;
        graph = new CommitGraph(history);
        writes = new RefWrites(history);
        renames = new Renames(history);
    }

    /** Returns the violations, earliest first.  */
    public static List<Violation> findViolations(List<Operation> recordedHistory) {
        List<Operation> history = ApiCommits.convertToUpdates(recordedHistory);
        HistoryChecker checker = new HistoryChecker(history);
        for (Operation operation : history) {
            checker.checkOutcome(operation);
            checker.checkResponse(operation);
        }
        for (List<Step> steps : SequentialModel.listSteps(history, checker.graph)) {
            checker.violations.addAll(new LinearizationSearch(steps).findViolations());
        }
        checker.violations.addAll(new RefusalChecker(history, checker.graph).findViolations());
        checker.violations.addAll(FeedChecker.findViolations(history));
        checker.violations.addAll(CurrentTipChecker.findViolations(history));
        for (RestoredSnapshot snapshot : RestoredSnapshot.listSnapshots(history)) {
            checker.violations.addAll(snapshot.findOmittedRepositories(history));
        }
        checker.violations.sort(
                Comparator.comparingLong(violation -> violation.operation().endNanos()));
        return checker.violations;
    }

    /** Reports the outcomes that are wrong whatever else happened. */
    private void checkOutcome(Operation operation) {
        switch (operation.response().outcome()) {
            case MISSING_OBJECTS ->
                addViolation(Invariant.REACHABLE_HISTORY_READABLE, "objects are missing", operation);
            case CORRUPT_OBJECTS -> addViolation(Invariant.OBJECTS_MATCH_IDS, "the response is corrupt", operation);
            case EXCESS_OBJECTS -> addViolation(Invariant.FORKS_ISOLATED, "the pack has excess objects", operation);
            case INTERNAL_ERROR -> addViolation(Invariant.NO_INTERNAL_ERROR, "the server failed", operation);
            case UNEXPECTED_ERROR ->
                addViolation(
                        operation.request() instanceof Request.Assertion assertion
                                ? assertion.invariant()
                                : operation.request() instanceof Request.RestoreRepository
                                        ? Invariant.DELETIONS_RESTORABLE
                                        : Invariant.FAILURES_ARE_REFUSALS,
                        "the operation failed unexpectedly",
                        operation);
            default -> {}
        }
    }

    private void checkResponse(Operation operation) {
        Outcome outcome = operation.response().outcome();
        switch (operation.request()) {
            case Request.ListRefs(String repository)
            when outcome == Outcome.OK || outcome == Outcome.NOT_FOUND ->
                violations.addAll(writes.checkListing(repository, operation));
            case Request.UpdateRefs update -> checkFastForward(operation, update);
            case Request.ReadRefLog(String repository) when outcome == Outcome.OK -> checkRefLog(repository, operation);
            case Request.ListRepositories(String prefix) -> checkListingOrder(operation, prefix);
            case Request.LoseQuorum _ -> checkQuorumLoss(operation);
            default -> {}
        }
    }

    private void checkFastForward(Operation operation, Request.UpdateRefs update) {
        boolean isFastForward = update.changes().stream().allMatch(graph::isFastForward);
        if (operation.response().hasSucceeded() && !isFastForward && !update.mayForce()) {
            addViolation(Invariant.REFS_LINEARIZABLE, "a ref moved backward without allow_force_push", operation);
        } else if (operation.response().outcome() == Outcome.NON_FAST_FORWARD && isFastForward) {
            addViolation(Invariant.REFS_LINEARIZABLE, "a fast-forward was rejected as non-fast-forward", operation);
        }
    }

    private void checkListingOrder(Operation listing, String prefix) {
        List<String> names = listing.response().repositoryNames();
        if (!names.equals(names.stream()
                .filter(name -> name.startsWith(prefix))
                .sorted()
                .distinct()
                .toList())) {
            addViolation(
                    Invariant.LISTINGS_COMPLETE,
                    "a name is repeated, misordered or lacks the prefix: " + names,
                    listing);
        }
    }

    private void checkQuorumLoss(Operation outage) {
        streamRequestsWithin(outage)
                .filter(operation ->
                        ANSWERS_THAT_NEED_QUORUM.contains(operation.response().outcome()))
                .forEach(operation -> addViolation(
                        Invariant.FAILURES_ARE_REFUSALS, "the request was answered without a quorum", operation));
    }

    private Stream<Operation> streamRequestsWithin(Operation interval) {
        return history.stream()
                .filter(operation -> operation.isClientRequest()
                        && operation.startNanos() > interval.startNanos()
                        && operation.endNanos() < interval.endNanos());
    }

    /** The log must have each acknowledged update, no rejected one, and none twice, in the order of their effects. */
    private void checkRefLog(String repository, Operation read) {
        List<List<RefChange>> entries = read.response().logEntries();
        Map<List<RefChange>, Integer> unexplainedCounts = new HashMap<>();
        entries.forEach(entry -> unexplainedCounts.merge(entry, 1, Integer::sum));
        Map<List<RefChange>, Integer> unmatchedCounts = new HashMap<>(unexplainedCounts);
        for (Operation operation : history) {
            // The log of a renamed repository also has the updates that were made under its earlier names.
            if (operation.request() instanceof Request.UpdateRefs update
                    && renames.getOriginalName(update.repository()).equals(renames.getOriginalName(repository))
                    && operation.response().outcome().mayHaveEffect()) {
                unexplainedCounts.computeIfPresent(update.changes(), (_, count) -> count == 1 ? null : count - 1);
                if (update.repository().equals(repository)
                        && operation.computeEffectDeadline() < read.startNanos()
                        && !writes.mayBeRemovedBetween(repository, operation, read)
                        && unmatchedCounts.merge(update.changes(), -1, Integer::sum) < 0) {
                    addViolation(Invariant.REF_LOG_COMPLETE, "the log lacks operation " + operation.index(), read);
                }
            }
        }
        if (!unexplainedCounts.isEmpty()) {
            addViolation(Invariant.REF_LOG_COMPLETE, "no update explains " + unexplainedCounts.keySet(), read);
        }
        Map<String, String> lastIds = new HashMap<>();
        for (RefChange change : entries.stream().flatMap(List::stream).toList()) {
            String lastId = lastIds.put(change.name(), change.newId());
            if (lastId != null && !lastId.equals(change.oldId())) {
                addViolation(Invariant.REF_LOG_COMPLETE, change + " follows an update to " + lastId, read);
            }
        }
    }

    private void addViolation(Invariant invariant, String reason, Operation operation) {
        violations.add(new Violation(invariant, reason, operation));
    }
}
