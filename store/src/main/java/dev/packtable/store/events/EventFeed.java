package dev.packtable.store.events;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.packtable.store.Event;
import dev.packtable.store.EventPage;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.PoolChangePage;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.events.Outboxes.StoredMark;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.EventCursor;
import dev.packtable.store.proto.EventMark;
import dev.packtable.store.proto.EventRecord;
import dev.packtable.store.proto.EventSource;
import dev.packtable.store.refs.EventMarks;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.SweepSlice;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's feed of changes. Thread-safe.
 *
 * <p>A repository and its shard of the feed are in different tablets, so no write covers both. A change therefore only
 * commits {@linkplain EventMarks a mark}, and readers {@linkplain EventPublisher publish} what is marked. A writer that is
 * about to erase a change, as by deleting a ref log, publishes it first.
 */
public final class EventFeed {
    private static final int SHARD_COUNT = 16;
    private static final long RETAINED_BYTES_PER_SHARD = 32 << 20;
    private static final int MAX_CELLS_PER_READ = 32;

    /** How long a request for the end of the feed publishes earlier changes. */
    private static final Duration BACKLOG_TIMEOUT = Duration.ofSeconds(5);

    /** Returns the current state of the repository that has a name, if any. */
    @FunctionalInterface
    public interface NameResolver {
        Optional<RepositoryState> findState(RepositoryName name, MemberId lastKnownId);
    }

    private record ShardRead(EventShard.Slice slice, List<StoredMark> publishedMarks, boolean hasMoreMarks) {}

    /** {@code hasMore} does not cover the changes in a tablet that was skipped. */
    private record Page(List<EventRecord> records, EventCursor next, boolean hasMore, boolean hasSkippedTablet) {}

    private final List<EventShard> shards;
    private final List<ReaderPosition> readerPositions;
    private final StoreServices services;
    private final Outboxes outboxes;
    private final EventPublisher publisher;
    private final EventSignal signal;
    private final StoreRuntime runtime;

    public EventFeed(MetadataTable table, StoreServices services, NameResolver names, StoreRuntime runtime) {
        this.services = services;
        this.runtime = runtime;
        outboxes = new Outboxes(table, runtime);
        publisher = new EventPublisher(services, names, outboxes);
        shards = IntStream.range(0, SHARD_COUNT)
                .mapToObj(index -> new EventShard(table, index, RETAINED_BYTES_PER_SHARD, runtime))
                .toList();
        readerPositions = shards.stream().map(ReaderPosition::new).toList();
        signal = new EventSignal(shards.getFirst());
    }

    /** Makes the changes of this process wake the waiting readers of all processes, until {@link #stopSignals}. */
    public void startSignals() {
        signal.startSender();
    }

    public void stopSignals() {
        signal.close();
    }

    /** See {@link dev.packtable.store.RepositoryStore#watchEvents}. */
    public BooleanSupplier startWatch() {
        return signal.startWatch();
    }

    /** Wakes the waiting readers, after a change that may have committed with its mark. */
    public void signalChange() {
        signal.onChange();
    }

    /** Publishes every change up to {@code state}, for a caller whose own change has not taken effect yet. */
    public void publishChanges(RepositoryState state) {
        try {
            publishAll(state);
        } catch (UnknownOutcomeException e) {
            throw toRetryable(e);
        }
    }

    /** See {@link dev.packtable.store.RepositoryStore#readEvents(String, int, boolean)}. */
    public EventPage readEvents(String cursorText, int limit, boolean isPassive) {
        Page page = cursorText.equals(EventPage.END_CURSOR)
                ? readEnd()
                : readRecords(cursorText.isEmpty() ? null : parseCursor(cursorText), limit, isPassive);
        // A reader may take an empty page for the end.
        while (!page.records().isEmpty() && page.records().stream().noneMatch(EventBatch::isEvent)) {
            page = readRecords(page.next(), limit, isPassive);
        }
        return new EventPage(
                page.records().stream()
                        .filter(EventBatch::isEvent)
                        .map(EventFeed::toEvent)
                        .toList(),
                formatCursor(page.next()),
                page.hasMore());
    }

    /** See {@link dev.packtable.store.RepositoryStore#readPoolChanges}. {@code fenceReader} rises with each tablet recovery. */
    public PoolChangePage readPoolChanges(String cursorText, int limit, LongSupplier fenceReader) {
        if (!services.metadata().isEnabled(ClusterVersion.V4)) {
            throw new InvalidRequestException("the changes of pools need cluster version 4");
        }
        EventCursor cursor = cursorText.equals(EventPage.END_CURSOR) ? null : parseCursor(cursorText);
        Page page = cursor == null ? readEnd() : readRecords(cursor, limit, /* isPassive= */ true);
        long fence = fenceReader.getAsLong();
        if (cursor != null
                && (!cursor.hasDeletionFence()
                        || cursor.getDeletionFence() != fence
                        || !page.records().stream().allMatch(EventRecord::hasMember))) {
            throw new InvalidRequestException(
                    "the cursor is of the event feed, or from before a recovery or an upgrade");
        }
        return new PoolChangePage(
                page.records().stream()
                        .map(record -> new PoolChangePage.Change(
                                record.getPoolId(),
                                record.getMember(),
                                record.getRepositoryId(),
                                record.getType().equals(EventBatch.MOVE_TYPE)))
                        .toList(),
                formatCursor(page.next().toBuilder().setDeletionFence(fence).build()),
                page.hasMore() || page.hasSkippedTablet());
    }

