package dev.packtable.cli.node;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.frontend.FrontendConfig;
import dev.packtable.frontend.FrontendLimits;
import dev.packtable.frontend.FrontendServer;
import dev.packtable.frontend.FrontendServices;
import dev.packtable.frontend.access.ForgeUrls;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.TokenSigner;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.CollisionDetector;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Loads and compiles the code of common requests before real ones arrive. It serves them from a private front end on
 * loopback, with tables in memory, so the cluster sees only the {@link WarmUpReads}. See journal/compilation.md.
 */
final class WarmUp {
    /** More than a pool takes before its first compaction and its first merge of refs. */
    static final int ROUNDS_PER_POOL = 48;

    private static final int ROUNDS_PER_FORK = 24;
    private static final int ROUNDS_PER_SHALLOW_CLONE = 8;
    private static final int ROUNDS_PER_CLONE = 16;
    private static final int ROUNDS_PER_COLD_START = 3;
    private static final int MAX_POOLS_PER_CLIENT = 24;

    /** One client would leave a core idle while it waits for threads to wake, and would never contend for a lock. */
    static final List<String> CLIENT_NAMES = List.of("first", "second");

    /** The tables take about 1 MiB per pool. */
    private static final long HEAP_BYTES_PER_POOL = 8 << 20;

    private static final int CACHE_BYTES = 4 << 20;

    /** The collision detector's largest method has branches that only one block in thousands takes. */
    private static final int HASHED_BYTES_PER_POOL = 512 << 10;

    private final WarmUpClient client;
    private final String owner;
    private final StoreCaches caches;
    private final List<WarmUpHistory.Commit> commits;
    private String repository = "";

    private WarmUp(WarmUpClient client, String owner, StoreCaches caches, List<WarmUpHistory.Commit> commits) {
        this.client = client;
        this.owner = owner;
        this.caches = caches;
        this.commits = commits;
    }

    /** Runs rounds of requests on each client while {@code shouldContinue} holds for its count, and returns their total. */
    static int runRounds(Path scratchDirectory, FrontendConfig.@Nullable Tls tls, IntPredicate shouldContinue)
            throws IOException {
        String secret = UUID.randomUUID().toString();
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        Tables tables = new Tables(new InMemoryContentTable(), new InMemoryContentTable(), new InMemoryMetadataTable())
                .withRoundTripCounting();
        StoreRuntime runtime = new SystemRuntime(registry);
        FrontendConfig config = new FrontendConfig(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                secret,
                secret,
                tls,
                false,
                null,
                new ForgeUrls(null, null, null),
                /* packBaseUrl= */ null,
                Duration.ZERO,
                Duration.ZERO,
                /* hasAccessLog= */ false,
                FrontendLimits.createDefault(),
                /* affinity= */ null);
        try (StoreCaches caches = StoreCaches.create(runtime, CACHE_BYTES, CACHE_BYTES);
                var store = new TableRepositoryStore(
                        tables, StoreOptions.createDefault(scratchDirectory), runtime, caches, ObjectHasher.DEFAULT);
                var server = FrontendServer.start(
                        config,
                        new FrontendServices(
                                store, caches::clear, tables.metadata(), registry, () -> true, List::of))) {
            var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getHttpPort());
            String token = new TokenSigner(secret)
                    .createToken(new Grant("warm-up", Permission.ADMIN, List.of("*")), Duration.ofDays(1));
            List<WarmUpHistory.Commit> commits;
            try (var connection = new WarmUpConnection(address, tls != null)) {
                commits = WarmUpHistory.createCommits(new WarmUpClient(connection, token), ROUNDS_PER_POOL);
            }
            int maxRoundCount = ROUNDS_PER_POOL
                    * Math.clamp(
                            runtime.getHeapBytes() / HEAP_BYTES_PER_POOL / CLIENT_NAMES.size(),
                            2,
                            MAX_POOLS_PER_CLIENT);
            List<Integer> roundCounts = Parallel.map(runtime, CLIENT_NAMES, name -> {
                try (var connection = new WarmUpConnection(address, tls != null)) {
                    WarmUp warmUp = new WarmUp(new WarmUpClient(connection, token), name, caches, commits);
                    int roundCount = 0;
                    while (roundCount < maxRoundCount && shouldContinue.test(roundCount)) {
                        warmUp.runRound(roundCount++);
                    }
                    return roundCount;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            return roundCounts.stream().reduce(0, Integer::sum);
        }
    }

    /** Sends a push, two polls and two fetches, and in some rounds creates a repository or clones one. */
    private void runRound(int round) throws IOException {
        String root = owner + "/pool" + round / ROUNDS_PER_POOL;
        int index = round % ROUNDS_PER_POOL + 1;
        if (index == 1) {
            repository = root;
            client.callApi("", Map.of("name", root));
            pushCommit(commits.getFirst());
            byte[] content = new byte[HASHED_BYTES_PER_POOL];
            ThreadLocalRandom.current().nextBytes(content);
            CollisionDetector.checkObject(OBJ_BLOB, ByteBuffer.wrap(content));
        }
        if (round % ROUNDS_PER_FORK == 0) {
            client.callApi("", Map.of("name", owner + "/fork" + round, "fork_of", repository));
            repository = owner + "/fork" + round;
        }
        WarmUpHistory.Commit commit = commits.get(index);
        clearCachesIf(round % ROUNDS_PER_COLD_START == 0);
        pushCommit(commit);
        clearCachesIf(round % ROUNDS_PER_COLD_START == 1);
        client.listRefs(repository);
        client.listRefs(root);
        client.fetchPack(repository, commit.id(), "have " + commit.parentId());
        String olderId = commits.get(Math.max(0, index - 2 - round % 4)).id();
        client.fetchPack(repository, commit.id(), "have " + olderId, "done");
        if (round % ROUNDS_PER_SHALLOW_CLONE == 0) {
            client.fetchPack(repository, commit.id(), "deepen 1", "done");
        }
        if (round % ROUNDS_PER_CLONE == 0) {
            client.fetchPack(repository, commit.id(), "done");
        }
    }

    private void pushCommit(WarmUpHistory.Commit commit) throws IOException {
        client.pushPack(repository, commit.parentId(), commit.id(), commit.pack());
    }

    private void clearCachesIf(boolean isDue) {
        if (isDue) {
            caches.clear();
        }
    }
}
