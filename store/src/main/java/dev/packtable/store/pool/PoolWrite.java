package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.proto.EpochRecord;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/** Collects one conditional write to a pool's metadata partition. Not thread-safe. */
public final class PoolWrite {
    private final Pool pool;
    private final List<Condition> conditions = new ArrayList<>();
    private final List<Mutation> mutations = new ArrayList<>();

    /** Starts a write that applies only if the epoch is still that of {@code pool}. */
    public PoolWrite(Pool pool) {
        this.pool = pool;
        conditions.add(new Condition.VersionEquals(
                PoolCell.EPOCH.getKey(), pool.getManifest().getEpochVersion()));
    }

    public PoolWrite require(Condition condition) {
        conditions.add(condition);
        return this;
    }

    /** Requires that no cell of {@code range} was put since the pool was read. */
    public PoolWrite requireNoneNewer(KeyRange range) {
        return require(new Condition.NoneNewer(range, pool.getManifest().getVersion()));
    }

    public PoolWrite put(ByteString key, ByteString value) {
        return add(new Mutation.Put(key, value));
    }

    public PoolWrite putEpoch(EpochRecord.Builder epoch) {
        return add(PoolCell.EPOCH.createPut(epoch.build()));
    }

    public PoolWrite add(Mutation mutation) {
        mutations.add(mutation);
        return this;
    }

    /** Keeps a running GC from removing the objects that this write makes reachable. */
    public PoolWrite rescue(Supplier<RoaringBitmap> reachable) {
        if (pool.getManifest().getEpoch().hasCondemned()) {
            RoaringBitmap rescued = RoaringBitmap.and(
                    reachable.get(),
                    pool.readBitmap(pool.getManifest().getEpoch().getCondemned()));
            if (!rescued.isEmpty()) {
                pool.getRuntime().recordPath(RarePath.RESCUE_FROM_GC);
                add(PoolCell.RESCUE.createPut(
                        rescued, pool.getRuntime().getRandom().nextLong()));
            }
        }
        return this;
    }

    /** Returns whether the write was applied. */
    public boolean tryCommit() {

        return pool.getMetadata().write(pool.getId(), conditions, mutations).isApplied();
    }
}
