package dev.packtable.table;

import com.google.protobuf.ByteString;

/** A precondition of {@link MetadataTable#write}. */
public sealed interface Condition {
    /** Holds if the cell has exactly {@code version}. An absent cell has version 0. */
    record VersionEquals(ByteString key, long version) implements Condition {}

    /** Holds if no cell that is now in {@code range} has a version higher than {@code version}. */
    record NoneNewer(KeyRange range, long version) implements Condition {}

    /**
     * Holds unless an operator has recovered the partition since it had {@code version}. A recovery can undo the write that
     * would have failed any other condition.
     */
    record SameGeneration(long version) implements Condition {}

    /**
     * Holds if the cell exists, no recovery has happened since it was put, and its number is at most {@code maxValue}. See
     * {@link Mutation.Increment}. Needs {@link ClusterVersion#V4}.
     */
    record CounterAtMost(ByteString key, long maxValue) implements Condition {}

    static Condition requireAbsent(ByteString key) {
        return new VersionEquals(key, 0);
    }

    static Condition requireUnchanged(VersionedCell cell) {
        return new VersionEquals(cell.key(), cell.version());
    }
}
