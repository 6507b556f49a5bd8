package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.RequestContext;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.OffHeapChunkCache;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.VersionRange;
import dev.packtable.table.memory.InMemoryContentTable;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run: a few front ends and clients on shared tables. All that it does is a function of its seed. */
final class Simulation {
    /** Usually enough for the objects that one repository of {@link Focus#GC} reaches. */
    private static final int MIN_POOL_NUMBER_COUNT = 120;

    private static final long OFF_HEAP_CACHE_BYTES = 1 << 30;
    private static final long CACHE_BYTES = 256 << 20;
    private static final int MAX_ATTEMPT_COUNT = 30;

    /** A sweep interval after which this many fewer chunks are stored than after any earlier one is no failed attempt. */
    private static final int MIN_BACKLOG_DELETION_COUNT = 32;

    static final int MAX_RETENTION_SECONDS = 90;

    private record Frontend(SimulatedProcess process, RepositoryStore store, StoreCaches caches) {}

    private final SeededRandom random;

    /** Is separate, so that a seed draws the same operations and faults up to its first split. */
    private final SeededRandom splitRandom;

    private final Focus focus;
    private final Scheduler scheduler;
    private final Coverage coverage;
    private final FaultInjector faults;
    private final StoreOptions options;
    private final Map<Threshold, Integer> thresholds;
    private final ShardedMetadataTable metadata;
    private final Tables tables;
    private final Model model;
    private final StepChecker checker;
    private final ClientContext context;
    private final Workload workload;
    private final List<Frontend> frontends = new ArrayList<>();
    private final List<StoreCaches> createdCaches = new ArrayList<>();

    private final List<Operation> operations = new ArrayList<>();

    private int processCount;

    Simulation(long seed, Path scratchDirectory, @Nullable Consumer<String> trace, Coverage coverage) {
        this.coverage = coverage;
        random = new SeededRandom(seed);
        splitRandom = new SeededRandom(~seed);
        focus = random.nextBoolean(0.15) ? Focus.GC : random.selectOne(List.of(Focus.values()));
        scheduler = new Scheduler(trace);
        faults = new FaultInjector(scheduler, random, coverage, this::evictCache);
        options = new StoreOptions(
                scratchDirectory,
                CACHE_BYTES,
                1L << 30,
                true,
                random.nextDuration(200, focus == Focus.GC || focus == Focus.UNDO ? 2000 : 20_000),
                random.nextDuration(4000, focus == Focus.DETACH ? 20_000 : 300_000),
                focus == Focus.UNDO || random.nextBoolean(0.4)
                        ? Duration.ofSeconds(random.nextLogUniform(2, MAX_RETENTION_SECONDS))
                        : Duration.ZERO);
        thresholds = SimulatedRuntime.createThresholds(random);
        if (focus == Focus.BUSY) {
            thresholds.put(Threshold.OVERLAY_REF_COUNT, random.nextInt(1, 4));
            thresholds.put(Threshold.UNCOUNTED_REF_COUNT, 1);
        }
        thresholds.put(
                Threshold.POOL_NUMBER_COUNT,
                focus == Focus.GC && random.nextBoolean(0.3)
                        ? random.nextInt(MIN_POOL_NUMBER_COUNT, 2 * MIN_POOL_NUMBER_COUNT)
                        : Threshold.POOL_NUMBER_COUNT.getDefaultValue());
        if (hasFewNumbers()) {
            thresholds.merge(Threshold.FIRST_NUMBER_BLOCK_SIZE, MIN_POOL_NUMBER_COUNT / 8, Math::min);
        }
        metadata = new ShardedMetadataTable(
                random.nextLogUniform(1, 8),
                focus == Focus.BATCHES || focus == Focus.BUSY || focus == Focus.UNDO
                        ? VersionRange.SUPPORTED.max()
                        : random.nextInt(VersionRange.SUPPORTED.min(), VersionRange.SUPPORTED.max() + 1));
        Tables storage = new Tables(new InMemoryContentTable(), new InMemoryContentTable(), metadata);
        ObjectGraph graph = new ObjectGraph(random, selectFormat(seed));
        List<RepositoryName> names = IntStream.range(0, random.nextInt(focus == Focus.ISOLATION ? 3 : 2, 6))
                .mapToObj(i -> new RepositoryName("test/r" + i))
                .toList();
        model = new Model(scheduler, names, graph, storage, scratchDirectory);
        EventConsumer events = new EventConsumer();
        RetentionModel retention = new RetentionModel(
                scheduler,
                graph,
                options.retentionPeriod(),
                hasFewNumbers(),
                () -> metadata.isEnabled(ClusterVersion.V4));
        checker = new StepChecker(scheduler, model, retention, events, graph, storage, options, hasFewNumbers());
        tables = new Tables(
                new SimulatedContentTable(
                        "chunks", storage.chunks(), scheduler, random, faults, checker::onChunkDelete),
                new SimulatedContentTable(
                        "index", storage.objectIndex(), scheduler, random, faults, checker::onIndexDelete),
                new SimulatedMetadataTable(
                        metadata,
                        scheduler,
                        faults,
                        new HeldWrites(scheduler),
                        checker::onMetadataWrite,
                        this::getOperation,
                        checker::readValue));
        context = new ClientContext(
                scheduler,
                random,
                faults,
                coverage,
                graph,
                new PackCodec(graph, random),
                model,
                retention,
                events,
                new RefusalChecker(scheduler, faults, options.gracePeriod(), checker),
                new TreeMap<>(),
                thresholds.get(Threshold.CLOCK_MARGIN_SECONDS),
                thresholds.get(Threshold.NAME_HISTORY_SECONDS),
                thresholds.get(Threshold.POOL_NUMBER_COUNT));
        workload = new Workload(context, focus);
    }

