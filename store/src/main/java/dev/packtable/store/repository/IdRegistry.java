package dev.packtable.store.repository;

import com.google.protobuf.ByteString;
import dev.packtable.store.NameTakenException;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.NameReservation;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps the public IDs of repositories unique. Thread-safe.
 *
 * <p>An ID is the {@link MemberId} of its repository until a restore or a detach, which store a reservation for it. As in
 * {@link NameRegistry}, that is only a pointer, and is fenced in its pool before it is replaced.
 */
record IdRegistry(StoreServices services, MetadataTable metadata, NameRegistry names) {
    private static final int PARTITION_COUNT = 16;
    private static final int BACKFILL_PAGE_SIZE = 500;

    /** The partition and key of the last name that {@link #backfillIds} has covered. The value is empty after the last. */
    private static final ByteString BACKFILL_KEY = ByteString.copyFromUtf8("repository_id/backfill");

    /** Points {@code restoredId}, if there is one, to {@code member}. Returns the conditions for creating that member. */
    List<Condition> reserveId(@Nullable String restoredId, MemberId member) {
        if (restoredId == null) {
            return List.of();
        }
        backfillIds();
        return replaceReservation(restoredId, member, /* mayPurge= */ true);
    }

    /** Points the ID of {@code state} to it, unless it already leads to a repository. Returns that repository. */
    Optional<RepositoryState> registerId(RepositoryState state) {
        String id = state.getPublicId();
        Optional<RepositoryState> holder = findHolder(id);
        if (holder.isEmpty()) {
            try {
                var _ = replaceReservation(id, state.getId(), /* mayPurge= */ false);
            } catch (NameTakenException _) {
                return findHolder(id);
            }
        }
        return holder;
    }

    /**
     * Registers, once for the cluster, the restores and detaches from before cluster version 3. A request that fails leaves
     * its progress to the next. A rename could evade the listing, so it registers its repository itself.
     */
    private void backfillIds() {
        while (true) {
            Optional<VersionedCell> cell = metadata.readCell(BACKFILL_KEY, BACKFILL_KEY);
            if (cell.isPresent() && cell.get().value().isEmpty()) {
                return;
            }
            List<RepositoryState> page = names.list(
                    "", cell.map(found -> found.value().toStringUtf8()).orElse(""), BACKFILL_PAGE_SIZE);
            var _ = Parallel.map(
                    services.runtime(),
                    page.stream().filter(RepositoryState::hasForeignId).toList(),
                    this::registerId);
            String lastName = page.isEmpty() ? "" : page.getLast().getRecord().getName();
            metadata.write(
                    BACKFILL_KEY,
                    List.of(new Condition.VersionEquals(
                            BACKFILL_KEY, cell.map(VersionedCell::version).orElse(0L))),
                    List.of(new Mutation.Put(BACKFILL_KEY, ByteString.copyFromUtf8(lastName))));
        }
    }

    private List<Condition> replaceReservation(String restoredId, MemberId member, boolean mayPurge) {
        for (Backoff backoff = new Backoff(services.runtime(), "reserving the ID " + restoredId);
                ;
                backoff.awaitRetry()) {
            Optional<VersionedCell> cell = readCell(restoredId);
            Optional<NameReservation> previous = cell.map(IdRegistry::parseReservation);
            MemberId holder = getTarget(restoredId, cell);
            requireUnused(restoredId, holder, mayPurge);

            if (previous.isPresent()) {
                Mutation fence = PoolCell.NAME_FENCE.createPut(
                        ByteString.EMPTY, previous.get().getNonce());
                services.metadata().write(holder.pool(), List.of(), List.of(fence));
                requireUnused(restoredId, holder, mayPurge);
            }
            long nonce = services.runtime().getRandom().nextLong();
            if (tryReplace(restoredId, cell, member, nonce)) {
                return List.of(Condition.requireAbsent(PoolCell.NAME_FENCE.getKey(nonce)));
            }
        }
    }

