package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Operation;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a response claims of one repository: at some instant from the start of {@code operation} to {@code
 * deadlineNanos}, the state met {@code precondition} and {@code effect} was applied to it.
 *
 * @param deadlineNanos {@link Long#MAX_VALUE} if the step need not happen at all
 * @param invariant what is violated if there is no such instant
 * @param effect null for a read
 */
record Step(
        Operation operation,
        long deadlineNanos,
        Invariant invariant,
        Predicate<RepositoryState> precondition,
        @Nullable UnaryOperator<RepositoryState> effect) {}
