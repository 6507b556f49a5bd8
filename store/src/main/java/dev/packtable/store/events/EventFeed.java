package dev.packtable.store.events;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.packtable.store.Event;
import dev.packtable.store.EventPage;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.Pools;
import dev.packtable.store.proto.EventCursor;
import dev.packtable.store.proto.EventProgress;
import dev.packtable.store.proto.EventRecord;
import dev.packtable.store.proto.EventSource;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Condition;
import dev.packtable.table.DataLossException;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's feed of changes. Thread-safe.
 *
 * <p>A repository and its shard of the feed are in different partitions, so no write covers both. Events are therefore
 * derived: publishing compares a repository with its recorded progress, and appends the difference. A push only marks its
 * repository before it is acknowledged, and readers publish what is marked. A writer that is about to erase a change, by
 * replacing settings or deleting a ref log, publishes it first.
 */
public final class EventFeed {
    private static final Logger LOG = LoggerFactory.getLogger(EventFeed.class);
    private static final int SHARD_COUNT = 16;
    private static final long RETAINED_BYTES_PER_SHARD = 32 << 20;
    private static final int MAX_CELLS_PER_READ = 32;

    /** Returns the current state of the repository that has a name, if any. */
    @FunctionalInterface
    public interface NameResolver {
        Optional<RepositoryState> findState(RepositoryName name, MemberId lastKnownId);
    }

    private final List<EventShard> shards;
    private final Pools pools;
    private final NameResolver names;
    private final StoreRuntime runtime;

    public EventFeed(MetadataTable table, Pools pools, NameResolver names, StoreRuntime runtime) {
        this.pools = pools;
        this.names = names;
        this.runtime = runtime;
        shards = IntStream.range(0, SHARD_COUNT)
                .mapToObj(index -> new EventShard(table, index, RETAINED_BYTES_PER_SHARD, runtime))
                .toList();
    }

    /** Ensures that a reader will publish the push or creation that has just taken effect. */
    public void onChange(RepositoryState state) {
        EventSource source = EventBatch.describeSource(state);
        EventShard shard = getShard(source);
        // A slow caller has a former name, and must not replace the mark that has the current one.
        ByteString key = EventShard.MARK_PREFIX.concat(
                ByteString.copyFrom(Codecs.createDigest("SHA-256").digest(source.toByteArray())));
        runAfterChange(() -> {
            if (shard.read(RangeQuery.ofKey(key)).findFirst(0).isEmpty()) {

                shard.write(List.of(), List.of(new Mutation.Put(key, source.toByteString())));
            }
        });
    }

    /** Publishes a deletion that has just taken effect. */
    public void onDeletion(RepositoryState state) {
        runAfterChange(() -> publishBatch(EventBatch.describeSource(state), /* isDeleted= */ true, List.of()));
    }

    /** Publishes every change up to {@code state}, for a caller whose own change has not taken effect yet. */
    public void publishChanges(RepositoryState state) {
        try {
            boolean hasMoreChanges = true;
            while (hasMoreChanges) {
                hasMoreChanges = publishBatch(EventBatch.describeSource(state), /* isDeleted= */ false, List.of());
            }
        } catch (UnknownOutcomeException e) {
            throw toRetryable(e);
        }
    }

