package dev.packtable.store.events;

import com.google.protobuf.ByteString;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.proto.EventCursor;
import dev.packtable.store.proto.EventRecord;
import dev.packtable.store.proto.EventShardHead;
import dev.packtable.store.proto.EventSource;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One metadata partition of the feed: its schema, and its log of events, in which a position is a byte offset. */
record EventShard(MetadataTable table, int index, long retainedBytes, StoreRuntime runtime) {
    /** By digest of its value: the {@link EventSource} of a repository that may have unpublished changes. */
    static final ByteString MARK_PREFIX = ByteString.copyFromUtf8("m");

    /** By digest of its value: a mark that a reader has started to publish. Later changes need a new mark. */
    static final ByteString CLAIM_PREFIX = ByteString.copyFromUtf8("c");

    /** By the first member ID of a repository: its {@link EventProgress}. It outlives the repository, to fence slow publishers. */
    static final ByteString PROGRESS_PREFIX = ByteString.copyFromUtf8("p");

    /** Rewritten whenever a progress expires, which fences a publisher that had found none. Since cluster version 4. */
    static final ByteString EXPIRY_KEY = ByteString.copyFromUtf8("x");

    private static final ByteString HEAD_KEY = ByteString.copyFromUtf8("h");
    private static final ByteString EVENT_PREFIX = ByteString.copyFromUtf8("e");
    private static final RangeQuery FIRST_MARK = new RangeQuery(KeyRange.ofPrefix(MARK_PREFIX), 0, 1);
    private static final RangeQuery FIRST_CLAIM = new RangeQuery(KeyRange.ofPrefix(CLAIM_PREFIX), 0, 1);
    private static final int FORMAT_VERSION = 1;
    private static final int SCAN_PAGE_SIZE = 128;

    /** The events from {@code position} on. {@code tag} changes if positions may have been used again. {@code hasMarks} says that {@link ShardMarks} has work. */
    record Slice(long position, int tag, Deque<VersionedCell> cells, boolean hasMarks) {
        EventRecord peekEvent() {
            return Codecs.parseRecord(EventRecord.parser(), cells.getFirst().value());
        }

        /** Removes the first event, and returns the position after it. */
        long removeEvent() {
            VersionedCell cell = cells.removeFirst();
            return cell.key()
                            .substring(EVENT_PREFIX.size())
                            .asReadOnlyByteBuffer()
                            .getLong()
                    + cell.value().size();
        }
    }

    static ByteString getProgressKey(EventSource source) {
        return PROGRESS_PREFIX.concat(source.getCreatedAs());
    }

    ReadResult read(RangeQuery... queries) {
        return table.read(getPartition(), List.of(queries));
    }

    WriteResult write(List<Condition> conditions, List<Mutation> mutations) {
        return table.write(getPartition(), conditions, mutations);
    }

    /** Starts at the oldest retained event if {@code cursor} is null. */
    Slice readEvents(@Nullable EventCursor cursor, int limit) {
        long position = cursor == null
                ? Math.max(0, parseHead(read(RangeQuery.ofKey(HEAD_KEY))).getEndPosition() - retainedBytes)
                : cursor.getPositions(index);
        KeyRange range = new KeyRange(
                getEventKey(position), KeyRange.ofPrefix(EVENT_PREFIX).end());
        ReadResult read = read(RangeQuery.ofKey(HEAD_KEY), FIRST_MARK, FIRST_CLAIM, new RangeQuery(range, 0, limit));
        EventShardHead head = parseHead(read);
        int tag = computeTag(head, read);
        if (position < getStartPosition(head.getEndPosition())
                || position > head.getEndPosition()
                || (cursor != null && position > 0 && cursor.getTags(index) != tag)) {
            throw new InvalidRequestException("the cursor has expired, or is from before a restore or recovery");
        }
        return new Slice(position, tag, new ArrayDeque<>(read.cells().getLast()), hasMarks(read));
    }

    /** Returns an empty slice after the last event. */
    Slice readEnd() {
        ReadResult read = read(RangeQuery.ofKey(HEAD_KEY), FIRST_MARK, FIRST_CLAIM);
        EventShardHead head = parseHead(read);
        return new Slice(head.getEndPosition(), computeTag(head, read), new ArrayDeque<>(), hasMarks(read));
    }

