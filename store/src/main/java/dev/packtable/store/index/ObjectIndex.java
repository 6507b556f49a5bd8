package dev.packtable.store.index;

import com.google.protobuf.ByteString;
import dev.packtable.store.AbbreviatedObjectId;
import dev.packtable.store.ObjectId;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.KeyScan;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import dev.packtable.table.RepairReport;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Batched and cached access to the object-index table. Thread-safe. Absence is never cached. */
public final class ObjectIndex {
    /** The number of IDs that callers should pass at once. */
    public static final int BATCH_SIZE = 2048;

    private static final byte[] EMPTY_VALUE = {};

    private final ContentTable table;
    private final StoreRuntime runtime;
    private final SharedCache cache;
    private final Counter keysRead;

    public ObjectIndex(ContentTable table, SharedCache cache, StoreRuntime runtime) {
        this.runtime = runtime;
        this.table = table;
        this.cache = cache;
        keysRead = runtime.getMetrics().counter("packtable.object.index.keys.read");
    }

    /** Returns a reader of the same table that uses {@code otherCache}. */
    public ObjectIndex withCache(SharedCache otherCache) {
        return new ObjectIndex(table, otherCache, runtime);
    }

    /**
     * Returns the objects among {@code ids} that have a number for which {@code isValid} holds. A cached number is
     * subject to the same test, so it cannot be stale.
     */
    public Map<ObjectId, NumberedObject> find(PoolId pool, Collection<ObjectId> ids, IntPredicate isValid) {
        // A valid cell is an answer wherever it comes from. Only absence needs a quorum.
        return find(pool, ids, isValid, List.of(table::readRowsFromAny, table::readRows));
    }

    /** Like {@link #find}, with one round trip. If the replica that answers is behind, any object can be missing. */
    public Map<ObjectId, NumberedObject> findOnAnyReplica(PoolId pool, Collection<ObjectId> ids, IntPredicate isValid) {
        return find(pool, ids, isValid, List.of(table::readRowsFromAny));
    }

    /** Like {@link #find}, with one round trip to a quorum. For IDs of which some are often absent. */
    public Map<ObjectId, NumberedObject> findOnQuorum(PoolId pool, Collection<ObjectId> ids, IntPredicate isValid) {
        return find(pool, ids, isValid, List.of(table::readRows));
    }

    /** Each of {@code rowReaders} gets the IDs that the earlier ones have not found. */
    private Map<ObjectId, NumberedObject> find(
            PoolId pool,
            Collection<ObjectId> ids,
            IntPredicate isValid,
            List<Function<List<ByteString>, List<List<Cell>>>> rowReaders) {
        Map<ObjectId, NumberedObject> found = new ConcurrentHashMap<>();
        Set<ObjectId> uncached = new HashSet<>();
        for (ObjectId id : ids) {
            NumberedObject cached = findCached(pool, id);
            if (cached != null && isValid.test(cached.number())) {
                found.put(id, cached);
            } else {
                uncached.add(id);
            }
        }
        List<ObjectId> sortedIds = uncached.stream().sorted().toList();
        Parallel.forEachBatch(runtime, sortedIds.size(), BATCH_SIZE, (start, end) -> {
            for (var rowReader : rowReaders) {
                List<ObjectId> missingIds = sortedIds.subList(start, end).stream()
                        .filter(id -> !found.containsKey(id))
                        .toList();
                if (!missingIds.isEmpty()) {
                    collectValid(pool, missingIds, rowReader, isValid, found);
                }
            }
        });
        return found;
    }

    /** Like {@link #find}, for all IDs that start with {@code prefix}. */
    public Map<ObjectId, NumberedObject> findByPrefix(PoolId pool, AbbreviatedObjectId prefix, IntPredicate isValid) {
        ByteString wholeBytes =
                ByteString.fromHex(prefix.name().substring(0, prefix.name().length() / 2 * 2));
        Map<ObjectId, NumberedObject> found = new HashMap<>();
        KeyScan.readPages(table, KeyRange.ofPrefix(pool.toBytes().concat(wholeBytes)))
                .flatMap(List::stream)
                .forEach(key -> {
                    ObjectId id = Codecs.decodeId(key.row().substring(Long.BYTES));
                    NumberedObject object = IndexCell.parse(pool, key).object();
                    if (prefix.isPrefixOf(id) && isValid.test(object.number())) {
                        found.put(id, object);
                        addToCache(pool, id, object);
                    }
                });
        return found;
    }

