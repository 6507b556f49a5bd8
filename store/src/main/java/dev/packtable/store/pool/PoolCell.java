package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.packtable.store.proto.ControlRecord;
import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.proto.MergeMarkRecord;
import dev.packtable.store.proto.RefLogArchive;
import dev.packtable.store.proto.RefLogRecord;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.proto.RetentionRecord;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.proto.SettingsChangeRecord;
import dev.packtable.store.proto.SizeCheckpoint;
import dev.packtable.store.proto.StaticPackRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.VersionedCell;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A kind of cell in a pool's metadata partition, with its codec and the chunks that it refers to. A key is the kind's
 * byte, followed by the suffix named here.
 */
public final class PoolCell<T> {
    private static final SortedMap<Byte, PoolCell<?>> KINDS_BY_PREFIX = new TreeMap<>();

    /** Every write that publishes content or adds a reference is conditional on this cell. */
    public static final PoolCell<ControlRecord> CONTROL = defineRecord(
            'e', ControlRecord.parser(), control -> Stream.of(control.getDead(), control.getGcCandidates()));

    /** The next unallocated object number. */
    public static final PoolCell<Long> NEXT_NUMBER =
            define('n', bytes -> bytes.asReadOnlyByteBuffer().getLong(), Codecs::encodeLongs, null);

    /** By write nonce: the segment of a push. */
    public static final PoolCell<SegmentRecord> PUSHED_SEGMENT =
            defineRecord('s', SegmentRecord.parser(), segment -> Stream.of(segment.getHeader()));

    /** By write nonce: the segment of a compaction. */
    public static final PoolCell<SegmentRecord> COMPACTED_SEGMENT =
            defineRecord('t', SegmentRecord.parser(), segment -> Stream.of(segment.getHeader()));

    /** By write nonce: that segment must not be published, because another has numbered some of its objects. */
    public static final PoolCell<ByteString> SEGMENT_FENCE = define('f', bytes -> bytes, bytes -> bytes, null);

    /** By reservation nonce: that name reservation is void. */
    public static final PoolCell<ByteString> NAME_FENCE = define('v', bytes -> bytes, bytes -> bytes, null);

    /** By member: that fork may have read its parent's refs, so it must not be reported as absent. Since cluster version 4. */
    public static final PoolCell<ByteString> PENDING_FORK = define('b', bytes -> bytes, bytes -> bytes, null);

    /** By member: its settings and ref snapshots. */
    public static final PoolCell<RepositoryRecord> REPOSITORY =
            defineRecord('r', RepositoryRecord.parser(), PoolCell::listSnapshotValues);

    /** By member: replaces its {@link #REPOSITORY} cell while it is deleted and retained. Since cluster version 4. */
    public static final PoolCell<RepositoryRecord> DELETED_REPOSITORY =
            defineRecord('i', RepositoryRecord.parser(), PoolCell::listSnapshotValues);

    /** By member: its {@link #RETENTION} cell may lack a loss of history, or a change of the retention period. Since cluster version 4. */
    public static final PoolCell<ByteString> UNFOLDED_LOSS = define('h', bytes -> bytes, bytes -> bytes, null);

    /** By member: the history that its refs have lost, and that GC keeps. Since cluster version 4. */
    public static final PoolCell<RetentionRecord> RETENTION = defineRecord(
            'j',
            RetentionRecord.parser(),
            record -> record.getBucketsList().stream()
                    .flatMap(bucket -> Stream.of(bucket.getOldTargets(), bucket.getObjects())));

    /** The objects that only retention kept in the last GC. Since cluster version 4. */
    public static final PoolCell<StoredValue> RETAINED_ONLY = defineRecord('R', StoredValue.parser(), Stream::of);

    /** By member and ref name: a value that overrides the repository's snapshots. */
    public static final PoolCell<RefRecord> REF = defineRecord('o', RefRecord.parser(), null);

    /** By member and slot, 0 or 1: one of the last two merges of its overlay. Since cluster version 4. */
    public static final PoolCell<MergeMarkRecord> MERGE_MARK = defineRecord('p', MergeMarkRecord.parser(), null);

    /** By member and nonce: the ref updates of one push. */
    public static final PoolCell<RefLogRecord> REF_LOG = defineRecord('l', RefLogRecord.parser(), null);

    /** By member and nonce: a large {@code RefLogRecord}. */
    public static final PoolCell<StoredValue> LARGE_REF_LOG = defineRecord('m', StoredValue.parser(), Stream::of);

    /** By member: the pages of its older ref log records. */
    public static final PoolCell<RefLogArchive> REF_LOG_ARCHIVE = defineRecord(
            'a',
            RefLogArchive.parser(),
            archive -> archive.getPagesList().stream().map(RefLogArchive.Page::getRecords));

    /** By member and sequence of the replaced record: a change of settings, which the event feed may not have published yet. */
    public static final PoolCell<SettingsChangeRecord> SETTINGS_CHANGE =
            defineRecord('c', SettingsChangeRecord.parser(), null);

    /** By member and scope: the size of what it reached at some time. Disposable. */
    public static final PoolCell<SizeCheckpoint> SIZE =
            defineRecord('z', SizeCheckpoint.parser(), checkpoint -> Stream.of(checkpoint.getObjects()));

