package dev.packtable.store.repository;

import static org.eclipse.jgit.lib.Constants.R_HEADS;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import com.google.protobuf.ByteString;
import dev.packtable.store.DeletedRepositories;
import dev.packtable.store.EventPage;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.Lifetime;
import dev.packtable.store.MaintenanceReport;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.NameTakenException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.PoolChangePage;
import dev.packtable.store.PoolReader;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushTooLargeException;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.events.EventFeed;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.ingest.PushProcessor;
import dev.packtable.store.maintenance.HistoryRetention;
import dev.packtable.store.maintenance.Maintenance;
import dev.packtable.store.maintenance.PoolMembers;
import dev.packtable.store.pack.TrailerCache;
import dev.packtable.store.pool.CacheRefill;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolSnapshot;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.proto.SizeCheckpoint;
import dev.packtable.store.recovery.Recovery;
import dev.packtable.store.refs.EventMarks;
import dev.packtable.store.refs.InheritedRefs;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RefNames;
import dev.packtable.store.refs.RepositorySize;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.refs.SettingsChanges;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import dev.packtable.store.staticpack.StaticPacks;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedReads;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link RepositoryStore} on a set of tables. It holds only caches, so any number of instances can share them. */
public final class TableRepositoryStore implements RepositoryStore {

    private static final int MAX_SETTINGS_BYTES = 16 << 10;

    /** After this many attempts with {@link PendingForks}, a fork pauses its parent's pushes. */
    private static final int MAX_FORK_MARKER_COUNT = 5;

    private static final Duration FORK_GATHER_DELAY = Duration.ofMillis(100);

    private final Tables tables;
    private final StoreRuntime runtime;
    private final StoreServices services;
    private final MemoryBudget memory;

    private final PushProcessor pushes;
    private final TrailerCache trailers;
    private final NameRegistry names;
    private final PendingForks pendingForks;
    private final SharedReads sharedReads;
    private final IdRegistry ids;
    private final Maintenance maintenance;
    private final Recovery recovery;
    private final PoolRenewer renewer;
    private final EventFeed events;
    private final DeletionIndex deletionIndex;
    private final StaticPacks staticPacks;

    public TableRepositoryStore(Tables tables, StoreOptions options, MeterRegistry metrics) {
        this(tables, options, new SystemRuntime(metrics));
    }

    public TableRepositoryStore(Tables tables, StoreOptions options, StoreRuntime runtime) {
        this(tables, options, runtime, StoreCaches.create(runtime, options.cacheBytes()), ObjectHasher.DEFAULT);
    }

    /** Closing the store closes {@code runtime}. */
    public TableRepositoryStore(
            Tables tables, StoreOptions options, StoreRuntime runtime, StoreCaches caches, ObjectHasher hasher) {
        this.tables = tables;
        this.runtime = runtime;

        services = StoreServices.create(
                tables, runtime, caches, new ScratchSpace(options.scratchDirectory(), runtime), hasher);
        memory = new MemoryBudget(runtime.getMemory());
        trailers = new TrailerCache(tables.metadata(), caches.derived(), runtime, options.gracePeriod());
        names = new NameRegistry(services, tables, caches.derived(), runtime);
        pushes = new PushProcessor(services, runtime, memory, options.maxPackBytes(), names::refreshState);
        pendingForks = new PendingForks(services);
        sharedReads = new SharedReads(runtime, FORK_GATHER_DELAY);
        ids = new IdRegistry(services, tables.metadata(), names);
        events = new EventFeed(tables.metadata(), services, names::findState, runtime);
        if (options.isMaintenanceAutomatic()) {
            events.startSignals();
        }
        deletionIndex = new DeletionIndex(services, tables.metadata(), ids);
        maintenance = new Maintenance(
                tables,
                services,
                runtime,
                options,
                memory,
                pool -> createDetacher().resolveIfInterrupted(pool),
                List.of(names.getHistory()::expireCells, events::expireCells, deletionIndex::expireCells),
                (member, time) -> createDeleter().tryRunTimer(member, time));
        staticPacks = new StaticPacks(services, maintenance);
        renewer = new PoolRenewer(
                services, maintenance, member -> createDetacher().detach(member, ProgressListener.NONE));
        recovery =
                new Recovery(maintenance, (member, progress) -> createDetacher().detach(member, progress));
    }

