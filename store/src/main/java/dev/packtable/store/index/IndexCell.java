package dev.packtable.store.index;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.ObjectId;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.table.CellKey;
import java.nio.ByteBuffer;

/** A writer's claim that an object has a number. It counts only if the pool's manifest holds that number. */
public record IndexCell(WriteId writeId, NumberedObject object) {
    private static final int COLUMN_BYTES = 2 * Long.BYTES + Integer.BYTES + 1;

    /** Parses a cell from its key, which holds all of it, so that the sweep needs no values. */
    public static IndexCell parse(PoolId pool, CellKey key) {
        ByteBuffer column = key.column().asReadOnlyByteBuffer();
        return new IndexCell(
                new WriteId(pool, column.getLong(), column.getLong()),
                new NumberedObject(column.getInt(), column.get()));
    }

    static ByteString toRow(PoolId pool, ObjectId id) {
        byte[] row = new byte[Long.BYTES + id.getLength()];
        id.copyRawTo(ByteBuffer.wrap(row).putLong(pool.value()));
        return UnsafeByteOperations.unsafeWrap(row);
    }

    public CellKey toKey(ObjectId id) {
        byte[] column = new byte[COLUMN_BYTES];
        ByteBuffer.wrap(column)
                .putLong(writeId.startVersion())
                .putLong(writeId.nonce())
                .putInt(object.number())
                .put((byte) object.type());
        return new CellKey(toRow(writeId.pool(), id), UnsafeByteOperations.unsafeWrap(column));
    }
}
