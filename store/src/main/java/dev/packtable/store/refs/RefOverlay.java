package dev.packtable.store.refs;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.KeyRange;
import java.util.List;

/** Writes a few refs as metadata cells, which override a repository's snapshots. */
public final class RefOverlay {

    private static final int MAX_NAME_BYTES = 255;

    private RefOverlay() {}

    public static boolean canHold(StoreRuntime runtime, List<RefEntry> updates) {
        return !runtime.exceeds(Threshold.OVERLAY_REF_COUNT, updates.size())
                && updates.stream().allMatch(update -> update.name().length() <= MAX_NAME_BYTES);
    }

    /** Adds {@code update} to {@code write}, on the condition that no change since {@code state} collides with it. */
    public static void addCell(PoolWrite write, RepositoryState state, RefEntry update) {
        ByteString key = RepositoryState.getRefKey(state.getId(), update.name());
        write.requireNoneNewer(KeyRange.ofKey(key)).put(key, update.record().toByteString());
        if (state.getRefsLazily().find(update.name()).isEmpty()) {
            write.requireNoneNewer(KeyRange.ofPrefix(RepositoryState.getRefKey(state.getId(), update.name() + '/')));
            for (String ancestor : RefNames.listAncestors(update.name())) {
                write.requireNoneNewer(KeyRange.ofKey(RepositoryState.getRefKey(state.getId(), ancestor)));
            }
        }
    }
}