    /** See {@link dev.packtable.store.RepositoryStore#readEvents}. */
    public EventPage readEvents(String cursorText, int limit) {
        EventCursor cursor = cursorText.isEmpty() ? null : parseCursor(cursorText);
        List<EventShard.Slice> slices = Parallel.map(runtime, shards, shard -> readShard(shard, cursor));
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
                        .encodeToString(next.build().toByteArray()));
    }

    private EventShard.Slice readShard(EventShard shard, @Nullable EventCursor cursor) {
        while (true) {
            boolean hasMoreMarks;
            try {
                hasMoreMarks = publishMarked(shard, cursor);
            } catch (UnknownOutcomeException e) {
                throw toRetryable(e);
            }
            EventShard.Slice slice = shard.readEvents(cursor, MAX_CELLS_PER_READ);
            if (!hasMoreMarks || !slice.cells().isEmpty()) {
                return slice;
            }
        }
    }

    /** Also publishes the claims of other readers, which may have died. Returns whether more marks may be left. */
    private boolean publishMarked(EventShard shard, @Nullable EventCursor cursor) {
        ReadResult read = shard.read(
                new RangeQuery(KeyRange.ofPrefix(EventShard.CLAIM_PREFIX), 0, MAX_CELLS_PER_READ),
                new RangeQuery(KeyRange.ofPrefix(EventShard.MARK_PREFIX), 0, MAX_CELLS_PER_READ));
        List<VersionedCell> claims = read.cells().getFirst();
        // One push can exceed what the shard retains, so it is published no faster than it is read.
        if (!claims.isEmpty()
                && shard.readEvents(cursor, MAX_CELLS_PER_READ).cells().size() < MAX_CELLS_PER_READ) {
            claims.forEach(claim -> publishClaim(claim, claim.version()));
        }
        List<VersionedCell> marks = read.cells().getLast();
        if (marks.isEmpty()) {
            return false;
        }
        List<Mutation> moves = marks.stream()
                .flatMap(mark ->
                        Stream.of(Mutation.deleteKey(mark.key()), new Mutation.Put(getClaimKey(mark), mark.value())))
                .toList();
        if (shard.write(marks.stream().map(Condition::requireUnchanged).toList(), moves)
                instanceof WriteResult.Applied(long version)) {
            marks.forEach(mark -> publishClaim(mark, version));
            return marks.size() == MAX_CELLS_PER_READ;
        }
        return true;
    }

    /** A repository that cannot be read, or has over one batch of changes, keeps its claim and holds up no other. */
    private void publishClaim(VersionedCell cell, long claimVersion) {
        EventSource source = Codecs.parseRecord(EventSource.parser(), cell.value());
        try {
            publishBatch(
                    source,
                    /* isDeleted= */ false,
                    List.of(new Mutation.Delete(KeyRange.ofKey(getClaimKey(cell)), claimVersion)));
        } catch (UnavailableException | UnknownOutcomeException | DataLossException e) {
            LOG.warn("the events of {} are delayed: {}", source.getName(), e.getMessage());
        }
    }

    /** Applies {@code lastMutations} together with the last batch. Returns whether another batch must follow. */
    private boolean publishBatch(EventSource source, boolean isDeleted, List<Mutation> lastMutations) {
        EventShard shard = getShard(source);
        ByteString key = EventShard.getProgressKey(source);
        Backoff backoff = new Backoff(runtime, "publishing the events of " + source.getName());
        while (true) {
            // The progress is read before the repository, so it is never ahead of it.
            Optional<VersionedCell> cell = shard.read(RangeQuery.ofKey(key)).findFirst(0);
            EventProgress progress = Codecs.parseRecord(
                    EventProgress.parser(), cell.map(VersionedCell::value).orElse(ByteString.EMPTY));
            EventBatch batch = collectEvents(progress, source, isDeleted);
            List<Mutation> mutations = new ArrayList<>(batch.isFull() ? List.of() : lastMutations);
            if (!batch.getProgress().equals(progress)) {
                mutations.add(new Mutation.Put(key, batch.getProgress().toByteString()));
            }
            Condition isUnchanged = new Condition.VersionEquals(
                    key, cell.map(VersionedCell::version).orElse(0L));
            if (mutations.isEmpty() || shard.tryAppend(batch.getEvents(), isUnchanged, mutations)) {
                return batch.isFull();
            }
            backoff.awaitRetry();
        }
    }

    private EventBatch collectEvents(EventProgress progress, EventSource source, boolean isDeleted) {
        EventBatch batch = new EventBatch(progress, runtime.getEpochMillis());
        if (isDeleted) {
            batch.addDeletion();
            return batch;
        }
        Optional<RepositoryState> state =
                findState(source).or(() -> progress.hasSource() ? findState(progress.getSource()) : Optional.empty());
        state.ifPresent(batch::addChanges);
        // A detach may have moved the ref log before it was read, which must not look like its end.
        return state.isEmpty() || readMember(state.get().getId()).isPresent()
                ? batch
                : collectEvents(progress, source, false);
    }

    private Optional<RepositoryState> findState(EventSource source) {
        MemberId id = MemberId.parse(source.getMemberId());
        return readMember(id)
                .or(() -> names.findState(new RepositoryName(source.getName()), id))
                .filter(state -> state.getCreatedAs().equals(source.getCreatedAs()));
    }

    private Optional<RepositoryState> readMember(MemberId id) {
        return RepositoryState.read(pools, id).filter(state -> !state.hasMoved());
    }

    private EventShard getShard(EventSource source) {
        return shards.get(Math.floorMod(source.getRepositoryId().hashCode(), SHARD_COUNT));
    }

    /** A failure here must not look like a refusal, since the change has taken effect. */
    private static void runAfterChange(Runnable task) {
        try {
            task.run();
        } catch (UnavailableException e) {
            throw new UnknownOutcomeException("the change was applied, but the event feed is unavailable", e);
        }
    }

    /** Publishing can be repeated, and is not the change that the caller asked for. */
    private static UnavailableException toRetryable(UnknownOutcomeException failure) {
        return new UnavailableException("the event feed did not confirm a write", failure);
    }

    private static ByteString getClaimKey(VersionedCell markOrClaim) {
        return EventShard.CLAIM_PREFIX.concat(markOrClaim.key().substring(1));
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