    @Override
    public MemoryPool getMemory() {
        return runtime.getMemory();
    }

    @Override
    public Repository open(RepositoryName name) {
        return toRepository(names.getState(name));
    }

    @Override
    public Repository open(RepositoryName name, boolean listsRefs) {
        return listsRefs ? toRepository(names.getStateForListing(name)) : open(name);
    }

    @Override
    public OptionalLong findLikelyPoolId(RepositoryName name) {
        return names.findLikelyId(name).stream()
                .mapToLong(id -> id.pool().value())
                .findFirst();
    }

    @Override
    public ObjectFormat getLikelyObjectFormat(RepositoryName name) {
        return names.getLikelyFormat(name);
    }

    @Override
    public Repository create(RepositorySettings settings, ObjectFormat format, @Nullable String restoredId) {
        if (format != ObjectFormat.SHA_1 && !services.metadata().isEnabled(ClusterVersion.V4)) {
            throw new InvalidRequestException("the object format " + format.getName()
                    + " needs cluster version 4; upgrade every node, and run 'packtable cluster finalize-upgrade'");
        }
        MemberId id = MemberId.createFirst(runtime);
        RepositoryRecord record = applySettings(startRecord(restoredId), settings);
        // Reserving the ID ends that retention, which a refused request must not.
        if (restoredId != null && ids.findDeleted(restoredId).isPresent() && names.isTaken(settings.name())) {
            throw new NameTakenException(settings.name());
        }
        names.getFormatHints().announceFormat(format);
        VersionedCell recordCell = PoolTransaction.call(runtime, "creating " + settings.name(), _ -> {
            List<Condition> reserved = new ArrayList<>(ids.reserveId(restoredId, id));
            reserved.add(names.reserve(settings.name(), id).requireUnfenced());
            ByteString key = PoolCell.REPOSITORY.getKey(id.member());
            ByteString value = addNameTimes(record, id, format).toByteString();
            List<Mutation> cells = new ArrayList<>(PoolSnapshot.listInitialCells(format));
            cells.add(new Mutation.Put(key, value));
            cells.add(EventMarks.markCreation(services, id, record));
            Deleter.addExpiryTimer(cells::add, id, record);
            return services.metadata().write(id.pool(), reserved, cells) instanceof WriteResult.Applied(long version)
                    ? Optional.of(new VersionedCell(key, value, version))
                    : Optional.empty();
        });
        // The write has created the whole pool, so a read would return nothing else.
        PoolSnapshot pool = PoolSnapshot.ofNewPool(id.pool(), format, recordCell.version());
        return finishChange(new RepositoryState(services, new ObjectLoader(services, pool), recordCell));
    }

    @Override
    public Repository fork(
            RepositoryName parentName,
            RepositoryName name,
            Consumer<Repository> parentCheck,
            UnaryOperator<RepositorySettings> change,
            @Nullable String restoredId) {
        return new Backoff(runtime, "creating " + name)
                .retryWhileStale(
                        parentName,
                        UnaryOperator.identity(),
                        parent -> createFork(parent, name, parentCheck, change, restoredId));
    }

