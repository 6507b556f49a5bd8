package dev.packtable.store.staticpack;

import com.google.protobuf.ByteString;
import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ObjectId;
import dev.packtable.store.StaticPack;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.maintenance.Maintenance;
import dev.packtable.store.maintenance.PoolMembers;
import dev.packtable.store.pack.FetchPlanner;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StaticPackCell;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.ClusterVersion;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Decides which static pack a request gets, and when one is built. Thread-safe. */
public final class StaticPacks {
    /** A pack that a clone is to download, and the objects that its response therefore omits. */
    public record Match(StaticPack pack, RoaringBitmap objects) {}

    private static final Pattern NAME_SYNTAX = Pattern.compile("([0-9a-f]{16})-([0-9a-f]+)");
    private static final int MAX_BACKGROUND_BUILD_COUNT = 2;

    /** While clones of a repository get the same offer, a process checks this often whether it lacks a pack. */
    private static final Duration CHECK_INTERVAL = Duration.ofMinutes(10);

    private final StoreServices services;
    private final Maintenance maintenance;
    private final Semaphore backgroundPermits = new Semaphore(MAX_BACKGROUND_BUILD_COUNT);

    public StaticPacks(StoreServices services, Maintenance maintenance) {
        this.services = services;
        this.maintenance = maintenance;
    }

    /** Returns the largest pack whose objects {@code request} all wants. Builds better ones in the background, if it can. */
    public Optional<Match> findMatch(RepositoryState state, FetchRequest request) {
        if (!isFullClone(request) || !mayHavePacks(state)) {
            return Optional.empty();
        }
        ObjectLoader loader = state.getLoader();
        List<StoredPack> packs = StaticPackCell.readAll(services.metadata(), loader.getPoolId()).stream()
                .filter(cell -> cell.isCurrent(loader.getManifest()))
                .map(cell -> new StoredPack(services, cell))
                .sorted(Comparator.comparingLong(StoredPack::getSizeBytes).reversed())
                .toList();
        Optional<Match> match = packs.isEmpty() ? Optional.empty() : selectPack(state, request, packs);
        scheduleBuild(state, match.map(found -> found.pack().getName()).orElse(""));
        return match;
    }

    /** See {@link dev.packtable.store.Repository#findStaticPack}. After a detach, {@code name} has the previous pool. */
    public Optional<StaticPack> findPack(RepositoryState state, String name) {
        Matcher parts = NAME_SYNTAX.matcher(name);
        if (!parts.matches() || !ObjectId.isId(parts.group(2))) {
            return Optional.empty();
        }
        PoolId pool = new PoolId(HexFormat.fromHexDigitsToLong(parts.group(1)));
        ByteString hash = ByteString.fromHex(parts.group(2));
        return StaticPackCell.readAll(services.metadata(), pool, StaticPackCell.getHashPrefix(hash)).stream()
                .filter(cell -> cell.record().getHash().equals(hash))
                .map(cell -> new StoredPack(services, cell))
                .filter(pack ->
                        pack.findTips().filter(tips -> isReachable(state, tips)).isPresent())
                .map(StaticPack.class::cast)
                .findAny();
    }

    /**
     * Builds the packs of {@code id}, unless it has left its pool. Those of upstream come first, so that forks share them. The caller holds
     * the major lease of the pool.
     */
    public void buildOnRequest(MemberId id) {
        if (!services.metadata().isEnabled(ClusterVersion.V4)
                || readMember(id).filter(this::mayHavePacks).isEmpty()) {
            return;
        }
        new Backoff(services.runtime(), "the static pack")
                .runWhileStale(() -> Stream.concat(
                                new PoolMembers(services, id.pool())
                                                .findOldest()
                                                .filter(upstream ->
                                                        !upstream.getId().equals(id))
                                                .stream(),
                                readMember(id).stream())
                        .forEach(member ->
                                createBuilder(member, /* isRequested= */ true).buildPacks()));
    }

