package dev.packtable.table;

import com.google.protobuf.ByteString;

/** One change of {@link MetadataTable#write}. */
public sealed interface Mutation {
    record Put(ByteString key, ByteString value) implements Mutation {}

    /** Puts a cell into the {@link Outbox} of the partition's tablet.  */
    record PutInOutbox(ByteString key, ByteString value) implements Mutation {}

    /**
     * Adds {@code amount} to a cell that holds a big-endian number of 8 bytes. Any other cell counts as 0, and so does an absent
     * one. Needs {@link ClusterVersion#V4}.
     */
    record Increment(ByteString key, long amount) implements Mutation {}

    /** Deletes the cells of {@code range} whose version is at most {@code maxVersion}. */
    record Delete(KeyRange range, long maxVersion) implements Mutation {}

    /** Returns what this mutation counts toward {@link MetadataTable#MAX_WRITE_BYTES}. */
    default int getSizeBytes() {
        return switch (this) {
            case Put put -> put.key().size() + put.value().size();
            case PutInOutbox put -> put.key().size() + put.value().size();
            case Increment increment -> increment.key().size() + Long.BYTES;
            case Delete delete -> delete.range().start().size();
        };
    }

    static Mutation deleteKey(ByteString key) {
        return deleteRange(KeyRange.ofKey(key));
    }

    static Mutation deleteRange(KeyRange range) {
        return new Delete(range, Long.MAX_VALUE);
    }
}
