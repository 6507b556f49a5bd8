package dev.packtable.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.ContentTable;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.StreamSupport;

/** In-memory tables, stores on them, and a client. */
public final class StoreFixture {
    public static final RepositoryName UPSTREAM = new RepositoryName("test/upstream");
    public static final RepositoryName FORK = new RepositoryName("test/fork");
    public static final StoreRuntime RUNTIME = new SystemRuntime(new SimpleMeterRegistry());
    public static final String MAIN = "refs/heads/main";
    public static final RefResult UPDATED = new RefResult.Updated();

    /** A client answers these from its tablet map, without a request. */
    static final Set<String> CACHED_TABLE_METHODS =
            Set.of("getClusterVersion", "isEnabled", "getDeletionFence", "estimateTime");

    public final InMemoryContentTable chunks = new InMemoryContentTable();
    public final InMemoryContentTable objectIndex = new InMemoryContentTable();
    public final Tables tables = new Tables(chunks, objectIndex, new InMemoryMetadataTable());
    public final MeterRegistry metrics = new SimpleMeterRegistry();
    public final TestHistory history;
    public final RepositoryStore store;

    private final Path scratchDirectory;

    /** Starts with the empty repository {@link #UPSTREAM}. */
    public StoreFixture(Path scratchDirectory, TestHistory history) {
        this.scratchDirectory = scratchDirectory;
        this.history = history;
        store = createColdStore();
        store.create(new RepositorySettings(UPSTREAM, "main", false, true, List.of(), List.of()));
    }

    public StoreFixture(Path scratchDirectory) {
        this(scratchDirectory, new TestHistory());
    }

    public static StoreOptions createOptions(Path scratchDirectory, boolean isMaintenanceAutomatic) {
        return new StoreOptions(
                scratchDirectory,
                16 << 20,
                1L << 30,
                isMaintenanceAutomatic,
                Duration.ofHours(1),
                Duration.ofHours(6),
                StoreOptions.DEFAULT_RETENTION_PERIOD);
    }

    public TableRepositoryStore createStore(Tables storeTables, boolean isMaintenanceAutomatic, ObjectHasher hasher) {
        StoreOptions options = createOptions(scratchDirectory, isMaintenanceAutomatic);
        StoreRuntime runtime = new SystemRuntime(metrics);
        return new TableRepositoryStore(
                storeTables, options, runtime, StoreCaches.create(runtime, options.cacheBytes()), hasher);
    }

    /** Returns a store whose compactions reuse no chunk, like those of compressible or changed content. */
    public RepositoryStore createRewritingStore(Tables storeTables) {
        StoreRuntime system = new SystemRuntime(metrics);
        StoreRuntime runtime = (StoreRuntime) Proxy.newProxyInstance(
                StoreRuntime.class.getClassLoader(),
                new Class<?>[] {StoreRuntime.class},
                (_, method, arguments) ->
                        method.getName().equals("exceeds") && arguments[0] == Threshold.REWRITTEN_CHUNK_BYTES
                                ? false
                                : method.invoke(system, arguments));
        return new TableRepositoryStore(storeTables, createOptions(scratchDirectory, false), runtime);
    }

    /** Compacts the pool of {@link #UPSTREAM} into new chunks only. */
    public void rewriteAllChunks() {
        try (RepositoryStore rewriting = createRewritingStore(tables)) {
            rewriting.runMaintenance(UPSTREAM, Set.of(MaintenanceTask.COMPACT), ProgressListener.NONE);
        }
    }

    /** Returns a reader of the pools, with empty caches. */
    public StoreServices createServices() {
        StoreRuntime runtime = new SystemRuntime(metrics);
        return StoreServices.create(
                tables,
                runtime,
                StoreCaches.create(runtime, 16 << 20),
                new ScratchSpace(scratchDirectory, runtime),
                ObjectHasher.DEFAULT);
    }

    public RepositoryStore createColdStore() {
        return createStore(tables, false, ObjectHasher.DEFAULT);
    }

    /** Returns a store that runs {@code hook} before each call to a table. */
    public RepositoryStore createHookedStore(Runnable hook) {
        return createStore(createHookedTables(hook), false, ObjectHasher.DEFAULT);
    }

