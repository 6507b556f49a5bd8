package dev.packtable.store.events;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.packtable.store.Event;
import dev.packtable.store.EventPage;
import dev.packtable.store.InvalidRequestException;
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
import dev.packtable.table.MetadataTable;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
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

    /** Returns the current state of the repository that has a name, if any. */
    @FunctionalInterface
    public interface NameResolver {
        Optional<RepositoryState> findState(RepositoryName name, MemberId lastKnownId);
    }

    /** Tells the feed of a change that may have committed without its mark. */
    public final class Notifier {
        private final boolean isNeeded = !services.metadata().writesEventMarks();

        private Notifier() {}

        /** Ensures that a reader will publish the change that has just taken effect. */
        public void onChange(RepositoryState state) {
            runAfterChange(() -> {
                EventSource source = EventMarks.describeSource(state);
                new ShardMarks(getShard(source), publisher).addMark(source);
            });
        }

        /** Publishes a deletion that has just taken effect. */
        public void onDeletion(RepositoryState state) {
            runAfterChange(() -> publishAll(state, /* isDeleted= */ true));
        }

        /** A failure here must not look like a refusal, since the change has taken effect. */
        private void runAfterChange(Runnable task) {
            try {
                if (isNeeded) {
                    task.run();
                }
            } catch (UnavailableException e) {
                throw new UnknownOutcomeException("the change was applied, but the event feed is unavailable", e);
            }
        }
    }

    private record ShardRead(EventShard.Slice slice, List<StoredMark> publishedMarks, boolean hasMoreMarks) {}

    private final List<EventShard> shards;
    private final List<ReaderPosition> readerPositions;
    private final StoreServices services;
    private final Outboxes outboxes;
    private final EventPublisher publisher;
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
    }

    /** Must be called before the change is prepared, because the cluster version can rise in between. */
    public Notifier startChange() {
        return new Notifier();
    }

    /** Publishes every change up to {@code state}, for a caller whose own change has not taken effect yet. */
    public void publishChanges(RepositoryState state) {
        try {
            publishAll(state, /* isDeleted= */ false);
        } catch (UnknownOutcomeException e) {
            throw toRetryable(e);
        }
    }

    /** See {@link dev.packtable.store.RepositoryStore#readEvents(String, int, boolean)}. */
    public EventPage readEvents(String cursorText, int limit, boolean isPassive) {
        EventCursor cursor = cursorText.isEmpty() ? null : parseCursor(cursorText);
        List<ShardRead> reads = readShards(cursor, isPassive);
        boolean isTruncated = reads.stream().anyMatch(read -> read.hasMoreMarks() || !isCaughtUp(read.slice()));
        List<EventShard.Slice> slices = reads.stream().map(ShardRead::slice).toList();
        EventCursor.Builder next = EventCursor.newBuilder();
        slices.forEach(slice -> next.addPositions(slice.position()).addTags(slice.tag()));
        Queue<Integer> shardIndexes = new PriorityQueue<>(
                Comparator.comparingLong(index -> slices.get(index).peekEvent().getEpochMillis()));
        IntStream.range(0, SHARD_COUNT)
                .filter(index -> !slices.get(index).cells().isEmpty())
                .forEach(shardIndexes::add);
        List<Event> events = new ArrayList<>();
        while (events.size() < limit && !shardIndexes.isEmpty()) {
            int index = shardIndexes.remove();
            events.add(toEvent(slices.get(index).peekEvent()));
            next.setPositions(index, slices.get(index).removeEvent());
            if (!slices.get(index).cells().isEmpty()) {
                shardIndexes.add(index);
            }
        }
        return new EventPage(
                events,
                Base64.getUrlEncoder()
                        .withoutPadding()
                        .encodeToString(next.build().toByteArray()),
                isTruncated || !shardIndexes.isEmpty());
    }

    /** Returns the retained events, shard by shard. Unlike a reader, it publishes nothing and records no position. */
    public Stream<Event> streamPublishedEvents() {
        return shards.stream().flatMap(EventShard::streamEvents).map(EventFeed::toEvent);
    }

    private List<ShardRead> readShards(@Nullable EventCursor cursor, boolean isPassive) {
        while (true) {
            List<StoredMark> marks = outboxes.pollMarks();
            List<ShardRead> reads = Parallel.map(runtime, shards, shard -> readShard(shard, cursor, marks, isPassive));
            List<StoredMark> published = reads.stream()
                    .flatMap(read -> read.publishedMarks().stream())
                    .toList();
            outboxes.removeMarks(published);
            boolean hasMoreMarks = marks.size() >= Outboxes.MAX_MARKS_PER_READ && !published.isEmpty();
            if (!hasMoreMarks
                    || reads.stream().anyMatch(read -> !read.slice().cells().isEmpty())) {
                return reads;
            }
        }
    }

    /** Publishes those of {@code marks} that belong to {@code shard}, until the reader has enough events. */
    private ShardRead readShard(
            EventShard shard, @Nullable EventCursor cursor, List<StoredMark> marks, boolean isPassive) {
        ShardRead initial = publishShardMarks(shard, cursor);
        EventShard.Slice slice = initial.slice();
        if (!isPassive) {
            readerPositions.get(shard.index()).recordPosition(slice.position());
        }
        List<StoredMark> ownMarks = marks.stream()
                .filter(stored -> getShard(stored.mark().getSource()).index() == shard.index())
                .toList();
        List<StoredMark> published = new ArrayList<>();
        for (StoredMark stored : ownMarks) {
            if (isCaughtUp(slice)) {
                if (publisher.tryPublishBatch(shard, stored.mark(), isPassive)) {
                    published.add(stored);
                }
                slice = shard.readEvents(cursor, MAX_CELLS_PER_READ);
            }
        }
        return new ShardRead(
                slice,
                published,
                initial.hasMoreMarks()
                        || published.size() < ownMarks.size()
                        || marks.size() >= Outboxes.MAX_MARKS_PER_READ);
    }

    /** Returns the events after {@code cursor}. */
    private ShardRead publishShardMarks(EventShard shard, @Nullable EventCursor cursor) {
        ShardMarks marks = new ShardMarks(shard, publisher);
        while (true) {
            boolean hasMoreMarks;
            try {
                hasMoreMarks = marks.publishMarks(() -> isCaughtUp(shard.readEvents(cursor, MAX_CELLS_PER_READ)));
            } catch (UnknownOutcomeException e) {
                throw toRetryable(e);
            }
            EventShard.Slice slice = shard.readEvents(cursor, MAX_CELLS_PER_READ);
            if (!hasMoreMarks || !slice.cells().isEmpty()) {
                return new ShardRead(slice, List.of(), hasMoreMarks);
            }
        }
    }

    /** One push can exceed what a shard retains, so events are published no faster than they are read. */
    private static boolean isCaughtUp(EventShard.Slice slice) {
        return slice.cells().size() < MAX_CELLS_PER_READ;
    }

    private void publishAll(RepositoryState state, boolean isDeleted) {
        EventMark mark = EventMark.newBuilder()
                .setSource(EventMarks.describeSource(state))
                .setEpochMillis(runtime.getEpochMillis())
                .setIsDeleted(isDeleted)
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

    private static EventCursor parseCursor(String text) {
        try {
            EventCursor cursor = EventCursor.parseFrom(Base64.getUrlDecoder().decode(text));
            if (cursor.getPositionsCount() == SHARD_COUNT && cursor.getTagsCount() == SHARD_COUNT) {
                return cursor;
            }
        } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
            // Answered below, like a cursor of the wrong length.
        }
        throw new InvalidRequestException("cursor must be the next_cursor of an earlier response");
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
