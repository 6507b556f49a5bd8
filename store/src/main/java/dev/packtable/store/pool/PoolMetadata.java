package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.StorageTime;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads and writes the metadata partitions of pools, whose schema is {@link PoolCell}. Thread-safe. */
public final class PoolMetadata {
    /** Each round doubles the page size. */
    private static final int MAX_REFERENCE_ROUND_COUNT = 8;

    private final MetadataTable table;
    private final boolean hasEvents;

    public PoolMetadata(MetadataTable table) {
        this(table, true);
    }

    private PoolMetadata(MetadataTable table, boolean hasEvents) {
        this.table = table;
        this.hasEvents = hasEvents;
    }

    PoolMetadata withoutEvents() {
        return new PoolMetadata(table, false);
    }

    /** Returns whether a change commits with its mark for the event feed.  */
    public boolean writesEventMarks() {
        return hasEvents;
    }

    /** See {@link MetadataTable#getClusterVersion}. */
    public int getClusterVersion() {
        return table.getClusterVersion();
    }

    public boolean isEnabled(ClusterVersion version) {
        return table.isEnabled(version);
    }

    public PoolCells read(PoolId pool, RangeQuery... queries) {
        return new PoolCells(List.of(queries), table.read(pool.toBytes(), List.of(queries)));
    }

    public WriteResult write(PoolId pool, List<Condition> conditions, List<Mutation> mutations) {
        if (mutations.stream().filter(PoolMetadata::isPushedSegment).count() > 1) {
            throw new IllegalArgumentException(
                    "one write can publish only one pushed segment, since its version is that segment's rank");
        }
        return table.write(pool.toBytes(), conditions, addGcNotice(pool, mutations));
    }

    /** A write that leaves garbage puts its pool into the GC queue, so that no crash loses that work. */
    private List<Mutation> addGcNotice(PoolId pool, List<Mutation> mutations) {
        boolean leavesGarbage = mutations.stream()
                .anyMatch(mutation ->
                        mutation instanceof Mutation.Put put && put.key().equals(PoolCell.GARBAGE.getKey()));
        if (!leavesGarbage || !isEnabled(ClusterVersion.V4)) {
            return mutations;
        }
        Mutation notice = new Mutation.PutInOutbox(QueueCells.getNoticeKey(pool), ByteString.EMPTY);
        return Stream.concat(mutations.stream(), Stream.of(notice)).toList();
    }

    /** See {@link MetadataTable#writeBatch}. */
    List<WriteResult> writeBatch(
            PoolId pool, List<Condition> conditions, List<Mutation> mutations, List<BatchedWrite> followers) {
        return table.writeBatch(
                pool.toBytes(),
                conditions,
                addGcNotice(pool, mutations),
                followers.stream()
                        .map(follower -> new BatchedWrite(
                                follower.conditions(),
                                addGcNotice(pool, follower.mutations()),
                                addGcNotice(pool, follower.conflictMutations())))
                        .toList());
    }

    /**
     * Returns whether a tablet recovery may have undone writes to {@code pool} since it had {@code version}. Cells that were
     * garbage can then be referenced again.
     */
    public boolean wasRecoveredSince(PoolId pool, long version) {
        return MetadataTable.getGeneration(
                        read(pool, PoolCell.CONTROL.createQuery()).getVersion())
                != MetadataTable.getGeneration(version);
    }

    /** See {@link MetadataTable#readTime}. */
    public StorageTime readTime() {
        return table.readTime();
    }

    /** See {@link MetadataTable#estimateTime}. */
    public StorageTime estimateTime() {
        return table.estimateTime();
    }

    /** See {@link MetadataTable#isOnAllReplicas}. */
    public boolean isOnAllReplicas(PoolId pool, long version) {
        return table.isOnAllReplicas(pool.toBytes(), version);
    }

