package dev.packtable.cli.node;

import dev.packtable.frontend.FrontendConfig;
import dev.packtable.frontend.FrontendLimits;
import dev.packtable.frontend.FrontendServer;
import dev.packtable.frontend.FrontendServices;
import dev.packtable.frontend.access.ForgeUrls;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/**
 * Loads and compiles the code of common requests before real ones arrive. It serves them from a private front end on
 * loopback, with tables in memory, so the cluster and the metrics see nothing. See journal/launcher-and-start-up.md.
 */
final class WarmUp {
    /** Bounds the heap that the tables take, at about 20 kB per round. */
    private static final int MAX_ROUND_COUNT = 1_500;

    private static final int ROUNDS_PER_COLD_ROUND = 16;
    private static final int CACHE_BYTES = 4 << 20;

    private WarmUp() {}

    /** Runs rounds of requests until {@code maxTime}, and returns their number. The second round is the first with a thin pack, and always runs. */
    static int runRounds(Path scratchDirectory, Duration maxTime) throws IOException {
        long startNanos = System.nanoTime();
        String secret = UUID.randomUUID().toString();
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        Tables tables = new Tables(new InMemoryContentTable(), new InMemoryContentTable(), new InMemoryMetadataTable())
                .withRoundTripCounting();
        StoreRuntime runtime = new SystemRuntime(registry);
        FrontendConfig config = new FrontendConfig(
                new InetSocketAddress(InetAddress.ofLiteral(WarmUpClient.HOST), 0),
                secret,
                secret,
                null,
                false,
                null,
                new ForgeUrls(null, null, null),
                Duration.ZERO,
                Duration.ZERO,
                /* hasAccessLog= */ false,
                FrontendLimits.createDefault(),
                /* affinity= */ null);
        try (StoreCaches caches = StoreCaches.create(runtime, CACHE_BYTES, CACHE_BYTES);
                var store = new TableRepositoryStore(
                        tables, StoreOptions.createDefault(scratchDirectory), runtime, caches, ObjectHasher.SHA_1);
                var server = FrontendServer.start(
                        config,
                        new FrontendServices(
                                store, caches::clear, tables.metadata(), registry, () -> true, List::of))) {
            WarmUpClient client = new WarmUpClient(server.getHttpPort(), secret);
            client.createRepositories();
            int roundCount = 0;
            do {
                client.runRound();
                if (++roundCount % ROUNDS_PER_COLD_ROUND == 0) {
                    caches.clear();
                }
            } while (roundCount < 2
                    || (roundCount < MAX_ROUND_COUNT && System.nanoTime() - startNanos < maxTime.toNanos()));
            return roundCount;
        }
    }
}
