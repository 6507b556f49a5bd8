package dev.packtable.store.refs;

import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.table.Condition;
import java.util.List;

/**
 * Merges the layers that are too large for a merge of the overlay. That changes no ref, so pushes and merges of the overlay
 * go on meanwhile, and put their layers on top.
 */
public final class LargeLayerMerge {
    private LargeLayerMerge() {}

    /** Merges the due layers of each snapshot that {@code published} has changed. */
    public static void mergeIfDue(StoreServices services, StagedRefs published) {
        for (boolean isShared : List.of(true, false)) {
            RefSnapshot snapshot = getSnapshot(published.record(), isShared);
            if (!snapshot.equals(getSnapshot(published.base().getRecord(), isShared))) {
                mergeIfDue(services, published.base(), snapshot, isShared);
            }
        }
    }

    private static void mergeIfDue(
            StoreServices services, RepositoryState base, RefSnapshot snapshot, boolean isShared) {
        List<RefLayer> layers = RefLayer.readAll(base.getLoader(), snapshot);
        int mergedCount = RefLayerWriter.countMergedLayers(layers, Integer.MAX_VALUE);
        if (mergedCount == 1) {
            return;
        }
        // A rebuild of a lost layer takes its start version as that of the last change in it.
        WriteId writeId =
                base.getLoader().getSnapshot().createWriteId(services.runtime().getRandom());
        ChunkWriter writer = services.chunks().createWriter(writeId);
        RefLayerWriter.MergedLayer merged = RefLayerWriter.writeMerged(services, writer, layers, mergedCount);
        writer.flush();
        PoolTransaction.run(
                services.runtime(),
                "the merge of ref layers",
                _ -> RepositoryState.read(services, base.getId())
                        .filter(current -> isPublishable(current, writeId, snapshot, isShared))
                        .map(current -> {
                            RefSnapshot stack = getSnapshot(current.getRecord(), isShared);
                            int start = stack.getLayersCount() - layers.size();
                            RefSnapshot.Builder result = merged.replaceLayers(stack, start, start + mergedCount);
                            RepositoryRecord.Builder record = current.getRecord().toBuilder();
                            services.runtime().recordPath(RarePath.LARGE_REF_LAYERS_MERGED);
                            return current.replaceSnapshots(
                                            current.startPoolWrite(),
                                            (isShared ? record.setSharedRefs(result) : record.setPrivateRefs(result))
                                                    .build())
                                    .require(new Condition.SameGeneration(writeId.startVersion()))
                                    .tryCommit();
                        })
                        .orElse(true));
    }

    /** Returns whether the layers of {@code input} are the oldest of {@code current}, and the sweep keeps {@code writeId}. */
    private static boolean isPublishable(
            RepositoryState current, WriteId writeId, RefSnapshot input, boolean isShared) {
        List<StoredValue> stack = getSnapshot(current.getRecord(), isShared).getLayersList();
        int start = stack.size() - input.getLayersCount();
        return !current.hasMoved()
                && start >= 0
                && stack.subList(start, stack.size()).equals(input.getLayersList())
                && writeId.startVersion()
                        >= current.getLoader().getManifest().getControl().getWriteFloor();
    }

    private static RefSnapshot getSnapshot(RepositoryRecord record, boolean isShared) {
        return isShared ? record.getSharedRefs() : record.getPrivateRefs();
    }
}