    /** Returns the first violation or internal error. */
    Optional<Throwable> findFailure() throws InterruptedException {
        try (var _ = context.packs()) {
            return scheduler.runToCompletion(() -> {
                scheduler.recordEvent(() -> "focus %s, grace period %s, sweep interval %s, %s"
                        .formatted(focus, options.gracePeriod(), options.sweepInterval(), thresholds));
                createInitialPool();
                faults.setEnabled(true);
                runClients();
                faults.setEnabled(false);
                faults.awaitRecovery();
                checkExpiries();
                if (random.nextBoolean(0.3)) {
                    checkAutomaticMaintenance();
                }
                // The pushes of checkRecovery would replace a lost mark or claim.
                checkEvents();
                checkRecovery();
                model.listRepositories()
                        .forEach(repository ->
                                runUntilSuccess(() -> new NameGrantOperation(context, repository.getName())));
                checkEvents();
                checkOldStaticPacks();
            });
        } finally {
            createdCaches.forEach(StoreCaches::close);
        }
    }

    private void createInitialPool() {
        Stream.generate(this::startFrontend).limit(random.nextInt(1, 4)).forEach(frontends::add);
        context.graph().createCommit(List.of());
        List<RepositoryName> names = model.listNames();
        runUntilSuccess(() -> new CreateOperation(context, names.getFirst()));
        runUntilSuccess(() -> workload.createValidPush(names.getFirst()));
        for (RepositoryName name :
                random.selectSubset(names.subList(1, names.size()), focus == Focus.ISOLATION ? 0.9 : 0.4)) {
            runUntilSuccess(() -> new ForkOperation(context, names.getFirst(), name));
            if (focus == Focus.ISOLATION || focus == Focus.REFS) {
                runUntilSuccess(() -> workload.createValidPush(name));
            }
        }
    }

    private ObjectFormat selectFormat(long seed) {
        return seed % 3 == 0 && metadata.isEnabled(ClusterVersion.V4) ? ObjectFormat.SHA_256 : ObjectFormat.SHA_1;
    }

    private boolean hasFewNumbers() {
        return thresholds.get(Threshold.POOL_NUMBER_COUNT) < Threshold.POOL_NUMBER_COUNT.getDefaultValue();
    }

