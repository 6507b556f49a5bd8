package dev.packtable.store.maintenance;

import static dev.packtable.store.MaintenanceTask.DETACH;
import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static dev.packtable.table.KnownIssue.assertFixed;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.store.Event;
import dev.packtable.store.MaintenanceReport;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.MemoryLayout;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.SalvageListener;
import dev.packtable.store.SalvagedRepository;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.table.KeyRange;
import dev.packtable.table.KnownIssue;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of GC, the sweep, detach, verify and salvage. */
class KnownMaintenanceIssuesTest {
    @TempDir
    Path directory;

    private StoreFixture fixture;
    private TestHistory history;
    private ObjectId base;

    @BeforeEach
    void pushBase() throws IOException {
        fixture = new StoreFixture(directory);
        history = fixture.history;
        base = history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, base);
    }

    @AfterEach
    void closeStore() {
        fixture.store.close();
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void frontendWithAnOldTabletMapDoesNotUseALostName() {
        fixture.store.create(RepositorySettings.createDefault(FORK));
        fixture.store.open(FORK);
        for (int index = 0; index < 16; index++) {
            fixture.tables
                    .metadata()
                    .write(
                            ByteString.copyFromUtf8("repository_name/" + index),
                            List.of(),
                            List.of(Mutation.deleteKey(ByteString.copyFromUtf8(FORK.value()))));
        }
        try (RepositoryStore store = fixture.createColdStore()) {
            String newId = store.create(RepositorySettings.createDefault(FORK)).getId();

            String openedId = fixture.store.open(FORK).getId();

            assertFixed(
                    "[opened ID]", () -> assertThat(openedId).as("opened ID").isEqualTo(newId));
        }
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void salvageKeepsRefsThatAreInNoLog() throws IOException {
        // As in an import, whose ref updates have no events.
        RepositoryName stagingName = new RepositoryName("_import/" + UUID.randomUUID() + "." + UUID.randomUUID());
        fixture.store.fork(UPSTREAM, stagingName);
        pushTags(stagingName, 70);
        fixture.store.open(stagingName).clearRefLog();
        fixture.store.updateSettings(stagingName, _ -> RepositorySettings.createDefault(FORK));
        TestMaintenance.sweepTwice(fixture);
        assertThat(countChunksWithTagNames()).isOne();
        RepositoryState fork = RepositoryState.read(fixture.createServices(), fixture.getMemberId(FORK))
                .orElseThrow();
        ChunkAddress.listKeys(
                        ChunkAddress.listParts(fork.getRecord().getSharedRefs().getLayers(0)))
                .forEach(fixture.chunks.getValues()::remove);
        assertThat(countChunksWithTagNames()).isZero();
        assertThat(fixture.createServices()
                        .metadata()
                        .read(fork.getId().pool(), RangeQuery.ofRange(KeyRange.ALL))
                        .listAll())
                .noneMatch(
                        cell -> cell.key().concat(cell.value()).toStringUtf8().contains("refs/tags/"));
        assertThat(fixture.store.readEvents("", 100).events())
                .flatMap(Event::commands)
                .extracting(RefCommand::name)
                .containsExactly(MAIN);

        salvagePool();

        try (RepositoryStore store = fixture.createColdStore()) {
            assertFixed(
                    "[imported tags]",
                    () -> assertThat(store.open(FORK).listRefs("refs/tags/", ""))
                            .as("imported tags")
                            .hasSize(70));
        }
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void detachAcceptsCommitOfLargerFrontend() throws IOException {
        ObjectId tip = history.createCommit(
                IntStream.range(0, 6_000).boxed().collect(Collectors.toMap("file%d"::formatted, Object::toString)),
                base);
        fixture.push(UPSTREAM, MAIN, tip);

        assertFixed("use a front end with a larger memory_limit", () -> runWithSmallHeap(DETACH));
    }

    private void runWithSmallHeap(MaintenanceTask task) {
        var memory =
                new MemoryPool(MemoryLayout.forHeap(2L << 20), duration -> Tasks.sleep(StoreFixture.RUNTIME, duration));
        runWithRuntime(task, createRuntime("getMemory", _ -> memory));
    }

    private MaintenanceReport runWithRuntime(MaintenanceTask task, StoreRuntime runtime) {
        try (var store =
                new TableRepositoryStore(fixture.tables, StoreFixture.createOptions(directory, false), runtime)) {
            return store.runMaintenance(UPSTREAM, Set.of(task), ProgressListener.NONE);
        }
    }

    private long countChunksWithTagNames() {
        return fixture.chunks.getValues().values().stream()
                .filter(value -> new String(value, ISO_8859_1).contains("refs/tags/"))
                .count();
    }

    private void pushTags(RepositoryName name, int count) throws IOException {
        List<RefCommand> commands = IntStream.range(0, count)
                .mapToObj(index -> new RefCommand("refs/tags/" + index, ObjectId.zeroId(), base))
                .toList();
        assertThat(StoreFixture.pushCommands(fixture.store.open(name), commands, null))
                .allMatch(UPDATED::equals);
    }

    private void salvagePool() {
        var listener = new SalvageListener() {
            @Override
            public void onChange(SalvagedRepository repository) {}

            @Override
            public Path createPackFile(int objectCount) throws IOException {
                return Files.createTempFile(directory, "salvaged", ".pack");
            }
        };
        try (var store = (TableRepositoryStore) fixture.createColdStore()) {
            store.createSalvager().salvagePool(fixture.getMemberId(UPSTREAM).pool(), ProgressListener.NONE, listener);
        }
    }

    /** Returns a {@link SystemRuntime} in which {@code replacement} implements the method {@code methodName}. */
    private StoreRuntime createRuntime(String methodName, Function<Object[], Object> replacement) {
        StoreRuntime runtime = new SystemRuntime(fixture.metrics);
        return (StoreRuntime) Proxy.newProxyInstance(
                StoreRuntime.class.getClassLoader(), new Class<?>[] {StoreRuntime.class}, (_, method, arguments) -> {
                    try {
                        return method.getName().equals(methodName)
                                ? replacement.apply(arguments)
                                : method.invoke(runtime, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
