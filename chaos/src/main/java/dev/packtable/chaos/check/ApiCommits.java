package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Translates commits and merges through REST to the ref updates that they are published as. */
final class ApiCommits {
    private ApiCommits() {}

    /** Returns {@code history} with a {@link Request.UpdateRefs} instead of each {@link Request.CreateCommit}. */
    static List<Operation> convertToUpdates(List<Operation> history) {
        return history.stream()
                .map(operation -> operation.request() instanceof Request.CreateCommit commit
                        ? convertToUpdate(operation, commit, findCommitId(history, operation, commit))
                        : operation)
                .toList();
    }

    private static Operation convertToUpdate(Operation operation, Request.CreateCommit commit, String commitId) {
        Request update = new Request.UpdateRefs(
                commit.repository(),
                List.of(new RefChange(commit.refName(), commit.parentIds().getFirst(), commitId)),
                Map.of(commitId, commit.parentIds()),
                Set.of(),
                false);
        return new Operation(
                operation.index(),
                operation.startNanos(),
                operation.endNanos(),
                operation.channel(),
                update,
                operation.response());
    }

    /**
     * The ID depends on the server's clock, so it is lost with the response. The workload leaves at most one such request
     * per ref, which may therefore explain one observed value that nothing else does.
     */
    private static String findCommitId(List<Operation> history, Operation operation, Request.CreateCommit commit) {
        String answeredId = operation.response().refs().get(commit.refName());
        if (answeredId != null) {
            return answeredId;
        }
        Set<String> observedIds = new LinkedHashSet<>();
        Set<String> explainedIds = new HashSet<>(Set.of(RefChange.ZERO_ID));
        for (Operation other : history) {
            Map<String, String> refs = other.response().refs();
            switch (other.request()) {
                case Request.ListRefs(String name)
                when name.equals(commit.repository()) ->
                    observedIds.add(refs.getOrDefault(commit.refName(), RefChange.ZERO_ID));
                case Request.ReadRefLog(String name)
                when name.equals(commit.repository()) ->
                    other.response()
                            .logEntries()
                            .forEach(entry -> observedIds.add(entry.getFirst().newId()));
                case Request.ReadEvents _ ->
                    other.response().events().stream()
                            .filter(event -> event.repository().equals(commit.repository()))
                            .flatMap(event -> event.updates().stream())
                            .forEach(change -> observedIds.add(change.newId()));
                case Request.UpdateRefs update -> update.changes().forEach(change -> explainedIds.add(change.newId()));
                case Request.CreateCommit _ -> explainedIds.addAll(refs.values());
                default -> {}
            }
        }
        observedIds.removeAll(explainedIds);
        return observedIds.stream().findFirst().orElse("the commit of operation " + operation.index());
    }
}
