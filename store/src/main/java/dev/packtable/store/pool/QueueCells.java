package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.VersionedCell;

/**
 * The keys of the GC queue and of the timers, which have a part in the outbox of each metadata tablet from cluster version 4. All values are
 * empty. A change commits a notice, and a front end later replaces that with an entry and a marker.
 */
public final class QueueCells {
    /** Sorts after the key of every event mark, which has this length and does not end in a negative member. */
    public static final ByteString PREFIX = ByteString.fromHex("ff".repeat(32));

    private static final ByteString NOTICE_PREFIX = PREFIX.concat(ByteString.copyFromUtf8("gn"));
    private static final ByteString MARKER_PREFIX = PREFIX.concat(ByteString.copyFromUtf8("gm"));
    private static final ByteString ENTRY_PREFIX = PREFIX.concat(ByteString.copyFromUtf8("ge"));

    private static final ByteString TIMER_PREFIX = PREFIX.concat(ByteString.copyFromUtf8("te"));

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

    /** Returns the mutation that makes a front end look at {@code member} once the storage nodes have reached {@code dueEpochMillis}. */
    public static Mutation createTimer(long dueEpochMillis, MemberId member) {
        return new Mutation.PutInOutbox(getTimerKey(dueEpochMillis, member), ByteString.EMPTY);
    }

    public static ByteString getTimerKey(long dueEpochMillis, MemberId member) {
        return getTimerBound(dueEpochMillis).concat(member.toBytes());
    }

    public static KeyRange getDueTimers(long epochMillis) {
        return new KeyRange(TIMER_PREFIX, getTimerBound(epochMillis + 1));
    }

    public static MemberId parseTimerMember(VersionedCell timer) {
        return MemberId.parse(timer.key().substring(TIMER_PREFIX.size() + Long.BYTES));
    }

    private static ByteString getTimerBound(long dueEpochMillis) {
        return TIMER_PREFIX.concat(Codecs.encodeLongs(Math.max(0, dueEpochMillis)));
    }
}
