package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.Event;
import dev.packtable.store.EventPage;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefLogEntry;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

    private final Map<String, List<Change>> expectedByRepositoryId = new TreeMap<>();
    private final Map<String, List<Change>> actualByRepositoryId = new TreeMap<>();
    private String cursor = "";

    void recordTransition(Transition transition, boolean isRestore) {
        ModelRepository before = transition.before();
        ModelRepository after = transition.after();
        List<Change> expected = expectedByRepositoryId.computeIfAbsent(
                (transition.isDeletion() ? before : after).id(), _ -> new ArrayList<>());
        if (transition.isCreation()) {
            expected.add(new Change(isRestore ? Event.Type.RESTORE : Event.Type.CREATE, after));
        } else if (transition.isDeletion()) {
            expected.add(new Change(Event.Type.DELETE, before));
        } else if (after.refLog().size() > before.refLog().size()) {
            RefLogEntry entry = after.refLog().getLast();
            expected.add(new Change(Event.Type.REF_UPDATE, after.getName(), entry.subject(), entry.commands()));
            if (hasNewSettings(transition)) {
                expected.add(new Change(Event.Type.UPDATE, after));
            }
        } else if (hasNewSettings(transition)) {
            expected.add(new Change(Event.Type.UPDATE, after));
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

    /** The feed must have each applied change once and in order.  */
    void checkEvents() {
        checkInvariant(
                expectedByRepositoryId.keySet().containsAll(actualByRepositoryId.keySet()),
                "the feed has events of a repository that never existed");
        expectedByRepositoryId.forEach((id, expected) -> {
            List<Change> actual = actualByRepositoryId.getOrDefault(id, List.of());
            checkInvariant(expected.equals(actual), "the events of %s are %s, expected %s", id, actual, expected);
        });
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
