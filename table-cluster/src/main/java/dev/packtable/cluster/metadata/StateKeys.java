package dev.packtable.cluster.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.cluster.proto.MetadataCell;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.table.KeyRange;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys of one group's state in the Raft store. docs/replicated-table.md lists them.
 *
 * <p>Cells are stored under the ID of their {@linkplain HashRange root}, and sorted by their partition's suffix, lowest bit
 * first. Each group therefore has one contiguous range of each kind of key, and a split copies nothing.
 */
@SuppressWarnings("ByteBufferBackingArray") // startKey allocates each buffer.
public final class StateKeys {
    /** The first byte of every key. */
    public static final byte PREFIX = 6;

    private static final byte SUMMARY = 0;
    private static final byte TERMS = 1;
    private static final byte OUTCOME = 2;
    private static final byte CELL = 3;
    private static final byte VERSION = 4;
    private static final int KIND_END_OFFSET = 1 + Integer.BYTES + 1;
    private static final int NAME_OFFSET = KIND_END_OFFSET + 2 * Integer.BYTES;

    /** The keys of one partition's cells, and of their index by version. */
    static final class PartitionKeys {
        private final byte[] prefix;

        private PartitionKeys(byte[] prefix) {
            this.prefix = prefix;
        }

        int getBucket() {
            return Integer.reverse(ByteBuffer.wrap(prefix).getInt(KIND_END_OFFSET)) % HashRange.BUCKET_COUNT;
        }

        byte[] ofCell(ByteString key) {
            byte[] storeKey = Arrays.copyOf(prefix, prefix.length + key.size());
            key.copyTo(storeKey, prefix.length);
            return storeKey;
        }

        /** An empty {@code end} means no upper bound. */
        byte[] ofRangeEnd(ByteString end) {
            return end.isEmpty()
                    ? KeyRange.ofPrefix(ByteString.copyFrom(prefix)).end().toByteArray()
                    : ofCell(end);
        }

        byte[] ofVersion(long version, ByteString key) {
            ByteBuffer storeKey = ByteBuffer.allocate(prefix.length + Long.BYTES + key.size())
                    .put(prefix)
                    .put(KIND_END_OFFSET - 1, VERSION)
                    .putLong(version);
            key.copyTo(storeKey);
            return storeKey.array();
        }

        ByteString decodeVersionKey(byte[] storeKey) {
            int offset = prefix.length + Long.BYTES;
            return ByteString.copyFrom(storeKey, offset, storeKey.length - offset);
        }

        /** Adds {@code cell} and its index entry to {@code batch}. */
        void putCell(Batch batch, MetadataCell cell) {
            ByteBuffer value =
                    ByteBuffer.allocate(Long.BYTES + cell.getValue().size()).putLong(cell.getVersion());
            cell.getValue().copyTo(value);
            batch.put(ofCell(cell.getKey()), value.array())
                    .put(ofVersion(cell.getVersion(), cell.getKey()), new byte[0]);
        }
    }

    private final int groupId;

    public StateKeys(long groupId) {
        this.groupId = Math.toIntExact(groupId);
    }

    /** Adds the deletion of the whole state of the group, which has {@code depth}, to {@code batch}. */
    public Batch deleteAll(Batch batch, int depth) {
        return batch.deleteRange(ofSummary(), startKey(CELL, 0).array())
                .deleteRange(ofRangeStart(CELL), ofRangeEnd(CELL, depth))
                .deleteRange(ofRangeStart(VERSION), ofRangeEnd(VERSION, depth));
    }

    byte[] ofSummary() {
        return startKey(SUMMARY, 0).array();
    }

    byte[] ofTerms() {
        return startKey(TERMS, 0).array();
    }

    byte[] ofOutcome(long version) {
        return startKey(OUTCOME, Long.BYTES).putLong(version).array();
    }

    byte[] ofFirstCell() {
        return ofRangeStart(CELL);
    }

    byte[] ofCellsEnd(int depth) {
        return ofRangeEnd(CELL, depth);
    }

    private byte[] ofRangeStart(byte kind) {
        return startRootKey(kind, Integer.BYTES)
                .putInt(Integer.reverse(HashRange.getSuffix(groupId)))
                .array();
    }

    private byte[] ofRangeEnd(byte kind, int depth) {
        byte[] key = ofRangeStart(kind);
        // The last range of a root ends where the sum carries into the kind.
        int offset = key.length - Long.BYTES;
        ByteBuffer buffer = ByteBuffer.wrap(key);
        buffer.putLong(offset, buffer.getLong(offset) + (1L << (Integer.SIZE - depth)));
        return key;
    }

    PartitionKeys ofPartition(ByteString name) {
        ByteBuffer prefix = startRootKey(CELL, 2 * Integer.BYTES + name.size())
                .putInt(Integer.reverse(HashRange.ofNewGroup(groupId).computeSuffix(name)))
                .putInt(name.size());
        name.copyTo(prefix);
        return new PartitionKeys(prefix.array());
    }

    static ByteString decodePartitionName(byte[] storeKey) {
        return ByteString.copyFrom(storeKey, NAME_OFFSET, decodeNameLength(storeKey));
    }

    static ByteString decodeCellKey(byte[] storeKey) {
        int offset = NAME_OFFSET + decodeNameLength(storeKey);
        return ByteString.copyFrom(storeKey, offset, storeKey.length - offset);
    }

    private static int decodeNameLength(byte[] storeKey) {
        return ByteBuffer.wrap(storeKey).getInt(NAME_OFFSET - Integer.BYTES);
    }

    static MetadataCell decodeCell(ByteString key, byte[] storedValue) {
        return MetadataCell.newBuilder()
                .setKey(key)
                .setVersion(ByteBuffer.wrap(storedValue).getLong())
                .setValue(UnsafeByteOperations.unsafeWrap(storedValue, Long.BYTES, storedValue.length - Long.BYTES))
                .build();
    }

    private ByteBuffer startRootKey(byte kind, int suffixBytes) {
        return startKey(kind, suffixBytes).putInt(1, HashRange.getRootId(groupId));
    }

    private ByteBuffer startKey(byte kind, int suffixBytes) {
        return ByteBuffer.allocate(KIND_END_OFFSET + suffixBytes)
                .put(PREFIX)
                .putInt(groupId)
                .put(kind);
    }
}
