package dev.packtable.table;

import com.google.protobuf.ByteString;

/** One change of {@link MetadataTable#write}. */
public sealed interface Mutation {
    record Put(ByteString key, ByteString value) implements Mutation {}

    /** Puts a cell into the {@link Outbox} of the partition's tablet. Needs {@link ClusterVersion#V3}. */
    record PutInOutbox(ByteString key, ByteString value) implements Mutation {}

    /** Deletes the cells of {@code range} whose version is at most {@code maxVersion}. */
    record Delete(KeyRange range, long maxVersion) implements Mutation {}

    static Mutation deleteKey(ByteString key) {
        return deleteRange(KeyRange.ofKey(key));
    }

    static Mutation deleteRange(KeyRange range) {
        return new Delete(range, Long.MAX_VALUE);
    }
}
