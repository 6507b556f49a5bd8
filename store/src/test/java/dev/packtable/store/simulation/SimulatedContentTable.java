package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import com.google.protobuf.ByteString;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.CellRange;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import dev.packtable.table.RepairReport;
import dev.packtable.table.UnavailableException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds latency and every failure that the contract of {@link ContentTable} allows, except data loss, to {@code storage}. */
record SimulatedContentTable(
        String name,
        ContentTable storage,
        Scheduler scheduler,
        SeededRandom random,
        FaultInjector faults,
        Consumer<List<CellKey>> deleteListener)
        implements ContentTable {
    @Override
    public void write(List<Cell> cells) {
        simulateRequest("write", cells.size());
        if (faults.shouldInject(Fault.PARTIAL_WRITE)) {
            storage.write(random.selectSubset(cells, 0.5));
            faults.deliverLater(() -> storage.write(random.selectSubset(cells, 0.5)));
            throw new UnavailableException("injected partial write to " + name);
        }
        storage.write(cells);
    }

    @Override
    public List<byte[]> read(List<CellKey> keys, CellVerifier verifier) {
        simulateRequest("read", keys.size());
        List<byte[]> values = storage.read(keys, verifier);
        if (!keys.isEmpty() && faults.shouldInject(Fault.CORRUPT_COPY)) {
            int index = random.nextInt(keys.size());
            byte[] corruptCopy = values.get(index).clone();
            corruptCopy[random.nextInt(corruptCopy.length)] ^= 1;
            checkInvariant(
                    !verifier.isValid(keys.get(index), corruptCopy),
                    "P3: a corrupt copy of %s passed verification",
                    keys.get(index));
        }
        return faults.simulateResponse(values);
    }

    @Override
    public List<byte[]> readRanges(List<CellRange> ranges) {
        simulateRequest("readRanges", ranges.size());
        return faults.simulateResponse(storage.readRanges(ranges));
    }

    @Override
    public List<List<Cell>> readRows(List<ByteString> rows) {
        simulateRequest("readRows", rows.size());
        return faults.simulateResponse(storage.readRows(rows));
    }

    @Override
    public List<List<Cell>> readRowsFromAny(List<ByteString> rows) {
        return readRows(rows).stream()
                .map(row -> faults.shouldInject(Fault.STALE_READ) ? random.selectSubset(row, 0.3) : row)
                .toList();
    }

    /** If the write and the read are one step, only the later of two writers sees the other. Otherwise both can. */
    @Override
    public List<List<Cell>> writeAndReadRows(List<Cell> cells) {
        if (random.nextBoolean(0.3)) {
            return ContentTable.super.writeAndReadRows(cells);
        }
        write(cells);
        return faults.simulateResponse(storage.writeAndReadRows(cells));
    }

    @Override
    public List<CellKey> scanKeys(KeyRange rows, @Nullable CellKey after, int limit) {
        simulateRequest("scanKeys", limit);
        return faults.simulateResponse(storage.scanKeys(rows, after, limit));
    }

    @Override
    public RepairReport repair(List<CellKey> keys) {
        simulateRequest("repair", keys.size());
        return faults.simulateResponse(storage.repair(keys));
    }

    /** A partial delete that returns normally stands for a replica that resurrects the other cells. */
    @Override
    public void delete(List<CellKey> keys, long fence) {
        simulateRequest("delete", keys.size());
        boolean isPartial = faults.shouldInject(Fault.PARTIAL_DELETE);
        List<CellKey> deletedKeys = isPartial ? random.selectSubset(keys, 0.5) : keys;
        storage.delete(deletedKeys, fence);
        deleteListener.accept(deletedKeys);
        if (isPartial && random.nextBoolean()) {
            throw new UnavailableException("injected partial delete from " + name);
        }
    }

    @Override
    public long getDeletionFence() {
        return storage.getDeletionFence();
    }

    @Override
    public long getGeneration() {
        return storage.getGeneration();
    }

    private void simulateRequest(String method, int keyCount) {
        String callSite = method + " " + name;
        faults.simulateRequest(callSite);
        scheduler.recordEvent(() -> callSite + ", " + keyCount + " keys");
    }
}
