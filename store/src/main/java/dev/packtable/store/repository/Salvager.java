package dev.packtable.store.repository;

import dev.packtable.store.NameTakenException;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.SalvageListener;
import dev.packtable.store.SalvagedRepository;
import dev.packtable.store.SalvagedRepository.Loss;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.events.EventFeed;
import dev.packtable.store.maintenance.PoolMembers;
import dev.packtable.store.maintenance.RetainedSources;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.proto.RevokedSettings;
import dev.packtable.store.recovery.LostPoolPack;
import dev.packtable.store.recovery.Recovery;
import dev.packtable.store.refs.EventMarks;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.refs.SettingsChanges;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.KeyScan;
import dev.packtable.table.CellKey;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Repairs pools after the table has lost acknowledged writes. It can move refs back and delete them, so only an operator
 * starts it. Thread-safe.
 */
public final class Salvager {
    private static final int NAME_PAGE_SIZE = 1000;

    private final StoreServices services;
    private final ContentTable chunks;
    private final StoreRuntime runtime;
    private final NameRegistry names;
    private final IdRegistry ids;
    private final Recovery recovery;
    private final EventFeed events;
    private final Deleter deleter;

    Salvager(
            StoreServices services,
            ContentTable chunks,
            StoreRuntime runtime,
            NameRegistry names,
            IdRegistry ids,
            Recovery recovery,
            EventFeed events,
            Deleter deleter) {
        this.deleter = deleter;
        this.chunks = chunks;
        this.runtime = runtime;
        this.services = services;
        this.names = names;
        this.ids = ids;
        this.recovery = recovery;
        this.events = events;
    }

    public PoolId findPool(RepositoryName name) {
        return names.getState(name).getId().pool();
    }

    /** Returns the names whose repository is lost, and those that an unfinished creation, rename or deletion has left. */
    public List<RepositoryName> listDanglingNames() {
        return names.listDanglingNames(NAME_PAGE_SIZE);
    }

    /** Returns every pool that has a named repository or a chunk, since either can be lost. */
    public List<PoolId> listPools() {
        Stream<PoolId> named = Stream.iterate(
                        names.list("", "", NAME_PAGE_SIZE),
                        page -> !page.isEmpty(),
                        page -> names.list("", page.getLast().getRecord().getName(), NAME_PAGE_SIZE))
                .flatMap(List::stream)
                .map(state -> state.getId().pool());
        return Stream.concat(named, scanChunkKeys().map(Salvager::getPool))
                .distinct()
                .toList();
    }

    /** Returns the chunks of each pool without metadata. It was lost, or else deleted and not swept yet. */
    public Map<PoolId, List<CellKey>> listAbsentPools() {
        Map<PoolId, Boolean> isAbsentByPool = new HashMap<>();
        return scanChunkKeys()
                .filter(key -> isAbsentByPool.computeIfAbsent(
                        getPool(key), pool -> services.readPool(pool).isEmpty()))
                .collect(Collectors.groupingBy(Salvager::getPool));
    }

    /** Writes a pack of the readable objects in {@code keys}, which are those of one {@linkplain #listAbsentPools absent pool}. */
    public void saveAbsentPool(List<CellKey> keys, SalvageListener listener) throws IOException {
        new LostPoolPack(services.chunks()).saveObjects(keys, listener);
    }

    private Stream<CellKey> scanChunkKeys() {
        return KeyScan.readPages(chunks, KeyRange.ALL).flatMap(List::stream);
    }

    private static PoolId getPool(CellKey key) {
        return WriteId.parse(key.column()).pool();
    }

    /**
     * Returns when every repository of {@code pool} has a name and an ID of its own, and the history of each of its refs can be read in full.
     */
    public void salvagePool(PoolId pool, ProgressListener progress, SalvageListener listener) {
        PoolMembers members = new PoolMembers(services, pool);
        boolean isUnfinishedCopy = Detacher.readMarker(services, pool).isPresent()
                && members.readIds()
                        .flatMap(id -> RepositoryState.read(services, id).stream())
                        .noneMatch(names::isNamed);
        if (members.readIds().findAny().isPresent() && !isUnfinishedCopy) {
            List<MemberId> restoredSources = members.readIds(RepositoryRecord::hasRetainedSource)
                    .filter(this::restoreSource)
                    .toList();
            members.readIds().forEach(id -> restoreId(id, listener));
            members.readIds().forEach(id -> restoreName(id, listener));
            restoredSources.stream()
                    .flatMap(id -> readMember(id).stream())
                    .forEach(source -> listener.onChange(
                            new SalvagedRepository(source.getSettings().name(), Set.of(Loss.DETACH), List.of())));
            members.readIds().forEach(id -> storeRestrictedSettings(id, listener));
            recovery.salvagePool(
                    pool, events::streamPublishedEvents, progress, listener, () -> deleter.endRetention(pool));
        }
    }

    /** A copy that is left keeps the name and the ID, since it can have later pushes. */
    private boolean restoreSource(MemberId id) {
        PoolTransaction.run(
                runtime,
                "redirecting a name",
                _ -> RepositoryState.read(services, id).stream()
                        .allMatch(pointer ->
                                names.tryRedirect(pointer.getSettings().name()) && ids.tryRedirect(pointer)));
        return new RetainedSources(services).restoreIfCopyIsLost(id);
    }

