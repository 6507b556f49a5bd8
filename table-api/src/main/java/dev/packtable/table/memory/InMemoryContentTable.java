package dev.packtable.table.memory;

import com.google.protobuf.ByteString;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.ContentTable;
import dev.packtable.table.DataLossException;
import dev.packtable.table.KeyRange;
import dev.packtable.table.RepairReport;
import dev.packtable.table.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A {@link ContentTable} with one replica, in memory. */
public class InMemoryContentTable implements ContentTable {
    private final NavigableMap<CellKey, byte[]> values = new ConcurrentSkipListMap<>();
    private final AtomicLong generation = new AtomicLong();
    private long deletionFence;

    /** Returns the live cells, which a test may inspect or damage. */
    public NavigableMap<CellKey, byte[]> getValues() {
        return values;
    }

    /** Loses every cell, like a recovery from an empty replica. */
    public void recoverFromEmptyReplica() {
        generation.incrementAndGet();
        values.clear();
    }

    @Override
    public long getGeneration() {
        return generation.get();
    }

    @Override
    public void write(List<Cell> cells) {
        cells.forEach(cell -> values.put(cell.key(), cell.value()));
    }

    @Override
    public List<byte[]> read(List<CellKey> keys, CellVerifier verifier) {
        List<byte[]> result = new ArrayList<>();
        for (CellKey key : keys) {
            byte[] value = values.get(key);
            if (value == null || !verifier.isValid(key, value)) {
                throw new DataLossException(key);
            }
            result.add(value);
        }
        return result;
    }

    @Override
    public List<List<Cell>> readRows(List<ByteString> rows) {
        return rows.stream().map(this::readRow).toList();
    }

    private List<Cell> readRow(ByteString row) {
        List<Cell> cells = new ArrayList<>();
        var entry = values.ceilingEntry(new CellKey(row, ByteString.EMPTY));
        while (entry != null && entry.getKey().row().equals(row)) {
            cells.add(new Cell(entry.getKey(), entry.getValue()));
            entry = values.higherEntry(entry.getKey());
        }
        return cells;
    }

    @Override
    public List<CellKey> scanKeys(KeyRange rows, @Nullable CellKey after, int limit) {
        CellKey start = new CellKey(rows.start(), ByteString.EMPTY);
        CellKey key = after == null || after.compareTo(start) < 0 ? values.ceilingKey(start) : values.higherKey(after);
        List<CellKey> keys = new ArrayList<>();
        while (key != null && rows.contains(key.row()) && keys.size() < limit) {
            keys.add(key);
            key = values.higherKey(key);
        }
        return keys;
    }

    @Override
    public RepairReport repair(List<CellKey> keys) {
        return new RepairReport(
                0, keys.stream().filter(key -> !values.containsKey(key)).toList());
    }

    @Override
    public synchronized void delete(List<CellKey> keys, long fence) {
        if (fence != deletionFence) {
            throw new UnavailableException("the deletion fence has risen from " + fence + " to " + deletionFence);
        }
        keys.forEach(values::remove);
    }

    @Override
    public synchronized long getDeletionFence() {
        return deletionFence;
    }

    /** Refuses all earlier fences, like a recovery of a metadata tablet. */
    public synchronized void raiseDeletionFence() {
        deletionFence++;
    }
}