    /** Returns the retained events, shard by shard. Unlike a reader, it publishes nothing and records no position. */
    public Stream<Event> streamPublishedEvents() {
        return shards.stream()
                .flatMap(EventShard::streamEvents)
                .filter(EventBatch::isEvent)
                .map(EventFeed::toEvent);
    }

    /** Removes what deleted repositories have left in {@code slice}. Without a reader, their marks would stay for ever. */
    public void expireCells(SweepSlice slice) {
        if (services.metadata().isEnabled(ClusterVersion.V4)) {
            outboxes.readPages(slice, runtime.getThreshold(Threshold.EVENT_EXPIRY_PAGE_SIZE))
                    .forEach(page -> publishPassively(page.stream()
                            .filter(stored -> mayOutliveRepository(stored.mark()) || outboxes.isLeftBySplit(stored))
                            .toList()));
            slice.selectFrom(shards).forEach(shard -> new ProgressExpiry(shard).expireCells());
        }
    }

    /** A deletion replaces its repository's mark, but not the one that a detach has left in another tablet. */
    private static boolean mayOutliveRepository(EventMark mark) {
        return mark.getIsDeleted()
                || !mark.getSource().getMemberId().equals(mark.getSource().getCreatedAs());
    }

    /** Publishes the earlier changes first, since their events would otherwise follow the cursor. */
    private Page readEnd() {
        long startNanos = runtime.getMonotonicNanos();
        Outboxes.Poll poll;
        int publishedCount;
        do {
            poll = outboxes.pollMarks();
            publishedCount = publishPassively(poll.marks());
        } while (poll.isTruncated()
                && publishedCount > 0
                && runtime.getMonotonicNanos() - startNanos < BACKLOG_TIMEOUT.toNanos());
        List<EventShard.Slice> ends = Parallel.map(runtime, shards, this::readShardEnd);
        return new Page(
                List.of(),
                startCursor(ends).build(),
                ends.stream().anyMatch(EventShard.Slice::hasMarks)
                        || poll.isTruncated()
                        || publishedCount < poll.marks().size(),
                poll.hasSkippedTablet());
    }

    private EventShard.Slice readShardEnd(EventShard shard) {
        EventShard.Slice end = shard.readEnd();
        if (!end.hasMarks()) {
            return end;
        }
        var _ = tryPublishShardMarks(shard, /* isCaughtUp= */ true);
        return shard.readEnd();
    }

    /** Returns the number of {@code marks} that are published in full. */
    private int publishPassively(List<StoredMark> marks) {
        if (marks.isEmpty()) {
            return 0;
        }
        List<StoredMark> published = Parallel.map(
                        runtime,
                        shards,
                        shard -> groupMarks(shard, marks).stream()
                                .flatMap(group ->
                                        publisher
                                                .publishMarks(shard, group, /* isPassive= */ true, () -> true)
                                                .stream())
                                .toList())
                .stream()
                .flatMap(List::stream)
                .toList();
        outboxes.removeMarks(published);
        return published.size();
    }

    private Page readRecords(@Nullable EventCursor cursor, int limit, boolean isPassive) {
        while (true) {
            Outboxes.Poll poll = outboxes.pollMarks();
            List<ShardRead> reads =
                    Parallel.map(runtime, shards, shard -> readShard(shard, cursor, poll.marks(), isPassive));
            List<StoredMark> published = reads.stream()
                    .flatMap(read -> read.publishedMarks().stream())
                    .toList();
            outboxes.removeMarks(published);
            if (!poll.isTruncated()
                    || published.isEmpty()
                    || reads.stream().anyMatch(read -> !read.slice().cells().isEmpty())) {
                return mergeShards(reads, limit, poll);
            }
        }
    }

    private static Page mergeShards(List<ShardRead> reads, int limit, Outboxes.Poll poll) {
        boolean isTruncated =
                poll.isTruncated() || reads.stream().anyMatch(read -> read.hasMoreMarks() || !isCaughtUp(read.slice()));
        List<EventShard.Slice> slices = reads.stream().map(ShardRead::slice).toList();
        EventCursor.Builder next = startCursor(slices);
        Queue<Integer> shardIndexes = new PriorityQueue<>(
                Comparator.comparingLong(index -> slices.get(index).peekEvent().getEpochMillis()));
        IntStream.range(0, SHARD_COUNT)
                .filter(index -> !slices.get(index).cells().isEmpty())
                .forEach(shardIndexes::add);
        List<EventRecord> records = new ArrayList<>();
        while (records.size() < limit && !shardIndexes.isEmpty()) {
            int index = shardIndexes.remove();
            records.add(slices.get(index).peekEvent());
            next.setPositions(index, slices.get(index).removeEvent());
            if (!slices.get(index).cells().isEmpty()) {
                shardIndexes.add(index);
            }
        }
        return new Page(records, next.build(), isTruncated || !shardIndexes.isEmpty(), poll.hasSkippedTablet());
    }

