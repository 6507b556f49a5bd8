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
 * @param newObjects empty if the pool has every object
 * @param segment holds {@code newObjects}; empty until they are stored
 */
record StagedPush(
        List<RefCommand> commands,
        Set<String> nonFastForwardRefs,
        List<RefEntry> updates,
        Int2ObjectFunction<GraphNode> nodes,
        RoaringBitmap superseded,
        Optional<NewObjects> newObjects,
        Optional<StagedSegment> segment) {
    StagedPush withSegment(StagedSegment stored) {
        return new StagedPush(
                commands, nonFastForwardRefs, updates, nodes, superseded, newObjects, Optional.of(stored));
    }

    /** Returns what is left to publish after a batch has published the objects. */
    StagedPush withoutObjects() {
        return new StagedPush(
                commands, nonFastForwardRefs, updates, nodes, superseded, Optional.empty(), Optional.empty());
    }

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
        return (newObjects.isPresent() || hasStoredTargets(loader))
                && (loader.getDead().isEmpty() || !reachesDeadObject(loader))
                && segment.stream().allMatch(staged -> staged.isPublishable(loader));
    }

    /** A tablet recovery can undo the batch that published them. */
    private boolean hasStoredTargets(ObjectLoader loader) {
        return updates.stream()
                .allMatch(update ->
                        update.isDeletion() || loader.isStored(update.record().getNumber()));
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
