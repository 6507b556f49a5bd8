package dev.packtable.store.refs;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.EventMark;
import dev.packtable.store.proto.EventSource;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.table.Mutation;

/**
 * Adds a repository's mark to the write that changes it. The mark goes to the outbox of the pool's tablet, where it
 * replaces the repository's earlier mark, outlives the pool, and stays until the event feed has published the change.
 */
public final class EventMarks {
    private EventMarks() {}

    /** Returns the mark for the write that creates or restores {@code id} with {@code record}. */
    public static Mutation markCreation(StoreServices services, MemberId id, RepositoryRecord record) {
        return createPut(
                startMark(describeSource(id, record), services.runtime().getEpochMillis()));
    }

    /** For the write that leaves a pointer to {@code copyId}. The mark then leads there without the pointer. */
    public static void markDetach(PoolWrite write, RepositoryState source, MemberId copyId) {
        addMark(
                write,
                describeSource(source).toBuilder().setMemberId(copyId.toBytes()).build());
    }

    public static void markDeletion(PoolWrite write, RepositoryState state) {
        if (write.writesEventMarks()) {
            write.add(createPut(startMark(describeSource(state), write.getEpochMillis())
                    .setIsDeleted(true)
                    .setRestoreSequence(state.getRecord().getRestoration().getSequence())));
        }
    }

    static void markChange(PoolWrite write, RepositoryState state) {
        addMark(write, describeSource(state));
    }

    /** Returns the start of the keys of all repositories that have had {@code repositoryId}. */
    public static ByteString getKeyPrefix(String repositoryId) {
        return ByteString.fromHex(repositoryId);
    }

    public static EventSource describeSource(RepositoryState state) {
        return describeSource(state.getId(), state.getRecord());
    }

    private static EventSource describeSource(MemberId id, RepositoryRecord record) {
        return EventSource.newBuilder()
                .setRepositoryId(RepositoryState.getPublicId(id, record))
                .setCreatedAs(RepositoryState.getCreatedAs(id, record))
                .setMemberId(id.toBytes())
                .setName(record.getName())
                .build();
    }

    private static void addMark(PoolWrite write, EventSource source) {
        if (write.writesEventMarks()) {
            write.add(createPut(startMark(source, write.getEpochMillis())));
        }
    }

    private static EventMark.Builder startMark(EventSource source, long epochMillis) {
        return EventMark.newBuilder().setSource(source).setEpochMillis(epochMillis);
    }

    private static Mutation createPut(EventMark.Builder mark) {
        EventSource source = mark.getSource();
        return new Mutation.PutInOutbox(
                getKeyPrefix(source.getRepositoryId()).concat(source.getCreatedAs()),
                mark.build().toByteString());
    }
}