    private static EventCursor.Builder startCursor(List<EventShard.Slice> slices) {
        EventCursor.Builder cursor = EventCursor.newBuilder();
        slices.forEach(slice -> cursor.addPositions(slice.position()).addTags(slice.tag()));
        return cursor;
    }

    /** Returns those of {@code marks} that belong to {@code shard}, in groups that can share an append. */
    private List<List<StoredMark>> groupMarks(EventShard shard, List<StoredMark> marks) {
        return marks.stream()
                .filter(stored -> getShard(stored.mark().getSource()).index() == shard.index())
                .gather(Gatherers.windowFixed(EventPublisher.MAX_MARKS_PER_APPEND))
                .toList();
    }

    /** Publishes those of {@code marks} that belong to {@code shard}, until the reader has enough events. */
    private ShardRead readShard(
            EventShard shard, @Nullable EventCursor cursor, List<StoredMark> marks, boolean isPassive) {
        ShardRead initial = publishShardMarks(shard, cursor);
        EventShard.Slice slice = initial.slice();
        if (!isPassive) {
            readerPositions.get(shard.index()).recordPosition(slice.position());
        }
        List<StoredMark> published = new ArrayList<>();
        boolean hasMoreMarks = initial.hasMoreMarks();
        for (List<StoredMark> group : groupMarks(shard, marks)) {
            int expectedCount = published.size() + group.size();
            if (isCaughtUp(slice)) {
                published.addAll(publisher.publishMarks(
                        shard, group, isPassive, () -> isCaughtUp(shard.readEvents(cursor, MAX_CELLS_PER_READ))));
                slice = shard.readEvents(cursor, MAX_CELLS_PER_READ);
            }
            hasMoreMarks |= published.size() < expectedCount;
        }
        return new ShardRead(slice, published, hasMoreMarks);
    }

    /** Returns the events after {@code cursor}. */
    private ShardRead publishShardMarks(EventShard shard, @Nullable EventCursor cursor) {
        EventShard.Slice slice = shard.readEvents(cursor, MAX_CELLS_PER_READ);
        boolean hasMoreMarks = false;
        while (slice.hasMarks()) {
            hasMoreMarks = tryPublishShardMarks(shard, isCaughtUp(slice));
            slice = shard.readEvents(cursor, MAX_CELLS_PER_READ);
            if (!hasMoreMarks || !slice.cells().isEmpty()) {
                break;
            }
        }
        return new ShardRead(slice, List.of(), hasMoreMarks && slice.hasMarks());
    }

    /** See {@link ShardMarks#publishMarks}. */
    private boolean tryPublishShardMarks(EventShard shard, boolean isCaughtUp) {
        try {
            return new ShardMarks(shard, publisher).publishMarks(isCaughtUp);
        } catch (UnknownOutcomeException e) {
            throw toRetryable(e);
        }
    }

    /** One push can exceed what a shard retains, so events are published no faster than they are read. */
    private static boolean isCaughtUp(EventShard.Slice slice) {
        return slice.cells().size() < MAX_CELLS_PER_READ;
    }

    private void publishAll(RepositoryState state) {
        EventMark mark = EventMark.newBuilder()
                .setSource(EventMarks.describeSource(state))
                .setEpochMillis(runtime.getEpochMillis())
                .build();
        boolean isComplete = false;
        while (!isComplete) {
            isComplete = publisher.publishBatch(getShard(mark.getSource()), mark);
        }
    }

    private EventShard getShard(EventSource source) {
        return shards.get(Math.floorMod(source.getRepositoryId().hashCode(), SHARD_COUNT));
    }

    /** Publishing can be repeated, and is not the change that the caller asked for. */
    private static UnavailableException toRetryable(UnknownOutcomeException failure) {
        return new UnavailableException("the event feed did not confirm a write", failure);
    }

    private static String formatCursor(EventCursor cursor) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(cursor.toByteArray());
    }

    private static EventCursor parseCursor(String text) {
        try {
            EventCursor cursor = EventCursor.parseFrom(Base64.getUrlDecoder().decode(text));
            if (cursor.getPositionsCount() == SHARD_COUNT && cursor.getTagsCount() == SHARD_COUNT) {
                return cursor;
            }
        } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
            // Answered below, like a cursor of the wrong length.
        }
        throw new InvalidRequestException("cursor must be 'now' or the next_cursor of an earlier response");
    }

    private static Event toEvent(EventRecord record) {
        return new Event(
                Event.Type.valueOf(record.getType()),
                record.getRepositoryId(),
                new RepositoryName(record.getName()),
                Instant.ofEpochMilli(record.getEpochMillis()),
                record.getSubject(),
                RefLog.decodeUpdates(record.getUpdatesList()));
    }
}
