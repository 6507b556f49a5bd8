package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.RefCommand;
import dev.packtable.store.chunk.PoolId;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the store must retain. A period counts from the start of the operation that caused the loss, and is void once an operation
 * that can end it has started.
 */
final class RetentionModel {
    /** The store rounds times to milliseconds. */
    private static final long ROUNDING_NANOS = Duration.ofMillis(2).toNanos();

    private record Loss(String repositoryId, ModelObject target, long effectNanos, long endNanos) {}

    /** The store retains {@code repository} at least until {@code minEndNanos}, and at most until {@code maxEndNanos}. */
    record Deletion(ModelRepository repository, long effectNanos, long minEndNanos, long maxEndNanos) {}

    private final Scheduler scheduler;
    private final ObjectGraph graph;
    private final Duration defaultPeriod;
    private final boolean mayDetachDropHistory;
    private final BooleanSupplier isEnabled;
    private final List<Loss> losses = new ArrayList<>();
    private final Map<String, Deletion> deletionsById = new LinkedHashMap<>();
    private final Map<String, PoolId> poolsById = new LinkedHashMap<>();
    private final List<Operation> endingOperations = new ArrayList<>();
    private final Set<String> purgedIds = new HashSet<>();
    private long enabledNanos = Long.MAX_VALUE;

    RetentionModel(
            Scheduler scheduler,
            ObjectGraph graph,
            Duration defaultPeriod,
            boolean mayDetachDropHistory,
            BooleanSupplier isEnabled) {
        this.scheduler = scheduler;
        this.graph = graph;
        this.defaultPeriod = defaultPeriod;
        this.mayDetachDropHistory = mayDetachDropHistory;
        this.isEnabled = isEnabled;
    }

    Instant getStorageTime() {
        return Instant.ofEpochMilli(SimulatedRuntime.START_EPOCH_MILLIS).plusNanos(scheduler.getTimeNanos());
    }

    /** {@code operation} is about to send a request that ends some retention. */
    void recordEnding(Operation operation) {
        endingOperations.add(operation);
        losses.clear();
        deletionsById.replaceAll((_, deletion) ->
                new Deletion(deletion.repository(), deletion.effectNanos(), 0, deletion.maxEndNanos()));
    }

    /** A purge of {@code deletion} has been acknowledged. */
    void recordPurge(String id) {
        checkInvariant(deletionsById.containsKey(id), "the repository %s was purged, but is not deleted", id);
        purgedIds.add(id);
    }

    /** {@code operation} is null for background work. */
    void recordTransition(Transition transition, @Nullable Operation operation) {
        ModelRepository before = transition.before();
        ModelRepository after = transition.after();
        long nowNanos = scheduler.getTimeNanos();
        if (isEnabled.getAsBoolean()) {
            enabledNanos = Math.min(enabledNanos, nowNanos);
        }
        if (after != null) {
            poolsById.put(after.id(), after.pool());
        }
        if (before == null) {
            deletionsById.remove(after.id());
            return;
        }
        long periodNanos = getPeriod(before).toNanos();
        boolean isPromised = operation != null
                && operation.getStartNanos() > enabledNanos
                && endingOperations.stream().allMatch(ending -> ending.getStatus() == Operation.Status.SUCCEEDED);
        long minEndNanos = isPromised ? operation.getStartNanos() + periodNanos - ROUNDING_NANOS : 0;
        if (after == null) {
            deletionsById.put(
                    before.id(), new Deletion(before, nowNanos, minEndNanos, nowNanos + periodNanos + ROUNDING_NANOS));
            losses.replaceAll(loss -> loss.repositoryId().equals(before.id())
                    ? new Loss(before.id(), loss.target(), loss.effectNanos(), Math.min(loss.endNanos(), minEndNanos))
                    : loss);
        } else if (!getPeriod(after).equals(getPeriod(before))
                || (mayDetachDropHistory && !after.pool().equals(before.pool()))) {
            losses.removeIf(loss -> loss.repositoryId().equals(before.id()));
        } else if (after.refLog().size() > before.refLog().size()) {
            for (RefCommand command : after.refLog().getLast().commands()) {
                if (!command.isCreate()) {
                    losses.add(new Loss(before.id(), graph.getObject(command.oldId()), nowNanos, minEndNanos));
                }
            }
        }
    }

    /** Returns the objects that GC must not have removed from {@code pool}, although no repository may reach them. */
    ObjectSet computeRetained(PoolId pool) {
        return ObjectSet.ofClosure(Stream.concat(
                        streamLosses()
                                .filter(loss -> pool.equals(poolsById.get(loss.repositoryId())))
                                .map(Loss::target),
                        deletionsById.values().stream()
                                .filter(deletion -> deletion.minEndNanos() > scheduler.getTimeNanos()
                                        && deletion.repository().pool().equals(pool))
                                .flatMap(deletion -> deletion.repository().refs().values().stream()))
                .toList());
    }

    /** Returns the targets that the repository has had to retain from {@code startNanos} until now. */
    List<ModelObject> listRestorable(String repositoryId, long startNanos) {
        return streamLosses()
                .filter(loss -> loss.repositoryId().equals(repositoryId) && loss.effectNanos() < startNanos)
                .map(Loss::target)
                .toList();
    }

    /** Returns whether the store has had to retain the deleted repository {@code id} from {@code startNanos} until now. */
    boolean mustRetain(String id, long startNanos) {
        return findDeletion(id)
                .filter(deletion ->
                        deletion.effectNanos() < startNanos && deletion.minEndNanos() > scheduler.getTimeNanos())
                .isPresent();
    }

    /** Returns the last deletion of {@code id}, unless that has been undone or purged. */
    Optional<Deletion> findDeletion(String id) {
        return Optional.ofNullable(deletionsById.get(id)).filter(_ -> !purgedIds.contains(id));
    }

    List<String> listDeletedIds() {
        return List.copyOf(deletionsById.keySet());
    }

    private Stream<Loss> streamLosses() {
        return losses.stream().filter(loss -> loss.endNanos() > scheduler.getTimeNanos());
    }

    private Duration getPeriod(ModelRepository repository) {
        return Objects.requireNonNullElse(repository.settings().lifetime().retentionPeriod(), defaultPeriod);
    }
}
