package dev.packtable.cluster.storage;

import dev.packtable.cluster.runtime.Done;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Starts and pauses the compactions of one database. RocksDB compacts only as new writes arrive, so an idle store would keep
 * deleted data indefinitely, and it starts a compaction even if the output does not fit on the disk. Thread-safe.
 */
final class RocksCompactions implements AutoCloseable {
    /** The limit on the input of one compaction, and so on the space that it needs before it frees any. */
    static final long MAX_COMPACTION_BYTES = 512 << 20;

    /** No other key is empty. */
    private static final byte[] GARBAGE_BYTES_KEY = {};

    private final RocksDB database;
    private final Consumer<RocksDBException> failureListener;
    private final CompactRangeOptions fullCompaction = new CompactRangeOptions()
            .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
    private CompletableFuture<?> runningCompaction = Done.asFuture();
    private long garbageBytes;
    private boolean paused = true;

    /** {@code database} must have been opened with automatic compactions disabled. */
    RocksCompactions(RocksDB database, Consumer<RocksDBException> failureListener) throws RocksDBException {
        this.database = database;
        this.failureListener = failureListener;
        byte[] stored = database.get(GARBAGE_BYTES_KEY);
        garbageBytes = stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
    }

    synchronized void setSpareBytes(long spareBytes) throws RocksDBException {
        boolean mustPause = spareBytes < Math.min(measureStoredBytes(), MAX_COMPACTION_BYTES);
        if (paused != mustPause) {
            paused = mustPause;
            database.setOptions(MutableColumnFamilyOptions.builder()
                    .setDisableAutoCompactions(paused)
                    .build());
        }
    }

    synchronized void reclaimSpace(long deletedBytes, double maxGarbageRatio) throws RocksDBException {
        addGarbageBytes(deletedBytes);
        if (!paused
                && runningCompaction.isDone()
                && garbageBytes > (long) (maxGarbageRatio * (double) measureStoredBytes())) {
            long reclaimedBytes = garbageBytes;
            runningCompaction = CompletableFuture.runAsync(
                    () -> compactFully(reclaimedBytes),
                    Thread.ofPlatform().name("table-compaction").daemon()::start);
        }
    }

    private long measureStoredBytes() throws RocksDBException {
        return database.getLongProperty("rocksdb.live-sst-files-size")
                + database.getLongProperty("rocksdb.cur-size-all-mem-tables");
    }

    private synchronized void addGarbageBytes(long deltaBytes) throws RocksDBException {
        if (deltaBytes != 0) {
            garbageBytes += deltaBytes;
            database.put(
                    GARBAGE_BYTES_KEY,
                    ByteBuffer.allocate(Long.BYTES).putLong(garbageBytes).array());
        }
    }

    private void compactFully(long reclaimedBytes) {
        try {
            database.compactRange(database.getDefaultColumnFamily(), null, null, fullCompaction);
            addGarbageBytes(-reclaimedBytes);
        } catch (RocksDBException e) {
            if (!fullCompaction.canceled()) {
                failureListener.accept(e);
            }
        }
    }

    private synchronized CompletableFuture<?> cancelFullCompaction() {
        fullCompaction.setCanceled(true);
        return runningCompaction;
    }

    @Override
    public void close() {
        cancelFullCompaction().join();
        fullCompaction.close();
    }
}
