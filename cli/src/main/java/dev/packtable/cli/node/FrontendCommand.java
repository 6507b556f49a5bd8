package dev.packtable.cli.node;

import dev.packtable.cli.config.CacheSizes;
import dev.packtable.cli.config.ConfigReader;
import dev.packtable.cli.config.FrontendSettings;
import dev.packtable.cli.support.ClusterTables;
import dev.packtable.cluster.TableClient;
import dev.packtable.frontend.FrontendConfig;
import dev.packtable.frontend.FrontendServer;
import dev.packtable.frontend.FrontendServices;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.OffHeapChunkCache;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.pool.CacheRefill;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code packtable frontend}. */
@Command(name = "frontend", description = "Run a front end until SIGTERM, which lets running requests finish.")
public final class FrontendCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(FrontendCommand.class);

    /** After this time, the front end reports ready even if its cache is still being refilled. */
    private static final Duration MAX_REFILL_WAIT = Duration.ofSeconds(30);

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's YAML file.")
    private Path configFile;

    /** For bin/packtable, which sizes the JVM before it starts it. */
    @Option(names = "--print-jvm-options", hidden = true)
    private boolean shouldPrintJvmOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        FrontendSettings settings = ConfigReader.read(configFile, FrontendSettings.class);
        if (shouldPrintJvmOptions) {
            settings.listJvmOptions().forEach(System.out::println);
            return 0;
        }
        FrontendConfig serverConfig = settings.toServerConfig();
        StoreOptions storeOptions = settings.toStoreOptions();
        Files.createDirectories(storeOptions.scratchDirectory());

        PrometheusMeterRegistry registry = NodeProcess.createRegistry();
        TableClient client = TableClient.connect(settings.toClientConfig(), registry);
        Tables tables = ClusterTables.getTables(client).withRoundTripCounting();
        StoreRuntime runtime = new SystemRuntime(registry, settings.computeMemoryLayout());
        CacheSizes cacheSizes = settings.computeCacheSizes();
        StoreCaches caches = StoreCaches.create(runtime, cacheSizes.heapBytes(), cacheSizes.offHeapBytes());
        registry.gauge("packtable.cache.off.heap.used.bytes", caches.offHeap(), OffHeapChunkCache::getUsedBytes);
        registry.gauge("packtable.cache.off.heap.max.bytes", caches, StoreCaches::offHeapBytes);
        TableRepositoryStore store =
                new TableRepositoryStore(tables, storeOptions, runtime, caches, ObjectHasher.DEFAULT);
        CacheRefill cacheRefill = store.createCacheRefill(storeOptions.scratchDirectory());
        Future<?> refill = CompletableFuture.runAsync(cacheRefill::refillCache, runtime::startCpuTask)
                .orTimeout(MAX_REFILL_WAIT.toSeconds(), TimeUnit.SECONDS);
        Future<?> warmUp = CompletableFuture.runAsync(
                () -> runWarmUp(settings, serverConfig, tables, store), runtime::startCpuTask);
        AccessLogWriter accessLog = new AccessLogWriter();
        FrontendServer server = FrontendServer.start(
                serverConfig,
                new FrontendServices(
                        store,
                        caches::clear,
                        tables.metadata(),
                        registry,
                        () -> client.isReady() && refill.isDone() && warmUp.isDone(),
                        () -> StatusTables.describeCluster(client.getStatus())));
        LOG.info("front end listens on {}", settings.listen());
        NodeProcess.serveUntilTerminated(server, accessLog, cacheRefill, store, caches, client);
        return 0;
    }

    private static void runWarmUp(
            FrontendSettings settings, FrontendConfig config, Tables tables, RepositoryStore store) {
        if (settings.getWarmUpTime().isZero()) {
            return;
        }
        long deadlineNanos = System.nanoTime() + settings.getWarmUpTime().toNanos();
        AtomicBoolean isDone = new AtomicBoolean();
        Thread.startVirtualThread(() -> new WarmUpReads(tables, store, new SplittableRandom()).runSteps(isDone::get));
        try {
            int roundCount =
                    WarmUp.runRounds(settings.scratchDir(), config.tls(), _ -> System.nanoTime() - deadlineNanos < 0);
            LOG.info("warmed up by {} rounds of requests", roundCount);
        } catch (IOException | RuntimeException e) {
            LOG.warn("the warm-up failed, so the first requests will be slow", e);
        } finally {
            isDone.set(true);
        }
    }
}
