package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.KeyRange;
import dev.packtable.table.VersionedCell;

/**
 * The keys of the GC queue, which has a part in the outbox of each metadata tablet from cluster version 4. All values are
 * empty. A change commits a notice, and a front end later replaces that with an entry and a marker.
 */
public final class QueueCells {
    /** Sorts after the key of every event mark, which has this length and does not end in a negative member. */
    public static final ByteString PREFIX = ByteString.fromHex("ff".repeat(32));

    private static final ByteString NOTICE_PREFIX = PREFIX.concat(ByteString.copyFromUtf8("gn"));
    private static final ByteString MARKER_PREFIX = PREFIX.concat(ByteString.copyFromUtf8("gm"));
    private static final ByteString ENTRY_PREFIX = PREFIX.concat(ByteString.copyFromUtf8("ge"));

    public static final KeyRange NOTICES = KeyRange.ofPrefix(NOTICE_PREFIX);
    public static final KeyRange ENTRIES = KeyRange.ofPrefix(ENTRY_PREFIX);

    private QueueCells() {}

    /** A notice says that {@code pool} may have new garbage. */
    public static ByteString getNoticeKey(PoolId pool) {
        return NOTICE_PREFIX.concat(pool.toBytes());
    }

    /** A marker says that {@code pool} has an entry that nobody has claimed, which covers all further notices. */
    public static ByteString getMarkerKey(PoolId pool) {
        return MARKER_PREFIX.concat(pool.toBytes());
    }

    public static ByteString getEntryKey(long dueEpochMillis, PoolId pool) {
        return getEntryBound(dueEpochMillis).concat(pool.toBytes());
    }

    /** Returns a key between the entries that are due before {@code dueEpochMillis} and the others. */
    public static ByteString getEntryBound(long dueEpochMillis) {
        return ENTRY_PREFIX.concat(Codecs.encodeLongs(Math.max(0, dueEpochMillis)));
    }

    public static PoolId parsePool(VersionedCell cell) {
        return new PoolId(cell.key()
                .substring(cell.key().size() - Long.BYTES)
                .asReadOnlyByteBuffer()
                .getLong());
    }
}
