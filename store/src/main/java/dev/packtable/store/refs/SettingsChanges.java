package dev.packtable.store.refs;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.proto.SettingsChangeRecord;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Mutation;
import dev.packtable.table.VersionedCell;
import java.util.Comparator;
import java.util.List;

/**
 * Records where a change of a repository's settings lies among the records of its ref log, so that the event feed
 * publishes both in order. A change is kept until it is published.
 */
public final class SettingsChanges {
    /** A detach copies all changes in one write. */
    private static final int MAX_CHANGE_COUNT = 256;

    private SettingsChanges() {}

    /** Makes {@code write} replace the record of {@code state} with {@code newRecord}, and returns {@code write}. */
    public static PoolWrite addChange(PoolWrite write, RepositoryState state, RepositoryRecord newRecord) {
        ByteString formerDigest = digestSettings(state.getRecord());
        if (!formerDigest.equals(digestSettings(newRecord)) && write.writesEventMarks()) {
            SettingsChangeRecord change = SettingsChangeRecord.newBuilder()
                    .setEpochMillis(write.getEpochMillis())
                    .setFormerName(state.getRecord().getName())
                    .setFormerDigest(formerDigest)
                    .build();
            write.add(PoolCell.SETTINGS_CHANGE.createPut(
                    change, state.getId().member(), RefLog.toSequence(state, state.getRecordVersion())));
        }
        EventMarks.markChange(write, state);
        return state.replaceRecord(write, newRecord);
    }

    /** Returns the stored changes with their sequences, the oldest first. They can be newer than {@code state}. */
    public static List<SettingsChangeRecord> readChanges(RepositoryState state) {
        return readCells(state).stream()
                .map(cell -> decodeChange(state, cell))
                .sorted(Comparator.comparingLong(SettingsChangeRecord::getSequence))
                .toList();
    }

    /** Returns whether a request must publish the stored changes before it adds one. */
    public static boolean isAtLimit(RepositoryState state) {
        return readCells(state).size() >= MAX_CHANGE_COUNT;
    }

    /** Deletes the changes up to {@code publishedSequence}. */
    public static void removeChanges(PoolMetadata metadata, RepositoryState state, long publishedSequence) {
        List<Mutation> deletions = readCells(state).stream()
                .filter(cell -> decodeChange(state, cell).getSequence() <= publishedSequence)
                .<Mutation>map(cell -> Mutation.deleteKey(cell.key()))
                .toList();
        if (!deletions.isEmpty()) {
            metadata.write(state.getId().pool(), List.of(), deletions);
        }
    }

    /** Makes {@code write} store the changes of {@code source} for its copy in another pool. */
    public static PoolWrite copyChanges(PoolWrite write, RepositoryState source, MemberId copyId) {
        ByteString prefix = PoolCell.SETTINGS_CHANGE.getKey(copyId.member());
        for (VersionedCell cell : readCells(source)) {
            write.put(
                    prefix.concat(cell.key().substring(prefix.size())),
                    decodeChange(source, cell).toByteString());
        }
        return write;
    }

    /** Covers every field that pushes and maintenance do not change, so also the settings of later releases. */
    public static ByteString digestSettings(RepositoryRecord record) {
        RepositoryRecord settings = record.toBuilder()
                .clearSharedRefs()
                .clearPrivateRefs()
                .clearSequenceOffset()
                .clearCreatedAs()
                .clearIsDefaultBranchImplicit()
                .clearUnreportedRevocation()
                .build();
        return ByteString.copyFrom(Codecs.createDigest("SHA-256").digest(settings.toByteArray()));
    }

    private static List<VersionedCell> readCells(RepositoryState state) {
        MemberId id = state.getId();
        return state.readCells(PoolCell.SETTINGS_CHANGE.createQuery(id.member()))
                .listAll();
    }

    private static SettingsChangeRecord decodeChange(RepositoryState state, VersionedCell cell) {
        SettingsChangeRecord change = PoolCell.SETTINGS_CHANGE.decode(cell);
        return change.getSequence() != 0
                ? change
                : change.toBuilder()
                        .setSequence(RefLog.toSequence(state, cell.version()))
                        .build();
    }
}
