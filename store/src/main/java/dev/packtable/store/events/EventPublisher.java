package dev.packtable.store.events;

import com.google.protobuf.ByteString;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.EventMark;
import dev.packtable.store.proto.EventProgress;
import dev.packtable.store.proto.EventSource;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Condition;
import dev.packtable.table.DataLossException;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a marked repository with its recorded progress, and appends the difference to its shard. Thread-safe. Any number
 * of processes can publish the same mark, since one conditional write adds the events and advances the progress.
 */
record EventPublisher(StoreServices services, EventFeed.NameResolver names, Outboxes outboxes) {
    private static final Logger LOG = LoggerFactory.getLogger(EventPublisher.class);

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
        ByteString key = EventShard.getProgressKey(source);
        Backoff backoff = new Backoff(services.runtime(), "publishing the events of " + source.getName());
        while (true) {
            // The progress is read before the repository, so it is never ahead of it.
            Optional<VersionedCell> cell = shard.read(RangeQuery.ofKey(key)).findFirst(0);
            EventProgress progress = Codecs.parseRecord(
                    EventProgress.parser(), cell.map(VersionedCell::value).orElse(ByteString.EMPTY));
            EventBatch batch = collectEvents(progress, mark);
            if (batch.getProgress().equals(progress)) {
                batch.removePublishedChanges();
                return true;
            }
            if (cell.isEmpty() && !mark.getIsDeleted() && hasRestoredId(source)) {
                // The deletion that freed the ID must precede this creation.
                deletionReader.apply(source.getRepositoryId()).forEach(deletion -> publishBatch(shard, deletion));
            }
            Condition isUnchanged = new Condition.VersionEquals(
                    key, cell.map(VersionedCell::version).orElse(0L));
            Mutation advance = new Mutation.Put(key, batch.getProgress().toByteString());
            // A last batch is small enough that an ordinary deletion never waits for one.
            if (shard.tryAppend(
                    batch.getEvents(), isUnchanged, List.of(advance), batch.isFull() && isPaced.test(batch))) {
                batch.removePublishedChanges();
                return !batch.isFull();
            }
            backoff.awaitRetry();
        }
    }

    private EventBatch collectEvents(EventProgress progress, EventMark mark) {
        EventBatch batch = new EventBatch(
                services.runtime(),
                services.metadata(),
                progress,
                services.runtime().getEpochMillis());
        if (mark.getIsDeleted()) {
            batch.addDeletion(mark);
            return batch;
        }
        Optional<RepositoryState> state = findState(mark.getSource())
                .or(() -> progress.hasSource() ? findState(progress.getSource()) : Optional.empty());
        state.ifPresent(batch::addChanges);
        // A detach may have moved the ref log before it was read, which must not look like its end.
        return state.isEmpty() || readMember(state.get().getId()).isPresent() ? batch : collectEvents(progress, mark);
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

    private static boolean hasRestoredId(EventSource source) {
        return !ByteString.fromHex(source.getRepositoryId()).equals(source.getCreatedAs());
    }
}
