package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.KeyRange;
import dev.packtable.table.RangeQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The kinds of cell in a pool's metadata partition. A key is the kind's byte, followed by the suffix named here. */
public enum PoolCell {
    /** An {@code EpochRecord}. Every write that publishes content or adds a reference is conditional on it. */
    EPOCH('e'),
    /** The next unallocated object number. */
    NEXT_NUMBER('n'),
    /** By owner nonce: the {@code SegmentRecord} of a push. */
    PUSHED_SEGMENT('s'),
    /** By owner nonce: the {@code SegmentRecord} of a compaction. */
    COMPACTED_SEGMENT('t'),
    /** By owner nonce: that segment must not be published, because another one has numbered some of its objects. */
    SEGMENT_FENCE('f'),
    /** By reservation nonce: that name reservation is void. */
    NAME_FENCE('v'),
    /** By member: a {@code RepositoryRecord}. */
    REPOSITORY('r'),
    /** By member and ref name: a {@code RefRecord} that overrides the repository's snapshots. */
    REF('o'),
    /** By member and nonce: a {@code RefLogRecord}. */
    REF_LOG('l'),
    /** By member and nonce: a {@code StoredValue} that holds a large {@code RefLogRecord}. */
    LARGE_REF_LOG('m'),
    /** By member: a {@code RefLogArchive}. */
    REF_LOG_ARCHIVE('a'),
    /** By nonce: a bitmap of condemned objects that a push or fork needs. */
    RESCUE('u'),
    /** Present if a ref has lost history since the last GC. */
    GARBAGE('g'),
    /** By lease kind: a {@code LeaseRecord}. */
    LEASE('w'),
    /** In the new pool of an unresolved detach: the {@link RepositoryId}s of the source and of the copy. */
    DETACH_SOURCE('d'),
    /** Written by a sweep. The next sweep makes its version the owner floor. */
    SWEEP('x');

    private final byte prefix;

    PoolCell(char prefix) {
        this.prefix = (byte) prefix;
    }

    public ByteString getKey(long... suffix) {
        return ByteString.copyFrom(new byte[] {prefix}).concat(Codecs.encodeLongs(suffix));
    }

    public KeyRange getRange(long... suffixPrefix) {
        return KeyRange.ofPrefix(getKey(suffixPrefix));
    }

    /** Selects the cells of this kind whose suffix starts with {@code suffixPrefix}. */
    public RangeQuery createQuery(long... suffixPrefix) {
        return RangeQuery.ofRange(getRange(suffixPrefix));
    }

    /** Returns the member that the suffix of {@code key} starts with. */
    public static long parseMember(ByteString key) {
        return key.substring(1).asReadOnlyByteBuffer().getLong();
    }

    /** Returns the key ranges between the known kinds. */
    static List<KeyRange> listUnknownRanges() {
        List<KeyRange> ranges = new ArrayList<>();
        ByteString start = KeyRange.ALL.start();
        for (PoolCell kind : Arrays.stream(values())
                .sorted(Comparator.comparingInt(kind -> kind.prefix))
                .toList()) {
            if (!start.equals(kind.getKey())) {
                ranges.add(new KeyRange(start, kind.getKey()));
            }
            start = kind.getRange().end();
        }
        ranges.add(new KeyRange(start, KeyRange.ALL.end()));
        return ranges;
    }
}
