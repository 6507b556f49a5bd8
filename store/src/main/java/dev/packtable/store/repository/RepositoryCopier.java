package dev.packtable.store.repository;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefLogArchive;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import org.jspecify.annotations.Nullable;

/**
 * Runs the rounds of one detach, each of which copies the refs, retained history and ref log of a newer state. Not thread-safe. A round
 * costs what has changed since the previous one, so the last fits a pause of the pushes. See journal/pool-renewal.md.
 */
final class RepositoryCopier {
    private final StoreServices services;
    private final RefCopier refs;
    private final LostHistoryCopier losses;
    private final int maxRefCount;
    private RefLog.@Nullable Copy log;

    RepositoryCopier(StoreServices services, RefCopier refs, LostHistoryCopier losses, int maxRefCount) {
        this.services = services;
        this.refs = refs;
        this.losses = losses;
        this.maxRefCount = maxRefCount;
    }

    /** Returns false if maintenance has deleted data of {@code source} meanwhile. The next round continues from the finished pushes. */
    boolean tryCopy(RepositoryState source) {
        try {
            refs.copyRefs(source);
            losses.copyLosses(source, refs, maxRefCount);
            log = RefLog.read(source).copyTo(services, getCopy().getLoader().getSnapshot(), log);
            return true;
        } catch (StaleSnapshotException _) {
            refs.discardCopiedState();
            return false;
        }
    }

    RepositoryState getCopy() {
        return refs.getCopy();
    }

    /** Requires a successful round. The caller must publish the result in the copy before the next one, or call {@link #discardLog}. */
    RefLogArchive getLogArchive() {
        return requireNonNull(log).archive();
    }

    void discardLog() {
        log = null;
    }
}
