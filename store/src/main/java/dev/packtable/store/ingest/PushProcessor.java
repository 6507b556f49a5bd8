package dev.packtable.store.ingest;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushRequest;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.support.Backoff;
import dev.packtable.store.support.Tasks;
import java.io.IOException;
import java.io.InputStream;

/**
 * Runs one push: {@link PackIngester} once, and then one {@link PushAttempt} per snapshot of the pool, until one meets no
 * conflict. An attempt runs {@link PushValidator}, {@link SegmentStager} and {@link PushCommitter}.
 */
public record PushProcessor(RepositoryState initialState, PushRequest request, ProgressListener progress) {
    /** A larger push computes for too long to run on the caller's virtual thread. */
    private static final int MAX_INLINE_OBJECT_COUNT = 500;

    private static final int MAX_CACHED_TIP_COUNT = 32;

    public PushOutcome pushPack(InputStream input) throws IOException {
        return pushPack(input, /* needsCollisionCheck= */ true);
    }

    /** Pushes a pack that was read from another pool, so its objects have already passed collision detection. */
    public PushOutcome pushStoredPack(InputStream input) throws IOException {
        return pushPack(input, /* needsCollisionCheck= */ false);
    }

    /** Updates refs to objects that the repository or {@code source}, a member of the same pool, reaches. */
    public PushOutcome pushRefs(RepositoryState source) {
        PushSnapshot snapshot = source.getId().equals(initialState.getId())
                ? new PushSnapshot(initialState, null)
                : new PushSnapshot(initialState, source).refresh();
        try (SpooledPack emptyPack = new SpooledPack(snapshot.getPool(), 0)) {
            return runAttempts(snapshot, new PackIndex(emptyPack), /* needsCollisionCheck= */ false);
        }
    }

    private PushOutcome pushPack(InputStream input, boolean needsCollisionCheck) throws IOException {
        PackHeader header = PackHeader.read(input);
        return header.objectCount() <= MAX_INLINE_OBJECT_COUNT
                ? receivePack(header, input, needsCollisionCheck)
                : Tasks.callOnPlatformThread(() -> receivePack(header, input, needsCollisionCheck));
    }

    private PushOutcome receivePack(PackHeader header, InputStream input, boolean needsCollisionCheck)
            throws IOException {
        try (SpooledPack pack = new SpooledPack(initialState.getPool(), header.objectCount())) {
            RepositoryState state = new PackIngester(pack, progress).ingest(initialState, header, input);
            return runAttempts(new PushSnapshot(state, null), new PackIndex(pack), needsCollisionCheck);
        }
    }

    private PushOutcome runAttempts(PushSnapshot firstSnapshot, PackIndex packIndex, boolean needsCollisionCheck) {
        cacheOldTips(firstSnapshot.state());
        PushSnapshot snapshot = firstSnapshot;
        var retry = PushAttempt.Retry.fromStart(new CommandSet(request), /* isFirst= */ true);
        for (Backoff backoff = new Backoff("the push"); ; backoff.awaitRetry(), snapshot = snapshot.refresh()) {
            packIndex.getPack().setPool(snapshot.getPool());
            switch (new PushAttempt(snapshot, packIndex, request.subject(), needsCollisionCheck, progress).run(retry)) {
                case PushAttempt.Finished finished -> {
                    return finished.outcome();
                }
                case PushAttempt.Retry next -> retry = next;
            }
        }
    }

    /** An old tip is usually a parent of the pushed commits, and its ref has its number. */
    private void cacheOldTips(RepositoryState state) {
        Pool pool = state.getPool();
        request.commands().stream()
                .limit(MAX_CACHED_TIP_COUNT)
                .flatMap(command -> state.getRefs().find(command.name()).stream())
                .forEach(ref -> pool.getContext().index().addToCache(pool.getId(), ref.getId(), ref.getTarget()));
    }
}
