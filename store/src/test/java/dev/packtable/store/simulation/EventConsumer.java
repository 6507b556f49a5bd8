package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.Event;
import dev.packtable.store.EventPage;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefLogEntry;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Follows the event feed, and compares it with the changes that the model has observed. */
final class EventConsumer {
    private record Change(Event.Type type, String subject, List<RefCommand> commands) {}

    private record ExpectedChange(Change change, Operation operation) {}

    private final Map<String, List<ExpectedChange>> expectedByRepositoryId = new TreeMap<>();
    private final Map<String, List<Change>> actualByRepositoryId = new TreeMap<>();
    private String cursor = "";

    void recordTransition(Transition transition, Operation operation) {
        ModelRepository repository = transition.isDeletion() ? transition.before() : transition.after();
        describeChange(transition)
                .ifPresent(change -> expectedByRepositoryId
                        .computeIfAbsent(repository.id(), _ -> new ArrayList<>())
                        .add(new ExpectedChange(change, operation)));
    }

    /** Returns whether the feed may have more events. Of two concurrent calls, the later one discards its page. */
    boolean readPage(RepositoryStore store, int limit) {
        String startCursor = cursor;
        EventPage page = store.readEvents(startCursor, limit);
        if (cursor.equals(startCursor)) {
            cursor = page.nextCursor();
            page.events()
                    .forEach(event -> actualByRepositoryId
                            .computeIfAbsent(event.repositoryId(), _ -> new ArrayList<>())
                            .add(new Change(event.type(), event.subject(), event.commands())));
        }
        return !page.events().isEmpty();
    }

    /** The feed must have each acknowledged change once and in order, and may have the other applied ones. */
    void checkEvents() {
        checkInvariant(
                expectedByRepositoryId.keySet().containsAll(actualByRepositoryId.keySet()),
                "the feed has events of a repository that never existed");
        expectedByRepositoryId.forEach((id, expected) -> {
            List<Change> actual = actualByRepositoryId.getOrDefault(id, List.of());
            List<Change> applied = expected.stream().map(ExpectedChange::change).toList();
            List<Change> acknowledged = expected.stream()
                    .filter(change -> change.operation().getStatus() == Operation.Status.SUCCEEDED)
                    .map(ExpectedChange::change)
                    .toList();
            checkInvariant(
                    isSubsequence(acknowledged, actual)
                            && isSubsequence(actual, applied)
                            && countUpdates(actual) >= countUpdates(acknowledged),
                    "the events of %s are %s, expected %s of %s",
                    id,
                    formatChanges(actual),
                    formatChanges(acknowledged),
                    formatChanges(applied));
        });
    }

    /** Ignores updates of settings, since the feed can reorder one with a concurrent push. */
    private static boolean isSubsequence(List<Change> part, List<Change> whole) {
        List<Change> remaining = whole;
        for (Change change : part) {
            if (change.type() != Event.Type.UPDATE) {
                int index = remaining.indexOf(change);
                if (index < 0) {
                    return false;
                }
                remaining = remaining.subList(index + 1, remaining.size());
            }
        }
        return true;
    }

    private static long countUpdates(List<Change> changes) {
        return changes.stream()
                .filter(change -> change.type() == Event.Type.UPDATE)
                .count();
    }

    private static List<String> formatChanges(List<Change> changes) {
        return changes.stream()
                .map(change -> change.subject().isEmpty() ? change.type().name() : change.subject())
                .toList();
    }

    private static Optional<Change> describeChange(Transition transition) {
        if (transition.isCreation() || transition.isDeletion()) {
            return Optional.of(
                    new Change(transition.isCreation() ? Event.Type.CREATE : Event.Type.DELETE, "", List.of()));
        }
        if (transition.after().refLog().size() > transition.before().refLog().size()) {
            RefLogEntry entry = transition.after().refLog().getLast();
            return Optional.of(new Change(Event.Type.REF_UPDATE, entry.subject(), entry.commands()));
        }
        return Optional.of(new Change(Event.Type.UPDATE, "", List.of()))
                .filter(_ -> !resolveDefaultBranch(transition.before().settings())
                        .equals(resolveDefaultBranch(transition.after().settings())));
    }

    /** Choosing the branch that was already the implicit default changes nothing that a client sees. */
    private static RepositorySettings resolveDefaultBranch(RepositorySettings settings) {
        return SettingsChange.ofDefaultBranch(settings.defaultBranch()).apply(settings);
    }
}
