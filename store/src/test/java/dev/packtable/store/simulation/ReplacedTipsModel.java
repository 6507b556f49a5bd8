package dev.packtable.store.simulation;

import dev.packtable.store.chunk.PoolId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The exception of P6. The instants at which a front end reads its clock and a GC reaches a repository are not observable, so
 * this gives an upper and a lower bound of what a fetch can name beyond the refs.
 */
final class ReplacedTipsModel {
    private static final int MIN_CLUSTER_VERSION = 3;
    private static final long CLOCK_RESOLUTION_NANOS = 1_000_000;

    private final Scheduler scheduler;
    private final long gracePeriodNanos;
    private final IntSupplier clusterVersion;
    private final BooleanSupplier hasClockJumped;
    private final List<Replacement> replacements = new ArrayList<>();
    private final Map<Operation, Long> collectionEndNanos = new LinkedHashMap<>();
    private long upgradeNanos = Long.MAX_VALUE;

    /** What the old targets of one ref update reach. */
    private static final class Replacement {
        final ModelRepository repository;
        final ObjectSet objects;
        final long startNanos;
        final long commitNanos;
        long endNanos = Long.MAX_VALUE;

        Replacement(ModelRepository repository, ObjectSet objects, long startNanos, long commitNanos) {
            this.repository = repository;
            this.objects = objects;
            this.startNanos = startNanos;
            this.commitNanos = commitNanos;
        }
    }

    ReplacedTipsModel(
            Scheduler scheduler, Duration gracePeriod, IntSupplier clusterVersion, BooleanSupplier hasClockJumped) {
        this.scheduler = scheduler;
        this.clusterVersion = clusterVersion;
        this.hasClockJumped = hasClockJumped;
        gracePeriodNanos = gracePeriod.toNanos();
    }

    void recordTransition(Transition transition, Operation operation) {
        if (clusterVersion.getAsInt() >= MIN_CLUSTER_VERSION) {
            upgradeNanos = Math.min(upgradeNanos, scheduler.getTimeNanos());
        }
        ModelRepository before = transition.before();
        ModelRepository after = transition.after();
        if (transition.isCreation()) {
            return;
        }
        if (transition.isDeletion()
                || !after.pool().equals(before.pool())
                || (after.settings().isPublic() && !before.settings().isPublic())) {
            endReplacements(replacement -> replacement.repository.id().equals(before.id()));
            return;
        }
        List<ModelObject> tips = before.refs().entrySet().stream()
                .filter(ref -> !after.refs().containsKey(ref.getKey())
                        || !after.refs().get(ref.getKey()).closure.contains(ref.getValue())
                        || (!ref.getValue().isCommit()
                                && !ref.getValue().equals(after.refs().get(ref.getKey()))))
                .map(Map.Entry::getValue)
                .toList();
        replacements.add(new Replacement(
                before, ObjectSet.ofClosure(tips), operation.getStartNanos(), scheduler.getTimeNanos()));
    }

    void recordCollectionStart(Operation collection) {
        collectionEndNanos.put(collection, Long.MAX_VALUE);
    }

    void recordCollectionSuccess(Operation collection) {
        collectionEndNanos.put(collection, scheduler.getTimeNanos());
        endReplacements(replacement -> replacement.commitNanos < collection.getStartNanos()
                && listPools(collection).equals(Set.of(replacement.repository.pool())));
    }

    /** Returns all that {@code fetch} may be served beyond the refs of {@code snapshot}, which it has just opened. */
    ObjectSet computeAllowed(ModelRepository snapshot, Operation fetch) {
        return collectObjects(
                snapshot,
                replacement -> replacement.endNanos >= fetch.getStartNanos()
                        && (hasClockJumped.getAsBoolean()
                                || replacement.commitNanos + gracePeriodNanos + CLOCK_RESOLUTION_NANOS
                                        > fetch.getStartNanos()));
    }

    /** Returns the replaced objects that {@code fetch}, which has just been answered, had to recognize. */
    ObjectSet computeRequired(ModelRepository snapshot, Operation fetch) {
        return collectObjects(snapshot, this::isGuaranteed)
                .intersect(snapshot.computeReachable())
                .union(collectObjects(
                        snapshot,
                        replacement -> replacement.commitNanos < fetch.getStartNanos() && isGuaranteed(replacement)));
    }

    private boolean isGuaranteed(Replacement replacement) {
        return replacement.startNanos > upgradeNanos
                && replacement.endNanos == Long.MAX_VALUE
                && !hasClockJumped.getAsBoolean()
                && replacement.startNanos + gracePeriodNanos - CLOCK_RESOLUTION_NANOS > scheduler.getTimeNanos()
                && collectionEndNanos.entrySet().stream()
                        .noneMatch(collection -> collection.getValue() >= replacement.commitNanos
                                && listPools(collection.getKey()).contains(replacement.repository.pool()));
    }

    private void endReplacements(Predicate<Replacement> isEnded) {
        replacements.stream()
                .filter(isEnded)
                .forEach(
                        replacement -> replacement.endNanos = Math.min(replacement.endNanos, scheduler.getTimeNanos()));
    }

    private ObjectSet collectObjects(ModelRepository snapshot, Predicate<Replacement> isSelected) {
        return replacements.stream()
                .filter(replacement -> replacement.repository.id().equals(snapshot.id())
                        && replacement.repository.pool().equals(snapshot.pool())
                        && isSelected.test(replacement))
                .map(replacement -> replacement.objects)
                .reduce(ObjectSet.EMPTY, ObjectSet::union);
    }

    /** Returns the pools that {@code collection} can have run in. */
    private static Set<PoolId> listPools(Operation collection) {
        return collection.listStates(collection.name).stream()
                .map(ModelRepository::pool)
                .collect(Collectors.toSet());
    }
}
