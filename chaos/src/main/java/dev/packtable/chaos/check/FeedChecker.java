package dev.packtable.chaos.check;

import dev.packtable.chaos.record.FeedEvent;
import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that the event feed has each acknowledged change, no refused one, and the changes of a repository in order. */
final class FeedChecker {
    /** The feed reports a rename as an {@code update} whose name differs from that of the preceding event. */
    private static final String RENAME = "rename";

    /** The detail of a {@code create} that follows a {@code delete} of its ID. */
    private static final String RESTORE = "restore";

    /** What a request and its event have in common. {@code detail} tells the changes of one type apart. */
    private record Change(String originalName, String type, String detail) {}

    private record Delivery(FeedEvent event, Operation read) {}

    private final Renames renames;
    private final Map<Change, List<Operation>> requestsByChange = new LinkedHashMap<>();
    private final Map<Change, Integer> deliveryCounts = new HashMap<>();
    private final List<Violation> violations = new ArrayList<>();

    private FeedChecker(List<Operation> history) {
        renames = new Renames(history);
        for (Operation operation : history) {
            if (operation.response().outcome().mayHaveEffect()) {
                for (Change change : listRequestedChanges(operation.request())) {
                    requestsByChange
                            .computeIfAbsent(change, _ -> new ArrayList<>())
                            .add(operation);
                }
            }
        }
    }

    /** A resumed run reads the feed from its start again. Each such pass is checked alone. */
    static List<Violation> findViolations(List<Operation> history) {
        List<List<Operation>> passes = new ArrayList<>();
        for (Operation operation : history) {
            if (operation.response().hasSucceeded()) {
                if (passes.isEmpty() || operation.request().equals(new Request.ReadEvents(""))) {
                    passes.add(new ArrayList<>());
                }
                passes.getLast().add(operation);
            }
        }
        List<Violation> violations = new ArrayList<>();
        for (int index = 0; index < passes.size(); index++) {
            FeedChecker checker = new FeedChecker(history);
            groupByRepository(passes.get(index)).forEach(checker::checkRepository);
            if (index == passes.size() - 1) {
                history.reversed().stream()
                        .filter(operation -> operation.request() instanceof Request.DrainEvents
                                && operation.response().hasSucceeded())
                        .findFirst()
                        .ifPresent(checker::checkCompleteness);
            }
            violations.addAll(checker.violations);
        }
        return violations;
    }

    private static Collection<List<Delivery>> groupByRepository(List<Operation> operations) {
        return operations.stream()
                .flatMap(read -> read.response().events().stream().map(event -> new Delivery(event, read)))
                .collect(Collectors.groupingBy(delivery -> delivery.event().repositoryId()))
                .values();
    }

    private void checkRepository(List<Delivery> deliveries) {
        RepositoryFeed feed = new RepositoryFeed();
        Set<FeedEvent> seenEvents = new HashSet<>();
        for (Delivery delivery : deliveries) {
            FeedEvent event = delivery.event();
            Optional<String> error = feed.findError(event);
            // Delivery is at least once, so a repeated event that cannot be a new change is skipped.
            if (seenEvents.add(event) || error.isEmpty()) {
                error.ifPresent(reason -> addViolation(String.format("%s: %.400s", reason, event), delivery.read()));
                feed.applyEvent(event);
            }
        }
    }

    private void checkCompleteness(Operation drain) {
        requestsByChange.forEach((change, requests) -> requests.stream()
                .filter(request -> request.computeEffectDeadline() < drain.startNanos())
                .skip(deliveryCounts.getOrDefault(change, 0))
                .forEach(request -> addViolation("the feed lacks " + change, request)));
    }

    private List<Change> listRequestedChanges(Request request) {
        return switch (request) {
            case Request.CreateRepository(String name) -> List.of(createChange(name, "create", ""));
            case Request.CopyRepository(String name, var _, boolean isRename) ->
                List.of(isRename ? createChange(name, RENAME, name) : createChange(name, "create", ""));
            case Request.RestoreRepository(String name, var _) -> List.of(createChange(name, "create", RESTORE));
            case Request.UpdateSettings(String name, var _) -> List.of(createChange(name, "update", ""));
            case Request.DeleteRepository(String name) -> List.of(createChange(name, "delete", ""));
            case Request.UpdateRefs update -> listRefChanges(update.repository(), update.changes());
            default -> List.of();
        };
    }

    private List<Change> listRefChanges(String name, List<RefChange> updates) {
        return updates.stream()
                .map(update -> createChange(name, "ref_update", update.toString()))
                .toList();
    }

    private Change createChange(String name, String type, String detail) {
        return new Change(renames.getOriginalName(name), type, detail);
    }

    private void addViolation(String reason, Operation operation) {
        violations.add(new Violation(Invariant.EVENTS_COMPLETE, reason, operation));
    }

    /** The state that the events of one repository ID have built so far. */
    private final class RepositoryFeed {
        private final Map<String, String> refs = new HashMap<>();
        private @Nullable FeedEvent previous;

        /** The latest start among the requests of the events so far. No later event's request can have ended before it. */
        private long latestStartNanos;

        Optional<String> findError(FeedEvent event) {
            if (!isRestore(event) && (previous == null) != event.type().equals("create")) {
                return Optional.of("create must be the first event, or follow a deletion");
            }
            if (previous != null && previous.type().equals("delete") && !isRestore(event)) {
                return Optional.of("an event follows the deletion");
            }
            if (hasNewName(event) && !event.type().equals("update")) {
                return Optional.of("the name changed without an update event");
            }
            for (RefChange update : event.updates()) {
                if (!refs.getOrDefault(update.name(), update.oldId()).equals(update.oldId())) {
                    return Optional.of(update + " follows an update to " + refs.get(update.name()));
                }
            }
            for (Change change : listChanges(event)) {
                if (!requestsByChange.containsKey(change)) {
                    return Optional.of("no request explains " + change);
                }
                if (streamRequests(change).allMatch(request -> request.computeEffectDeadline() < latestStartNanos)) {
                    return Optional.of("the event follows that of a later request");
                }
            }
            return Optional.empty();
        }

        void applyEvent(FeedEvent event) {
            for (Change change : listChanges(event)) {
                deliveryCounts.merge(change, 1, Integer::sum);
                latestStartNanos = Math.max(
                        latestStartNanos,
                        streamRequests(change)
                                .mapToLong(Operation::startNanos)
                                .min()
                                .orElse(0));
            }
            event.updates().forEach(update -> refs.put(update.name(), update.newId()));
            previous = event;
        }

        private List<Change> listChanges(FeedEvent event) {
            String name = event.repository();
            if (event.type().equals("ref_update")) {
                return listRefChanges(name, event.updates());
            }
            if (isRestore(event)) {
                return List.of(createChange(name, "create", RESTORE));
            }
            return List.of(hasNewName(event) ? createChange(name, RENAME, name) : createChange(name, event.type(), ""));
        }

        private boolean isRestore(FeedEvent event) {
            return previous != null
                    && previous.type().equals("delete")
                    && event.type().equals("create");
        }

        private boolean hasNewName(FeedEvent event) {
            return previous != null && !previous.repository().equals(event.repository());
        }

        private Stream<Operation> streamRequests(Change change) {
            return requestsByChange.getOrDefault(change, List.of()).stream();
        }
    }
}
