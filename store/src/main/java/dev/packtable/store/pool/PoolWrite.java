package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.proto.ControlRecord;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/** Collects one conditional write to a pool's metadata partition. Not thread-safe. */
public final class PoolWrite {
    final StoreServices services;
    final PoolSnapshot snapshot;
    private final List<Condition> conditions = new ArrayList<>();
    private final List<Mutation> mutations = new ArrayList<>();
    private final List<Mutation> gcExclusions = new ArrayList<>();
    private final List<PoolWrite> followers = new ArrayList<>();

    /** Starts a write that applies only if the control cell is still that of {@code snapshot}. */
    public PoolWrite(StoreServices services, PoolSnapshot snapshot) {
        this.services = services;
        this.snapshot = snapshot;
        conditions.add(new Condition.VersionEquals(
                PoolCell.CONTROL.getKey(), snapshot.manifest().getControlVersion()));
    }

    public PoolWrite require(Condition condition) {
        conditions.add(condition);
        return this;
    }

    /** Requires that no cell of {@code range} was put since the pool was read. */
    public PoolWrite requireNoneNewer(KeyRange range) {
        return require(new Condition.NoneNewer(range, snapshot.manifest().getVersion()));
    }

    public PoolWrite put(ByteString key, ByteString value) {
        return add(new Mutation.Put(key, value));
    }

    public PoolWrite putControl(ControlRecord.Builder control) {
        return add(PoolCell.CONTROL.createPut(control.build()));
    }

    public PoolWrite add(Mutation mutation) {
        mutations.add(mutation);
        return this;
    }

    /** Keeps a running GC from removing {@code reachable}, the objects  that this write makes reachable. */
    public PoolWrite excludeFromGc(Supplier<RoaringBitmap> reachable) {
        ControlRecord control = snapshot.manifest().getControl();
        if (control.hasGcCandidates()) {
            RoaringBitmap excluded = RoaringBitmap.and(
                    reachable.get(), new ObjectLoader(services, snapshot).readBitmap(control.getGcCandidates()));
            if (!excluded.isEmpty()) {
                services.runtime().recordPath(RarePath.EXCLUSION_FROM_GC);
                gcExclusions.add(PoolCell.GC_EXCLUSION.createPut(
                        excluded, services.runtime().getRandom().nextLong()));
                add(gcExclusions.getLast());
            }
        }
        return this;
    }

    /** Returns whether a change in this write needs its mark for the event feed. */
    public boolean writesEventMarks() {
        return services.metadata().writesEventMarks();
    }

    /** Returns the time to record in this write. */
    public long getEpochMillis() {
        return services.runtime().getEpochMillis();
    }

    /** Returns whether the write was applied. */
    public boolean tryCommit() {

        WriteResult result = followers.isEmpty()
                ? services.metadata().write(snapshot.id(), conditions, mutations)
                : commitBatch(followers.stream()
                                .map(follower -> new BatchedWrite(List.of(), follower.mutations, List.of()))
                                .toList())
                        .getFirst();
        return result.isApplied();
    }

    /** Starts a write that {@link #tryCommit} applies if it applies this one, with the next version. Its conditions are ignored. */
    public PoolWrite startFollower() {
        followers.add(new PoolWrite(services, snapshot));
        return followers.getLast();
    }

    /** See {@link dev.packtable.table.MetadataTable#writeBatch}. */
    public List<WriteResult> commitBatch(List<BatchedWrite> writes) {
        return services.metadata().writeBatch(snapshot.id(), conditions, mutations, writes);
    }

    /**
     * Returns this write as a follower of a batch. If it {@code hasObjects} in the batch's segment, those are live even after its
     * conflict. GC must then keep what they refer to, and later remove them.
     */
    public BatchedWrite toBatchedWrite(boolean hasObjects) {
        List<Mutation> conflictMutations = new ArrayList<>();
        if (hasObjects) {
            conflictMutations.addAll(gcExclusions);
            conflictMutations.add(PoolCell.GARBAGE.createPut(ByteString.EMPTY));
        }
        return new BatchedWrite(conditions, mutations, conflictMutations);
    }
}
