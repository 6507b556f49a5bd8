package dev.packtable.table;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorted rows of write-once cells. A key is only ever written with one value, and is not needed again once deleted.
 *
 * <p>Rows are range-partitioned, so their leading bytes should be uniformly distributed. A batch may have any size and
 * is not atomic. Every method throws {@link UnavailableException} if too few replicas answer by the deadline.
 */
public interface ContentTable {
    int MAX_KEY_PART_BYTES = 255;
    int MAX_VALUE_BYTES = 8 << 20;

    /** Returns once every cell is durable on a write quorum. After a failure, any subset of the cells may exist. */
    void write(List<Cell> cells);

    /** Like {@link #write}, for cells that let the caller delete others. Nearly full disks still accept them. */
    default void writeToReservedSpace(List<Cell> cells) {
        write(cells);
    }

    /**
     * Returns the values of cells that are known to have been written, in the order of {@code keys}. One good copy is
     * enough, and a missing or corrupt copy that the read meets is rewritten.
     *
     * @throws DataLossException if every replica answered and none has a good copy of some cell
     * @throws MissingCellException if only a quorum answered, with that result; {@link #repair} throws it too
     */
    List<byte[]> read(List<CellKey> keys, CellVerifier verifier);

    /**
     * Like {@link #read}, for parts of values. Each is verified against its checksum. Adjacent rows share a request. Requires
     * cluster version 4.
     */
    default List<byte[]> readRanges(List<CellRange> ranges) {
        return ranges.stream()
                .map(range -> range.copyFrom(read(List.of(range.key()), (_, value) -> range.isIntactIn(value))
                        .getFirst()))
                .toList();
    }

    /**
     * Like {@link #read}, for a caller that streams large values and reuses their memory. Each value is at the start of its
     * own array from {@code receiver}. Adjacent rows share a request, and these requests delay no other call.
     */
    default List<ByteBuffer> readBulk(List<CellKey> keys, BulkReceiver receiver) {
        return read(
                        keys,
                        (key, value) -> receiver.isValid(
                                key, ByteBuffer.wrap(value), ValueChecksum.compute(ByteBuffer.wrap(value))))
                .stream()
                .map(value -> ByteBuffer.wrap(receiver.allocateArray(value.length))
                        .put(value)
                        .flip())
                .toList();
    }

    /**
     * Returns each row's cells in column order, in the order of {@code rows}. The result is merged from a read quorum:
     * it has every undeleted cell whose {@link #write} returned before this call began.
     */
    List<List<Cell>> readRows(List<ByteString> rows);

    /** Like {@link #readRows}, but one replica is enough, so any cell may be missing from the result. */
    default List<List<Cell>> readRowsFromAny(List<ByteString> rows) {
        return readRows(rows);
    }

    /**
     * Like {@link #write}, and returns for each of {@code cells} the other cells of its row, with the guarantee of
     * {@link #readRows}. Of two concurrent calls <em>of this method</em> that write to one row and return, at least one
     * sees the other's cell.
     */
    default List<List<Cell>> writeAndReadRows(List<Cell> cells) {
        write(cells);
        List<List<Cell>> rows =
                readRows(cells.stream().map(cell -> cell.key().row()).toList());
        return IntStream.range(0, cells.size())
                .mapToObj(index -> rows.get(index).stream()
                        .filter(other -> !other.key().equals(cells.get(index).key()))
                        .toList())
                .toList();
    }

    /**
     * Returns, in order, the first {@code limit} keys in {@code rows} that sort after {@code after}, with the guarantee
     * of {@link #readRows}. A shorter result means that the range is exhausted.
     */
    List<CellKey> scanKeys(KeyRange rows, @Nullable CellKey after, int limit);

    /**
     * Has every available replica check its copy of each cell against the checksum, and rewrites missing and corrupt
     * copies. On return, each cell that is not reported lost is durable on a write quorum.
     */
    RepairReport repair(List<CellKey> keys);

    /**
     * Deletes cells. A replica that misses the delete may resurrect the cell, which the caller can delete again.
     *
     * @param fence a result of {@link #getDeletionFence} from before the metadata read that showed the cells to be garbage.
     *     Once the fence has risen the call fails, and it deletes no cell that a later {@link #repair} has found, however
     *     long the caller or its requests were delayed.
     */
    void delete(List<CellKey> keys, long fence);

    /** Returns a number that rises when an operator recovers part of the {@link MetadataTable}. Reads nothing. */
    long getDeletionFence();

    /**
     * Returns a number that starts at 0 and rises when an operator recovers part of the table from a replica that may
     * lack writes. It covers every recovery that affected an earlier call on this object. Reads nothing.
     */
    long getGeneration();
}
