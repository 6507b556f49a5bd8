package dev.packtable.store.repository;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.Deletion;
import dev.packtable.store.proto.DeletionPointer;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SweepSlice;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.StorageTime;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Lists the retained deleted repositories by name. Thread-safe. As in {@link NameRegistry}, a cell here is only a pointer, which
 * is written before the deletion. It names the version of the record that the deletion replaces, so it is void once another
 * write has replaced that.
 */
record DeletionIndex(StoreServices services, MetadataTable metadata, IdRegistry ids) {
    private static final NamePartitions PARTITIONS = new NamePartitions("deleted_repository/");

    static String getPosition(RepositoryState state, Deletion deletion) {
        return "%s %s %016x".formatted(state.getRecord().getName(), state.getPublicId(), deletion.getRecordVersion());
    }

    /** Must precede the write that deletes {@code state}. */
    void addPointer(RepositoryState state, Deletion deletion) {
        DeletionPointer pointer = DeletionPointer.newBuilder()
                .setMemberId(state.getId().toBytes())
                .setRepositoryId(state.getPublicId())
                .setDeletion(deletion)
                .build();
        String position = getPosition(state, deletion);
        try {
            write(position, new Mutation.Put(ByteString.copyFromUtf8(position), pointer.toByteString()));
        } catch (UnknownOutcomeException e) {
            throw new UnavailableException("storage did not confirm a write to the index of deleted repositories", e);
        }
    }

    /** Follows a write that has replaced the record of {@code deletion}, or its result. Never throws. */
    void removePointer(RepositoryState state, Deletion deletion) {
        String position = getPosition(state, deletion);
        try {
            write(position, Mutation.deleteKey(ByteString.copyFromUtf8(position)));
        } catch (UnavailableException | UnknownOutcomeException e) {
            LoggerFactory.getLogger(DeletionIndex.class).debug("the sweep will remove the pointer {}", position, e);
        }
    }

    /** Returns the deleted repositories whose deletion {@code isSelected}, in the order of their positions. It reads {@code pageSize} at a time. */
    Stream<RepositoryState> streamDeleted(String prefix, String after, int pageSize, Predicate<Deletion> isSelected) {
        return NamePartitions.selectRange(prefix, after).stream()
                .flatMap(range -> PARTITIONS.readPages(services.runtime(), metadata, range, pageSize))
                .flatMap(page -> Parallel.map(services.runtime(), page, this::findDeleted).stream())
                .flatMap(Optional::stream)
                // The pointer can have the times of a concurrent deletion that lost the race.
                .filter(state -> isSelected.test(state.getRecord().getDeletion()));
    }

    /** A deletion that lost a race with a detach can have overwritten {@code cell} with the member of the earlier pool. */
    private Optional<RepositoryState> findDeleted(VersionedCell cell) {
        DeletionPointer pointer = parsePointer(cell);
        String position = cell.key().toStringUtf8();
        return readMember(pointer)
                .filter(state -> isTarget(pointer, state))
                .or(() -> ids.findDeleted(pointer.getRepositoryId())
                        .filter(state -> position.equals(
                                getPosition(state, state.getRecord().getDeletion()))));
    }

    /** Removes the void pointers of {@code slice} that a crash has left, once their retention period has ended. */
    void expireCells(SweepSlice slice) {
        if (!metadata.isEnabled(ClusterVersion.V4)) {
            return;
        }
        StorageTime time = metadata.estimateTime();
        int pageSize = services.runtime().getThreshold(Threshold.NAME_HISTORY_PAGE_SIZE);
        for (ByteString partition : slice.selectFrom(PARTITIONS.listAll())) {
            Stream.iterate(
                            readPage(partition, KeyRange.ALL, pageSize),
                            page -> !page.isEmpty(),
                            page -> readPage(
                                    partition,
                                    KeyRange.ALL.startAfter(page.getLast().key()),
                                    pageSize))
                    .flatMap(List::stream)
                    .filter(cell ->
                            time.hasReached(parsePointer(cell).getDeletion().getPurgeEpochMillis()))
                    .forEach(cell -> removeIfVoid(partition, cell));
        }
    }

    private void removeIfVoid(ByteString partition, VersionedCell cell) {
        DeletionPointer pointer = parsePointer(cell);
        Optional<RepositoryState> state = readMember(pointer);
        if (state.isEmpty()) {
            ids.releaseId(pointer.getRepositoryId(), MemberId.parse(pointer.getMemberId()));
        }
        // The deletion can still commit until the record is replaced, so the record is checked first.
        if (state.stream()
                        .noneMatch(found -> found.getRecordVersion()
                                == pointer.getDeletion().getRecordVersion())
                && findDeleted(cell).isEmpty()) {
            metadata.write(partition, List.of(), List.of(Mutation.deleteKey(cell.key())));
        }
    }

    private List<VersionedCell> readPage(ByteString partition, KeyRange range, int pageSize) {
        return metadata.read(partition, List.of(new RangeQuery(range, 0, pageSize)))
                .cells()
                .getFirst();
    }

    private static boolean isTarget(DeletionPointer pointer, RepositoryState state) {
        return state.isDeleted()
                && state.getRecord().getDeletion().getRecordVersion()
                        == pointer.getDeletion().getRecordVersion();
    }

    private Optional<RepositoryState> readMember(DeletionPointer pointer) {
        return RepositoryState.readWithDeleted(services, MemberId.parse(pointer.getMemberId()));
    }

    private static DeletionPointer parsePointer(VersionedCell cell) {
        return Codecs.parseRecord(DeletionPointer.parser(), cell.value());
    }

    private void write(String position, Mutation mutation) {
        metadata.write(PARTITIONS.getPartition(position), List.of(), List.of(mutation));
    }
}
