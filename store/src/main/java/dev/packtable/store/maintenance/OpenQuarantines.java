package dev.packtable.store.maintenance;

import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.QuarantineProbe;
import dev.packtable.store.proto.QuarantineRecord;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Mutation;
import dev.packtable.table.VersionedCell;
import java.time.Duration;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Finds what pending pushes need of a pool while their pre-receive callbacks read it. */
final class OpenQuarantines {
    /** Exceeds the callback's timeout. An older cell belongs to a front end that has failed. */
    private static final Duration MAX_RETENTION = Duration.ofSeconds(30);

    /** Keeps one write below its size limit. */
    private static final int MAX_CLEANUP_CELL_COUNT = 1_000;

    private OpenQuarantines() {}

    static List<VersionedCell> listCells(StoreRuntime runtime, PoolMetadata metadata, ObjectLoader loader) {
        long nowMillis = runtime.getEpochMillis();
        return metadata.read(loader.getPoolId(), PoolCell.QUARANTINE.createQuery()).listAll().stream()
                .filter(cell -> Math.abs(nowMillis - parseEpochMillis(cell)) < MAX_RETENTION.toMillis())
                .toList();
    }

    /**
     * Returns the live objects outside {@code marked} that the quarantines borrow or have as delta bases. These can reach
     * further objects. With {@code needsConfirmation}, this waits until each is confirmed, closed or expired.
     */
    static RoaringBitmap readRoots(
            StoreRuntime runtime,
            PoolMetadata metadata,
            ObjectLoader loader,
            RoaringBitmap marked,
            boolean needsConfirmation) {
        RoaringBitmap roots = new RoaringBitmap();
        for (VersionedCell cell : listCells(runtime, metadata, loader)) {
            RoaringBitmap unmarked = RoaringBitmap.and(readCellRoots(loader, cell), loader.listLiveNumbers());
            unmarked.andNot(marked);
            if (!unmarked.isEmpty() && (!needsConfirmation || !isAbandoned(runtime, metadata, loader, cell))) {
                roots.or(unmarked);
            }
        }
        return roots;
    }

    /** Returns the deletions of the cells that failed front ends have left, up to {@code maxVersion}. */
    static List<Mutation> createCleanup(StoreRuntime runtime, PoolRead read, long maxVersion) {
        long maxEpochMillis = runtime.getEpochMillis() - QuarantineProbe.MAX_CELL_AGE.toMillis();
        return PoolCell.QUARANTINE_KINDS.stream()
                .flatMap(kind -> read.cells().list(kind).stream())
                .filter(cell -> cell.version() <= maxVersion && parseEpochMillis(cell) < maxEpochMillis)
                .limit(MAX_CLEANUP_CELL_COUNT)
                .map(cell -> Mutation.deleteKey(cell.key()))
                .toList();
    }

    private static RoaringBitmap readCellRoots(ObjectLoader loader, VersionedCell cell) {
        RoaringBitmap roots = new RoaringBitmap();
        try {
            QuarantineRecord record =
                    Codecs.parseRecord(QuarantineRecord.parser(), loader.readValue(PoolCell.QUARANTINE.decode(cell)));
            roots.or(Codecs.decodeBitmap(record.getBorrowed()));
            record.getEntriesList().stream()
                    .filter(entry -> entry.getBaseKey() < DeltaSource.NO_BASE)
                    .forEach(entry -> roots.add(SpooledPack.toNumber(entry.getBaseKey())));
        } catch (StaleSnapshotException _) {
            // The sweep has deleted this quarantine's chunks, so no callback can read it.
        }
        return roots;
    }

    /** A quarantine that closes meanwhile is not, since its push has yet to commit. */
    private static boolean isAbandoned(
            StoreRuntime runtime, PoolMetadata metadata, ObjectLoader loader, VersionedCell cell) {
        long ageMillis = Math.max(0, runtime.getEpochMillis() - parseEpochMillis(cell));
        return new QuarantineProbe(metadata, runtime, loader.getPoolId(), cell.key())
                        .awaitResult(MAX_RETENTION.minusMillis(ageMillis))
                == QuarantineProbe.Result.TIMED_OUT;
    }

    private static long parseEpochMillis(VersionedCell cell) {
        return cell.key().substring(1 + Long.BYTES).asReadOnlyByteBuffer().getLong();
    }
}
