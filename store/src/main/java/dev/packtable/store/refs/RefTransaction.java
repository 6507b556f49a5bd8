package dev.packtable.store.refs;

import com.google.protobuf.ByteString;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.table.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns ref updates into conditions and mutations, over the attempts of one push. Not thread-safe. */
public final class RefTransaction {
    private static final int MAX_OVERLAY_UPDATE_COUNT = 32;
    private static final int MAX_OVERLAY_NAME_BYTES = 255;

    private @Nullable RefFold fold;

    /** Adds {@code updates} to {@code write}, on the condition that they do not collide with a change since {@code state}. */
    public void addTo(PoolWrite write, RepositoryState state, List<RefEntry> updates, Graph graph) {
        if (updates.size() <= MAX_OVERLAY_UPDATE_COUNT
                && updates.stream().allMatch(update -> update.name().length() <= MAX_OVERLAY_NAME_BYTES)) {
            updates.forEach(update -> addOverlayCell(write, state, update));
            return;
        }
        if (fold == null || fold.updatedNames().size() != updates.size() || !fold.isApplicableTo(state)) {
            fold = RefFold.write(state, updates, graph);
        }
        fold.addTo(write).requireNoneNewer(PoolCell.REF.getRange(state.getId().member()));
    }

    private static void addOverlayCell(PoolWrite write, RepositoryState state, RefEntry update) {
        ByteString key = RepositoryState.getRefKey(state.getId(), update.name());
        write.requireNoneNewer(KeyRange.ofKey(key)).put(key, update.record().toByteString());
        if (state.getRefs().find(update.name()).isEmpty()) {
            write.requireNoneNewer(KeyRange.ofPrefix(RepositoryState.getRefKey(state.getId(), update.name() + '/')));
            for (String ancestor : RefNames.listAncestors(update.name())) {
                write.requireNoneNewer(KeyRange.ofKey(RepositoryState.getRefKey(state.getId(), ancestor)));
            }
        }
    }
}