    private Repository createFork(
            RepositoryName parentName,
            RepositoryName name,
            Consumer<Repository> parentCheck,
            UnaryOperator<RepositorySettings> change,
            @Nullable String restoredId) {
        AtomicReference<NameRegistry.@Nullable Reservation> lastReservation = new AtomicReference<>();
        AtomicInteger markerCount = new AtomicInteger();
        return PoolTransaction.call(runtime, "creating " + name, transaction -> {
            NameRegistry.Reservation reservation = lastReservation.get();
            // Without a marker, a push conflicts from the read of the parent on, so a retry does all else first.
            // A concurrent fork may have drawn the same member ID.
            if (reservation != null
                    && (names.isFenced(reservation)
                            || RepositoryState.readWithDeleted(services, reservation.id())
                                    .isPresent())) {
                reservation = null;
            }
            RepositoryState parent = names.getState(parentName);
            parentCheck.accept(toRepository(parent));
            if (!transaction.isRetry() && maintenance.prepareFork(parent)) {
                parent = names.getState(parentName);
                parentCheck.accept(toRepository(parent));
            }

            RepositorySettings settings = change.apply(new RepositorySettings(
                    name, parent.getSettings().chosenDefaultBranch(), false, false, List.of(), List.of()));
            // A restored ID could be looked up without the name, and so without the marker.
            boolean usesMarker = (transaction.isRetry() || parent.isBusy())
                    && restoredId == null
                    && pendingForks.isEnabled()
                    && markerCount.getAndIncrement() < MAX_FORK_MARKER_COUNT;
            InheritedRefs refs = usesMarker ? null : InheritedRefs.create(services, parent);
            RepositoryRecord record = applySettings(startRecord(restoredId), settings);
            if (reservation == null
                    || !reservation.id().pool().equals(parent.getId().pool())) {
                reservation = names.reserve(settings.name(), parent.getId().createSibling(runtime));
            }
            lastReservation.set(reservation);
            MemberId id = reservation.id();
            PoolWrite write;
            if (refs == null) {
                Condition hasMarker =
                        pendingForks.putMarker(id, parent.getLoader().getSnapshot());
                Inheritance inheritance =
                        sharedReads.read(new InheritanceQuery(parent.getId()), () -> readInheritance(parentName));
                if (!inheritance.hasSameParent(parent)) {
                    return Optional.empty();
                }
                runtime.recordPath(RarePath.FORK_BESIDE_PUSHES);
                parent = inheritance.parent();
                refs = inheritance.refs();
                write = parent.startWrite().require(hasMarker);
                inheritance.size().ifPresent(checkpoint -> RepositorySize.addToFork(write, id, checkpoint));
            } else {
                write = parent.startWrite()
                        .requireNoneNewer(KeyRange.ofPrefix(RepositoryState.getRefKey(parent.getId(), R_HEADS)))
                        .requireNoneNewer(KeyRange.ofPrefix(RepositoryState.getRefKey(parent.getId(), R_TAGS)));
                new RepositorySize(services, parent).addToFork(write, id);
            }
            if (markerCount.get() > 0) {
                PendingForks.addMarkerDeletion(write, id);
            }
            record = record.toBuilder().setSharedRefs(refs.snapshot()).build();
            write.require(reservation.requireUnfenced())
                    .require(Condition.requireAbsent(PoolCell.REPOSITORY.getKey(id.member())))
                    .require(Condition.requireAbsent(PoolCell.DELETED_REPOSITORY.getKey(id.member())))
                    .excludeFromGc(parent::getReachable)
                    .add(PoolCell.REPOSITORY.createPut(
                            addNameTimes(record, id, parent.getLoader().getObjectFormat()), id.member()));
            write.add(EventMarks.markCreation(services, id, record));
            Deleter.addExpiryTimer(write::add, id, record);

            ids.reserveId(restoredId, id).forEach(write::require);
            for (RefEntry ref : refs.overlay()) {
                write.put(
                        RepositoryState.getRefKey(id, ref.name()), ref.record().toByteString());
            }
            return (usesMarker ? write.tryCommit() : transaction.tryCommitPausingPushes(write, parent.getId()))
                    ? Optional.of(openAfterWrite(id, settings.name(), id.toBytes()))
                    : Optional.empty();
        });
    }

