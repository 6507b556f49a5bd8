package dev.packtable.store.repository;

import com.google.protobuf.ByteString;
import dev.packtable.store.NameTakenException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.Tables;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.NameReservation;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.refs.LayerHints;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import dev.packtable.store.support.SharedReads;
import dev.packtable.table.Condition;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps names to repositories, and keeps their {@link NameHistory}. Thread-safe.
 *
 * <p>A name and its repository are in different partitions, so no write covers both. A reservation here only points to a
 * repository, and the name in that repository's record decides. A reservation that a crash left behind is fenced in its
 * pool, so that it can never take effect, and is then replaced.
 */
final class NameRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(NameRegistry.class);
    private static final NamePartitions PARTITIONS = new NamePartitions("repository_name/");
    private static final int ATTEMPTS_BEFORE_FENCING = 15;

    private final StoreServices services;
    private final MetadataTable metadata;
    private final ContentTable chunks;
    private final SharedCache cache;
    private final StoreRuntime runtime;
    private final NameHistory history;
    private final FormatHints formatHints;
    private final SharedReads sharedReads;

    NameRegistry(StoreServices services, Tables tables, SharedCache cache, StoreRuntime runtime) {
        this.services = services;
        metadata = tables.metadata();
        chunks = tables.chunks();
        this.cache = cache;
        this.runtime = runtime;
        sharedReads = new SharedReads(runtime);
        formatHints = new FormatHints(metadata, cache, runtime);
        history = new NameHistory(
                metadata,
                cache,
                runtime,
                formatHints,
                name -> tryResolveName(name).map(ResolvedName::state));
    }

    RepositoryState getState(RepositoryName name) {
        return findCachedState(name).orElseGet(() -> resolveName(name).state());
    }

    /** Like {@link #getState}. If it reads the reservation, it reads the ref layers that this names beside the repository. */
    RepositoryState getStateForListing(RepositoryName name) {
        RepositoryState state = findCachedState(name).orElseGet(() -> {
            ResolvedName resolved = tryResolveName(
                            name,
                            reservation -> LayerHints.startLoading(
                                    services, reservation.id().pool(), reservation.likelyLayers()))
                    .orElseThrow(() -> new RepositoryNotFoundException(name));
            LayerHints.findUpdate(
                            services, resolved.state(), resolved.reservation().likelyLayers())
                    .ifPresent(layers -> runtime.startIoTask(() -> storeLikelyLayers(resolved.reservation(), layers)));
            return resolved.state();
        });
        formatHints.checkHint(name, chunks.getDeletionFence(), state.getLoader().getObjectFormat());
        return state;
    }

    /** As {@link dev.packtable.store.RepositoryStore#getLikelyObjectFormat}. A list of the refs usually follows. */
    ObjectFormat getLikelyFormat(RepositoryName name) {
        return formatHints.getFormat(name, chunks.getDeletionFence(), () -> {
            try {
                return Optional.of(getStateForListing(name).getLoader().getObjectFormat());
            } catch (RepositoryNotFoundException _) {
                return Optional.empty();
            }
        });
    }

    FormatHints getFormatHints() {
        return formatHints;
    }

    private void storeLikelyLayers(Reservation reservation, RefSnapshot layers) {
        ByteString value = createRecord(reservation.id(), reservation.nonce())
                .setLikelyLayers(layers)
                .build()
                .toByteString();
        try {
            writeIfUnchanged(
                    reservation.name(), reservation.version(), new Mutation.Put(toKey(reservation.name()), value));
        } catch (UnavailableException | UnknownOutcomeException e) {
            LOG.debug("the reservation of {} keeps its outdated ref layers", reservation.name(), e);
        }
    }

    private static NameReservation.Builder createRecord(MemberId id, long nonce) {
        return NameReservation.newBuilder().setRepositoryId(id.toBytes()).setNonce(nonce);
    }

    /** A recovery can leave two records with one name, of which the reservation decides. So it ends the use of the cache. */
    private Optional<RepositoryState> findCachedState(RepositoryName name) {
        MemberId cachedId = cache.getIfPresent(new NameKey(name, chunks.getDeletionFence()));
        return Optional.ofNullable(cachedId)
                .flatMap(id -> findRepository(name, id))
                .filter(state -> !state.getRecord().getHasUnconfirmedSettings());
    }

    /** Reads the repository that has {@code name}. It tries {@code likelyId} first, which a detach can have replaced. */
    Optional<RepositoryState> findState(RepositoryName name, MemberId likelyId) {
        return findRepository(name, likelyId).or(() -> tryResolveName(name).map(ResolvedName::state));
    }

    /** Returns the repository that had {@code name} at the last lookup, or else the one that has reserved it. */
    Optional<MemberId> findLikelyId(RepositoryName name) {
        return Optional.ofNullable(cache.getIfPresent(new NameKey(name, chunks.getDeletionFence())))
                .or(() -> readReservation(name).map(Reservation::id));
    }

    /** Like {@link RepositoryState#refresh}, but follows a detach. */
    RepositoryState refreshState(RepositoryState state) {
        return findState(state.getSettings().name(), state.getId())
                .filter(current -> current.getCreatedAs().equals(state.getCreatedAs()) && current.hasNameSince(state))
                .orElseThrow(() -> new StaleSnapshotException("repository "
                        + state.getRecord().getName() + " was renamed, detached or deleted during the request"));
    }

    /** Returns whether the name in the record of {@code state} leads to that repository. */
    boolean isNamed(RepositoryState state) {
        return tryResolveName(state.getSettings().name())
                .filter(resolved -> resolved.state().getId().equals(state.getId()))
                .isPresent();
    }

    boolean isTaken(RepositoryName name) {
        return tryResolveName(name).isPresent();
    }

    /** Reads a repository together with its reservation. */
    ResolvedName resolveName(RepositoryName name) {
        return tryResolveName(name).orElseThrow(() -> new RepositoryNotFoundException(name));
    }

    private Optional<ResolvedName> tryResolveName(RepositoryName name) {
        return tryResolveName(name, _ -> {});
    }

    private Optional<ResolvedName> tryResolveName(RepositoryName name, Consumer<Reservation> reservationListener) {
        NameKey cacheKey = new NameKey(name, chunks.getDeletionFence());
        Optional<Reservation> previous = Optional.empty();
        // The reservation is read again, because the repository can move to another pool between the two reads.
        for (var current = readReservation(name);
                current.isPresent() && !current.equals(previous);
                current = readReservation(name)) {
            reservationListener.accept(current.get());
            MemberId id = current.get().id();
            Optional<RepositoryState> repository = findRepository(name, id)
                    .or(() ->
                            new PendingForks(services).awaitCreation(id) ? findRepository(name, id) : Optional.empty());
            if (repository.isPresent()) {
                cache.put(cacheKey, repository.get().getId());
                return Optional.of(new ResolvedName(current.get(), repository.get()));
            }
            previous = current;
        }
        return Optional.empty();
    }

    /** Points {@code name} to {@code id}. The write that gives the repository this name must require it to be unfenced. */
    Reservation reserve(RepositoryName name, MemberId id) {
        // Most names are unused, so a read before this write would only add a round trip.
        return tryReplace(name, /* expectedVersion= */ 0, id).orElseGet(() -> replaceReservation(name, id));
    }

    private Reservation replaceReservation(RepositoryName name, MemberId id) {
        Backoff backoff = new Backoff(runtime, "reserving the name " + name);
        for (int attempt = 0; ; attempt++, backoff.awaitRetry()) {
            Optional<Reservation> existing = readReservation(name);
            if (existing.isPresent()
                    && !tryFence(
                            existing.get(),
                            attempt >= ATTEMPTS_BEFORE_FENCING
                                    || existing.get().id().equals(id))) {
                continue;
            }
            Optional<Reservation> reservation =
                    tryReplace(name, existing.map(Reservation::version).orElse(0L), id);
            if (reservation.isPresent()) {
                return reservation.get();
            }
        }
    }

    NameHistory getHistory() {
        return history;
    }

    boolean isFenced(Reservation reservation) {
        return services.metadata()
                .read(reservation.id().pool(), PoolCell.NAME_FENCE.createQuery(reservation.nonce()))
                .find(PoolCell.NAME_FENCE, reservation.nonce())
                .isPresent();
    }

    /** Makes the reservation of {@code name} skip the pointers of detaches. Returns whether it needs none of them now. */
    boolean tryRedirect(RepositoryName name) {
        return tryResolveName(name).stream().allMatch(resolved -> {
            MemberId id = resolved.state().getId();
            return resolved.reservation().id().equals(id)
                    || tryReplace(name, resolved.reservation().version(), id).isPresent();
        });
    }

    private Optional<Reservation> tryReplace(RepositoryName name, long expectedVersion, MemberId id) {
        long nonce = runtime.getRandom().nextLong();
        ByteString value = createRecord(id, nonce).build().toByteString();
        try {
            return writeIfUnchanged(name, expectedVersion, new Mutation.Put(toKey(name), value))
                            instanceof WriteResult.Applied applied
                    ? Optional.of(new Reservation(name, id, nonce, applied.version(), RefSnapshot.getDefaultInstance()))
                    : Optional.empty();
        } catch (UnknownOutcomeException e) {
            // A reservation alone changes nothing that a client can see.
            throw new UnavailableException("storage did not confirm the reservation of the name " + name, e);
        }
    }

    /** Removes a reservation whose repository has given up the name. */
    void release(Reservation reservation) {
        try {
            // An update of its ref layers changes the version of a reservation, and keeps its nonce.
            Optional<Reservation> current = Optional.of(reservation);
            while (current.isPresent()
                    && !writeIfUnchanged(
                                    reservation.name(),
                                    current.get().version(),
                                    Mutation.deleteKey(toKey(reservation.name())))
                            .isApplied()) {
                current = readReservation(reservation.name()).filter(found -> found.nonce() == reservation.nonce());
            }
        } catch (UnavailableException | UnknownOutcomeException e) {
            LOG.debug("the reservation of {} stays until the name is next used", reservation.name(), e);
        }
    }

    List<RepositoryState> list(String prefix, String after, int limit) {
        KeyRange range = NamePartitions.selectRange(prefix, after).orElse(null);
        if (range == null) {
            return List.of();
        }
        List<RepositoryState> found = new ArrayList<>();
        while (found.size() < limit) {
            RangeQuery query = new RangeQuery(range, 0, limit - found.size());
            List<Reservation> page = readFromAllPartitions(query);
            Parallel.map(runtime, page, reservation -> findState(reservation.name(), reservation.id()))
                    .forEach(repository -> repository.ifPresent(found::add));
            if (page.size() < query.limit()) {
                break;
            }
            range = range.startAfter(toKey(page.getLast().name()));
        }
        return found;
    }

    /** Returns the reserved names that lead to no repository. */
    List<RepositoryName> listDanglingNames(int pageSize) {
        return Stream.iterate(
                        readFromAllPartitions(new RangeQuery(KeyRange.ALL, 0, pageSize)),
                        page -> !page.isEmpty(),
                        page -> readFromAllPartitions(new RangeQuery(
                                KeyRange.ALL.startAfter(toKey(page.getLast().name())), 0, pageSize)))
                .flatMap(page -> Parallel.map(
                        runtime,
                        page,
                        reservation -> Optional.of(reservation.name())
                                .filter(name ->
                                        findState(name, reservation.id()).isEmpty()))
                        .stream())
                .flatMap(Optional::stream)
                .toList();
    }

    private List<Reservation> readFromAllPartitions(RangeQuery query) {
        return PARTITIONS.readPage(runtime, metadata, query).stream()
                .map(Reservation::parse)
                .toList();
    }

    /** Returns whether {@code reservation} is now void. Its writer may be alive, so callers first give it time. */
    private boolean tryFence(Reservation reservation, boolean isOverdue) {
        Optional<RepositoryState> state = RepositoryState.read(services, reservation.id());
        if (state.flatMap(found -> followMoves(reservation.name(), found)).isPresent()) {
            throw new NameTakenException(reservation.name());
        }
        Condition unchanged = new Condition.VersionEquals(
                PoolCell.REPOSITORY.getKey(reservation.id().member()),
                state.map(RepositoryState::getRecordVersion).orElse(0L));
        Mutation fence = new Mutation.Put(PoolCell.NAME_FENCE.getKey(reservation.nonce()), ByteString.EMPTY);
        return isOverdue
                && services.metadata()
                        .write(reservation.id().pool(), List.of(unchanged), List.of(fence))
                        .isApplied();
    }

    private Optional<RepositoryState> findRepository(RepositoryName name, MemberId id) {
        return sharedReads
                .read(new StateQuery(id), () -> RepositoryState.read(services, id))
                .flatMap(state -> followMoves(name, state));
    }

    private Optional<RepositoryState> followMoves(RepositoryName name, RepositoryState state) {
        return state.hasMoved()
                ? findRepository(name, MemberId.parse(state.getRecord().getMovedTo()))
                : Optional.of(state).filter(found -> found.getRecord().getName().equals(name.value()));
    }

    private Optional<Reservation> readReservation(RepositoryName name) {
        return sharedReads.read(
                new ReservationQuery(name),
                () -> metadata.readCell(getPartition(name), toKey(name)).map(Reservation::parse));
    }

    private WriteResult writeIfUnchanged(RepositoryName name, long version, Mutation mutation) {
        return metadata.write(
                getPartition(name), List.of(new Condition.VersionEquals(toKey(name), version)), List.of(mutation));
    }

    private static ByteString getPartition(RepositoryName name) {
        return PARTITIONS.getPartition(name.value());
    }

    private static ByteString toKey(RepositoryName name) {
        return ByteString.copyFromUtf8(name.value());
    }

    /** A repository, and the reservation through which it holds its name. */
    record ResolvedName(Reservation reservation, RepositoryState state) {}

    record Reservation(RepositoryName name, MemberId id, long nonce, long version, RefSnapshot likelyLayers) {
        private static Reservation parse(VersionedCell cell) {
            NameReservation record = Codecs.parseRecord(NameReservation.parser(), cell.value());
            return new Reservation(
                    new RepositoryName(cell.key().toStringUtf8()),
                    MemberId.parse(record.getRepositoryId()),
                    record.getNonce(),
                    cell.version(),
                    record.getLikelyLayers());
        }

        Condition requireUnfenced() {
            return Condition.requireAbsent(PoolCell.NAME_FENCE.getKey(nonce));
        }
    }

    private record StateQuery(MemberId id) implements SharedReads.Key<Optional<RepositoryState>> {}

    private record ReservationQuery(RepositoryName name) implements SharedReads.Key<Optional<Reservation>> {}

    /** {@code deletionFence} rises with each recovery of a metadata tablet. */
    private record NameKey(RepositoryName name, long deletionFence) implements SharedCache.Key<MemberId> {
        @Override
        public int getSizeBytes(MemberId value) {
            return 100 + name.value().length();
        }
    }
}
