package dev.packtable.table;

/** The known outcome of {@link MetadataTable#write}. */
public sealed interface WriteResult {
    record Applied(long version) implements WriteResult {}

    /** Nothing changed. {@code conditionIndex} is the index of the first condition that did not hold. */
    record Conflict(int conditionIndex) implements WriteResult {}

    default boolean isApplied() {
        return this instanceof Applied;
    }
}
