package dev.packtable.cli.node;

import com.google.protobuf.ByteString;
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
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import dev.packtable.table.UnavailableException;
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
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads and compiles the code of common requests before real ones arrive. It serves them from a private front end on
 * loopback, with tables in memory, so the cluster sees only the reads of {@link #readAbsentRows}. See journal/launcher-and-start-up.md.
 */
final class WarmUp {
    /** Bounds the heap that the tables take, at about 20 kB per round. */
    private static final int MAX_ROUND_COUNT = 1_500;

    private static final int ROUNDS_PER_COLD_ROUND = 16;
    private static final int MAX_READ_ROUND_COUNT = 2_000;
    private static final Duration READ_INTERVAL = Duration.ofMillis(5);
    private static final int CACHE_BYTES = 4 << 20;

    private WarmUp() {}

    /**
     * Connects to the storage nodes and runs the table client, by reading rows that do not exist until {@code isDone}. It
     * is paced, since a whole fleet may start at once.
     */
    static void readAbsentRows(Tables tables, BooleanSupplier isDone) {
        Random random = new Random();
        byte[] key = new byte[32];
        for (int i = 0; i < MAX_READ_ROUND_COUNT && !isDone.getAsBoolean(); i++) {
            random.nextBytes(key);
            ByteString row = ByteString.copyFrom(key);
            try {
                tables.metadata().readCell(row, row);
                tables.objectIndex().readRows(List.of(row));
                tables.chunks().readRowsFromAny(List.of(row));
            } catch (UnavailableException _) {
                // The readiness check reports this.
                return;
            }
            LockSupport.parkNanos(READ_INTERVAL.toNanos());
        }
    }

    /** Runs rounds of requests until {@code maxTime}, and returns their number. The second round is the first with a thin pack, and always runs. */
    static int runRounds(Path scratchDirectory, FrontendConfig.@Nullable Tls tls, Duration maxTime) throws IOException {
        long startNanos = System.nanoTime();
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
                Duration.ZERO,
                Duration.ZERO,
                /* hasAccessLog= */ false,
                FrontendLimits.createDefault());
        try (StoreCaches caches = StoreCaches.create(runtime, CACHE_BYTES, CACHE_BYTES);
                var store = new TableRepositoryStore(
                        tables, StoreOptions.createDefault(scratchDirectory), runtime, caches, ObjectHasher.SHA_1);
                var server = FrontendServer.start(
                        config,
                        new FrontendServices(store, caches::clear, tables.metadata(), registry, () -> true, List::of));
                var connection = new WarmUpConnection(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getHttpPort()), tls != null)) {
            Grant grant = new Grant("warm-up", Permission.ADMIN, List.of("*"));
            WarmUpClient client =
                    new WarmUpClient(connection, new TokenSigner(secret).createToken(grant, maxTime.plusHours(1)));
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