    /** Throws {@link IllegalStateException} if {@code pool} has a kind of cell that this release does not know. */
    public void checkSchema(PoolId pool) {
        List<RangeQuery> gaps = new ArrayList<>();
        ByteString start = KeyRange.ALL.start();
        for (PoolCell<?> kind : PoolCell.listKinds()) {
            if (!start.equals(kind.getKey())) {
                gaps.add(new RangeQuery(new KeyRange(start, kind.getKey()), 0, 1));
            }
            start = kind.getRange().end();
        }
        gaps.add(new RangeQuery(new KeyRange(start, KeyRange.ALL.end()), 0, 1));
        List<VersionedCell> unknownCells =
                read(pool, gaps.toArray(RangeQuery[]::new)).listAll();
        if (!unknownCells.isEmpty()) {
            throw new IllegalStateException("pool %s has a cell of the unknown kind 0x%02x; upgrade this front end"
                    .formatted(pool, unknownCells.getFirst().key().byteAt(0)));
        }
    }

    /**
     * Visits every write whose chunks the metadata refers to at one instant during the call, and perhaps some that it
     * referred to earlier in the call. It reads in pages, and then what has changed meanwhile, until one read has all that.
     * {@code recordVisitor} gets the decoded cells that refer to those writes. See {@link ChunkReferences} for other chunks.
     */
    public void forEachReferencedWrite(
            PoolId pool, int pageSize, Consumer<WriteId> visitor, Consumer<Object> recordVisitor) {
        List<PoolCell<?>> kinds =
                PoolCell.listKinds().stream().filter(PoolCell::hasReferences).toList();
        long afterVersion = 0;
        for (int round = 0; round < MAX_REFERENCE_ROUND_COUNT; round++) {
            int limit = pageSize << round;
            long minVersion = afterVersion;
            PoolCells firstPages = read(
                    pool,
                    kinds.stream()
                            .map(kind -> new RangeQuery(kind.getRange(), minVersion, limit))
                            .toArray(RangeQuery[]::new));
            for (PoolCell<?> kind : kinds) {
                List<VersionedCell> page = firstPages.list(kind);
                visitReferences(kind, page, visitor, recordVisitor);
                while (page.size() == limit) {
                    KeyRange rest = kind.getRange().startAfter(page.getLast().key());
                    page = read(pool, new RangeQuery(rest, minVersion, limit)).listAll();
                    visitReferences(kind, page, visitor, recordVisitor);
                }
            }
            boolean wasRecovered = minVersion > 0
                    && MetadataTable.getGeneration(minVersion) != MetadataTable.getGeneration(firstPages.getVersion());
            if (!wasRecovered
                    && kinds.stream().allMatch(kind -> firstPages.list(kind).size() < limit)) {
                return;
            }
            afterVersion = wasRecovered ? 0 : firstPages.getVersion();
        }
        throw new UnavailableException("pool " + pool + " changes faster than its references can be read");
    }

    private static void visitReferences(
            PoolCell<?> kind, List<VersionedCell> cells, Consumer<WriteId> visitor, Consumer<Object> recordVisitor) {
        cells.stream()
                .flatMap(cell -> listAllReferences(kind, cell, recordVisitor))
                .filter(value -> !value.getWriteId().isEmpty())
                .forEach(value -> visitor.accept(WriteId.parse(value.getWriteId())));
    }

    /** Refuses a record with a field of a later release, which could refer to more chunks. */
    private static <T> Stream<StoredValue> listAllReferences(
            PoolCell<T> kind, VersionedCell cell, Consumer<Object> recordVisitor) {
        T value = kind.decode(cell);
        if (value instanceof Message record
                && !record.equals(
                        Codecs.parseRecord(DiscardUnknownFieldsParser.wrap(record.getParserForType()), cell.value()))) {
            throw new IllegalStateException(
                    "a " + record.getDescriptorForType().getName() + " has an unknown field; upgrade this front end");
        }
        recordVisitor.accept(value);
        return kind.listReferences(value);
    }

    private static boolean isPushedSegment(Mutation mutation) {
        return mutation instanceof Mutation.Put put && put.key().startsWith(PoolCell.PUSHED_SEGMENT.getKey());
    }
}
