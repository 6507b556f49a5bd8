package dev.packtable.store.repository;

import dev.packtable.store.BulkReader;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.GitObject;
import dev.packtable.store.GrantIssuance;
import dev.packtable.store.History;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.PackResponse;
import dev.packtable.store.PoolStatistics;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RawRef;
import dev.packtable.store.Ref;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefLogEntry;
import dev.packtable.store.RefResult;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryVersion;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.ShallowUpdate;
import dev.packtable.store.StaticPack;
import dev.packtable.store.events.EventFeed;
import dev.packtable.store.history.GraphHistory;
import dev.packtable.store.history.PoolBulkReader;
import dev.packtable.store.ingest.PushOutcome;
import dev.packtable.store.ingest.PushProcessor;
import dev.packtable.store.ingest.QuarantinedPack;
import dev.packtable.store.maintenance.Maintenance;
import dev.packtable.store.pack.FetchPlanner;
import dev.packtable.store.pack.Negotiation;
import dev.packtable.store.pack.TrailerCache;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.NumbersExhaustedException;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PushPause;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositorySize;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.staticpack.StaticPacks;
import dev.packtable.table.DataLossException;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The {@link Repository} of one {@link RepositoryState}. */
record TableRepository(
        StoreServices services,
        RepositoryState state,
        PushProcessor pushes,
        TrailerCache trailers,
        Maintenance maintenance,
        NameRegistry names,
        EventFeed events,
        PoolRenewer renewer,
        StaticPacks staticPacks,
        @Nullable QuarantinedPack quarantine)
        implements Repository {
    TableRepository(
            StoreServices services,
            RepositoryState state,
            PushProcessor pushes,
            TrailerCache trailers,
            Maintenance maintenance,
            NameRegistry names,
            EventFeed events,
            PoolRenewer renewer,
            StaticPacks staticPacks) {
        this(services, state, pushes, trailers, maintenance, names, events, renewer, staticPacks, null);
    }

    @Override
    public String getId() {
        return state.getPublicId();
    }

    @Override
    public String getRefLogId() {
        return HexFormat.of().formatHex(state.getCreatedAs().toByteArray());
    }

    @Override
    public RepositorySettings getSettings() {
        return state.getSettings();
    }

    @Override
    public ObjectFormat getObjectFormat() {
        return state.getLoader().getObjectFormat();
    }

    @Override
    public boolean acceptsNameGrant(GrantIssuance grant) {
        return names.getHistory().acceptsGrant(state, grant);
    }

    @Override
    public void admitNameGrant(GrantIssuance grant) {
        names.getHistory().admitGrant(state, grant);
    }

    @Override
    public RepositoryVersion getVersion() {
        return state.getVersion();
    }

    @Override
    public PoolStatistics getPoolStatistics() {
        List<SegmentRecord> segments = state.getLoader().getManifest().getSegments().stream()
                .map(SegmentEntry::record)
                .toList();
        return new PoolStatistics(
                state.getId().pool().toString(),
                segments.stream().mapToLong(SegmentRecord::getStoredBytes).sum(),
                segments.stream().mapToLong(SegmentRecord::getChunkCount).sum(),
                segments.stream().mapToLong(SegmentRecord::getObjectCount).sum(),
                segments.size());
    }

    @Override
    public boolean hasMoreObjectsThan(int objectCount) {
        return getPoolStatistics().objectCount() > objectCount && state.hasMoreObjectsThan(objectCount);
    }

    @Override
    public OptionalLong findSizeBytes() {
        try {
            return OptionalLong.of(new RepositorySize(services, state).computeSize());
        } catch (UnavailableException | DataLossException | DanglingReferenceException _) {
            return OptionalLong.empty();
        }
    }

    @Override
    public Optional<Ref> findRef(String name) {
        return state.getRefs().find(name).map(RefEntry::toRef);
    }

    @Override
    public Iterable<Ref> listRefs(String prefix, String after) {
        return () -> state.getRefs().list(prefix, after).map(RefEntry::toRef).iterator();
    }

    @Override
    public void scanRefs(String prefix, RawRef.Visitor visitor) throws IOException {
        state.getRefs().scan(prefix, visitor);
    }

    @Override
    public Set<ObjectId> findReachable(Collection<ObjectId> ids) {
        return state.findReachable(ids).keySet();
    }

    @Override
    public Set<ObjectId> findCommon(Collection<ObjectId> haves) {
        return Negotiation.findCommon(state, haves);
    }

    @Override
    public List<ObjectId> omitImpliedHaves(List<ObjectId> commonIds) {
        return Negotiation.omitImpliedHaves(state, commonIds);
    }

    @Override
    public boolean hasCommonBase(Collection<ObjectId> wants, Collection<ObjectId> haves) {
        return Negotiation.hasCommonBase(state, wants, haves);
    }

    @Override
    public ShallowUpdate computeShallowUpdate(FetchRequest request) {
        return state.getLoader()
                .callRelocating(loader -> new FetchPlanner(services, state, loader, request).getShallowUpdate());
    }

    @Override
    public PackResponse planPack(FetchRequest request) {
        return planPack(request, new RoaringBitmap());
    }

    @Override
    public Optional<StaticPack.Offer> offerStaticPack(FetchRequest request) {
        return staticPacks
                .findMatch(state, request)
                .map(match -> new StaticPack.Offer(match.pack(), () -> planPack(request, match.objects())));
    }

    @Override
    public Optional<StaticPack> findStaticPack(String name) {
        return staticPacks.findPack(state, name);
    }

    private PackResponse planPack(FetchRequest request, RoaringBitmap omitted) {
        return state.getLoader().callRelocating(loader -> {
            PackResponse response = new FetchPlanner(services, state, loader, request).planPack(trailers, omitted);
            loader.releaseLargeTipIndex();
            return response;
        });
    }

    @Override
    public List<RefResult> push(PushRequest request, @Nullable InputStream pack, ProgressListener progress)
            throws IOException {
        return pushFrom(this, request, pack, progress);
    }

    @Override
    public List<RefResult> pushFrom(
            Repository source, PushRequest request, @Nullable InputStream pack, ProgressListener progress)
            throws IOException {
        return runPush(source, request, pack, progress, _ -> Optional.of(new RoaringBitmap()));
    }

    @Override
    public List<RefResult> restoreRefs(Repository source, PushRequest request, Set<ObjectId> restoredIds)
            throws IOException {
        return runPush(source, request, null, ProgressListener.NONE, current -> findRestorable(current, restoredIds));
    }

    /** Returns empty if the member has left the pool of {@code current}, which deletes its ref log and retention there. */
    private Optional<RoaringBitmap> findRestorable(RepositoryState current, Set<ObjectId> ids) {
        RoaringBitmap restorable = maintenance.getRetention().findRestorable(current, ids);
        return RepositoryState.read(services, current.getId())
                .filter(member -> !member.hasMoved())
                .map(_ -> restorable);
    }

    private List<RefResult> runPush(
            Repository source,
            PushRequest request,
            @Nullable InputStream pack,
            ProgressListener progress,
            Function<RepositoryState, Optional<RoaringBitmap>> restoredFinder)
            throws IOException {
        RepositoryState sourceState = getSourceState(source);
        if (pack != null) {
            maintenance.throttlePush(state.getLoader());
        }
        RepositoryState resumed =
                PushPause.awaitEnd(services.runtime(), state, names::refreshState, RepositoryState::isPushPaused);
        // The write that paused the pushes has outdated the first state.
        boolean isOwnSource = sourceState.getId().equals(state.getId());
        RepositoryState current = isOwnSource ? resumed : state;
        PushOutcome outcome;
        try {
            outcome = pushes.push(
                    current.withWitnesses(request.commands().stream().map(RefCommand::name)),
                    isOwnSource ? current : sourceState,
                    request,
                    pack,
                    progress,
                    restoredFinder);
        } catch (UnknownOutcomeException e) {
            events.signalChange();
            throw e;
        } catch (NumbersExhaustedException e) {
            throw renewer.onExhaustion(current, e);
        }
        return finishPush(outcome);
    }

    @Override
    public Map<ObjectId, GitObject> findObjects(Collection<ObjectId> ids) {
        if (quarantine == null) {
            return findPublishedObjects(ids);
        }
        Map<ObjectId, GitObject> found = new HashMap<>();
        ids.forEach(id -> quarantine.findObject(id).ifPresent(object -> found.put(id, object)));
        found.putAll(ObjectFinder.openObjects(
                quarantine.getLoader(), ids, quarantine.findBorrowed(listMissing(ids, found))));
        found.putAll(findPublishedObjects(listMissing(ids, found)));
        return found;
    }

    private Map<ObjectId, GitObject> findPublishedObjects(Collection<ObjectId> ids) {
        return new ObjectFinder(state, names).findObjects(ids);
    }

    private static List<ObjectId> listMissing(Collection<ObjectId> ids, Map<ObjectId, GitObject> found) {
        return ids.stream().filter(id -> !found.containsKey(id)).toList();
    }

    @Override
    public Optional<Repository> openQuarantine(String quarantineId) {
        return QuarantinedPack.read(services, state, quarantineId)
                .map(pack -> new TableRepository(
                        services, state, pushes, trailers, maintenance, names, events, renewer, staticPacks, pack));
    }

    @Override
    public History openHistory(Repository source) {
        return new GraphHistory(services.runtime(), List.of(state, getSourceState(source)));
    }

    @Override
    public BulkReader openBulkReader() {
        return new PoolBulkReader(state, services);
    }

    @Override
    public List<RefLogEntry> readRefLog(long afterSequence, int limit, IntConsumer memoryReserver) {
        return new Backoff(services.runtime(), "reading the ref log")
                .retryWhileStale(state, names::refreshState, current -> {
                    List<RefLogEntry> entries = RefLog.read(current).listEntries(afterSequence, limit, memoryReserver);
                    if (entries.isEmpty()) {
                        // This throws if a detach has moved the log, which must not look like its end.
                        current.refresh();
                    }
                    return entries;
                });
    }

    @Override
    public boolean acceptsBareSequence(long sequence, IntConsumer memoryReserver) {
        // The second case is that of a log that has been cleared since.
        return !state.getRecord().getHasPublicIdSinceCreation()
                && (readRefLog(sequence - 1, 1, memoryReserver).stream().anyMatch(entry -> entry.sequence() == sequence)
                        || readRefLog(0, 1, memoryReserver).stream().allMatch(entry -> entry.sequence() > sequence));
    }

    @Override
    public void clearRefLog() {
        PoolTransaction.run(services.runtime(), "clearing the ref log", transaction -> {
            RepositoryState current = names.refreshState(state);
            events.publishChanges(current);
            return transaction.tryCommitPausingPushes(RefLog.startClearing(current), current.getId());
        });
    }

    private List<RefResult> finishPush(PushOutcome outcome) {
        RepositoryState priorState = outcome.priorState();
        if (priorState != null) {
            RequestCancellation.recordCommit();
            maintenance.onPush(priorState, outcome.hasDroppedHistory());
            renewer.onPush(priorState);
            events.signalChange();
        }
        return outcome.results();
    }

    private RepositoryState getSourceState(Repository source) {
        RepositoryState sourceState = ((TableRepository) source).state;
        state.checkSamePool(sourceState);
        return sourceState;
    }
}
