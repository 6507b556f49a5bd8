package dev.packtable.store.refs;

import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.table.Mutation;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * New ref snapshots that are stored but not yet published. They hold the refs of {@code base}, and some updates.
 *
 * @param updatedNames the refs that differ from {@code base}
 */
public record RefFold(RepositoryState base, RepositoryRecord record, Set<String> updatedNames) {
    /** The overlay size beyond which maintenance folds it. */
    public static final int MAX_OVERLAY_SIZE = 32;

    /** {@code graph} must hold the targets of {@code updates}. */
    public static RefFold write(RepositoryState base, List<RefEntry> updates, Graph graph) {
        ChunkWriter writer = base.getPool().createChunkWriter();
        RepositoryRecord record = base.getRecord().toBuilder()
                .setSharedRefs(base.getSharedNamespace(updates).writeSnapshot(graph, writer))
                .setPrivateRefs(base.getPrivateNamespace(updates).writeSnapshot(graph, writer))
                .build();
        writer.flush();
        return new RefFold(base, record, updates.stream().map(RefEntry::name).collect(Collectors.toSet()));
    }

    /** Returns whether this fold can be published on top of {@code current}. Pushes to other refs do not prevent it. */
    public boolean isApplicableTo(RepositoryState current) {
        return current.getRecordVersion() == base.getRecordVersion()
                && current.getPool().getManifest().getEpochVersion()
                        == base.getPool().getManifest().getEpochVersion()
                && current.listOverlay(getBaseVersion()).stream()
                        .noneMatch(entry -> updatedNames.contains(entry.name()));
    }

    /** Adds the publication to {@code write}. Overlay cells that are newer than {@code base} stay. */
    public PoolWrite addTo(PoolWrite write) {
        return write.add(base.replaceRecord(record))
                .add(new Mutation.Delete(PoolCell.REF.getRange(base.getId().member()), getBaseVersion()));
    }

    private long getBaseVersion() {
        return base.getPool().getManifest().getVersion();
    }
}