    /** Concurrent forks of a busy parent share this, and so the ref layer and the size checkpoint that it stores. */
    private Inheritance readInheritance(RepositoryName parentName) {
        RepositoryState parent = names.getState(parentName);
        return new Inheritance(
                parent,
                InheritedRefs.create(services, parent),
                new RepositorySize(services, parent).writeForkCheckpoint());
    }

    private record Inheritance(RepositoryState parent, InheritedRefs refs, Optional<SizeCheckpoint> size) {
        boolean hasSameParent(RepositoryState approved) {
            return parent.getId().equals(approved.getId())
                    && parent.hasNameSince(approved)
                    && parent.getSettings().equals(approved.getSettings());
        }
    }

    private record InheritanceQuery(MemberId parentId) implements SharedReads.Key<Inheritance> {}

    @Override
    public Repository updateSettings(
            RepositoryName name, Consumer<Repository> check, UnaryOperator<RepositorySettings> change) {
        return PoolTransaction.call(runtime, "updating " + name, transaction -> {
            NameRegistry.ResolvedName resolved = names.resolveName(name);
            check.accept(toRepository(resolved.state()));
            RepositoryState state = resolved.state();
            RepositorySettings settings = change.apply(state.getSettings());
            PoolWrite write = state.startWrite();
            RepositoryRecord record = applySettings(state.getRecord().toBuilder(), settings);
            if (SettingsChanges.isAtLimit(state)) {
                events.publishChanges(state);
            }

            boolean isRenamed = !settings.name().equals(name);
            Runnable releaseFinisher = () -> {};
            if (isRenamed) {
                if (state.hasForeignId()) {
                    var _ = ids.registerId(state);
                }
                write.require(names.reserve(settings.name(), state.getId()).requireUnfenced());
                record = names.getHistory()
                        .addNameTimes(
                                record, state.getPublicId(), state.getLoader().getObjectFormat());
                releaseFinisher = names.getHistory().startRelease(state);
            }
            SettingsChanges.addChange(write, state, record);
            Deleter.addExpiryTimer(write::add, state.getId(), record);
            Lifetime former = state.getSettings().lifetime();
            if (!Objects.equals(former.retentionPeriod(), settings.lifetime().retentionPeriod())) {
                HistoryRetention.requestFold(write, state.getId());
            }
            Runnable timerCanceller =
                    Objects.equals(former.expiresAt(), settings.lifetime().expiresAt())
                            ? () -> {}
                            : createDeleter().startExpiryCancellation(state);
            if (!transaction.tryCommitPausingPushes(write, state.getId())) {
                return Optional.empty();
            }
            timerCanceller.run();
            if (isRenamed) {
                releaseFinisher.run();
                names.release(resolved.reservation());
            }
            return Optional.of(openAfterWrite(state.getId(), settings.name(), state.getCreatedAs()));
        });
    }

    @Override
    public void delete(RepositoryName name, Consumer<Repository> check) {
        RepositoryState deleted = createDeleter().delete(name, state -> check.accept(toRepository(state)));
        maintenance.scheduleGarbageCollection(deleted.getId().pool());
    }

    @Override
    public DeletedRepositories getDeleted() {
        return new TableDeletedRepositories(createDeleter(), this::toRepository, this::openRestored);
    }

    private Repository openRestored(RepositoryState deleted, RepositoryName name) {
        return openAfterWrite(deleted.getId(), name, deleted.getCreatedAs());
    }

    @Override
    public List<Repository> list(String prefix, String after, int limit) {
        return names.list(prefix, after, limit).stream().map(this::toRepository).toList();
    }

    @Override
    public EventPage readEvents(String cursor, int limit, boolean isPassive) {
        return events.readEvents(cursor, limit, isPassive);
    }

    @Override
    public BooleanSupplier watchEvents() {
        return events.startWatch();
    }

    @Override
    public PoolChangePage readPoolChanges(String cursor, int limit) {
        return events.readPoolChanges(cursor, limit, tables.chunks()::getDeletionFence);
    }

