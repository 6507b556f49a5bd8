package dev.packtable.store.refs;

import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.SizeCheckpoint;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.Condition;
import dev.packtable.table.DataLossException;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the total uncompressed size of what a repository reaches. It starts from a checkpoint, a set of objects with
 * a known size, so it reads only the sizes of the objects that differ. Thread-safe.
 */
public record RepositorySize(StoreServices services, RepositoryState state) {
    private static final Logger LOG = LoggerFactory.getLogger(RepositorySize.class);

    private static final long ALL_REFS_SCOPE = 0;
    private static final long INHERITED_REFS_SCOPE = 1;

    /** {@code unsavedCount} is about how many objects differ from the stored checkpoint. */
    private record Checkpoint(RoaringBitmap objects, long sizeBytes, int unsavedCount) {}

    public long computeSize() {
        return computeCheckpoint(ALL_REFS_SCOPE, state.getReachable()).sizeBytes();
    }

    /** Returns the total size of stored objects. */
    public long sumSizes(RoaringBitmap numbers) {
        if (numbers.isEmpty()) {
            return 0;
        }
        ObjectLoader loader = state.getLoader();
        return loader.selectEntries(numbers).stream()
                .gather(Gatherers.windowFixed(ObjectLoader.BATCH_SIZE))
                .mapToLong(selections -> {
                    List<byte[]> localIndexes = loader.readChunks(selections.stream()
                            .map(selection -> selection.chunk().index())
                            .toList());
                    return IntStream.range(0, selections.size())
                            .mapToLong(i -> selections.get(i).entries().stream()
                                    .mapToLong(entry -> ObjectInfo.parse(
                                                    localIndexes.get(i),
                                                    entry,
                                                    selections.get(i).chunk().format())
                                            .size())
                                    .sum())
                            .sum();
                })
                .sum();
    }

    /** Gives a new fork this repository's checkpoint, without copying its bitmap. This process then knows the fork's size. */
    public void addToFork(PoolWrite write, MemberId fork) {
        try {
            services.caches()
                    .derived()
                    .put(
                            new CheckpointKey(fork, ALL_REFS_SCOPE),
                            computeCheckpoint(INHERITED_REFS_SCOPE, state.computeInheritedReachable()));
        } catch (DataLossException | DanglingReferenceException e) {
            logUnknownSize(e);
        }
        readCells(INHERITED_REFS_SCOPE)
                .forEach(cell -> write.require(Condition.requireUnchanged(cell))
                        .put(PoolCell.SIZE.getKey(fork.member(), ALL_REFS_SCOPE), cell.value()));
    }

    /**
     * Stores a checkpoint for forks of a busy repository, whose own checkpoint is replaced too often for {@link #addToFork}. It can be
     * published while the control cell is unchanged.
     */
    public Optional<SizeCheckpoint> writeForkCheckpoint() {
        try {
            RoaringBitmap objects = state.computeInheritedReachable();
            return Optional.of(writeCheckpoint(
                    objects, computeCheckpoint(INHERITED_REFS_SCOPE, objects).sizeBytes()));
        } catch (DataLossException | DanglingReferenceException e) {
            logUnknownSize(e);
            return Optional.empty();
        }
    }

    public static void addToFork(PoolWrite write, MemberId fork, SizeCheckpoint checkpoint) {
        write.add(PoolCell.SIZE.createPut(checkpoint, fork.member(), ALL_REFS_SCOPE));
    }

    private void logUnknownSize(RuntimeException cause) {
        LOG.warn("the size of {} is unknown: {}", state.getRecord().getName(), cause.getMessage());
    }

    private SizeCheckpoint writeCheckpoint(RoaringBitmap objects, long sizeBytes) {
        return SizeCheckpoint.newBuilder()
                .setObjects(services.writeValue(state.getLoader().getSnapshot(), Codecs.encodeBitmap(objects.clone())))
                .setSizeBytes(sizeBytes)
                .build();
    }

    private Checkpoint computeCheckpoint(long scope, RoaringBitmap objects) {
        CheckpointKey key = new CheckpointKey(state.getId(), scope);
        Checkpoint base = Optional.ofNullable(services.caches().derived().getIfPresent(key))
                .filter(cached -> isUsable(cached, objects))
                .orElseGet(() -> readNearestCheckpoint(scope, objects));
        long sizeBytes = base.sizeBytes()
                + sumSizes(RoaringBitmap.andNot(objects, base.objects()))
                - sumSizes(RoaringBitmap.andNot(base.objects(), objects));
        int unsavedCount = base.unsavedCount() + RoaringBitmap.xorCardinality(objects, base.objects());
        if (services.runtime().exceeds(Threshold.SIZE_CHECKPOINT_OBJECT_COUNT, unsavedCount)
                && trySave(scope, objects, sizeBytes)) {
            unsavedCount = 0;
        }
        Checkpoint checkpoint = new Checkpoint(objects, sizeBytes, unsavedCount);
        services.caches().derived().put(key, checkpoint);
        return checkpoint;
    }

    private Checkpoint readNearestCheckpoint(long scope, RoaringBitmap objects) {
        List<Checkpoint> candidates = new ArrayList<>(List.of(new Checkpoint(new RoaringBitmap(), 0, 0)));
        for (VersionedCell cell : objects.isEmpty() ? List.<VersionedCell>of() : readCells()) {
            SizeCheckpoint stored = PoolCell.SIZE.decode(cell);
            try {
                RoaringBitmap bitmap = state.getLoader().readBitmap(stored.getObjects());
                boolean hasSameScope =
                        cell.key().equals(PoolCell.SIZE.getKey(state.getId().member(), scope));
                candidates.add(
                        hasSameScope ? 0 : 1,
                        new Checkpoint(bitmap, stored.getSizeBytes(), hasSameScope ? 0 : bitmap.getCardinality()));
            } catch (DataLossException e) {
                LOG.warn("a size checkpoint of {} is lost", state.getRecord().getName());
            }
        }
        return candidates.stream()
                .filter(candidate -> isUsable(candidate, objects))
                .min(Comparator.comparingInt(candidate -> RoaringBitmap.xorCardinality(objects, candidate.objects())))
                .orElseThrow();
    }

    /** The objects to subtract can be gone after a GC, or be newer than this state's manifest. */
    private boolean isUsable(Checkpoint checkpoint, RoaringBitmap objects) {
        return RoaringBitmap.andNot(checkpoint.objects(), objects).stream().allMatch(state.getLoader()::isLive);
    }

    private boolean trySave(long scope, RoaringBitmap objects, long sizeBytes) {
        try {
            SizeCheckpoint checkpoint = writeCheckpoint(objects, sizeBytes);
            return state.startWrite()
                    .add(PoolCell.SIZE.createPut(checkpoint, state.getId().member(), scope))
                    .tryCommit();
        } catch (UnavailableException | UnknownOutcomeException e) {
            LOG.debug("a size checkpoint was not saved", e);
            return false;
        }
    }

    private List<VersionedCell> readCells(long... scope) {
        long[] suffix = LongStream.concat(LongStream.of(state.getId().member()), Arrays.stream(scope))
                .toArray();
        return state.readCells(PoolCell.SIZE.createQuery(suffix)).listAll();
    }

    private record CheckpointKey(MemberId member, long scope) implements SharedCache.Key<Checkpoint> {
        @Override
        public int getSizeBytes(Checkpoint value) {
            return value.objects().getSizeInBytes();
        }
    }
}
