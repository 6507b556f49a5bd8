package dev.packtable.store.events;

import com.google.protobuf.ByteString;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.events.Outboxes.StoredMark;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.EventMark;
import dev.packtable.store.proto.EventProgress;
import dev.packtable.store.proto.EventRecord;
import dev.packtable.store.proto.EventSource;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Condition;
import dev.packtable.table.DataLossException;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a marked repository with its recorded progress, and appends the difference to its shard. Thread-safe. Any number
 * of processes can publish the same mark, since one conditional write adds the events and advances the progress.
 */
record EventPublisher(StoreServices services, EventFeed.NameResolver names, Outboxes outboxes) {
    private static final Logger LOG = LoggerFactory.getLogger(EventPublisher.class);

    /** With {@link Threshold#SHARED_APPEND_BYTES}, this keeps an append below the size limit of a write. */
    static final int MAX_MARKS_PER_APPEND = 32;

    /** A repository's progress, and the conditions under which it is still current. */
    private record StoredProgress(ByteString key, Optional<VersionedCell> cell, Optional<VersionedCell> expiryCell) {
        EventProgress parseValue() {
            return Codecs.parseRecord(
                    EventProgress.parser(), cell.map(VersionedCell::value).orElse(ByteString.EMPTY));
        }

        /** A deletion publishes its repository before it commits, so only an expiry leaves it without a progress. */
        boolean hasExpired(EventMark mark) {
            return mark.getIsDeleted() && cell.isEmpty() && expiryCell.isPresent();
        }

        List<Condition> listConditions() {
            return cell.map(found -> List.of(Condition.requireUnchanged(found)))
                    .orElseGet(() -> List.of(
                            Condition.requireAbsent(key),
                            expiryCell
                                    .map(Condition::requireUnchanged)
                                    .orElse(Condition.requireAbsent(EventShard.EXPIRY_KEY))));
        }
    }

    /** All that is unpublished of one repository. */
    private record Addition(StoredMark mark, StoredProgress progress, EventBatch batch) {}

    /**
     * Publishes up to {@link #MAX_MARKS_PER_APPEND} {@code marks} of {@code shard}, and returns those that need no further
     * batch. Repositories with few events share one append. Each of the others gets one of its own if the caller still {@code
     * needsEvents}.
     */
    List<StoredMark> publishMarks(
            EventShard shard, List<StoredMark> marks, boolean isPassive, BooleanSupplier needsEvents) {
        List<StoredMark> published = new ArrayList<>(marks.size() > 1 ? tryPublishTogether(shard, marks) : List.of());
        for (StoredMark stored : marks) {
            if (!published.contains(stored)) {
                if (!needsEvents.getAsBoolean()) {
                    break;
                }
                if (tryPublishBatch(shard, stored.mark(), isPassive)) {
                    published.add(stored);
                }
            }
        }
        return published;
    }

    private List<StoredMark> tryPublishTogether(EventShard shard, List<StoredMark> marks) {
        // A detach leaves marks of one repository in two outboxes.
        Set<ByteString> keys = new HashSet<>();
        List<StoredMark> distinct = marks.stream()
                .filter(stored ->
                        keys.add(EventShard.getProgressKey(stored.mark().getSource())))
                .toList();
        try {
            List<StoredProgress> progresses = readProgresses(
                    shard, distinct.stream().map(StoredMark::mark).toList());
            List<Addition> additions = Parallel.map(
                            services.runtime(),
                            IntStream.range(0, distinct.size()).boxed().toList(),
                            index -> tryCollectAddition(distinct.get(index), progresses.get(index)))
                    .stream()
                    .flatMap(Optional::stream)
                    .toList();
            List<EventRecord> events = new ArrayList<>();
            List<Condition> conditions = new ArrayList<>();
            List<Mutation> advances = new ArrayList<>();
            for (Addition addition : additions) {
                if (!addition.batch().getProgress().equals(addition.progress().parseValue())) {
                    events.addAll(addition.batch().getEvents());
                    conditions.addAll(addition.progress().listConditions());
                    advances.add(new Mutation.Put(
                            addition.progress().key(),
                            addition.batch().getProgress().toByteString()));
                }
            }
            if (advances.isEmpty() || shard.tryAppend(events, conditions, advances, /* isPaced= */ false)) {
                additions.forEach(addition -> addition.batch().removePublishedChanges());
                return additions.stream().map(Addition::mark).toList();
            }
        } catch (UnavailableException | UnknownOutcomeException e) {
            LOG.debug("the marks of event shard {} are published one by one", shard.index(), e);
        }
        return List.of();
    }