    @Override
    public MaintenanceReport runMaintenance(
            RepositoryName name,
            Consumer<Repository> check,
            Set<MaintenanceTask> tasks,
            boolean endsPoolRetention,
            ProgressListener progress) {
        NameRegistry.ResolvedName resolved = names.resolveName(name);
        check.accept(toRepository(resolved.state()));
        if (tasks.contains(MaintenanceTask.GC) && endsPoolRetention) {
            createDeleter().endRetention(resolved.state().getId().pool());
        } else if (tasks.contains(MaintenanceTask.GC)) {
            maintenance.getRetention().endRetention(resolved.state().getId());
        }
        try {
            MaintenanceReport report = runTasks(resolved, tasks, progress);
            if (tasks.contains(MaintenanceTask.COMPACT) && tasks.contains(MaintenanceTask.VERIFY)) {
                findMemberId(resolved)
                        .ifPresent(id -> maintenance.runWithLease(id.pool(), () -> staticPacks.buildOnRequest(id)));
            }
            return report;
        } catch (PushTooLargeException e) {
            throw e.toMaintenanceError();
        }
    }

    private MaintenanceReport runTasks(
            NameRegistry.ResolvedName resolved, Set<MaintenanceTask> tasks, ProgressListener progress) {
        RepositoryState state = resolved.state();
        PoolId pool = state.getId().pool();
        Backoff backoff =
                new Backoff(runtime, "the maintenance of " + state.getRecord().getName());
        if (tasks.contains(MaintenanceTask.DETACH)) {
            PoolId oldPool = pool;
            pool = backoff.retryWhileStale(
                    resolved, this::resolveAgain, current -> createDetacher().detach(current.state(), progress));
            maintenance.scheduleGarbageCollection(oldPool);
            // The garbage of a detach is in the pool that the repository has left.
            backoff.runWhileStale(() -> {
                if (tasks.contains(MaintenanceTask.GC)
                        && new PoolMembers(services, oldPool)
                                .readIds()
                                .findAny()
                                .isPresent()) {
                    maintenance.runTasks(oldPool, Set.of(MaintenanceTask.GC), progress, () -> {});
                }
            });
        }
        return backoff.retryWhileStale(
                pool,
                _ -> resolveAgain(resolved).state().getId().pool(),
                current -> tasks.contains(MaintenanceTask.VERIFY)
                        ? recovery.verifyPool(current, tasks, progress)
                        : maintenance.runTasks(
                                current,
                                tasks,
                                progress,
                                () -> findMemberId(resolved)
                                        .filter(id -> id.pool().equals(current))
                                        .ifPresent(staticPacks::buildOnRequest)));
    }

    private Optional<MemberId> findMemberId(NameRegistry.ResolvedName resolved) {
        return names.findState(resolved.reservation().name(), resolved.state().getId())
                .map(RepositoryState::getId);
    }

    /** If another repository has taken the name, the name was unused at some instant of the request. */
    private NameRegistry.ResolvedName resolveAgain(NameRegistry.ResolvedName resolved) {
        RepositoryName name = resolved.reservation().name();
        NameRegistry.ResolvedName current = names.resolveName(name);
        if (!current.state().getCreatedAs().equals(resolved.state().getCreatedAs())) {
            throw new RepositoryNotFoundException(name);
        }
        return current;
    }

    public CacheRefill createCacheRefill(Path directory) {
        return new CacheRefill(services, directory);
    }

    @Override
    public PoolReader openPool(long poolId) {
        return new TablePoolReader(services, new PoolId(poolId), trailers, this::toRepository);
    }

    public Salvager createSalvager() {
        return new Salvager(services, tables.chunks(), runtime, names, ids, recovery, events, createDeleter());
    }

    @Override
    public void close() {
        events.stopSignals();
        runtime.close();
    }

    NameHistory getNameHistory() {
        return names.getHistory();
    }

    Detacher createDetacher() {
        return new Detacher(services, runtime, memory, pushes, trailers, names, ids, maintenance);
    }

