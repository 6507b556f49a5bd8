package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Request;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The specification of a repository on a single, reliable server. It translates operations to {@link Step}s. */
final class SequentialModel {
    private final CommitGraph graph;
    private final Map<String, Operation> firstListings = new HashMap<>();
    private final SortedMap<String, List<Step>> stepsByRepository = new TreeMap<>();

    private SequentialModel(CommitGraph graph) {
        this.graph = graph;
    }

    /** Returns the steps of each repository name. Linearizability is local, so each list can be checked alone. */
    static Collection<List<Step>> listSteps(List<Operation> history, CommitGraph graph) {
        SequentialModel model = new SequentialModel(graph);
        for (Operation operation : history) {
            if (operation.request() instanceof Request.ListRefs(String name)
                    && operation.response().hasSucceeded()) {
                model.firstListings.putIfAbsent(name, operation);
            }
        }
        for (Operation operation : history) {
            if (operation.request() instanceof Request.OnRepository request) {
                model.addSteps(operation, request);
            }
        }
        for (Operation operation : history) {
            if (operation.request() instanceof Request.ListRepositories(String prefix)
                    && operation.response().hasSucceeded()) {
                model.addRepositoryListing(operation, prefix);
            }
        }
        RestoredSnapshot.listSnapshots(history).forEach(model::addSnapshot);
        return model.stepsByRepository.values();
    }

    /** A snapshot must have each name as it was at some instant of the backup. */
    private void addSnapshot(RestoredSnapshot snapshot) {
        Set<String> names = new HashSet<>(stepsByRepository.keySet());
        names.addAll(snapshot.statesByName().keySet());
        for (String name : names) {
            addRead(name, snapshot.backup(), Invariant.BACKUPS_COMPLETE, snapshot.getState(name)::equals);
        }
    }

    /** A listing is not a snapshot, but it must be right about each name at some instant of the request. */
    private void addRepositoryListing(Operation operation, String prefix) {
        Set<String> listedNames = Set.copyOf(operation.response().repositoryNames());
        Set<String> names = new HashSet<>(listedNames);
        stepsByRepository.tailMap(prefix).keySet().stream()
                .takeWhile(name -> name.startsWith(prefix))
                .forEach(names::add);
        for (String name : names) {
            boolean isListed = listedNames.contains(name);
            addRead(name, operation, Invariant.LISTINGS_COMPLETE, state -> state.exists() == isListed);
        }
    }

    private void addSteps(Operation operation, Request.OnRepository request) {
        String name = request.repository();
        Outcome outcome = operation.response().outcome();
        if (outcome == Outcome.NOT_FOUND) {
            String absentName = request instanceof Request.CopyRepository copy ? copy.source() : name;
            addRead(absentName, operation, Invariant.REFS_LINEARIZABLE, state -> !state.exists());
        } else if (outcome == Outcome.NO_REFS) {
            addRead(name, operation, Invariant.REFS_LINEARIZABLE, new RepositoryState(true, Map.of())::equals);
        } else if (outcome == Outcome.CONFLICT) {
            addRead(
                    name,
                    operation,
                    Invariant.REFS_LINEARIZABLE,
                    state -> state.exists()
                            && !(request instanceof Request.UpdateRefs update && state.canApply(update.changes())));
        } else if (outcome == Outcome.UNREACHABLE) {
            addRead(
                    name,
                    operation,
                    Invariant.REACHABLE_HISTORY_READABLE,
                    state -> !graph.reachesAll(state.refs().values(), getRequiredIds(request)));
        } else if (outcome == Outcome.OK && request instanceof Request.ListRefs) {
            RepositoryState listed =
                    new RepositoryState(true, operation.response().refs());
            addRead(name, operation, Invariant.REFS_LINEARIZABLE, listed::equals);
        } else if (outcome == Outcome.OK && !getRequiredIds(request).isEmpty()) {
            addRead(
                    name,
                    operation,
                    Invariant.FORKS_ISOLATED,
                    state -> graph.reachesAll(state.refs().values(), getRequiredIds(request)));
        }
        if (outcome.mayHaveEffect()) {
            addEffect(operation, request);
        }
    }

    /** Returns the commits that the repository must reach for {@code request} to succeed. */
    private static Set<String> getRequiredIds(Request request) {
        return switch (request) {
            case Request.ReadObjects read -> read.commitIds();
            case Request.UpdateRefs update -> update.baseIds();
            default -> Set.of();
        };
    }

    private void addEffect(Operation operation, Request request) {
        long deadline = operation.computeEffectDeadline();
        switch (request) {
            case Request.CreateRepository(String name) -> addCreation(name, operation, deadline, Map.of());
            case Request.RestoreRepository(String name, Map<String, String> refs) ->
                addCreation(name, operation, deadline, refs);
            case Request.DeleteRepository(String name) ->
                addWrite(name, operation, deadline, RepositoryState::exists, _ -> RepositoryState.ABSENT);
            case Request.UpdateRefs update ->
                addWrite(
                        update.repository(),
                        operation,
                        deadline,
                        state -> state.canApply(update.changes()),
                        state -> state.applyChanges(update.changes()));
            case Request.CopyRepository copy -> addCopy(operation, copy);
            default -> {}
        }
    }

    /** The workload copies only to new names, and lists a copy before it writes to it. That listing is the result. */
    private void addCopy(Operation operation, Request.CopyRepository copy) {
        Operation listing = firstListings.get(copy.repository());
        Map<String, String> refs =
                listing == null ? Map.of() : listing.response().refs();
        long deadline =
                Math.min(operation.computeEffectDeadline(), listing == null ? Long.MAX_VALUE : listing.endNanos());
        addCreation(copy.repository(), operation, deadline, refs);
        if (copy.removesSource() && (listing != null || operation.response().hasSucceeded())) {
            addWrite(
                    copy.source(),
                    operation,
                    deadline,
                    state -> state.exists() && (listing == null || state.refs().equals(refs)),
                    _ -> RepositoryState.ABSENT);
        } else if (listing != null) {
            addStep(
                    copy.source(),
                    new Step(
                            operation,
                            deadline,
                            Invariant.REFS_LINEARIZABLE,
                            state -> state.exists()
                                    && state.selectInheritedRefs().equals(refs),
                            null));
        }
    }

    private void addCreation(String name, Operation operation, long deadline, Map<String, String> refs) {
        addWrite(name, operation, deadline, state -> !state.exists(), _ -> new RepositoryState(true, refs));
    }

    private void addWrite(
            String name,
            Operation operation,
            long deadline,
            Predicate<RepositoryState> precondition,
            UnaryOperator<RepositoryState> effect) {
        addStep(name, new Step(operation, deadline, Invariant.REFS_LINEARIZABLE, precondition, effect));
    }

    private void addRead(String name, Operation operation, Invariant invariant, Predicate<RepositoryState> condition) {
        addStep(name, new Step(operation, operation.endNanos(), invariant, condition, null));
    }

    private void addStep(String name, Step step) {
        stepsByRepository.computeIfAbsent(name, _ -> new ArrayList<>()).add(step);
    }
}