    /** A client waits for its operations, but not for long, so that others go on while one is paused. */
    private void runClients() {
        int clientCount = random.nextInt(1, 5);
        int roundCount = random.nextInt(30, 70) / clientCount / (focus == Focus.BATCHES ? 2 : 1);
        int maxIdleMillis = random.nextLogUniform(10, 2000);
        Duration timeout = random.nextDuration(300, 5000);
        List<SimulatedThread> requests = new ArrayList<>();
        Runnable client = () -> {
            for (int round = 0; round < roundCount; round++) {
                scheduler.sleep(Duration.ofMillis(random.nextInt(maxIdleMillis)));
                workload.createOperations().forEach(operation -> requests.add(startOperation(operation)));
                scheduler.await(requests.getLast().termination, timeout);
                if (random.nextBoolean(0.05)) {
                    metadata.finalizeUpgrade();
                }
                if (splitRandom.nextBoolean(0.1)) {
                    metadata.splitTablet();
                }
            }
        };
        joinThreads(Stream.generate(() -> scheduler.startChildThread(Duration.ZERO, client))
                .limit(clientCount)
                .toList());
        joinThreads(requests);
    }

    /** Without faults, a repository is deleted within a minute after its expiry time. */
    private void checkExpiries() {
        restartCrashedFrontends();
        listExpiries().max(Instant::compareTo).ifPresent(latest -> {
            Duration remaining = Duration.between(context.retention().getStorageTime(), latest);
            scheduler.sleep(Duration.ofMinutes(1).plus(remaining.isNegative() ? Duration.ZERO : remaining));
            checkInvariant(listExpiries().findAny().isEmpty(), "one of %s has not expired", model.listRepositories());
        });
    }

    private Stream<Instant> listExpiries() {
        return model.listRepositories().stream()
                .flatMap(repository ->
                        Stream.ofNullable(repository.settings().lifetime().expiresAt()));
    }

    /** Without any request, the front ends must remove all that crashes and deletions have left. */
    private void checkAutomaticMaintenance() {
        restartCrashedFrontends();
        scheduler.sleep(focus == Focus.UNDO ? Duration.ofSeconds(MAX_RETENTION_SECONDS) : options.retentionPeriod());
        Optional<String> garbage = checker.findGarbage();
        int minChunkCount = checker.countChunks();
        for (int attemptCount = 1; garbage.isPresent(); ) {
            checkInvariant(attemptCount < MAX_ATTEMPT_COUNT, "automatic maintenance never removes %s", garbage.get());
            scheduler.sleep(options.sweepInterval().plus(options.gracePeriod()));
            garbage = checker.findGarbage();
            // With batches of a few keys, one pass over a backlog can take many sweep intervals.
            int chunkCount = checker.countChunks();
            if (chunkCount > minChunkCount - MIN_BACKLOG_DELETION_COUNT) {
                attemptCount++;
            }
            minChunkCount = Math.min(minChunkCount, chunkCount);
        }
    }

    /** Once the faults have ended, every repository must accept a push, pass verify and serve an exact clone. */
    private void checkRecovery() {
        Set<PoolId> checkedPools = new HashSet<>();
        for (ModelRepository repository : model.listRepositories()) {
            RepositoryName name = repository.getName();
            runUntilSuccess(() -> workload.createValidPush(name));
            if (hasFewNumbers()) {
                // That push may start a detach.
                scheduler.sleep(Duration.ofMinutes(1));
            }
            PoolId pool = model.listRepositories().stream()
                    .filter(current -> current.getName().equals(name))
                    .findFirst()
                    .orElseThrow()
                    .pool();
            if (checkedPools.add(pool)) {
                runUntilSuccess(() -> new MaintenanceOperation(
                        context, name, EnumSet.of(MaintenanceTask.GC, MaintenanceTask.VERIFY)));
                ObjectSet unreachable = checker.getPoolChecker(pool).findUnreachableObjects();
                checkInvariant(unreachable.isEmpty(), "GC of %s left the unreachable objects %s", name, unreachable);
            }
            runUntilSuccess(() -> new FetchOperation(context, name, true));
            runUntilSuccess(() -> new BackupOperation(context, name));
        }
    }

