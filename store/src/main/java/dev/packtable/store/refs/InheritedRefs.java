package dev.packtable.store.refs;

import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.runtime.Threshold;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** The visible branches and tags of a repository, in the form in which a new fork stores them. */
public record InheritedRefs(RefSnapshot snapshot, List<RefEntry> overlay) {
    /** Shares the parent's snapshot. Stores a layer only to omit hidden refs, or if the overlay is unusually large. */
    public static InheritedRefs create(StoreServices services, RepositoryState parent) {
        parent.getSettings().checkConfirmed();
        List<RefEntry> hiddenRefs = parent.getSettings().hiddenRefPrefixes().stream()
                .filter(RefNames::canPrefixBranchOrTag)
                .flatMap(prefix -> parent.getRefs().list(prefix, ""))
                .map(entry -> RefEntry.ofDeletion(entry.name()))
                .toList();
        RefNamespace shared = parent.getSharedNamespace(hiddenRefs);
        parent.getLoader()
                .checkLive(RoaringBitmap.bitmapOfUnordered(shared.changes().stream()
                        .filter(ref -> !ref.isDeletion())
                        .mapToInt(ref -> ref.record().getNumber())
                        .toArray()));
        if (hiddenRefs.isEmpty()
                && shared.changes().size() <= 2 * services.runtime().getThreshold(Threshold.OVERLAY_REF_COUNT)) {
            return new InheritedRefs(shared.snapshot(), shared.changes());
        }
        ChunkWriter writer = services.createChunkWriter(parent.getLoader().getSnapshot());
        RefSnapshot snapshot = shared.writeSnapshot(
                new Graph(parent.getLoader()), writer, StagedRefs.getMaxAbsorbedRowCount(services));
        writer.flush();
        return new InheritedRefs(snapshot, List.of());
    }
}