    /** The restrictions apply from the recovery on. Storing them gives them an event, and reports them only once. */
    private void storeRestrictedSettings(MemberId id, SalvageListener listener) {
        Optional<RepositoryState> reverted = readReverted(id);
        reverted.ifPresent(state -> {
            Set<Loss> losses = EnumSet.of(Loss.SETTINGS);
            RevokedSettings revoked = state.getRecord().getUnreportedRevocation();
            if (revoked.getIsPublic() && !state.getRecord().getIsPublic()) {
                losses.add(Loss.PUBLIC_ACCESS);
            }
            if (revoked.getAllowForcePush() && !state.getRecord().getAllowForcePush()) {
                losses.add(Loss.FORCE_PUSH);
            }
            // Reported first, because the write erases the former values.
            listener.onChange(new SalvagedRepository(state.getSettings().name(), losses, List.of()));
        });
        PoolTransaction.run(
                runtime,
                "restricting settings",
                transaction -> (transaction.isRetry() ? readReverted(id) : reverted)
                        .stream()
                                .allMatch(state -> SettingsChanges.addChange(
                                                state.startWrite(),
                                                state,
                                                state.getRecord().toBuilder()
                                                        .clearUnreportedRevocation()
                                                        .build())
                                        .tryCommit()));
    }

    private Optional<RepositoryState> readReverted(MemberId id) {
        return readMember(id).filter(state -> state.getRecord().hasUnreportedRevocation());
    }

    /** A lost deletion or detach can revive a repository whose ID a later one has. The earlier one gets a new ID. */
    private void restoreId(MemberId id, SalvageListener listener) {
        PoolTransaction.run(runtime, "restoring an ID", _ -> {
            Optional<RepositoryState> state = readMember(id);
            Optional<RepositoryState> rival = state.flatMap(ids::registerId)
                    .filter(holder -> !holder.getId().equals(id));
            // The second read proves that both existed at one instant, which a concurrent deletion or detach
            // does not cause.
            if (rival.isEmpty() || readMember(id).isEmpty()) {
                return true;
            }
            RepositoryState earlier = selectEarlier(state.orElseThrow(), rival.get());
            if (tryReplaceId(earlier)) {
                // The name in its record can be that of the other repository.
                restoreName(earlier.getId(), listener);
                readMember(earlier.getId())
                        .ifPresent(named -> listener.onChange(
                                new SalvagedRepository(named.getSettings().name(), Set.of(Loss.ID), List.of())));
            }
            return false;
        });
    }

    /** Of the source and copy of a detach, the one that has kept the name counts as later, since clients use it. */
    private RepositoryState selectEarlier(RepositoryState first, RepositoryState second) {
        return Collections.min(
                List.of(first, second),
                Comparator.<RepositoryState>comparingLong(
                                state -> MemberId.parse(state.getCreatedAs()).getEpochMillis())
                        .thenComparing(state -> names.isNamed(state)
                                && !state.getRecord().getName().endsWith(getSalvageSuffix(state)))
                        .thenComparingLong(state -> state.getId().getEpochMillis()));
    }

    private static String getSalvageSuffix(RepositoryState state) {
        return "/salvaged-" + Long.toHexString(state.getId().member());
    }

    /** To the event feed, the result is a new repository. */
    private boolean tryReplaceId(RepositoryState state) {
        RepositoryRecord record = state.getRecord().toBuilder()
                .setCreatedAs(MemberId.createFirst(runtime).toBytes())
                .clearRestoredId()
                .setHasPublicIdSinceCreation(true)
                .build();
        PoolWrite write = state.replaceRecord(state.startWrite(), record);
        ids.reserveId(RepositoryState.getPublicId(state.getId(), record), state.getId())
                .forEach(write::require);
        write.add(EventMarks.markCreation(services, state.getId(), record));
        return write.tryCommit();
    }

    private Optional<RepositoryState> readMember(MemberId id) {
        return RepositoryState.read(services, id).filter(state -> !state.hasMoved());
    }

    private void restoreName(MemberId id, SalvageListener listener) {
        PoolTransaction.run(runtime, "restoring a name", _ -> {
            Optional<RepositoryState> unnamed = readMember(id).filter(state -> !names.isNamed(state));
            if (unnamed.isEmpty()) {
                return true;
            }
            RepositoryState state = unnamed.get();
            NameRegistry.Reservation reservation = reserveFreeName(state);
            // The lost write may have been the repository's deletion, so it must not return in public.
            RepositoryRecord record = state.getRecord().toBuilder()
                    .setName(reservation.name().value())
                    .setIsPublic(false)
                    .build();
            if (SettingsChanges.addChange(
                            state.startWrite(),
                            state,
                            names.getHistory()
                                    .addNameTimes(
                                            record,
                                            state.getPublicId(),
                                            state.getLoader().getObjectFormat()))
                    .require(reservation.requireUnfenced())
                    .tryCommit()) {
                listener.onChange(new SalvagedRepository(reservation.name(), Set.of(Loss.NAME), List.of()));
                return true;
            }
            return false;
        });
    }

    private NameRegistry.Reservation reserveFreeName(RepositoryState state) {
        RepositoryName name = state.getSettings().name();
        try {
            return names.reserve(name, state.getId());
        } catch (NameTakenException e) {
            return names.reserve(
                    new RepositoryName(name.value().replaceFirst("/.*", getSalvageSuffix(state))), state.getId());
        }
    }
}
