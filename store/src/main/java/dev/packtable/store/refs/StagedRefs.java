package dev.packtable.store.refs;

import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Mutation;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * New ref snapshots that are stored but not yet published. They hold the refs of {@code base} after {@code updates}.
 */
public record StagedRefs(RepositoryState base, RepositoryRecord record, List<RefEntry> updates) {

    /** {@code graph} must hold the targets of {@code updates}. */
    public static StagedRefs write(StoreServices services, RepositoryState base, List<RefEntry> updates, Graph graph) {
        return write(services, base, updates, graph, Integer.MAX_VALUE);
    }

    /** Stores the overlay of {@code base} in a time that does not grow with its refs. {@link LargeLayerMerge} does the rest. */
    public static StagedRefs writeOverlay(StoreServices services, RepositoryState base) {
        return write(services, base, List.of(), new Graph(base.getLoader()), getMaxAbsorbedRowCount(services));
    }

    static int getMaxAbsorbedRowCount(StoreServices services) {
        return services.metadata().isEnabled(ClusterVersion.V4)
                ? services.runtime().getThreshold(Threshold.SMALL_LAYER_ROW_COUNT)
                : Integer.MAX_VALUE;
    }

    private static StagedRefs write(
            StoreServices services,
            RepositoryState base,
            List<RefEntry> updates,
            Graph graph,
            int maxAbsorbedRowCount) {
        ChunkWriter writer = services.createChunkWriter(base.getLoader().getSnapshot());
        RepositoryRecord record = base.getRecord().toBuilder()
                .setSharedRefs(base.getSharedNamespace(updates).writeSnapshot(graph, writer, maxAbsorbedRowCount))
                .setPrivateRefs(base.getPrivateNamespace(updates).writeSnapshot(graph, writer, maxAbsorbedRowCount))
                .build();
        writer.flush();
        return new StagedRefs(base, record, updates);
    }

    /**
     * Returns whether publishing these snapshots on top of {@code current} applies exactly {@code newUpdates}, object
     * numbers included. Pushes to other refs do not prevent it.
     */
    public boolean isApplicableTo(RepositoryState current, List<RefEntry> newUpdates) {
        Set<String> updatedNames = updates.stream().map(RefEntry::name).collect(Collectors.toSet());
        return updates.equals(newUpdates)
                && current.getRecordVersion() == base.getRecordVersion()
                && current.getLoader().getManifest().getControlVersion()
                        == base.getLoader().getManifest().getControlVersion()
                && current.listOverlay(getBaseVersion()).stream()
                        .noneMatch(entry -> updatedNames.contains(entry.name()));
    }

    /** Adds the publication to {@code write}. Overlay cells that are newer than {@code base} stay. */
    public PoolWrite addTo(PoolWrite write) {
        return base.replaceRecord(write, record)
                .add(new Mutation.Delete(PoolCell.REF.getRange(base.getId().member()), getBaseVersion()));
    }

    /** Like {@link #addTo} for the result of {@link #writeOverlay}, and leaves a {@link MergeMark}. Needs cluster version 4. */
    public PoolWrite addWithFirstMark(PoolWrite write) {
        MergeMark.addFirst(addTo(write), base.getId().member(), getBaseVersion());
        return write;
    }

    /** Like {@link #addWithFirstMark}, as an overlapping merge. The state that was merged must have a mark. */
    public PoolWrite addWithNextMark(PoolWrite write) {
        base.findMergeMark().orElseThrow().addNext(base.replaceSnapshots(write, record), getBaseVersion());
        return write;
    }

    /** Reads back the stored bitmaps of what the refs reach. */
    public RoaringBitmap readReachable() {
        return RoaringBitmap.or(
                ReferenceCounts.readReachable(base.getLoader(), record.getSharedRefs()),
                ReferenceCounts.readReachable(base.getLoader(), record.getPrivateRefs()));
    }

    public long getBaseVersion() {
        return base.getLoader().getManifest().getVersion();
    }
}
