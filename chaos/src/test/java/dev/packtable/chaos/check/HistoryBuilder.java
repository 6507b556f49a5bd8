package dev.packtable.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Builds a history in which the repository {@link #NAME} exists from time 3, with {@link #MAIN} at the commit "a". */
final class HistoryBuilder {
    static final String NAME = "owner/name";
    static final String MAIN = "refs/heads/main";

    final List<Operation> operations = new ArrayList<>();

    HistoryBuilder() {
        addOperation(0, 1, new Request.CreateRepository(NAME), Outcome.OK);
        addPush(2, 3, RefChange.ZERO_ID, "a", Outcome.OK);
    }

    /** Adds a fast-forward of {@link #MAIN} by one commit. */
    HistoryBuilder addPush(long start, long end, String oldId, String newId, Outcome outcome) {
        return addUpdate(start, end, new RefChange(MAIN, oldId, newId), oldId, outcome);
    }

    HistoryBuilder addUpdate(long start, long end, RefChange change, String parentId, Outcome outcome) {
        List<String> parentIds = parentId.equals(RefChange.ZERO_ID) ? List.of() : List.of(parentId);
        return addUpdate(start, end, change, parentIds, outcome);
    }

    HistoryBuilder addUpdate(long start, long end, RefChange change, List<String> parentIds, Outcome outcome) {
        return addOperation(
                start,
                end,
                new Request.UpdateRefs(
                        NAME, List.of(change), Map.of(change.newId(), parentIds), Set.copyOf(parentIds), false),
                outcome);
    }

    HistoryBuilder addListing(long start, long end, String mainId) {
        return addListing(start, end, NAME, Map.of(MAIN, mainId));
    }

    HistoryBuilder addListing(long start, long end, String repository, Map<String, String> refs) {
        return addOperation(start, end, new Request.ListRefs(repository), Response.ofRefs(refs));
    }

    HistoryBuilder addRepositoryListing(long start, long end, String prefix, String... names) {
        return addOperation(
                start, end, new Request.ListRepositories(prefix), Response.ofRepositoryNames(List.of(names)));
    }

    HistoryBuilder addFetch(long start, long end, String repository, String commitId, Outcome outcome) {
        return addOperation(start, end, new Request.ReadObjects(repository, Set.of(commitId), true), outcome);
    }

    HistoryBuilder addOperation(long start, long end, Request request, Outcome outcome) {
        return addOperation(start, end, request, Response.of(outcome, ""));
    }

    HistoryBuilder addOperation(long start, long end, Request request, Response response) {
        operations.add(new Operation(operations.size(), start, end, "test", request, response));
        return this;
    }

    /** Asserts that exactly the {@code expected} invariants are violated. */
    void assertViolations(Invariant... expected) {
        assertThat(HistoryChecker.findViolations(operations).stream()
                        .map(Violation::invariant)
                        .distinct())
                .containsExactlyInAnyOrder(expected);
    }
}