    private Deleter createDeleter() {
        return new Deleter(services, tables.metadata(), names, ids, deletionIndex, events, maintenance.getRetention());
    }

    private Repository toRepository(RepositoryState state) {
        return new TableRepository(services, state, pushes, trailers, maintenance, names, events, renewer, staticPacks);
    }

    /** A failure here must not look like a refusal, since the write has taken effect. */
    private Repository openAfterWrite(MemberId id, RepositoryName name, ByteString createdAs) {
        try {
            RepositoryState state = RepositoryState.read(services, id)
                    .filter(found -> !found.hasMoved())
                    .or(() -> names.findState(name, id))
                    .filter(found -> found.getCreatedAs().equals(createdAs))
                    .orElseThrow();
            return finishChange(state);
        } catch (UnavailableException | NoSuchElementException e) {
            throw new UnknownOutcomeException(
                    "the change was applied, but the repository could not be read afterwards", e);
        }
    }

    private Repository finishChange(RepositoryState state) {
        events.signalChange();
        names.getHistory().resolveStart(state);
        return toRepository(state);
    }

    private RepositoryRecord addNameTimes(RepositoryRecord record, MemberId id, ObjectFormat format) {
        return names.getHistory().addNameTimes(record, RepositoryState.getPublicId(id, record), format);
    }

    private static RepositoryRecord.Builder startRecord(@Nullable String restoredId) {
        if (restoredId != null && !Repository.isValidId(restoredId)) {
            throw new InvalidRequestException("a repository ID must be 32 lowercase hexadecimal digits");
        }
        return RepositoryRecord.newBuilder()
                .setHasPublicIdSinceCreation(true)
                .setRestoredId(Objects.requireNonNullElse(restoredId, ""));
    }

    private RepositoryRecord applySettings(RepositoryRecord.Builder record, RepositorySettings settings) {
        if (!RefNames.isValid(settings.getHeadTarget())) {
            throw new InvalidRequestException("the default branch is not a valid branch name");
        }
        if (Stream.concat(settings.hiddenRefPrefixes().stream(), settings.protectedRefPrefixes().stream())
                        .mapToInt(prefix -> prefix.length() + 1)
                        .sum()
                > MAX_SETTINGS_BYTES) {
            throw new InvalidRequestException("the ref prefixes exceed the limit of " + MAX_SETTINGS_BYTES + " bytes");
        }
        applyLifetime(record, settings.lifetime());
        return record.setName(settings.name().value())
                .setDefaultBranch(Codecs.encodeRefName(settings.defaultBranch()))
                .setIsDefaultBranchImplicit(settings.chosenDefaultBranch() == null)
                .setIsPublic(settings.isPublic())
                .setAllowForcePush(settings.allowForcePush())
                .setMaxSizeBytes(settings.maxSizeBytes())
                .setHasUnconfirmedSettings(settings.isUnconfirmed())
                .clearHiddenRefPrefixes()
                .addAllHiddenRefPrefixes(settings.hiddenRefPrefixes().stream()
                        .map(Codecs::encodeRefName)
                        .toList())
                .clearProtectedRefPrefixes()
                .addAllProtectedRefPrefixes(settings.protectedRefPrefixes().stream()
                        .map(Codecs::encodeRefName)
                        .toList())
                .build();
    }

    private void applyLifetime(RepositoryRecord.Builder record, Lifetime lifetime) {
        if (!lifetime.equals(Lifetime.DEFAULT) && !services.metadata().isEnabled(ClusterVersion.V4)) {
            throw new InvalidRequestException(
                    "retention_seconds and expires_at need cluster version 4; finalize the upgrade first");
        }
        record.clearRetentionSeconds().clearExpiryEpochMillis();
        Optional.ofNullable(lifetime.retentionPeriod()).map(Duration::toSeconds).ifPresent(record::setRetentionSeconds);
        Optional.ofNullable(lifetime.expiresAt()).map(Instant::toEpochMilli).ifPresent(record::setExpiryEpochMillis);
    }
}