    /** Removes the reservation that points {@code id} to {@code member}, whose cells are deleted for good. Never throws. */
    void releaseId(String id, MemberId member) {
        try {
            if (!ByteString.fromHex(id).equals(member.toBytes()) && metadata.isEnabled(ClusterVersion.V4)) {
                readCell(id)
                        .filter(cell -> getTarget(id, Optional.of(cell)).equals(member))
                        .ifPresent(cell -> metadata.write(
                                getPartition(id),
                                List.of(Condition.requireUnchanged(cell)),
                                List.of(Mutation.deleteKey(cell.key()))));
            }
        } catch (UnavailableException | UnknownOutcomeException e) {
            LoggerFactory.getLogger(IdRegistry.class).debug("the reservation of the ID {} stays", id, e);
        }
    }

    Optional<RepositoryState> findDeleted(String id) {
        return findDeleted(id, getTarget(id, readCell(id)));
    }

    /** Since {@code target} was read, a detach may have redirected the reservation and removed its pointer. */
    private Optional<RepositoryState> findDeleted(String id, MemberId target) {
        Optional<RepositoryState> holder = findHolder(id, target);
        if (holder.isPresent()) {
            return holder.filter(RepositoryState::isDeleted);
        }
        MemberId currentTarget = getTarget(id, readCell(id));
        return currentTarget.equals(target) ? Optional.empty() : findDeleted(id, currentTarget);
    }

    /** Makes the ID of a detached repository skip {@code pointer}. Returns whether it needs that pointer no more. */
    boolean tryRedirect(RepositoryState pointer) {
        return findRepository(pointer.getId()).map(RepositoryState::getPublicId).stream()
                .allMatch(id -> {
                    // If the repository exists after this read, the cell cannot be the reservation of a later
                    // restore.
                    Optional<VersionedCell> cell = readCell(id);
                    return findRepository(pointer.getId()).stream()
                            .allMatch(copy -> tryReplace(id, cell, copy.getId(), /* nonce= */ 0));
                });
    }

    /** A deleted repository keeps {@code id} unless it is purged, since a restore would otherwise give that to a second one. */
    private void requireUnused(String id, MemberId holder, boolean mayPurge) {
        PoolTransaction.run(
                services.runtime(),
                "reserving the ID " + id,
                _ -> findHolder(id, holder).stream().allMatch(state -> {
                    if (!state.isDeleted() || !mayPurge) {
                        throw new NameTakenException(state.getSettings().name(), id);
                    }
                    try {
                        return state.startRemoval().tryCommit();
                    } catch (UnknownOutcomeException e) {
                        throw new UnavailableException("storage did not confirm the purge of the repository " + id, e);
                    }
                }));
    }

    private Optional<RepositoryState> findHolder(String id) {
        return findHolder(id, getTarget(id, readCell(id))).filter(state -> !state.isDeleted());
    }

    private Optional<RepositoryState> findHolder(String id, MemberId target) {
        return findRepository(target).filter(state -> state.getPublicId().equals(id));
    }

    private static MemberId getTarget(String id, Optional<VersionedCell> cell) {
        return MemberId.parse(
                cell.map(found -> parseReservation(found).getRepositoryId()).orElse(ByteString.fromHex(id)));
    }

    private static NameReservation parseReservation(VersionedCell cell) {
        return Codecs.parseRecord(NameReservation.parser(), cell.value());
    }

    private Optional<RepositoryState> findRepository(MemberId member) {
        return RepositoryState.readWithDeleted(services, member)
                .flatMap(state -> state.hasMoved()
                        ? findRepository(MemberId.parse(state.getRecord().getMovedTo()))
                        : Optional.of(state));
    }

    private Optional<VersionedCell> readCell(String id) {
        return metadata.readCell(getPartition(id), ByteString.fromHex(id));
    }

    private boolean tryReplace(String id, Optional<VersionedCell> expected, MemberId member, long nonce) {
        ByteString key = ByteString.fromHex(id);
        ByteString value = NameReservation.newBuilder()
                .setRepositoryId(member.toBytes())
                .setNonce(nonce)
                .build()
                .toByteString();
        return metadata.write(
                        getPartition(id),
                        List.of(new Condition.VersionEquals(
                                key, expected.map(VersionedCell::version).orElse(0L))),
                        List.of(new Mutation.Put(key, value)))
                .isApplied();
    }

    private static ByteString getPartition(String id) {
        return ByteString.copyFromUtf8("repository_id/" + Math.floorMod(id.hashCode(), PARTITION_COUNT));
    }
}
