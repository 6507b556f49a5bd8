package dev.packtable.store.ingest;

import dev.packtable.store.RefCommand;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.refs.RefEntry;
import it.unimi.dsi.fastutil.ints.Int2ObjectFunction;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/**
 * All that depends on one numbering of a push's objects. It refers to no snapshot, so a later attempt can publish it if
 * {@link #isPublishable} holds. Otherwise all of it is discarded together.
 *
 * @param updates the new value of each ref of {@code commands}
 * @param nodes the new graph nodes by number
 * @param superseded the pool's lost objects that {@code segment} replaces
 * @param segment empty if the pool has every object
 */
record StagedPush(
        List<RefCommand> commands,
        Set<String> nonFastForwardRefs,
        List<RefEntry> updates,
        Int2ObjectFunction<GraphNode> nodes,
        RoaringBitmap superseded,
        Optional<StagedSegment> segment) {
    Graph getGraph(ObjectLoader loader) {
        return new Graph(loader, nodes);
    }

    /** Returns everything that the tips and the stored objects reach. */
    RoaringBitmap computeReachable(ObjectLoader loader) {
        RoaringBitmap reachable = getGraph(loader)
                .computeReachable(updates.stream()
                        .filter(update -> !update.isDeletion())
                        .map(RefEntry::getTarget)
                        .toList());
        reachable.or(superseded);
        return reachable;
    }

    boolean hasDroppedHistory() {
        return commands.stream().anyMatch(command -> command.isDelete() || nonFastForwardRefs.contains(command.name()));
    }

    /** Returns whether the numbering is still valid in {@code loader}, and GC has removed nothing that it needs. */
    boolean isPublishable(ObjectLoader loader) {
        return (loader.getDead().isEmpty() || !reachesDeadObject(loader))
                && segment.stream().allMatch(staged -> staged.isPublishable(loader));
    }

    private boolean reachesDeadObject(ObjectLoader loader) {
        try {
            return RoaringBitmap.intersects(loader.getDead(), computeReachable(loader));
        } catch (DanglingReferenceException _) {
            // Compaction has dropped the graph node of a dead ancestor.
            return true;
        }
    }
}
