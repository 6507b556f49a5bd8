package dev.packtable.store.events;

import com.google.protobuf.ByteString;
import dev.packtable.store.Event;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.MemoryUse;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.proto.EventMark;
import dev.packtable.store.proto.EventProgress;
import dev.packtable.store.proto.EventRecord;
import dev.packtable.store.proto.RefLogRecord;
import dev.packtable.store.proto.Restoration;
import dev.packtable.store.proto.SettingsChangeRecord;
import dev.packtable.store.refs.EventMarks;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.refs.SettingsChanges;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.DataLossException;
import dev.packtable.table.MetadataTable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The events of one write, which take a repository's published progress toward its current state. Not thread-safe. */
final class EventBatch {
    /** The type of the two records of a detach, which are no {@link Event}s. Since cluster version 4. */
    static final String MOVE_TYPE = "MOVE";

    /** The type of a record that stands for ref updates behind a lost page of the ref log. It is no {@link Event} either. */
    static final String UNREADABLE_TYPE = "UNREADABLE";

    private static final int MAX_EVENT_BYTES = 32 << 10;
    static final int MAX_BATCH_BYTES = MetadataTable.MAX_WRITE_BYTES / 2;

    /** Covers a record's chunks, its parsed updates and their object headers. */
    private static final long HEAP_BYTES_PER_STORED_BYTE = 4;

    private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(10);

    private final StoreRuntime runtime;
    private final PoolMetadata metadata;

    private final EventProgress.Builder progress;
    private final long epochMillis;
    private final int maxBytes;
    private final boolean recordsPools;
    private final List<EventRecord> events = new ArrayList<>();
    private final Deque<SettingsChangeRecord> pendingChanges = new ArrayDeque<>();
    private int sizeBytes;
    private @Nullable RepositoryState stateWithChanges;

    EventBatch(StoreRuntime runtime, PoolMetadata metadata, EventProgress progress, int maxBytes) {
        this.runtime = runtime;
        this.metadata = metadata;
        this.progress = progress.toBuilder();
        this.maxBytes = maxBytes;
        epochMillis = runtime.getEpochMillis();
        recordsPools = metadata.isEnabled(ClusterVersion.V4);
    }

    List<EventRecord> getEvents() {
        return events;
    }

    EventProgress getProgress() {
        return progress.build();
    }

    /** Returns whether further events may be left for another batch. */
    boolean isFull() {
        return sizeBytes >= maxBytes;
    }

    /** Returns whether this batch, and those that must follow it, have no other type of event. */
    boolean hasOnlyRefUpdates() {
        return pendingChanges.isEmpty()
                && events.stream()
                        .allMatch(event -> event.getType().equals(Event.Type.REF_UPDATE.name()) || !isEvent(event));
    }

    static boolean isEvent(EventRecord record) {
        return !record.getType().equals(MOVE_TYPE) && !record.getType().equals(UNREADABLE_TYPE);
    }

    /** Adds the changes up to {@code state}. The ref log is read later, and its newer records may follow a rename. */
    void addChanges(RepositoryState state) {
        // A detach continues above all earlier sequences. Any higher one is from the other side of a detach that a
        // recovery undid.
        long firstSequence = RefLog.toSequence(state, 0);
        if (!progress.getSource().getMemberId().equals(state.getId().toBytes())
                && progress.getSequence() > firstSequence) {
            progress.setSequence(firstSequence).clearUpdateCount();
        }
        Restoration restoration = state.getRecord().getRestoration();
        boolean isRestored = restoration.getSequence() > progress.getRestoreSequence();
        if (isRestored) {
            addRestoredDeletion(restoration);
        }
        progress.setRestoreSequence(restoration.getSequence());
        long endSequence = RefLog.getEndSequence(state);
        List<SettingsChangeRecord> changes = SettingsChanges.readChanges(state);
        stateWithChanges = changes.isEmpty() ? null : state;
        changes.stream()
                .filter(change -> change.getSequence() > progress.getSequence() && change.getSequence() <= endSequence)
                .forEach(pendingChanges::add);
        boolean isFirstBatch = !progress.hasSource();
        ByteString publishedDigest = progress.getSettingsDigest();
        MemberId publishedId = MemberId.parse(
                isFirstBatch ? state.getCreatedAs() : progress.getSource().getMemberId());
        // A tablet recovery can undo a deletion.
        progress.clearIsDeleted().clearDeletedEpochMillis();
        advanceSettings(state);
        if (isRestored) {
            addEvent(startEvent(Event.Type.RESTORE).setEpochMillis(restoration.getEpochMillis()));
        } else if (isFirstBatch && state.getRecord().getHasPublicIdSinceCreation()) {
            addEvent(startEvent(Event.Type.CREATE)
                    .setEpochMillis(MemberId.parse(state.getCreatedAs()).getEpochMillis()));
        }
        if (recordsPools && !publishedId.equals(state.getId())) {
            addEvent(setMember(startRecord(MOVE_TYPE), publishedId));
            addEvent(startRecord(MOVE_TYPE));
        }
        // A change of cluster version 2 has no record. The pushes before it were published before it took effect.
        if (!isFirstBatch && !isRestored && !publishedDigest.equals(progress.getSettingsDigest())) {
            addEvent(startEvent(Event.Type.UPDATE));
        }
        RefLog log = RefLog.read(state);
        try (MemoryPool.Reservation memory = runtime.getMemory().createReservation(MemoryUse.INGEST)) {
            log.streamRecords(progress.getSequence(), storedBytes -> reserveRecords(memory, storedBytes))
                    .takeWhile(record -> !isFull() && record.getSequence() <= endSequence)
                    .forEach(record -> {
                        addSettingsChanges(state, record.getSequence() - 1);
                        addRefUpdates(record);
                        addSettingsChanges(state, progress.getSequence());
                    });
        } catch (DataLossException e) {
            // The repository must stay deletable. Salvage removes the lost page.
            LoggerFactory.getLogger(EventBatch.class)
                    .error(
                            "the ref log of {} has lost a page; run verify",
                            state.getRecord().getName(),
                            e);
            addUnreadableUpdates(log.getLastSequence());
        }
        if (!isFull()) {
            addSettingsChanges(state, endSequence);
        }
    }

