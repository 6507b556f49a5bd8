package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.Event;
import dev.packtable.store.EventPage;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefLogEntry;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.table.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Follows the event feed, and compares it with the changes that the model has observed. */
final class EventConsumer {
    private record Change(Event.Type type, RepositoryName name, String subject, List<RefCommand> commands) {
        Change(Event.Type type, ModelRepository repository) {
            this(type, repository.getName(), "", List.of());
        }

        @Override
        public String toString() {
            return (subject.isEmpty() ? type.name() : subject) + " of " + name;
        }
    }

    private record ExpectedChange(Change change, BooleanSupplier isRequired) {
        @Override
        public String toString() {
            return change + (isRequired.getAsBoolean() ? "" : " (optional)");
        }
    }

    private final boolean hasAtomicMarks;
    private final Map<String, List<ExpectedChange>> expectedByRepositoryId = new TreeMap<>();
    private final Map<String, List<Change>> actualByRepositoryId = new TreeMap<>();
    private String cursor = "";

    EventConsumer(int initialClusterVersion) {
        hasAtomicMarks = ClusterVersion.V3.isEnabledAt(initialClusterVersion);
    }

    void recordTransition(Transition transition, Operation operation) {
        ModelRepository before = transition.before();
        ModelRepository after = transition.after();
        List<ExpectedChange> expected = expectedByRepositoryId.computeIfAbsent(
                (transition.isDeletion() ? before : after).id(), _ -> new ArrayList<>());
        BooleanSupplier isRequired = () -> hasAtomicMarks || operation.getStatus() == Operation.Status.SUCCEEDED;
        if (transition.isCreation()) {
            expected.add(new ExpectedChange(new Change(Event.Type.CREATE, after), isRequired));
        } else if (transition.isDeletion()) {
            expected.add(new ExpectedChange(new Change(Event.Type.DELETE, before), isRequired));
        } else if (after.refLog().size() > before.refLog().size()) {
            RefLogEntry entry = after.refLog().getLast();
            expected.add(new ExpectedChange(
                    new Change(Event.Type.REF_UPDATE, after.getName(), entry.subject(), entry.commands()), isRequired));
            if (hasNewSettings(transition)) {
                expectChosenDefaultBranch(expected, new Change(Event.Type.UPDATE, after));
            }
        } else if (hasNewSettings(transition)) {
            expected.add(new ExpectedChange(new Change(Event.Type.UPDATE, after), isRequired));
        }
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
                            .add(new Change(event.type(), event.name(), event.subject(), event.commands())));
        }
        return !page.events().isEmpty();
    }

    /** The feed must have each applied change once and in order. Cluster version 2 may omit an unacknowledged one. */
    void checkEvents() {
        checkInvariant(
                expectedByRepositoryId.keySet().containsAll(actualByRepositoryId.keySet()),
                "the feed has events of a repository that never existed");
        expectedByRepositoryId.forEach((id, expected) -> {
            List<Change> actual = actualByRepositoryId.getOrDefault(id, List.of());
            checkInvariant(isMatch(expected, actual), "the events of %s are %s, expected %s", id, actual, expected);
        });
    }

    /** Cluster version 2 reports this side effect of a push before the unpublished pushes, or with the event before those. */
    private void expectChosenDefaultBranch(List<ExpectedChange> expected, Change update) {
        ExpectedChange change = new ExpectedChange(update, () -> hasAtomicMarks);
        for (int index = expected.size() - 1;
                !hasAtomicMarks && expected.get(index).change().type() == Event.Type.REF_UPDATE;
                index--) {
            expected.add(index, change);
        }
        expected.add(change);
    }

    private static boolean isMatch(List<ExpectedChange> expected, List<Change> actual) {
        if (expected.isEmpty()) {
            return actual.isEmpty();
        }
        ExpectedChange first = expected.getFirst();
        List<ExpectedChange> rest = expected.subList(1, expected.size());
        return (!actual.isEmpty()
                        && actual.getFirst().equals(first.change())
                        && isMatch(rest, actual.subList(1, actual.size())))
                || (!first.isRequired().getAsBoolean() && isMatch(rest, actual));
    }

    private static boolean hasNewSettings(Transition transition) {
        return !resolveDefaultBranch(transition.before().settings())
                .equals(resolveDefaultBranch(transition.after().settings()));
    }

    /** Choosing the branch that was already the implicit default changes nothing that a client sees. */
    private static RepositorySettings resolveDefaultBranch(RepositorySettings settings) {
        return SettingsChange.ofDefaultBranch(settings.defaultBranch()).apply(settings);
    }
}
