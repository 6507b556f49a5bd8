package dev.packtable.store.chunk;

import com.google.protobuf.ByteString;
import dev.packtable.store.proto.ChunkPointer;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.CellKey;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Where the bytes of a chunk are. */
public sealed interface ChunkAddress {
    int size();

    static ChunkAddress of(ByteString writeId, ChunkPointer pointer) {
        return pointer.hasId()
                ? new Stored(
                        new CellKey(pointer.getId(), pointer.getWriteId().isEmpty() ? writeId : pointer.getWriteId()),
                        pointer.getSize())
                : new Inline(pointer.getInlineContent().toByteArray());
    }

    static List<ChunkAddress> listParts(StoredValue value) {
        return value.getPartsList().stream()
                .map(part -> of(value.getWriteId(), part))
                .toList();
    }

    static int getSizeBytes(StoredValue value) {
        return value.getPartsList().stream().mapToInt(ChunkPointer::getSize).sum();
    }

    /** Returns the cells of those {@code addresses} that have their own. */
    static List<CellKey> listKeys(Collection<ChunkAddress> addresses) {
        return addresses.stream()
                .flatMap(address -> address instanceof Stored stored ? Stream.of(stored.key()) : Stream.empty())
                .distinct()
                .toList();
    }

    /** A cell of the chunk table. */
    record Stored(CellKey key, int size) implements ChunkAddress, SharedCache.Key<byte[]> {
        /** Returns the SHA-256 of the chunk. */
        public ByteString getId() {
            return ChunkRows.getId(key.row());
        }

        public PoolId getPool() {
            return WriteId.parse(key.column()).pool();
        }

        @Override
        public int getSizeBytes(byte[] value) {
            return value.length;
        }
    }

    /** A small chunk that is embedded in the record that points to it. */
    record Inline(byte[] content) implements ChunkAddress {
        @Override
        public int size() {
            return content.length;
        }
    }
}
