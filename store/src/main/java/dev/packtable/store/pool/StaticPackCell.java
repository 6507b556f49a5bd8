package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.proto.StaticPackIndex;
import dev.packtable.store.proto.StaticPackRecord;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.CellKey;
import dev.packtable.table.Condition;
import dev.packtable.table.DataLossException;
import dev.packtable.table.MissingCellException;
import dev.packtable.table.Mutation;
import dev.packtable.table.VersionedCell;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The cell of one static pack. The pack is <i>current</i> while all its segments are live. After that it keeps no chunk from
 * deletion, and can be read only for the grace period of those segments.
 */
public record StaticPackCell(PoolId pool, ByteString key, long version, StaticPackRecord record) {
    /** Reads the cells of {@code pool} whose key has the suffix {@code hashPrefix}, or all without one. */
    public static List<StaticPackCell> readAll(PoolMetadata metadata, PoolId pool, long... hashPrefix) {
        return metadata.read(pool, PoolCell.STATIC_PACK.createQuery(hashPrefix)).listAll().stream()
                .map(cell -> parse(pool, cell))
                .toList();
    }

    /** Returns the suffix of the key of the pack with {@code hash}. */
    public static long getHashPrefix(ByteString hash) {
        return hash.asReadOnlyByteBuffer().getLong();
    }

    /** Returns the chunks of the packs that are no longer current. They can hold re-encoded copies of dead objects. */
    public static List<CellKey> listStaleKeys(StoreServices services, PoolId pool) {
        PoolRead read = services.readPoolOrThrow(pool, PoolCell.STATIC_PACK.createQuery());
        List<StaticPackCell> staleCells = read.cells().list(PoolCell.STATIC_PACK).stream()
                .map(cell -> parse(pool, cell))
                .filter(cell -> !cell.isCurrent(read.loader().getManifest()))
                .toList();
        return Parallel.map(services.runtime(), staleCells, cell -> cell.listKeys(services.chunks())).stream()
                .flatMap(List::stream)
                .toList();
    }

    public boolean isCurrent(Manifest manifest) {
        Set<ByteString> liveWriteIds =
                manifest.getSegments().stream().map(SegmentEntry::getWriteId).collect(Collectors.toSet());
        return liveWriteIds.containsAll(record.getSegmentWriteIdsList());
    }

    public StaticPackIndex readIndex(ChunkStore chunks) {
        return Codecs.parseRecord(StaticPackIndex.parser(), chunks.readValue(record.getIndex()));
    }

    /** Returns the chunks of the pack's own write, or none if its index is deleted or lost. */
    public List<CellKey> listKeys(ChunkStore chunks) {
        try {
            Stream<ChunkAddress> addresses = Stream.concat(
                            Stream.of(record.getObjects(), record.getIndex()),
                            readIndex(chunks.withoutReferenceCheck()).getEntriesList().stream()
                                    .map(StaticPackIndex.Entry::getBlock))
                    .flatMap(value -> ChunkAddress.listParts(value).stream());
            return ChunkAddress.listKeys(addresses.toList());
        } catch (DataLossException | MissingCellException _) {
            return List.of();
        }
    }

    /** Deletes this cell, unless it has been replaced. The sweep deletes its chunks. */
    public void delete(PoolMetadata metadata) {
        metadata.write(pool, List.of(new Condition.VersionEquals(key, version)), List.of(Mutation.deleteKey(key)));
    }

    private static StaticPackCell parse(PoolId pool, VersionedCell cell) {
        return new StaticPackCell(pool, cell.key(), cell.version(), PoolCell.STATIC_PACK.decode(cell));
    }
}