    private static boolean hasMarks(ReadResult read) {
        return read.findFirst(1).isPresent() || read.findFirst(2).isPresent();
    }

    private static int computeTag(EventShardHead head, ReadResult read) {
        return head.getNonce() + (int) MetadataTable.getGeneration(read.version());
    }

    /** Returns the stored events in order. It skips those that are deleted meanwhile. */
    Stream<EventRecord> streamEvents() {
        KeyRange range = KeyRange.ofPrefix(EVENT_PREFIX);
        return Stream.iterate(
                        readPage(range),
                        cells -> !cells.isEmpty(),
                        cells -> readPage(range.startAfter(cells.getLast().key())))
                .flatMap(List::stream)
                .map(cell -> Codecs.parseRecord(EventRecord.parser(), cell.value()));
    }

    private List<VersionedCell> readPage(KeyRange range) {
        return read(new RangeQuery(range, 0, SCAN_PAGE_SIZE)).cells().getFirst();
    }

    /**
     * Appends {@code events} and applies {@code mutations} in one write. Returns false if one of {@code conditions} fails.
     *
     * @throws UnavailableException if {@code isPaced} and the events would leave the foremost reader too far behind
     */
    boolean tryAppend(List<EventRecord> events, List<Condition> conditions, List<Mutation> mutations, boolean isPaced) {
        for (Backoff backoff = new Backoff(runtime, "appending events"); ; backoff.awaitRetry()) {
            ReadResult read = read(RangeQuery.ofKey(HEAD_KEY), RangeQuery.ofKey(ReaderPosition.KEY));
            EventShardHead.Builder head = parseHead(read).toBuilder();
            List<Mutation> all = new ArrayList<>(mutations);
            for (EventRecord event : events) {
                all.add(new Mutation.Put(getEventKey(head.getEndPosition()), event.toByteString()));
                head.setEndPosition(head.getEndPosition() + event.getSerializedSize());
            }
            all.add(new Mutation.Put(HEAD_KEY, head.build().toByteString()));
            long oldStart = getStartPosition(parseHead(read).getEndPosition());
            long newStart = getStartPosition(head.getEndPosition());
            if (isPaced
                    && ReaderPosition.findActivePosition(read.findFirst(1), runtime.getEpochMillis())
                            .filter(position ->
                                    position >= oldStart && head.getEndPosition() - position > retainedBytes)
                            .isPresent()) {
                throw new UnavailableException(
                        "the request would erase events that the event feed's reader has not read");
            }
            if (newStart > oldStart) {
                all.add(Mutation.deleteRange(new KeyRange(getEventKey(oldStart), getEventKey(newStart))));
            }
            Condition isSameHead = new Condition.VersionEquals(
                    HEAD_KEY, read.findFirst(0).map(VersionedCell::version).orElse(0L));
            if (!(write(
                            Stream.concat(conditions.stream(), Stream.of(isSameHead))
                                    .toList(),
                            all)
                    instanceof WriteResult.Conflict(int conditionIndex))) {
                return true;
            }
            if (conditionIndex < conditions.size()) {
                return false;
            }
        }
    }

    /** An eighth more is stored, so that a reader who starts at the oldest retained event has time to advance. */
    private long getStartPosition(long endPosition) {
        return Math.max(0, endPosition - retainedBytes - retainedBytes / 8);
    }

    private EventShardHead parseHead(ReadResult read) {
        EventShardHead head = read.findFirst(0)
                .map(cell -> Codecs.parseRecord(EventShardHead.parser(), cell.value()))
                .orElseGet(() -> EventShardHead.newBuilder()
                        .setFormatVersion(FORMAT_VERSION)
                        .setNonce(runtime.getRandom().nextInt())
                        .build());
        if (head.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException("unsupported event format version " + head.getFormatVersion());
        }
        return head;
    }

    private ByteString getPartition() {
        return ByteString.copyFromUtf8("event_feed/" + index);
    }

    private static ByteString getEventKey(long position) {
        return EVENT_PREFIX.concat(Codecs.encodeLongs(position));
    }
}