    /** By the first bytes of its hash: a {@link StaticPackCell}, whose chunks {@link ChunkReferences} decides. Since cluster version 4. */
    public static final PoolCell<StaticPackRecord> STATIC_PACK =
            defineRecord('y', StaticPackRecord.parser(), _ -> Stream.empty());

    /** By member, time and nonce: a {@code QuarantineRecord}. It is needed for seconds, so it keeps no chunk alive. */
    public static final PoolCell<StoredValue> QUARANTINE = defineRecord('q', StoredValue.parser(), null);

    /** By the suffix of a {@link #QUARANTINE}, then 0 or 1: a request to its front end, or the last version that it confirmed. */
    public static final PoolCell<ByteString> QUARANTINE_PROBE = define('k', bytes -> bytes, bytes -> bytes, null);

    /** By nonce: GC candidates that a push or fork needs. */
    public static final PoolCell<RoaringBitmap> GC_EXCLUSION =
            define('u', Codecs::decodeBitmap, Codecs::encodeBitmap, null);

    /** Present if a ref has lost history since the last GC. */
    public static final PoolCell<ByteString> GARBAGE = define('g', bytes -> bytes, bytes -> bytes, null);

    /** By lease kind. */
    public static final PoolCell<LeaseRecord> LEASE = defineRecord('w', LeaseRecord.parser(), null);

    /** In the new pool of an unresolved detach: the {@link MemberId}s of the source and of the copy. */
    public static final PoolCell<ByteString> DETACH_SOURCE = define('d', bytes -> bytes, bytes -> bytes, null);

    /** Written by a sweep, with its time or, by release 0.3.0, empty. The next sweep makes its version the write floor. */
    public static final PoolCell<ByteString> SWEEP = define('x', bytes -> bytes, bytes -> bytes, null);

    /** The kinds whose suffix starts with a member, except {@link #QUARANTINE_KINDS}. */
    public static final List<PoolCell<?>> MEMBER_KINDS = List.of(
            REPOSITORY,
            REF,
            MERGE_MARK,
            REF_LOG,
            LARGE_REF_LOG,
            REF_LOG_ARCHIVE,
            SETTINGS_CHANGE,
            SIZE,
            DELETED_REPOSITORY,
            UNFOLDED_LOSS,
            RETENTION);

    /** The kinds whose suffix starts with a member and a time. They outlast a detach. */
    public static final List<PoolCell<?>> QUARANTINE_KINDS = List.of(QUARANTINE, QUARANTINE_PROBE);

    private final ByteString prefix;
    private final Function<ByteString, T> decoder;
    private final Function<T, ByteString> encoder;
    private final @Nullable Function<T, Stream<StoredValue>> references;

    private PoolCell(
            char prefix,
            Function<ByteString, T> decoder,
            Function<T, ByteString> encoder,
            @Nullable Function<T, Stream<StoredValue>> references) {
        this.prefix = ByteString.copyFrom(new byte[] {(byte) prefix});
        this.decoder = decoder;
        this.encoder = encoder;
        this.references = references;
    }

    /** {@code references} lists the stored values in a cell, and is null for a kind that has none. */
    private static <T> PoolCell<T> define(
            char prefix,
            Function<ByteString, T> decoder,
            Function<T, ByteString> encoder,
            @Nullable Function<T, Stream<StoredValue>> references) {
        PoolCell<T> kind = new PoolCell<>(prefix, decoder, encoder, references);
        KINDS_BY_PREFIX.put((byte) prefix, kind);
        return kind;
    }

    private static <T extends Message> PoolCell<T> defineRecord(
            char prefix, Parser<T> parser, @Nullable Function<T, Stream<StoredValue>> references) {
        return define(prefix, bytes -> Codecs.parseRecord(parser, bytes), Message::toByteString, references);
    }

    private static Stream<StoredValue> listSnapshotValues(RepositoryRecord record) {
        return Stream.of(record.getSharedRefs(), record.getPrivateRefs())
                .flatMap(snapshot -> Stream.of(
                        snapshot.getLayersList(),
                        snapshot.getLayerIndexesList(),
                        List.of(snapshot.getReachable(), snapshot.getCountBits(), snapshot.getFlippedBits())))
                .flatMap(List::stream);
    }

    /** Returns all kinds in key order. */
    static Collection<PoolCell<?>> listKinds() {
        return KINDS_BY_PREFIX.values();
    }

    /** Returns the member that the suffix of {@code key} starts with. */
    public static long parseMember(ByteString key) {
        return key.substring(1).asReadOnlyByteBuffer().getLong();
    }

    public ByteString getKey(long... suffix) {
        return prefix.concat(Codecs.encodeLongs(suffix));
    }

    public KeyRange getRange(long... suffixPrefix) {
        return KeyRange.ofPrefix(getKey(suffixPrefix));
    }

    /** Selects the cells of this kind whose suffix starts with {@code suffixPrefix}. */
    public RangeQuery createQuery(long... suffixPrefix) {
        return RangeQuery.ofRange(getRange(suffixPrefix));
    }

    public Mutation createPut(T value, long... suffix) {
        return new Mutation.Put(getKey(suffix), encoder.apply(value));
    }

    public T decode(VersionedCell cell) {
        return decoder.apply(cell.value());
    }

    /** Returns the values in chunks that {@code value} refers to. An unset one has no parts. */
    public Stream<StoredValue> listReferences(T value) {
        return references == null ? Stream.empty() : references.apply(value);
    }

    boolean hasReferences() {
        return references != null;
    }
}
