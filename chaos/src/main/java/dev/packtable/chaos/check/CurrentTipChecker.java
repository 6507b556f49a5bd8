package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** Compares the calls with {@code on_current_tip} with the commits of their branch. The message identifies a commit's call. */
final class CurrentTipChecker {
    private CurrentTipChecker() {}

    static List<Violation> findViolations(List<Operation> history) {
        return history.stream()
                .filter(operation -> operation.request() instanceof Request.ReadCurrentTipCommits
                        && operation.response().hasSucceeded())
                .flatMap(read -> checkCommits(history, read).stream())
                .toList();
    }

    private static List<Violation> checkCommits(List<Operation> history, Operation read) {
        Map<String, List<RefChange>> commitsByMessage = read.response().logEntries().getFirst().stream()
                .collect(Collectors.groupingBy(RefChange::name, HashMap::new, Collectors.toList()));
        List<Violation> violations = new ArrayList<>();
        for (Operation call : history) {
            if (call.request() instanceof Request.CommitOnCurrentTip(String message)) {
                List<RefChange> commits = Objects.requireNonNullElse(commitsByMessage.remove(message), List.of());
                findError(call, commits, read)
                        .ifPresent(reason -> violations.add(new Violation(Invariant.COMMITS_APPLY_ONCE, reason, call)));
            }
        }
        if (!commitsByMessage.isEmpty()) {
            violations.add(
                    new Violation(Invariant.COMMITS_APPLY_ONCE, "no call explains " + commitsByMessage.values(), read));
        }
        return violations;
    }

    private static Optional<String> findError(Operation call, List<RefChange> commits, Operation read) {
        if (commits.size() > 1) {
            return Optional.of("the call was applied more than once: " + commits);
        }
        if (commits.isEmpty()) {
            return call.response().hasSucceeded() && call.endNanos() < read.startNanos()
                    ? Optional.of("the branch lacks the commit of an acknowledged call")
                    : Optional.empty();
        }
        if (!call.response().outcome().mayHaveEffect()) {
            return Optional.of("a refused call was applied: " + commits);
        }
        if (call.response().hasSucceeded() && !call.response().logEntries().equals(List.of(commits))) {
            return Optional.of("the answer " + call.response().logEntries() + " differs from the commit " + commits);
        }
        return Optional.empty();
    }
}