    private static boolean isFullClone(FetchRequest request) {
        return request.haves().isEmpty()
                && request.shallowIds().isEmpty()
                && request.deepen() instanceof Deepen.None
                && request.filter().equals(ObjectFilter.NONE)
                && request.useOffsetDeltas();
    }

    private boolean mayHavePacks(RepositoryState state) {
        long poolBytes = state.getLoader().getManifest().getSegments().stream()
                .mapToLong(segment -> segment.record().getStoredBytes())
                .sum();
        return poolBytes >= services.runtime().getThreshold(Threshold.STATIC_PACK_BYTES)
                && services.metadata().isEnabled(ClusterVersion.V4);
    }

    private Optional<Match> selectPack(RepositoryState state, FetchRequest request, List<StoredPack> packs) {
        RoaringBitmap wanted = state.getLoader()
                .callRelocating(loader -> new FetchPlanner(services, state, loader, request).computeWantedObjects());
        for (StoredPack pack : packs) {
            Optional<RoaringBitmap> objects = pack.findObjects(state.getLoader())
                    .filter(numbers -> wanted.contains(numbers) && isVisible(state, numbers));
            if (objects.isPresent()) {
                services.runtime().recordPath(RarePath.STATIC_PACK_OFFERED);
                return Optional.of(new Match(pack, objects.get()));
            }
        }
        return Optional.empty();
    }

    private static boolean isReachable(RepositoryState state, List<ObjectId> tips) {
        Map<ObjectId, NumberedObject> found = state.findReachable(tips);
        return found.size() == tips.size()
                && isVisible(state, Codecs.collectBitmap(found.values().stream().mapToInt(NumberedObject::number)));
    }

    /** Returns whether refs that are not hidden reach {@code numbers}, which some refs do. */
    private static boolean isVisible(RepositoryState state, RoaringBitmap numbers) {
        return !state.getSettings().mayHideRefs() || state.getVisibleReachable().contains(numbers);
    }

    private void scheduleBuild(RepositoryState state, String offeredName) {
        SharedCache cache = services.caches().derived();
        MemberId id = state.getId();
        CheckKey key = new CheckKey(
                id,
                ContentSelector.listStableSegments(state.getLoader().getManifest()).stream()
                        .mapToLong(SegmentEntry::version)
                        .sum(),
                offeredName,
                services.runtime().getEpochMillis() / CHECK_INTERVAL.toMillis());
        if (cache.contains(key)) {
            return;
        }
        maintenance.tryScheduleMajor(
                "build static packs",
                id,
                () -> readMember(id)
                        .filter(current -> callIfIdle(() -> {
                            boolean isDue = createBuilder(current, /* isRequested= */ false)
                                    .isDue();
                            if (!isDue) {
                                cache.put(key, true);
                            }
                            return isDue;
                        })),
                current -> callIfIdle(() -> {
                    createBuilder(current, /* isRequested= */ false).buildPacks();
                    // A pack that was abandoned for its literals stays due.
                    if (createBuilder(current, /* isRequested= */ false).isDue()) {
                        cache.put(key, true);
                    }
                    return true;
                }));
    }

    /** Returns false without calling {@code task} if too many run. The next clone schedules it again. */
    private boolean callIfIdle(BooleanSupplier task) {
        if (!backgroundPermits.tryAcquire()) {
            return false;
        }
        try {
            return task.getAsBoolean();
        } finally {
            backgroundPermits.release();
        }
    }

    private Optional<RepositoryState> readMember(MemberId id) {
        return RepositoryState.read(services, id).filter(state -> !state.hasMoved());
    }

    private StaticPackBuilder createBuilder(RepositoryState state, boolean isRequested) {
        return new StaticPackBuilder(services, maintenance, state, isRequested);
    }

    /** Marks a check that found nothing to build. */
    private record CheckKey(MemberId id, long segmentVersionSum, String offeredName, long intervalIndex)
            implements SharedCache.Key<Boolean> {
        @Override
        public int getSizeBytes(Boolean value) {
            return 2 * offeredName.length();
        }
    }
}
