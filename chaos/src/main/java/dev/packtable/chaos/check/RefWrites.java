package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The attempted writes of each ref. Its checks are implied by linearizability, but they tell which promise a bad read
 * breaks.
 */
final class RefWrites {
    private record Write(Operation operation, String newId) {}

    private record RefValue(String name, String id) {}

    private final Map<String, Map<String, List<Write>>> writesByRepositoryAndRef = new HashMap<>();
    private final Map<String, List<Write>> removalsByRepository = new HashMap<>();
    private final Set<RefValue> possibleValues = new HashSet<>();

    RefWrites(List<Operation> history) {
        history.stream()
                .filter(operation -> operation.response().outcome().mayHaveEffect())
                .forEach(this::addWrites);
    }

    /** Checks a listing that succeeded or found no repository. */
    List<Violation> checkListing(String repository, Operation listing) {
        List<Violation> violations = new ArrayList<>();
        Map<String, String> refs = listing.response().refs();
        refs.forEach((name, id) -> {
            if (!possibleValues.contains(new RefValue(name, id))) {
                violations.add(new Violation(
                        Invariant.FAILURES_ARE_REFUSALS,
                        name + " is " + id + ", but every update to that value was rejected",
                        listing));
            }
        });
        List<Write> removals = removalsByRepository.getOrDefault(repository, List.of());
        writesByRepositoryAndRef.getOrDefault(repository, Map.of()).forEach((name, writes) -> {
            String id = refs.getOrDefault(name, RefChange.ZERO_ID);
            findLostWrite(writes, removals, listing, id)
                    .ifPresent(lost -> violations.add(new Violation(
                            Invariant.NO_ACKNOWLEDGED_PUSH_LOST,
                            name + " is " + id + ", but operation "
                                    + lost.operation().index() + " had set it to " + lost.newId(),
                            listing)));
        });
        return violations;
    }

    /** Returns whether a delete or rename may have taken effect between {@code earlier} and {@code later}. */
    boolean mayBeRemovedBetween(String repository, Operation earlier, Operation later) {
        return removalsByRepository.getOrDefault(repository, List.of()).stream()
                .anyMatch(removal -> mayBeBetween(earlier, removal, later));
    }

    /** Returns the last write that was acknowledged before {@code listing}, if nothing as recent explains {@code id}. */
    private static Optional<Write> findLostWrite(
            List<Write> writes, List<Write> removals, Operation listing, String id) {
        return writes.reversed().stream()
                .filter(write -> write.operation().computeEffectDeadline() < listing.startNanos())
                .findFirst()
                .filter(last -> !last.newId().equals(id))
                .filter(last -> Stream.concat(writes.stream(), removals.stream())
                        .noneMatch(
                                write -> write.newId().equals(id) && mayBeBetween(last.operation(), write, listing)));
    }

    private static boolean mayBeBetween(Operation earlier, Write write, Operation later) {
        return write.operation().computeEffectDeadline() >= earlier.startNanos()
                && write.operation().startNanos() <= later.endNanos();
    }

    private void addWrites(Operation operation) {
        switch (operation.request()) {
            case Request.UpdateRefs update -> {
                for (RefChange change : update.changes()) {
                    possibleValues.add(new RefValue(change.name(), change.newId()));
                    writesByRepositoryAndRef
                            .computeIfAbsent(update.repository(), _ -> new TreeMap<>())
                            .computeIfAbsent(change.name(), _ -> new ArrayList<>())
                            .add(new Write(operation, change.newId()));
                }
            }
            case Request.DeleteRepository(String repository) -> addRemoval(repository, operation);
            case Request.CopyRepository copy when copy.removesSource() -> addRemoval(copy.source(), operation);
            default -> {}
        }
    }

    private void addRemoval(String repository, Operation operation) {
        removalsByRepository
                .computeIfAbsent(repository, _ -> new ArrayList<>())
                .add(new Write(operation, RefChange.ZERO_ID));
    }
}
