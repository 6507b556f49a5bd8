package dev.packtable.cluster.content;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.ScanKeys;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.rpc.Attachment;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.KeyValueStore;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The cells of all content tablets on this node. A stored value is its 4-byte checksum and its bytes. Thread-safe. */
public final class CellStore {
    private static final int SPLIT_KEY_PRECISION_BYTES = 16;

    /** A stored copy, which has not been checked against its checksum. */
    record StoredValue(int checksum, Attachment value) {}

    private final KeyValueStore store;

    public CellStore(KeyValueStore store) {
        this.store = store;
    }

    Batch prepareBatch(WriteCells write) {
        Batch batch = new Batch();
        for (ContentCell cell : write.getCellsList()) {
            ByteBuffer stored =
                    ByteBuffer.allocate(Integer.BYTES + cell.getValue().size()).putInt(cell.getChecksum());
            cell.getValue().copyTo(stored);
            batch.put(cell.getKey().toByteArray(), stored.array());
        }
        write.getDeletedKeysList().forEach(key -> batch.delete(key.toByteArray()));
        return batch;
    }

    private static StoredValue decode(byte[] stored) {
        return new StoredValue(
                ByteBuffer.wrap(stored).getInt(),
                new Attachment.Bytes(Arrays.copyOfRange(stored, Integer.BYTES, stored.length)));
    }

    @Nullable
    StoredValue find(ByteString key) {
        byte[] stored = store.get(key.toByteArray());
        return stored == null ? null : decode(stored);
    }

    public boolean contains(ByteString key) {
        return store.get(key.toByteArray()) != null;
    }

    /** Returns the size of the cell's value if this node has a copy that matches its checksum. */
    public OptionalInt verify(ByteString key) {
        StoredValue stored = find(key);
        return stored != null && ContentKeys.computeChecksum(key, load(stored)) == stored.checksum()
                ? OptionalInt.of(stored.value().size())
                : OptionalInt.empty();
    }

    private static byte[] load(StoredValue stored) {
        return ((Attachment.Bytes) stored.value()).array();
    }

    void readRows(
            List<ByteString> rowPrefixes, java.util.function.ObjIntConsumer<ContentCell> cellAndRowIndexConsumer) {
        store.scanPrefixes(rowPrefixes, (rowIndex, key, encoded) -> {
            StoredValue stored = decode(encoded);
            ContentCell cell = ContentCell.newBuilder()
                    .setKey(UnsafeByteOperations.unsafeWrap(key))
                    .setValue(UnsafeByteOperations.unsafeWrap(load(stored)))
                    .setChecksum(stored.checksum())
                    .build();
            cellAndRowIndexConsumer.accept(cell, rowIndex);
        });
    }

    public KeyList scanKeys(ScanKeys scan) {
        KeyList.Builder keys = KeyList.newBuilder();
        store.scan(scan.getStartKey().toByteArray(), scan.getEndKey().toByteArray(), (key, stored) -> {
            keys.addKeys(UnsafeByteOperations.unsafeWrap(key)).addValueSizes(stored.length - Integer.BYTES);
            return keys.getKeysCount() < scan.getLimit();
        });
        return keys.build();
    }

    long estimateBytes(Tablet tablet) {
        return store.estimateBytes(
                tablet.getStartKey().toByteArray(), tablet.getEndKey().toByteArray());
    }

    /** Returns the start of a row near the middle of the tablet's cells, or no bytes if the tablet cannot be split. */
    ByteString findSplitKey(Tablet tablet) {
        byte[] start = tablet.getStartKey().toByteArray();
        long halfBytes = store.estimateBytes(start, tablet.getEndKey().toByteArray()) / 2;
        BigInteger low = toNumber(tablet.getStartKey()).add(BigInteger.ONE);
        BigInteger high = toNumber(tablet.getEndKey());
        while (low.compareTo(high) < 0) {
            BigInteger middle = low.add(high).shiftRight(1);
            if (store.estimateBytes(start, middle.toByteArray()) < halfBytes) {
                low = middle.add(BigInteger.ONE);
            } else {
                high = middle;
            }
        }
        ByteString middleRow = findFirstRow(ByteString.copyFrom(low.toByteArray()), tablet);
        return middleRow.equals(findFirstRow(tablet.getStartKey(), tablet)) ? ByteString.EMPTY : middleRow;
    }

    private ByteString findFirstRow(ByteString startKey, Tablet tablet) {
        KeyList first = scanKeys(ScanKeys.newBuilder()
                .setStartKey(startKey)
                .setEndKey(tablet.getEndKey())
                .setLimit(1)
                .build());
        return first.getKeysCount() == 0 ? ByteString.EMPTY : ContentKeys.getRowPrefix(first.getKeys(0));
    }

    /** A key starts with a small positive table ID, so the number converts back to a key of the same length. */
    private static BigInteger toNumber(ByteString key) {
        return new BigInteger(Arrays.copyOf(key.toByteArray(), SPLIT_KEY_PRECISION_BYTES));
    }
}
