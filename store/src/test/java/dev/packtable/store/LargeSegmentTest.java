package dev.packtable.store;

import static dev.packtable.store.MaintenanceTask.COMPACT;
import static dev.packtable.store.MaintenanceTask.DETACH;
import static dev.packtable.store.MaintenanceTask.GC;
import static dev.packtable.store.MaintenanceTask.VERIFY;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Segments whose arrays and graph nodes are in scratch files, and segments that exceed the memory budget. */
class LargeSegmentTest {
    private static final int COMMIT_COUNT = 200;
    private static final int OBJECT_COUNT = 3 * COMMIT_COUNT;
    private static final String SECRET = "refs/heads/secret";

    @TempDir
    private Path directory;

    private StoreFixture fixture;
    private final List<ObjectId> commits = new ArrayList<>();
    private byte[] pack;

    @BeforeEach
    void createHistory() throws IOException {
        fixture = new StoreFixture(directory);
        for (int i = 0; i < COMMIT_COUNT; i++) {
            ObjectId[] parents =
                    commits.reversed().stream().limit(i % 5 == 0 ? 2 : 1).toArray(ObjectId[]::new);
            commits.add(fixture.history.createCommit(Map.of("file" + i % 7, TestHistory.createText(0) + i), parents));
        }
        pack = fixture.history.createThinPack(List.of(commits.getLast()), List.of());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2000, Integer.MAX_VALUE})
    void pushAndMaintenanceGiveExactClones(int thresholdBytes) throws IOException {
        RepositoryStore store = createStore(createRuntime(1 << 30, thresholdBytes));
        assertThat(pushHistory(store)).isEqualTo(UPDATED);
        fixture.assertCloneIsExact(UPSTREAM);

        fixture.push(UPSTREAM, MAIN, commits.get(COMMIT_COUNT / 2 - 1));
        fixture.push(UPSTREAM, SECRET, ObjectId.zeroId());
        for (MaintenanceTask task : List.of(GC, COMPACT, DETACH, VERIFY)) {
            store.runMaintenance(UPSTREAM, Set.of(task), ProgressListener.NONE);
            assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(OBJECT_COUNT / 2);
            fixture.assertCloneIsExact(UPSTREAM);
        }
    }

    @Test
    void pushWhoseCommitsExceedTheBudgetIsRefused() {
        StoreRuntime runtime = createRuntime(400_000, Integer.MAX_VALUE);

        assertThatThrownBy(() -> pushHistory(createStore(runtime)))
                .isInstanceOf(PushTooLargeException.class)
                .hasMessageContainingAll(OBJECT_COUNT + " objects, with their commits", "200000 bytes");
        assertThat(runtime.getMemory().getReservedBytes(MemoryUse.INGEST)).isZero();
    }

    /** With these heaps, a compaction takes 89, 178 and all objects at once. */
    @ParameterizedTest
    @ValueSource(ints = {100_000, 200_000, 300_000})
    void gcAcceptsSegmentOfLargerFrontend(int heapBytes) throws IOException {
        pushHistory(fixture.store);
        fixture.push(UPSTREAM, SECRET, commits.get(COMMIT_COUNT - 11));
        long formerBytes = fixture.store.open(UPSTREAM).getPoolStatistics().storedBytes();

        collectGarbage(heapBytes);

        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(OBJECT_COUNT - 30);
        assertThat(fixture.store.open(UPSTREAM).getPoolStatistics().storedBytes())
                .isLessThan(2 * formerBytes);
        fixture.assertCloneIsExact(UPSTREAM);
        assertThat(fixture.runMaintenance(UPSTREAM, VERIFY).affectedRepositories())
                .isEmpty();
    }

    /** With this heap, the second segment's objects fit at once, but not together with their bases in the first. */
    @Test
    void gcAcceptsSegmentWithManyExternalBases() throws IOException {
        int fileCount = 300;
        Map<String, String> files = createFiles(fileCount);
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(files));
        files.replaceAll((_, text) -> text + "edit");
        pushWithGarbage(files);

        collectGarbage(160_000);

        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(2L * (fileCount + 2));
        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void gcReservesMemoryForEachObject() throws IOException {
        int fileCount = 2_000;
        pushWithGarbage(createFiles(fileCount));
        StoreRuntime runtime = createRuntime(1 << 30, Integer.MAX_VALUE);
        RepositoryStore store = createStore(runtime);

        try (var otherPushes = runtime.getMemory().createReservation(MemoryUse.INGEST)) {
            otherPushes.growTo(otherPushes.getLimitBytes() - 200L * fileCount);
            assertThatThrownBy(() -> store.runMaintenance(UPSTREAM, Set.of(GC), ProgressListener.NONE))
                    .isInstanceOf(UnavailableException.class);
            assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(fileCount + 5);
        }
        store.runMaintenance(UPSTREAM, Set.of(GC), ProgressListener.NONE);

        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(fileCount + 2);
        assertThat(runtime.getMemory().getReservedBytes(MemoryUse.INGEST)).isZero();
    }

    /** The history does not fit one push with this heap, and one push has at most 125 refs. */
    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void detachCopiesInPartsThatFitTheBudget(int tagCount) throws IOException {
        pushHistory(fixture.store);
        List<RefCommand> commands = IntStream.range(0, tagCount)
                .mapToObj(index ->
                        new RefCommand("refs/tags/" + index, ObjectId.zeroId(), commits.get(index % COMMIT_COUNT)))
                .toList();
        assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, null))
                .allMatch(UPDATED::equals);
        Repository source = fixture.store.open(UPSTREAM);

        createStore(createRuntime(400_000, Integer.MAX_VALUE))
                .runMaintenance(UPSTREAM, Set.of(DETACH), ProgressListener.NONE);

        Repository copy = fixture.store.open(UPSTREAM);
        assertThat(copy.getVersion().poolId()).isNotEqualTo(source.getVersion().poolId());
        assertThat(copy.listRefs("", "")).containsExactlyElementsOf(source.listRefs("", ""));
        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(OBJECT_COUNT);
        fixture.assertCloneIsExact(copy);
    }

    @Test
    void unwritableScratchDirectoryRefusesThePush() throws IOException {
        RepositoryStore store = createStore(createRuntime(1 << 30, 1));
        Files.delete(getScratchDirectory());

        assertThatThrownBy(() -> pushHistory(store))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("scratch directory");

        Files.createDirectory(getScratchDirectory());
        assertThat(pushHistory(store)).isEqualTo(UPDATED);
    }

    private static Map<String, String> createFiles(int fileCount) {
        Map<String, String> files = new HashMap<>();
        IntStream.range(0, fileCount).forEach(index -> files.put("file" + index, TestHistory.createText(index)));
        return files;
    }

    /** Adds a commit of {@code files} to the main branch, in a segment that also has three unreachable objects. */
    private void pushWithGarbage(Map<String, String> files) throws IOException {
        ObjectId[] parents = StoreFixture.listTips(fixture.store.open(UPSTREAM)).toArray(ObjectId[]::new);
        ObjectId commit = fixture.history.createCommit(files, parents);
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(Map.of("secret", "secret"), commit));
        fixture.push(UPSTREAM, MAIN, commit);
    }

    private RefResult pushHistory(RepositoryStore store) throws IOException {
        return StoreFixture.pushPack(store.open(UPSTREAM), SECRET, commits.getLast(), pack);
    }

    private void collectGarbage(long heapBytes) {
        createStore(createRuntime(heapBytes, Integer.MAX_VALUE))
                .runMaintenance(UPSTREAM, Set.of(GC), ProgressListener.NONE);
    }

    private RepositoryStore createStore(StoreRuntime runtime) {
        return new TableRepositoryStore(
                fixture.tables, StoreFixture.createOptions(getScratchDirectory(), false), runtime);
    }

    private Path getScratchDirectory() {
        return directory.resolve("scratch");
    }

    /** Returns a real runtime with its own memory pool and scratch thresholds. */
    private static StoreRuntime createRuntime(long heapBytes, int thresholdBytes) {
        MemoryPool memory = new MemoryPool(MemoryLayout.forHeap(heapBytes), _ -> {});
        Set<Threshold> replaced = Set.of(Threshold.HEAP_ARRAY_BYTES, Threshold.PARSED_NODE_BYTES);
        return (StoreRuntime) Proxy.newProxyInstance(
                StoreRuntime.class.getClassLoader(),
                new Class<?>[] {StoreRuntime.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getMemory" -> memory;
                    case "exceeds" ->
                        replaced.contains((Threshold) arguments[0])
                                ? (long) arguments[1] > thresholdBytes
                                : method.invoke(StoreFixture.RUNTIME, arguments);
                    default -> method.invoke(StoreFixture.RUNTIME, arguments);
                });
    }
}
