package dev.packtable.store.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.CellKey;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.VersionedCell;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys of a range of the chunk table, and selects those that belong to no live segment. It makes one metadata
 * read per pool and page. Not thread-safe.
 */
final class ChunkScan {
    /** A batch with garbage costs about ten reads per pool, however few keys it has. */
    private static final int MIN_PAGE_SIZE = 16;

    private static final int MAX_PAGE_SIZE = 4096;

    /** A pool with more members may have the pointer of a detach among the others. */
    private static final int MEMBER_SAMPLE_SIZE = 16;

    private record PoolResult(PoolId pool, List<CellKey> candidates, boolean needsCatchUp) {}

    private final ContentTable chunks;
    private final StoreServices services;
    private final KeyRange rows;
    private final Predicate<ObjectLoader> isCompactionDue;
    private final Consumer<PoolId> catchUp;
    private @Nullable CellKey lastKey;
    private boolean isFinished;

    /** {@code catchUp} gets each pool that may have unfinished maintenance, usually in only one range of the table. */
    ChunkScan(
            ContentTable chunks,
            StoreServices services,
            KeyRange rows,
            Predicate<ObjectLoader> isCompactionDue,
            Consumer<PoolId> catchUp) {
        this.chunks = chunks;
        this.services = services;
        this.rows = rows;
        this.isCompactionDue = isCompactionDue;
        this.catchUp = catchUp;
    }

    boolean isFinished() {
        return isFinished;
    }

    /** Returns the next chunks that may be garbage, by pool. After a failure, the next call starts at the same key. */
    Map<PoolId, List<CellKey>> readCandidates() {
        int batchSize = services.runtime().getThreshold(Threshold.SWEEP_BATCH_SIZE);
        int pageSize = Math.clamp(batchSize, MIN_PAGE_SIZE, MAX_PAGE_SIZE);
        Map<PoolId, List<CellKey>> candidatesByPool = new LinkedHashMap<>();
        CellKey position = lastKey;
        for (int candidateCount = 0; candidateCount < batchSize && !isFinished; ) {
            List<CellKey> page = chunks.scanKeys(rows, position, pageSize);
            for (PoolResult result : inspectPools(page)) {
                if (!result.candidates().isEmpty()) {
                    candidatesByPool
                            .computeIfAbsent(result.pool(), _ -> new ArrayList<>())
                            .addAll(result.candidates());
                    candidateCount += result.candidates().size();
                }
                if (result.needsCatchUp()) {
                    catchUp.accept(result.pool());
                }
            }
            position = page.isEmpty() ? position : page.getLast();
            isFinished = page.size() < pageSize;
        }
        lastKey = position;
        return candidatesByPool;
    }

    private List<PoolResult> inspectPools(List<CellKey> page) {
        Map<PoolId, List<CellKey>> keysByPool =
                page.stream().collect(Collectors.groupingBy(Sweeper::getPool, LinkedHashMap::new, Collectors.toList()));
        return Sweeper.mapPools(
                services.runtime(),
                List.copyOf(keysByPool.keySet()),
                pool -> Optional.of(inspectPool(pool, requireNonNull(keysByPool.get(pool)))));
    }

    private PoolResult inspectPool(PoolId pool, List<CellKey> keys) {
        PoolRead read = services.readPool(
                        pool,
                        new RangeQuery(PoolCell.REPOSITORY.getRange(), 0, MEMBER_SAMPLE_SIZE),
                        PoolCell.GARBAGE.createQuery(),
                        PoolCell.DETACH_SOURCE.createQuery())
                .orElse(null);
        if (read == null) {
            return new PoolResult(pool, keys, false);
        }
        List<SegmentEntry> segments = read.loader().getManifest().getSegments();
        Set<ByteString> segmentWrites =
                segments.stream().map(SegmentEntry::getWriteId).collect(Collectors.toSet());
        return new PoolResult(
                pool,
                keys.stream()
                        .filter(key -> !segmentWrites.contains(key.column()))
                        .toList(),
                hasHomeKey(segments, keys) && mayHaveUnfinishedWork(read));
    }

    /** The first chunk of the oldest segment's header stands for its pool, whose other chunks are in any range. */
    private static boolean hasHomeKey(List<SegmentEntry> segments, List<CellKey> keys) {
        return segments.stream()
                .limit(1)
                .flatMap(oldest -> ChunkAddress.listKeys(
                                ChunkAddress.listParts(oldest.record().getHeader()))
                        .stream()
                        .limit(1))
                .allMatch(keys::contains);
    }

    private boolean mayHaveUnfinishedWork(PoolRead read) {
        List<VersionedCell> members = read.cells().list(PoolCell.REPOSITORY);
        return members.isEmpty()
                || members.size() == MEMBER_SAMPLE_SIZE
                || members.stream()
                        .anyMatch(cell ->
                                !PoolCell.REPOSITORY.decode(cell).getMovedTo().isEmpty())
                || read.cells().find(PoolCell.GARBAGE).isPresent()
                || read.cells().find(PoolCell.DETACH_SOURCE).isPresent()
                || read.loader().getManifest().getControl().hasGcCandidates()
                || isCompactionDue.test(read.loader());
    }
}
