package dev.packtable.store.maintenance;

import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.proto.QuarantineRecord;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.VersionedCell;
import java.time.Duration;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Finds what pending pushes need of a pool while their pre-receive callbacks read it. */
final class OpenQuarantines {
    /** Exceeds the callback's timeout. An older cell belongs to a front end that has failed. */
    private static final Duration MAX_RETENTION = Duration.ofSeconds(30);

    private OpenQuarantines() {}

    static List<VersionedCell> listCells(Pool pool) {
        long nowMillis = pool.getRuntime().getEpochMillis();
        return pool.getMetadata().read(pool.getId(), PoolCell.QUARANTINE.createQuery()).listAll().stream()
                .filter(cell -> Math.abs(nowMillis - parseEpochMillis(cell)) < MAX_RETENTION.toMillis())
                .toList();
    }

    /** Returns the live objects that the quarantines borrow or have as delta bases. These can reach further objects. */
    static RoaringBitmap readRoots(Pool pool) {
        RoaringBitmap roots = new RoaringBitmap();
        for (VersionedCell cell : listCells(pool)) {
            try {
                QuarantineRecord record = Codecs.parseRecord(
                        QuarantineRecord.parser(), pool.getChunks().readValue(PoolCell.QUARANTINE.decode(cell)));
                roots.or(Codecs.decodeBitmap(record.getBorrowed()));
                record.getEntriesList().stream()
                        .filter(entry -> entry.getBaseKey() < DeltaSource.NO_BASE)
                        .forEach(entry -> roots.add(SpooledPack.toNumber(entry.getBaseKey())));
            } catch (StaleSnapshotException _) {
                // The sweep has deleted this quarantine's chunks, so no callback can read it.
            }
        }
        return RoaringBitmap.and(roots, pool.listLiveNumbers());
    }

    private static long parseEpochMillis(VersionedCell cell) {
        return cell.key().substring(1 + Long.BYTES).asReadOnlyByteBuffer().getLong();
    }
}
