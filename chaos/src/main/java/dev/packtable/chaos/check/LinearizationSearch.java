package dev.packtable.chaos.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Searches for an order of one repository's steps that respects real time and every precondition.
 *
 * <p>It passes over the history once, and keeps every configuration that explains the responses so far. A write is
 * ordered only when some deadline forces the choice. A read is ordered as soon as it can be, which loses no solution.
 */
final class LinearizationSearch {
    private record Event(long nanos, boolean isDeadline, int stepIndex) {}

    /** {@code pendingIndexes} are the steps that have started and are not yet ordered. */
    private record Configuration(RepositoryState state, Set<Integer> pendingIndexes) {}

    private final List<Step> steps;
    private Set<Configuration> configurations = Set.of(new Configuration(RepositoryState.ABSENT, Set.of()));

    LinearizationSearch(List<Step> steps) {
        this.steps = steps;
    }

    /** Skips each read that cannot be ordered. Stops at the first such write, after which the state is undefined. */
    List<Violation> findViolations() {
        List<Violation> violations = new ArrayList<>();
        for (Event event : listEvents()) {
            Integer index = event.stepIndex();
            if (!event.isDeadline()) {
                editPending(pending -> pending.add(index));
            } else if (!tryOrder(index)) {
                Step step = steps.get(index);
                violations.add(new Violation(
                        step.invariant(), "no order of the operations explains the response", step.operation()));
                if (step.effect() != null) {
                    break;
                }
                editPending(pending -> pending.remove(index));
            }
        }
        return violations;
    }

    private List<Event> listEvents() {
        return IntStream.range(0, steps.size())
                .boxed()
                .flatMap(index -> Stream.of(
                        new Event(steps.get(index).operation().startNanos(), false, index),
                        new Event(steps.get(index).deadlineNanos(), true, index)))
                .filter(event -> event.nanos() != Long.MAX_VALUE)
                .sorted(Comparator.comparingLong(Event::nanos).thenComparing(Event::isDeadline))
                .toList();
    }

    private void editPending(Consumer<Set<Integer>> edit) {
        Set<Configuration> edited = new HashSet<>();
        for (Configuration configuration : configurations) {
            Set<Integer> pending = new HashSet<>(configuration.pendingIndexes());
            edit.accept(pending);
            edited.add(orderReads(configuration.state(), pending));
        }
        configurations = edited;
    }

    /** Orders pending writes in every possible way until the step at {@code dueIndex} is ordered. */
    private boolean tryOrder(int dueIndex) {
        Set<Configuration> solutions = new HashSet<>();
        Set<Configuration> visited = new HashSet<>(configurations);
        Deque<Configuration> queue = new ArrayDeque<>(configurations);
        while (!queue.isEmpty()) {
            Configuration configuration = queue.remove();
            if (configuration.pendingIndexes().contains(dueIndex)) {
                listSuccessors(configuration).stream().filter(visited::add).forEach(queue::add);
            } else {
                solutions.add(configuration);
            }
        }
        if (!solutions.isEmpty()) {
            configurations = solutions;
        }
        return !solutions.isEmpty();
    }

    private List<Configuration> listSuccessors(Configuration configuration) {
        List<Configuration> successors = new ArrayList<>();
        for (Integer index : configuration.pendingIndexes()) {
            Step step = steps.get(index);
            if (step.effect() != null
                    && step.precondition().test(configuration.state())
                    && !awaitsOwnRead(index, configuration)) {
                Set<Integer> pending = new HashSet<>(configuration.pendingIndexes());
                pending.remove(index);
                successors.add(orderReads(step.effect().apply(configuration.state()), pending));
            }
        }
        return successors;
    }

    /** A push must find its base reachable before its own write makes it so. That read is the preceding step. */
    private boolean awaitsOwnRead(int writeIndex, Configuration configuration) {
        return configuration.pendingIndexes().contains(writeIndex - 1)
                && steps.get(writeIndex - 1).operation().index()
                        == steps.get(writeIndex).operation().index();
    }

    private Configuration orderReads(RepositoryState state, Set<Integer> pending) {
        pending.removeIf(index -> steps.get(index).effect() == null
                && steps.get(index).precondition().test(state));
        return new Configuration(state, pending);
    }
}
