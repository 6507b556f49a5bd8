package dev.packtable.store.events;

import com.google.protobuf.ByteString;
import dev.packtable.store.Event;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.proto.EventProgress;
import dev.packtable.store.proto.EventRecord;
import dev.packtable.store.proto.EventSource;
import dev.packtable.store.proto.RefLogRecord;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.DataLossException;
import dev.packtable.table.MetadataTable;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/** The events of one write, which take a repository's published progress toward its current state. Not thread-safe. */
final class EventBatch {
    private static final int MAX_EVENT_BYTES = 32 << 10;
    private static final int MAX_BATCH_BYTES = MetadataTable.MAX_WRITE_BYTES / 2;

    private final EventProgress.Builder progress;
    private final long epochMillis;
    private final List<EventRecord> events = new ArrayList<>();
    private int sizeBytes;

    EventBatch(EventProgress progress, long epochMillis) {
        this.progress = progress.toBuilder();
        this.epochMillis = epochMillis;
    }

    static EventSource describeSource(RepositoryState state) {
        return EventSource.newBuilder()
                .setRepositoryId(state.getPublicId())
                .setCreatedAs(state.getCreatedAs())
                .setMemberId(state.getId().toBytes())
                .setName(state.getRecord().getName())
                .build();
    }

    List<EventRecord> getEvents() {
        return events;
    }

    EventProgress getProgress() {
        return progress.build();
    }

    /** Returns whether further events may be left for another batch. */
    boolean isFull() {
        return sizeBytes >= MAX_BATCH_BYTES;
    }

    void addChanges(RepositoryState state) {
        ByteString settingsDigest = digestSettings(state.getRecord());
        boolean isFirstBatch = !progress.hasSource();
        if (isFirstBatch) {
            progress.setSettingsDigest(settingsDigest);
        }
        progress.setSource(describeSource(state));
        if (isFirstBatch && state.getRecord().getHasPublicIdSinceCreation()) {
            addEvent(startEvent(Event.Type.CREATE)
                    .setEpochMillis(MemberId.parse(state.getCreatedAs()).getEpochMillis()));
        }
        // The pushes that preceded a change of settings were published before it took effect.
        if (!settingsDigest.equals(progress.getSettingsDigest())) {
            progress.setSettingsDigest(settingsDigest);
            addEvent(startEvent(Event.Type.UPDATE));
        }
        try {
            RefLog.read(state)
                    .streamRecords(progress.getSequence(), _ -> {})
                    .takeWhile(_ -> !isFull())
                    .forEach(this::addRefUpdates);
        } catch (DataLossException e) {
            // The repository must stay deletable. Salvage removes the lost page.
            LoggerFactory.getLogger(EventBatch.class)
                    .error(
                            "the ref log of {} has lost a page; run verify",
                            state.getRecord().getName(),
                            e);
        }
    }

    void addDeletion() {
        progress.setIsDeleted(true);
        addEvent(startEvent(Event.Type.DELETE));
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
        return EventRecord.newBuilder()
                .setType(type.name())
                .setRepositoryId(progress.getSource().getRepositoryId())
                .setName(progress.getSource().getName())
                .setEpochMillis(epochMillis);
    }

    private void addEvent(EventRecord.Builder event) {
        events.add(event.build());
        sizeBytes += events.getLast().getSerializedSize();
    }

    /** Covers every field that pushes and maintenance do not change, so also the settings of later releases. */
    private static ByteString digestSettings(RepositoryRecord record) {
        RepositoryRecord settings = record.toBuilder()
                .clearSharedRefs()
                .clearPrivateRefs()
                .clearSequenceOffset()
                .clearCreatedAs()
                .clearIsDefaultBranchImplicit()
                .build();
        return ByteString.copyFrom(Codecs.createDigest("SHA-256").digest(settings.toByteArray()));
    }
}
