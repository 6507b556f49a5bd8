package dev.packtable.table;

/** The known outcome of {@link MetadataTable#write}. */
public sealed interface WriteResult {
    record Applied(long version) implements WriteResult {}

    /** Like {@link Applied}, for a write with a {@link Mutation.Increment}. {@code counterValue} is the result of the last one. */
    record Incremented(long version, long counterValue) implements WriteResult {}

    /** None of the write's mutations was applied. {@code conditionIndex} is the index of the first condition that did not hold. */
    record Conflict(int conditionIndex) implements WriteResult {}

    default boolean isApplied() {
        return !(this instanceof Conflict);
    }
}