    /** Only a front end with empty caches notices that the chunks of a replaced static pack are deleted. */
    private void checkOldStaticPacks() {
        if (!context.staticPacksByName().isEmpty()) {
            scheduler.sleep(options.gracePeriod().multipliedBy(2));
            frontends.clear();
            frontends.add(startFrontend());
            model.listRepositories()
                    .forEach(repository ->
                            runUntilSuccess(() -> new OldStaticPackOperation(context, repository.getName())));
        }
    }

    private void checkEvents() {
        runUntilSuccess(() -> new ReadEventsOperation(context, true));
        context.events().checkEvents();
    }

    /** Without faults, only a conflict with background maintenance can make an attempt fail. */
    private void runUntilSuccess(Supplier<Operation> operationFactory) {
        for (int attemptCount = 1; ; attemptCount++) {
            Operation operation = operationFactory.get();
            joinThreads(List.of(startOperation(operation)));
            if (operation.getStatus() == Operation.Status.SUCCEEDED) {
                return;
            }
            checkInvariant(
                    attemptCount < MAX_ATTEMPT_COUNT,
                    "%s failed %d times without a fault",
                    operation.getLabel(),
                    attemptCount);
            if (operation.wasRefusedWith(RefusalChecker.EXHAUSTION_MESSAGE)) {
                // The renewal of an exhausted pool waits for the lease of a crashed process to expire.
                scheduler.sleep(Duration.ofSeconds(1));
            }
        }
    }

    private Operation getOperation(String label) {
        return operations.reversed().stream()
                .filter(operation -> operation.getLabel().equals(label))
                .findFirst()
                .orElseThrow();
    }

    private SimulatedThread startOperation(Operation operation) {
        operations.add(operation);
        restartCrashedFrontends();
        Frontend frontend = random.selectOne(frontends);
        return scheduler.startThread(
                frontend.process(),
                operation,
                Duration.ZERO,
                () -> new RequestContext(
                                frontend.store().getMemory(), Long.MAX_VALUE, Runnable::run, operation::isCancelled)
                        .runRequest(() -> operation.run(frontend.store())));
    }

    private void restartCrashedFrontends() {
        frontends.replaceAll(frontend -> frontend.process().isKilled ? startFrontend() : frontend);
    }

    private void joinThreads(List<SimulatedThread> threads) {
        threads.forEach(thread -> scheduler.await(thread.termination, null));
    }

    private Frontend startFrontend() {
        SimulatedProcess process = new SimulatedProcess("frontend" + processCount++);
        StoreRuntime runtime = new SimulatedRuntime(
                process,
                scheduler,
                random,
                random.nextBoolean() ? 0 : 0.5,
                thresholds,
                coverage,
                new SimpleMeterRegistry());
        // Caffeine evicts at random, so no cache may fill up. The store still plans for the size that it is told.
        long heapBytes = random.nextBoolean() ? CACHE_BYTES : random.nextLogUniform(1 << 10, 1 << 20);
        boolean hasOffHeapCache = processCount % 2 == 0;
        StoreCaches caches = new StoreCaches(
                new SharedCache(runtime, CACHE_BYTES),
                new SharedCache(runtime, CACHE_BYTES),
                new SharedCache(runtime, CACHE_BYTES),
                new SharedCache(runtime, CACHE_BYTES),
                new OffHeapChunkCache(hasOffHeapCache ? OFF_HEAP_CACHE_BYTES : 0, runtime::getMonotonicNanos),
                heapBytes,
                hasOffHeapCache ? heapBytes : 0);
        createdCaches.add(caches);
        return new Frontend(
                process, new TableRepositoryStore(tables, options, runtime, caches, ObjectHasher.DEFAULT), caches);
    }

    private void evictCache() {
        StoreCaches caches = random.selectOne(frontends).caches();
        SharedCache cache =
                random.selectOne(List.of(caches.bulk(), caches.encoded(), caches.derived(), caches.content()));
        cache.clear();
        if (cache == caches.content()) {
            caches.offHeap().removeIf(_ -> true);
        }
    }
}