    /**
     * The mark of a restore replaces that of the deletion. The deletion had published all earlier records, even if its progress has
     * expired since.
     */
    private void addRestoredDeletion(Restoration restoration) {
        if (progress.hasSource() && !progress.getIsDeleted()) {
            addEvent(startEvent(Event.Type.DELETE).setEpochMillis(restoration.getDeletedEpochMillis()));
        }
        progress.setSequence(restoration.getSequence()).clearUpdateCount();
    }

    /** A backup reads only the pools that have a record. There is one per {@code lastSequence}, however often a mark is published. */
    private void addUnreadableUpdates(long lastSequence) {
        if (recordsPools && progress.getUnreadableSequence() != lastSequence) {
            progress.setUnreadableSequence(lastSequence);
            addEvent(startRecord(UNREADABLE_TYPE));
        }
    }

    /** Must follow the write of this batch. */
    void removePublishedChanges() {
        if (stateWithChanges != null) {
            SettingsChanges.removeChanges(metadata, stateWithChanges, progress.getSequence());
        }
    }

    void addDeletion(EventMark mark) {
        if (!progress.getIsDeleted() && mark.getRestoreSequence() >= progress.getRestoreSequence()) {
            progress.setSource(mark.getSource())
                    .setIsDeleted(true)
                    .setDeletedEpochMillis(recordsPools ? epochMillis : 0);
            addEvent(startEvent(Event.Type.DELETE).setEpochMillis(mark.getEpochMillis()));
        }
    }

    /** A record is parsed whole, and can have every update of a push. */
    private static void reserveRecords(MemoryPool.Reservation memory, int storedBytes) {
        if (storedBytes > MAX_BATCH_BYTES) {
            memory.awaitSize(
                    Math.min(HEAP_BYTES_PER_STORED_BYTE * storedBytes, memory.getLimitBytes()), MEMORY_TIMEOUT);
        }
    }

    private void addSettingsChanges(RepositoryState state, long maxSequence) {
        while (!pendingChanges.isEmpty() && pendingChanges.getFirst().getSequence() <= maxSequence) {
            SettingsChangeRecord change = pendingChanges.removeFirst();
            progress.setSequence(change.getSequence());
            advanceSettings(state);
            addEvent(startEvent(Event.Type.UPDATE).setEpochMillis(change.getEpochMillis()));
        }
    }

    /** Gives the progress the settings from before the next pending change, or else those of {@code state}. */
    private void advanceSettings(RepositoryState state) {
        progress.setSource(EventMarks.describeSource(state));
        SettingsChangeRecord next = pendingChanges.peekFirst();
        if (next == null) {
            progress.setSettingsDigest(SettingsChanges.digestSettings(state.getRecord()));
        } else {
            progress.setSettingsDigest(next.getFormerDigest())
                    .getSourceBuilder()
                    .setName(next.getFormerName());
        }
    }

    private void addRefUpdates(RefLogRecord record) {
        // The import of a fork replaces the inherited refs, which can be those of a private repository.
        boolean isPublished = record.getIsForEventFeed()
                && !new RepositoryName(progress.getSource().getName()).isStaging();
        int index = isPublished ? progress.getUpdateCount() : record.getUpdatesCount();
        while (index < record.getUpdatesCount()) {
            if (isFull()) {
                progress.setUpdateCount(index);
                return;
            }
            EventRecord.Builder event = startEvent(Event.Type.REF_UPDATE)
                    .setEpochMillis(record.getEpochMillis())
                    .setSubject(record.getSubject());
            for (int eventBytes = 0; eventBytes < MAX_EVENT_BYTES && index < record.getUpdatesCount(); index++) {
                event.addUpdates(record.getUpdates(index));
                eventBytes += record.getUpdates(index).size();
            }
            addEvent(event);
        }
        progress.setSequence(record.getSequence()).clearUpdateCount();
    }

    private EventRecord.Builder startEvent(Event.Type type) {
        return startRecord(type.name());
    }

    private EventRecord.Builder startRecord(String type) {
        EventRecord.Builder record = EventRecord.newBuilder()
                .setType(type)
                .setRepositoryId(progress.getSource().getRepositoryId())
                .setName(progress.getSource().getName())
                .setEpochMillis(epochMillis);
        return recordsPools
                ? setMember(record, MemberId.parse(progress.getSource().getMemberId()))
                : record;
    }

    private static EventRecord.Builder setMember(EventRecord.Builder record, MemberId id) {
        return record.setPoolId(id.pool().value()).setMember(id.member());
    }

    private void addEvent(EventRecord.Builder event) {
        events.add(event.build());
        sizeBytes += events.getLast().getSerializedSize();
    }
}