    /** Returns nothing if the repository needs an append of its own. */
    private Optional<Addition> tryCollectAddition(StoredMark stored, StoredProgress progress) {
        if (mayFollowDeletion(progress, stored.mark())) {
            return Optional.empty();
        }
        try {
            EventBatch batch = collectEvents(
                    progress, stored.mark(), services.runtime().getThreshold(Threshold.SHARED_APPEND_BYTES));
            return batch.isFull() ? Optional.empty() : Optional.of(new Addition(stored, progress, batch));
        } catch (UnavailableException | DataLossException _) {
            return Optional.empty();
        }
    }

    /** A progress is read before its repository, so it is never ahead of it. */
    private static List<StoredProgress> readProgresses(EventShard shard, List<EventMark> marks) {
        List<ByteString> keys = marks.stream()
                .map(mark -> EventShard.getProgressKey(mark.getSource()))
                .toList();
        ReadResult read = shard.read(Stream.concat(keys.stream(), Stream.of(EventShard.EXPIRY_KEY))
                .map(RangeQuery::ofKey)
                .toArray(RangeQuery[]::new));
        return IntStream.range(0, keys.size())
                .mapToObj(index ->
                        new StoredProgress(keys.get(index), read.findFirst(index), read.findFirst(keys.size())))
                .toList();
    }

    /**
     * Like {@link #publishBatch}, but returns false for a repository that cannot be read, so that it delays no other. A reader
     * paces itself. If it {@code isPassive}, its ref updates also wait for the foremost reader.
     */
    boolean tryPublishBatch(EventShard shard, EventMark mark, boolean isPassive) {
        try {
            return publishBatch(shard, mark, outboxes::pollDeletions, batch -> isPassive && batch.hasOnlyRefUpdates());
        } catch (UnavailableException | UnknownOutcomeException | DataLossException e) {
            LOG.warn("the events of {} are delayed: {}", mark.getSource().getName(), e.getMessage());
            return false;
        }
    }

    /** Returns whether every change from before this call is now published. Otherwise another batch must follow. */
    boolean publishBatch(EventShard shard, EventMark mark) {
        return publishBatch(shard, mark, outboxes::readDeletions, _ -> true);
    }

    private boolean publishBatch(
            EventShard shard,
            EventMark mark,
            Function<String, List<EventMark>> deletionReader,
            Predicate<EventBatch> isPaced) {
        EventSource source = mark.getSource();
        Backoff backoff = new Backoff(services.runtime(), "publishing the events of " + source.getName());
        while (true) {
            StoredProgress progress = readProgresses(shard, List.of(mark)).getFirst();
            EventBatch batch = collectEvents(progress, mark, EventBatch.MAX_BATCH_BYTES);
            if (batch.getProgress().equals(progress.parseValue())) {
                batch.removePublishedChanges();
                return true;
            }
            if (mayFollowDeletion(progress, mark)) {
                // The deletion that freed the ID must precede this creation.
                deletionReader.apply(source.getRepositoryId()).forEach(deletion -> publishBatch(shard, deletion));
            }
            Mutation advance =
                    new Mutation.Put(progress.key(), batch.getProgress().toByteString());
            // A last batch is small enough that an ordinary deletion never waits for one.
            if (shard.tryAppend(
                    batch.getEvents(),
                    progress.listConditions(),
                    List.of(advance),
                    batch.isFull() && isPaced.test(batch))) {
                batch.removePublishedChanges();
                return !batch.isFull();
            }
            backoff.awaitRetry();
        }
    }

    private EventBatch collectEvents(StoredProgress stored, EventMark mark, int maxBytes) {
        EventProgress progress = stored.parseValue();
        EventBatch batch = new EventBatch(services.runtime(), services.metadata(), progress, maxBytes);
        if (mark.getIsDeleted()) {
            if (!stored.hasExpired(mark)) {
                batch.addDeletion(mark);
            }
            return batch;
        }
        Optional<RepositoryState> state = findState(mark.getSource())
                .or(() -> progress.hasSource() ? findState(progress.getSource()) : Optional.empty());
        state.ifPresent(batch::addChanges);
        // A detach may have moved the ref log before it was read, which must not look like its end.
        return state.isEmpty() || readMember(state.get().getId()).isPresent()
                ? batch
                : collectEvents(stored, mark, maxBytes);
    }

    private Optional<RepositoryState> findState(EventSource source) {
        MemberId id = MemberId.parse(source.getMemberId());
        return readMember(id)
                .or(() -> names.findState(new RepositoryName(source.getName()), id))
                .filter(state -> state.getCreatedAs().equals(source.getCreatedAs()));
    }

    private Optional<RepositoryState> readMember(MemberId id) {
        return RepositoryState.read(services, id).filter(state -> !state.hasMoved());
    }

    /** Returns whether {@code mark} is of the creation of a repository with a restored ID. */
    private static boolean mayFollowDeletion(StoredProgress progress, EventMark mark) {
        EventSource source = mark.getSource();
        return progress.cell().isEmpty()
                && !mark.getIsDeleted()
                && !ByteString.fromHex(source.getRepositoryId()).equals(source.getCreatedAs());
    }
}
