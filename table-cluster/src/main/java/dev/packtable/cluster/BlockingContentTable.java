package dev.packtable.cluster;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.client.ContentClient;
import dev.packtable.table.BulkReceiver;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.CellRange;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import dev.packtable.table.RepairReport;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the operations of a {@link ContentClient} on the calling thread. */
record BlockingContentTable(ContentClient client) implements ContentTable {
    @Override
    public void write(List<Cell> cells) {
        TableClient.await(scheduler -> client.write(scheduler, cells));
    }

    @Override
    public void writeToReservedSpace(List<Cell> cells) {
        TableClient.await(scheduler -> client.writeToReservedSpace(scheduler, cells));
    }

    @Override
    public List<byte[]> read(List<CellKey> keys, CellVerifier verifier) {
        return TableClient.await(scheduler -> client.read(scheduler, keys, verifier));
    }

    @Override
    public List<byte[]> readRanges(List<CellRange> ranges) {
        return TableClient.await(scheduler -> client.readRanges(scheduler, ranges));
    }

    @Override
    public List<ByteBuffer> readBulk(List<CellKey> keys, BulkReceiver receiver) {
        return TableClient.await(scheduler -> client.readBulk(scheduler, keys, receiver));
    }

    @Override
    public List<List<Cell>> readRows(List<ByteString> rows) {
        return TableClient.await(scheduler -> client.readRows(scheduler, rows));
    }

    @Override
    public List<List<Cell>> readRowsFromAny(List<ByteString> rows) {
        return TableClient.await(scheduler -> client.readRowsFromAny(scheduler, rows));
    }

    @Override
    public List<List<Cell>> writeAndReadRows(List<Cell> cells) {
        return TableClient.await(scheduler -> client.writeAndReadRows(scheduler, cells));
    }

    @Override
    public List<CellKey> scanKeys(KeyRange rows, @Nullable CellKey after, int limit) {
        return TableClient.await(scheduler -> client.scanKeys(scheduler, rows, after, limit));
    }

    @Override
    public RepairReport repair(List<CellKey> keys) {
        return TableClient.await(scheduler -> client.repair(scheduler, keys));
    }

    @Override
    public void delete(List<CellKey> keys, long fence) {
        TableClient.await(scheduler -> client.delete(scheduler, keys, fence));
    }

    @Override
    public long getDeletionFence() {
        return client.getDeletionFence();
    }

    @Override
    public long getGeneration() {
        return client.getGeneration();
    }
}
