package dev.packtable.cli.node;

import com.google.protobuf.ByteString;
import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ObjectId;
import dev.packtable.store.PackResponse;
import dev.packtable.store.Ref;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.Tables;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of a {@link WarmUp} that reads the cluster. Not thread-safe. It connects to the storage nodes, and polls and fetches stored
 * repositories. Compiled code omits the branches that it has not seen, so it would otherwise be discarded by the first real requests.
 */
final class WarmUpReads {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUpReads.class);

    /** A whole fleet may start at once. */
    static final Duration STEP_INTERVAL = Duration.ofMillis(25);

    static final int STEPS_PER_FETCH = 4;
    static final int NAMES_PER_PAGE = 8;
    private static final int MAX_LISTED_REF_COUNT = 1000;
    private static final int MAX_FETCHED_COMMIT_COUNT = 16;
    private static final int HAVE_COUNT = 16;
    private static final int MAX_PACK_BYTES = 1 << 20;

    private final Tables tables;
    private final RepositoryStore store;
    private final RandomGenerator random;
    private final Deque<RepositoryName> pendingNames = new ArrayDeque<>();
    private String lastListedName;
    private int packCount;

    WarmUpReads(Tables tables, RepositoryStore store, RandomGenerator random) {
        this.tables = tables;
        this.store = store;
        this.random = random;
        // The front ends must not all read one pool.
        lastListedName = Character.toString('a' + random.nextInt(26));
    }

    /** Reads until {@code isDone}, and returns the number of packs that it has fetched. */
    int runSteps(BooleanSupplier isDone) {
        for (int step = 0; !isDone.getAsBoolean(); step++) {
            try {
                readAbsentRows();
                if (step % STEPS_PER_FETCH == 0 && (!pendingNames.isEmpty() || tryListNextPage())) {
                    pollAndFetch(pendingNames.remove());
                }
            } catch (IOException | RuntimeException e) {
                // The readiness check reports unavailable storage, and a client's request a damaged repository.
                LOG.debug("a read of the warm-up failed", e);
            }
            try {
                // LockSupport.parkNanos would return at once if a storage reply has left its permit.
                Thread.sleep(STEP_INTERVAL);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                break;
            }
        }
        return packCount;
    }

    /** Random rows are spread over all storage nodes. */
    private void readAbsentRows() {
        byte[] key = new byte[32];
        random.nextBytes(key);
        ByteString row = ByteString.copyFrom(key);
        tables.metadata().readCell(row, row);
        tables.objectIndex().readRows(List.of(row));
        tables.chunks().readRowsFromAny(List.of(row));
    }

    /**
     * Returns false if the cluster has no repository. Each fetch takes the next name: the JVM does not profile a method's
     * first calls, and a repeated fetch would only hit the caches.
     */
    private boolean tryListNextPage() {
        List<Repository> page = store.list("", lastListedName, NAMES_PER_PAGE);
        for (Repository repository : page.isEmpty() ? store.list("", "", NAMES_PER_PAGE) : page) {
            pendingNames.add(repository.getSettings().name());
            lastListedName = pendingNames.getLast().value();
        }
        return !pendingNames.isEmpty();
    }

    private void pollAndFetch(RepositoryName name) throws IOException {
        var _ = store.getLikelyObjectFormat(name);
        Repository listed = store.open(name, /* listsRefs= */ true);
        AtomicInteger refCount = new AtomicInteger();
        listed.scanRefs("refs/", _ -> refCount.incrementAndGet() < MAX_LISTED_REF_COUNT);
        Optional<Ref> head = listed.findRef(listed.getSettings().getHeadTarget());
        if (head.isEmpty()) {
            return;
        }
        List<ObjectId> wants = List.of(head.get().id());
        List<ObjectId> haves = listed.openHistory(listed)
                .streamCommits(wants.getFirst(), null, "")
                .skip(1 + random.nextInt(1 + random.nextInt(MAX_FETCHED_COMMIT_COUNT)))
                .limit(HAVE_COUNT)
                .toList();
        Repository repository = store.open(name);
        List<ObjectId> common = List.copyOf(repository.findCommon(haves));
        if (repository.hasCommonBase(wants, common)) {
            PackResponse pack = repository.planPack(new FetchRequest(
                    wants,
                    common,
                    List.of(),
                    new Deepen.None(),
                    ObjectFilter.NONE,
                    /* isThin= */ true,
                    /* useOffsetDeltas= */ true,
                    /* includeTags= */ true));
            if (pack.getEstimatedBytes() <= MAX_PACK_BYTES) {
                pack.writeTo(OutputStream.nullOutputStream());
                packCount++;
            }
        }
    }
}
