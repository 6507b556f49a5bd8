package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.OwnerId;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.proto.EpochRecord;
import dev.packtable.store.proto.RefLogArchive;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.MetadataTable;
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
                EpochRecord epoch = Codecs.parseRecord(EpochRecord.parser(), cell);
                yield Stream.of(epoch.getDead(), epoch.getCondemned());
            }
            case PUSHED_SEGMENT, COMPACTED_SEGMENT ->
                Stream.of(Codecs.parseRecord(SegmentRecord.parser(), cell).getHeader());
            case REPOSITORY -> listSnapshotValues(Codecs.parseRecord(RepositoryRecord.parser(), cell));
            case LARGE_REF_LOG -> Stream.of(Codecs.parseRecord(StoredValue.parser(), cell));
            case REF_LOG_ARCHIVE ->
                Codecs.parseRecord(RefLogArchive.parser(), cell).getPagesList().stream()
                        .map(RefLogArchive.Page::getRecords);
            default -> throw new IllegalArgumentException("cells of kind " + kind + " refer to no chunks");
        };
    }
}