    /** Passes every cell of {@code ids}, read from a quorum, to {@code visitor} with the index of its ID. */
    public void readCells(PoolId pool, List<ObjectId> ids, ObjIntConsumer<IndexCell> visitor) {
        readCells(pool, ids, table::readRows, visitor);
    }

    /**
     * Writes one cell for each of {@code ids}, and returns the other cells of their rows. Of two concurrent writers of a
     * row, at least one gets the other's cell. {@code objects} maps the index of an ID to its object.
     */
    public List<IndexCell> writeCells(WriteId writeId, List<ObjectId> ids, IntFunction<NumberedObject> objects) {
        List<IndexCell> otherCells = new ArrayList<>();
        writeCells(writeId, ids, objects, (cell, _) -> otherCells.add(cell));
        return otherCells;
    }

    /** Like the other {@code writeCells}, but passes each other cell to {@code visitor} with the index of its ID. */
    public void writeCells(
            WriteId writeId,
            List<ObjectId> ids,
            IntFunction<NumberedObject> objects,
            ObjIntConsumer<IndexCell> visitor) {
        List<Cell> cells = new ArrayList<>(ids.size());
        for (int i = 0; i < ids.size(); i++) {
            cells.add(new Cell(new IndexCell(writeId, objects.apply(i)).toKey(ids.get(i)), EMPTY_VALUE));
        }
        visitRows(writeId.pool(), table.writeAndReadRows(cells), visitor);
    }

    /** Returns the number in every cell of {@code pool}, live or not. */
    public RoaringBitmap scanNumbers(PoolId pool) {
        RoaringBitmap numbers = new RoaringBitmap();
        KeyScan.readPages(table, KeyRange.ofPrefix(pool.toBytes()))
                .flatMap(List::stream)
                .forEach(key -> numbers.add(IndexCell.parse(pool, key).object().number()));
        return numbers;
    }

    /** See {@link ContentTable#getGeneration}. */
    public long getGeneration() {
        return table.getGeneration();
    }

    /** Rewrites the missing copies of cells. */
    public RepairReport repair(List<CellKey> keys) {
        return table.repair(keys);
    }

    /** Returns the cached number of {@code id}, which need not be valid. */
    public @Nullable NumberedObject findCached(PoolId pool, ObjectId id) {
        return cache.getIfPresent(new Key(pool, id));
    }

    public boolean isCached(PoolId pool, ObjectId id) {
        return cache.contains(new Key(pool, id));
    }

    /** Records a number that the caller learned elsewhere, which saves a later lookup. */
    public void addToCache(PoolId pool, ObjectId id, NumberedObject object) {
        cache.put(new Key(pool, id), object);
    }

    private void collectValid(
            PoolId pool,
            List<ObjectId> ids,
            Function<List<ByteString>, List<List<Cell>>> rowReader,
            IntPredicate isValid,
            Map<ObjectId, NumberedObject> found) {
        // The newest cell is the likeliest to be valid, and proving an abandoned one invalid can take reads.
        readCells(
                pool,
                ids,
                rowReader.andThen(rows -> rows.stream().map(List::reversed).toList()),
                (cell, i) -> {
                    if (!found.containsKey(ids.get(i))
                            && isValid.test(cell.object().number())) {
                        found.put(ids.get(i), cell.object());
                        addToCache(pool, ids.get(i), cell.object());
                    }
                });
    }

    private void readCells(
            PoolId pool,
            List<ObjectId> ids,
            Function<List<ByteString>, List<List<Cell>>> rowReader,
            ObjIntConsumer<IndexCell> visitor) {
        keysRead.increment(ids.size());
        visitRows(
                pool,
                rowReader.apply(
                        ids.stream().map(id -> IndexCell.toRow(pool, id)).toList()),
                visitor);
    }

    private static void visitRows(PoolId pool, List<List<Cell>> rows, ObjIntConsumer<IndexCell> visitor) {
        for (int i = 0; i < rows.size(); i++) {
            for (Cell cell : rows.get(i)) {
                visitor.accept(IndexCell.parse(pool, cell.key()), i);
            }
        }
    }

    private record Key(PoolId pool, ObjectId id) implements SharedCache.Key<NumberedObject> {
        @Override
        public int getSizeBytes(NumberedObject value) {
            return 0;
        }
    }
}
