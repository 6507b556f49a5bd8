package dev.packtable.store.ingest;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.ObjectId;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.refs.RepositoryState;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps the delta bases that a thin pack takes from its repository valid from one snapshot to the next. Not thread-safe. */
final class ThinBases {
    private final SpooledPack pack;
    private final Int2ObjectMap<ObjectId> idsByKey = new Int2ObjectOpenHashMap<>();

    /** The pool whose numbers the pack's base keys are. */
    private @Nullable PoolId poolId;

    ThinBases(SpooledPack pack) {
        this.pack = pack;
    }

    /** Records the IDs of the objects of {@code pool} that base keys can stand for. */
    void recordBases(PoolId pool, Map<ObjectId, NumberedObject> bases) {
        poolId = pool;
        bases.forEach((id, base) -> idsByKey.put(SpooledPack.toPoolKey(base.number()), id));
    }

    /**
     * Points each delta whose base is in the pack too at that entry, unless that would close a cycle. The resolver cannot,
     * since it knows the ID of an entry only once it has resolved it.
     */
    void preferPackEntries(PackIndex index) {
        int[] deltas = streamThinDeltas()
                .filter(delta -> index.findEntry(getBaseId(delta)) != PackIndex.NOT_FOUND)
                .toArray();
        if (deltas.length == 0) {
            return;
        }
        // The deltas were hashed with the pool's copies of their bases.
        ContentReader reader = pack.createReader();
        Arrays.stream(deltas).map(pack::getBaseKey).distinct().forEach(key -> {
            ObjectId id = idsByKey.get(key);
            if (!reader.read(key).equals(reader.read(index.findEntry(id)))) {
                throw DuplicateChecker.createCollisionError(id);
            }
        });
        IntBuffer ancestors = pack.getScratch()
                .allocateInts(
                        pack.getEntryCount(), entry -> pack.getBaseKey(entry) < 0 ? entry : pack.getBaseKey(entry));
        for (int delta : deltas) {
            int base = index.findEntry(getBaseId(delta));
            if (pack.getType(base) == pack.getType(delta) && findChainRoot(ancestors, base) != delta) {
                pack.setBaseKey(delta, base);
                ancestors.put(delta, base);
            }
        }
    }

    /**
     * Returns whether the pool of {@code state} has every base. A base whose number is not valid there, after a detach or a
     * GC, gets the number under which the repository reaches it now.
     */
    boolean tryBind(RepositoryState state) {
        ObjectLoader loader = state.getLoader();
        int[] unbound = streamThinDeltas()
                .filter(delta -> !loader.getPoolId().equals(poolId)
                        || !loader.isStored(SpooledPack.toNumber(pack.getBaseKey(delta))))
                .toArray();
        Set<ObjectId> ids = Arrays.stream(unbound).mapToObj(this::getBaseId).collect(Collectors.toSet());
        Map<ObjectId, NumberedObject> bases = state.findReachable(ids);
        if (bases.size() < ids.size()) {
            return false;
        }
        for (int delta : unbound) {
            pack.setBaseKey(
                    delta,
                    SpooledPack.toPoolKey(
                            requireNonNull(bases.get(getBaseId(delta))).number()));
        }
        recordBases(loader.getPoolId(), bases);
        return true;
    }

    boolean isEmpty() {
        return idsByKey.isEmpty();
    }

    /** Returns the repository's object at which the delta chain of {@code entry} ends, if it does not end in the pack. */
    Optional<ObjectId> findChainBaseId(int entry) {
        int key = entry;
        while (key >= 0) {
            key = pack.getBaseKey(key);
        }
        return Optional.ofNullable(idsByKey.get(key));
    }

    private IntStream streamThinDeltas() {
        return IntStream.range(0, pack.getEntryCount()).filter(entry -> pack.getBaseKey(entry) < DeltaSource.NO_BASE);
    }

    private ObjectId getBaseId(int delta) {
        return idsByKey.get(pack.getBaseKey(delta));
    }

    /** Halves the path that it follows, so that long chains do not take quadratic time. */
    private static int findChainRoot(IntBuffer ancestors, int entry) {
        int root = entry;
        while (ancestors.get(root) != root) {
            ancestors.put(root, ancestors.get(ancestors.get(root)));
            root = ancestors.get(root);
        }
        return root;
    }
}
