package dev.packtable.store.refs;

import com.google.protobuf.ByteString;
import dev.packtable.store.RepositoryVersion;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.proto.ChunkPointer;
import dev.packtable.store.proto.ReplacedTipsRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.BitmapCacheKey;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.VersionedCell;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The tips that a repository has force-updated or deleted within the grace period. A fetch may still name what they reach,
 * because its client may have read an earlier advertisement. Immutable and thread-safe.
 *
 * <p>The write that replaces the tips also puts a cell. All that a cell reaches stays live until the cell is deleted, so a
 * wrong clock changes only how long the tips are served.
 */
public final class ReplacedTips {
    private static final int MIN_CLUSTER_VERSION = 3;

    private final RepositoryState state;
    private final Pool pool;
    private final long member;

    /** A cell whose time is not strictly between these has expired. A future time is that of a wrong clock. */
    private final long startMillis;

    private final long endMillis;

    public ReplacedTips(RepositoryState state, Duration gracePeriod) {
        this.state = state;
        pool = state.getPool();
        member = state.getId().member();
        long nowMillis = pool.getRuntime().getEpochMillis();
        startMillis = nowMillis - gracePeriod.toMillis();
        endMillis = nowMillis + gracePeriod.toMillis();
    }

    /** Adds to {@code write} a cell with the targets that {@code refNames} have in {@code state}. */
    public static void addCell(PoolWrite write, RepositoryState state, List<String> refNames) {
        Pool pool = state.getPool();
        // The import of a fork replaces the inherited refs, which can be those of a private repository.
        if (pool.getMetadata().getClusterVersion() < MIN_CLUSTER_VERSION
                || state.getSettings().name().isStaging()) {
            return;
        }
        ReplacedTipsRecord.Builder record = ReplacedTipsRecord.newBuilder();
        refNames.stream()
                .flatMap(name -> state.getRefs().find(name).stream())
                .map(RefEntry::getTarget)
                .distinct()
                .forEach(tip -> record.addNumbers(tip.number()).addTypes(tip.type()));
        ByteString content = record.build().toByteString();
        StoreRuntime runtime = pool.getRuntime();
        StoredValue value = runtime.exceeds(Threshold.OVERLAY_REF_COUNT, record.getNumbersCount())
                ? pool.writeValue(content)
                : StoredValue.newBuilder()
                        .addParts(ChunkPointer.newBuilder()
                                .setInlineContent(content)
                                .setSize(content.size()))
                        .build();
        write.add(PoolCell.REPLACED_TIPS.createPut(
                value,
                state.getId().member(),
                invertTime(runtime.getEpochMillis()),
                runtime.getRandom().nextLong()));
    }

    /** Returns the mutation after which no replaced tip of {@code state} is served. */
    public static Mutation createDeletion(RepositoryState state) {
        return Mutation.deleteRange(
                PoolCell.REPLACED_TIPS.getRange(state.getId().member()));
    }

    /** Selects the newest cells of {@code member}, which are read with its refs. One extra cell shows that there are more. */
    static RangeQuery createQuery(StoreRuntime runtime, long member) {
        return new RangeQuery(
                PoolCell.REPLACED_TIPS.getRange(member),
                0,
                runtime.getThreshold(Threshold.REPLACED_TIPS_CELL_COUNT) + 1);
    }

    /** Returns what the unexpired tips reach and the refs do not. The caller must not modify the bitmap. */
    public RoaringBitmap getReachable() {
        List<VersionedCell> cells =
                listCells().stream().filter(this::isUnexpired).toList();
        if (cells.isEmpty()) {
            return new RoaringBitmap();
        }
        return pool.getCaches()
                .derived()
                .get(
                        new ReachableKey(createCellsKey(), cells.getFirst().key(), cells.size()),
                        () -> computeReachable(cells));
    }

    /** Deletes the cells that {@link #getReachable} ignores, after which GC may remove what only they reach. */
    public void deleteExpiredCells() {
        if (listCells().stream().allMatch(this::isUnexpired)) {
            return;
        }
        KeyRange all = PoolCell.REPLACED_TIPS.getRange(member);
        List<Mutation> deletions = Stream.of(
                        new KeyRange(all.start(), getKey(endMillis - 1)), new KeyRange(getKey(startMillis), all.end()))
                .<Mutation>map(
                        range -> new Mutation.Delete(range, pool.getManifest().getVersion()))
                .toList();
        pool.getMetadata().write(pool.getId(), List.of(), deletions);
    }

    private RoaringBitmap computeReachable(List<VersionedCell> cells) {
        List<NumberedObject> tips =
                pool
                        .getChunks()
                        .readValues(cells.stream()
                                .map(PoolCell.REPLACED_TIPS::decode)
                                .toList())
                        .stream()
                        .map(content -> Codecs.parseRecord(ReplacedTipsRecord.parser(), content))
                        .flatMap(record -> IntStream.range(0, record.getNumbersCount())
                                .mapToObj(i -> new NumberedObject(record.getNumbers(i), record.getTypes(i))))
                        .toList();
        RoaringBitmap reachable = state.getReachable().clone();
        new Graph(pool).addReachable(reachable, tips);
        reachable.andNot(state.getReachable());
        return reachable;
    }

    /** Returns the cells of {@code state}, the newest first. It may omit those that follow an expired one. */
    private List<VersionedCell> listCells() {
        List<VersionedCell> newestCells = state.getReplacedTipsCells();
        if (!pool.getRuntime().exceeds(Threshold.REPLACED_TIPS_CELL_COUNT, newestCells.size())
                || parseTime(newestCells.getLast()) <= startMillis) {
            return newestCells;
        }
        return pool.getCaches().derived().get(createCellsKey(), this::readAllCells);
    }

    /** Omits the cells that are newer than {@code state}, on whose settings the request was authorized. */
    private List<VersionedCell> readAllCells() {
        return pool.getMetadata().read(pool.getId(), PoolCell.REPLACED_TIPS.createQuery(member)).listAll().stream()
                .filter(cell -> cell.version() <= pool.getManifest().getVersion())
                .toList();
    }

    private CellsKey createCellsKey() {
        return new CellsKey(state.getVersion(), pool.getManifest().getEpochVersion());
    }

    private boolean isUnexpired(VersionedCell cell) {
        long epochMillis = parseTime(cell);
        return epochMillis > startMillis && epochMillis < endMillis;
    }

    private ByteString getKey(long epochMillis) {
        return PoolCell.REPLACED_TIPS.getKey(member, invertTime(epochMillis));
    }

    private static long parseTime(VersionedCell cell) {
        return invertTime(
                cell.key().substring(1 + Long.BYTES).asReadOnlyByteBuffer().getLong());
    }

    /** Maps a later time to a lower unsigned value, and is its own inverse. */
    private static long invertTime(long epochMillis) {
        return Long.MAX_VALUE - epochMillis;
    }

    /** GC changes the epoch before any object of a deleted cell is dead. */
    private record CellsKey(RepositoryVersion version, long epochVersion)
            implements SharedCache.Key<List<VersionedCell>> {
        @Override
        public int getSizeBytes(List<VersionedCell> cells) {
            return cells.stream().mapToInt(cell -> 150 + cell.value().size()).sum();
        }
    }

    private record ReachableKey(CellsKey cells, ByteString firstKey, int cellCount) implements BitmapCacheKey {}
}