    Tables createHookedTables(Runnable hook) {
        return new Tables(
                addHook(ContentTable.class, chunks, hook),
                addHook(ContentTable.class, objectIndex, hook),
                addHook(MetadataTable.class, tables.metadata(), hook));
    }

    /** Pushes a thin pack as a client that has all of the repository's refs, and expects success. */
    public void push(RepositoryName name, String ref, ObjectId newId) throws IOException {
        Repository repository = store.open(name);
        byte[] pack =
                newId.equals(ObjectId.zeroId()) ? null : history.createThinPack(List.of(newId), listTips(repository));
        assertThat(pushPack(repository, ref, newId, pack)).isEqualTo(UPDATED);
    }

    public static RefResult pushPack(Repository repository, String ref, ObjectId newId, byte[] pack)
            throws IOException {
        ObjectId oldId = repository.findRef(ref).map(Ref::id).orElse(ObjectId.zeroId());
        return pushCommands(repository, List.of(new RefCommand(ref, oldId, newId)), pack)
                .getFirst();
    }

    public static List<RefResult> pushCommands(Repository repository, List<RefCommand> commands, byte[] pack)
            throws IOException {
        PushRequest request = new PushRequest(commands, false, /* isAdmin= */ true, PushPolicy.ALLOW_ALL, "test");
        return repository.push(request, pack == null ? null : new ByteArrayInputStream(pack), ProgressListener.NONE);
    }

    public static List<ObjectId> listTips(Repository repository) {
        return StreamSupport.stream(repository.listRefs("", "").spliterator(), false)
                .map(Ref::id)
                .toList();
    }

    public static byte[] fetchPack(Repository repository, List<ObjectId> wants, List<ObjectId> haves)
            throws IOException {
        return writePack(
                repository,
                new FetchRequest(wants, haves, List.of(), new Deepen.None(), ObjectFilter.NONE, true, true, false));
    }

    public static byte[] fetchDepthOnePack(Repository repository, ObjectId tip) throws IOException {
        Deepen depthOne = new Deepen.ByDepth(1, false);
        return writePack(
                repository,
                new FetchRequest(List.of(tip), List.of(), List.of(), depthOne, ObjectFilter.NONE, true, true, false));
    }

    public static byte[] writePack(Repository repository, FetchRequest request) throws IOException {
        ByteArrayOutputStream pack = new ByteArrayOutputStream();
        repository.planPack(request).writeTo(pack);
        return pack.toByteArray();
    }

    /** Clones through a store with empty caches, and expects exactly the objects that the refs reach. */
    public void assertCloneIsExact(RepositoryName name) throws IOException {
        try (RepositoryStore cold = createColdStore()) {
            assertCloneIsExact(cold.open(name));
        }
    }

    public void assertCloneIsExact(Repository repository) throws IOException {
        List<ObjectId> tips = listTips(repository);
        assertThat(Set.copyOf(history.indexPack(fetchPack(repository, tips, List.of()), List.of())))
                .isEqualTo(history.listReachable(tips));
    }

    /** Gives a repository {@code retention_seconds: 0}. */
    public void disableRetention(RepositoryName name) {
        store.updateSettings(name, settings -> settings.withLifetime(new Lifetime(Duration.ZERO, null)));
    }

    public MaintenanceReport runMaintenance(RepositoryName name, MaintenanceTask... tasks) {
        return store.runMaintenance(name, Set.of(tasks), ProgressListener.NONE);
    }

    public MemberId getMemberId(RepositoryName name) {
        RepositoryVersion version = store.open(name).getVersion();
        return new MemberId(new PoolId(version.poolId()), version.repositoryId());
    }

    public long getObjectCount(RepositoryName name) {
        return store.open(name).getPoolStatistics().objectCount();
    }

    /** Returns a view of {@code table} that reports {@code clusterVersion}. */
    public static MetadataTable withClusterVersion(MetadataTable table, int clusterVersion) {
        return (MetadataTable) Proxy.newProxyInstance(
                MetadataTable.class.getClassLoader(),
                new Class<?>[] {MetadataTable.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getClusterVersion" -> clusterVersion;
                    case "isEnabled" -> ((ClusterVersion) arguments[0]).isEnabledAt(clusterVersion);
                    default -> method.invoke(table, arguments);
                });
    }

    private static <T> T addHook(Class<T> type, T table, Runnable hook) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    hook.run();
                    try {
                        return method.invoke(table, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }
}
