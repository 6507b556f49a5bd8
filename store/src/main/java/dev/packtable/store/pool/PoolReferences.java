package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.packtable.store.chunk.OwnerId;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.proto.EpochRecord;
import dev.packtable.store.proto.RefLogArchive;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.VersionedCell;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the owners that a pool's metadata refers to. Thread-safe. */
public record PoolReferences(MetadataTable metadata) {
    private static final List<PoolCell> REFERRING_KINDS = List.of(
            PoolCell.EPOCH,
            PoolCell.PUSHED_SEGMENT,
            PoolCell.COMPACTED_SEGMENT,
            PoolCell.REPOSITORY,
            PoolCell.LARGE_REF_LOG,
            PoolCell.REF_LOG_ARCHIVE);

    /** Returns the layers and bitmaps of the ref snapshots of {@code record}. */
    public static Stream<StoredValue> listSnapshotValues(RepositoryRecord record) {
        return Stream.of(record.getSharedRefs(), record.getPrivateRefs())
                .flatMap(snapshot ->
                        Stream.concat(snapshot.getLayersList().stream(), Stream.of(snapshot.getReachable())));
    }

    /** Throws {@link IllegalStateException} if {@code pool} has a kind of cell that this release does not know. */
    public void checkSchema(PoolId pool) {
        List<RangeQuery> queries = PoolCell.listUnknownRanges().stream()
                .map(range -> new RangeQuery(range, 0, 1))
                .toList();
        for (List<VersionedCell> cells : metadata.read(pool.toBytes(), queries).cells()) {
            if (!cells.isEmpty()) {
                throw new IllegalStateException("pool %s has a cell of the unknown kind 0x%02x; upgrade this front end"
                        .formatted(pool, cells.getFirst().key().byteAt(0)));
            }
        }
    }

    /** Returns all referenced owners, at one instant. */
    public Set<OwnerId> readOwners(PoolId pool) {
        ReadResult read = metadata.read(
                pool.toBytes(),
                REFERRING_KINDS.stream().map(PoolCell::createQuery).toList());
        Set<OwnerId> owners = new HashSet<>();
        for (int i = 0; i < REFERRING_KINDS.size(); i++) {
            for (VersionedCell cell : read.cells().get(i)) {
                listValues(REFERRING_KINDS.get(i), cell.value())
                        .filter(value -> !value.getOwner().isEmpty())
                        .forEach(value -> owners.add(OwnerId.parse(value.getOwner())));
            }
        }
        return owners;
    }

    boolean isReferenced(OwnerId owner) {
        ReadResult segments = metadata.read(
                owner.pool().toBytes(),
                List.of(
                        PoolCell.PUSHED_SEGMENT.createQuery(owner.nonce()),
                        PoolCell.COMPACTED_SEGMENT.createQuery(owner.nonce())));
        return segments.cells().stream().anyMatch(cells -> !cells.isEmpty())
                || readOwners(owner.pool()).contains(owner);
    }

    private static Stream<StoredValue> listValues(PoolCell kind, ByteString cell) {
        return switch (kind) {
            case EPOCH -> {
                EpochRecord epoch = parseKnownFields(EpochRecord.parser(), cell);
                yield Stream.of(epoch.getDead(), epoch.getCondemned());
            }
            case PUSHED_SEGMENT, COMPACTED_SEGMENT ->
                Stream.of(parseKnownFields(SegmentRecord.parser(), cell).getHeader());
            case REPOSITORY -> listSnapshotValues(parseKnownFields(RepositoryRecord.parser(), cell));
            case LARGE_REF_LOG -> Stream.of(parseKnownFields(StoredValue.parser(), cell));
            case REF_LOG_ARCHIVE ->
                parseKnownFields(RefLogArchive.parser(), cell).getPagesList().stream()
                        .map(RefLogArchive.Page::getRecords);
            default -> throw new IllegalArgumentException("cells of kind " + kind + " refer to no chunks");
        };
    }

    /** A field of a later release could refer to chunks. */
    private static <T extends Message> T parseKnownFields(Parser<T> parser, ByteString cell) {
        T record = Codecs.parseRecord(parser, cell);
        if (!record.equals(Codecs.parseRecord(DiscardUnknownFieldsParser.wrap(parser), cell))) {
            throw new IllegalStateException(
                    "a " + record.getDescriptorForType().getName() + " has an unknown field; upgrade this front end");
        }
        return record;
    }
}
