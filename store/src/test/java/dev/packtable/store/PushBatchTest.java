package dev.packtable.store;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.WriteResult;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Group commit. One push occupies the pool's only writer, so that the others form a batch. */
class PushBatchTest {
    private final AtomicInteger waitingCount = new AtomicInteger();
    private final List<Integer> batchSizes = new CopyOnWriteArrayList<>();
    private StoreFixture fixture;
    private RepositoryStore store;
    private MemoryPool memory;
    private ObjectId base;
    private volatile long monotonicNanos;
    private volatile int maxBatchSize = Integer.MAX_VALUE;
    private volatile CompletableFuture<Boolean> commitPermission = CompletableFuture.completedFuture(true);
    private volatile boolean isOutcomeLost;
    private Executable beforeBatch = () -> {};

    @BeforeEach
    void createForks(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        base = fixture.history.createCommit(Map.of("file", TestHistory.createText(1)));
        fixture.push(UPSTREAM, MAIN, base);
        fixture.store.fork(UPSTREAM, FORK, _ -> {}, UnaryOperator.identity());

        StoreRuntime runtime = createRuntime();
        memory = runtime.getMemory();
        StoreOptions options = StoreFixture.createOptions(directory, false);
        store = new TableRepositoryStore(
                new Tables(fixture.chunks, fixture.objectIndex, new BatchRecorder(fixture.tables.metadata())),
                options,
                runtime,
                StoreCaches.create(runtime, options.cacheBytes()),
                ObjectHasher.DEFAULT);
    }

    @Test
    void forksShareOneSegmentAndEntryButNoObject() throws Exception {
        ObjectId secret = createCommit("secret");
        int segmentCount = fixture.store.open(FORK).getPoolStatistics().segmentCount();

        List<Future<RefResult>> results = pushTogether(List.of(
                createPush(UPSTREAM, "a", createCommit("a")),
                createPush(FORK, "a", secret),
                createPush(UPSTREAM, "b", createCommit("b"))));

        assertThat(results).map(Future::resultNow).containsOnly(UPDATED);
        assertThat(batchSizes).containsExactly(3);
        assertThat(fixture.store.open(FORK).getPoolStatistics().segmentCount()).isEqualTo(segmentCount + 2);
        assertThat(store.open(UPSTREAM).findReachable(List.of(secret, fixture.history.getTree(secret))))
                .isEmpty();
        assertThat(store.open(UPSTREAM).readRefLog(0, 10, _ -> {}))
                .map(RefLogEntry::sequence)
                .hasSize(4)
                .doesNotHaveDuplicates();
        assertClonesAreExact();
    }

    @Test
    void loserOfARefIsRejectedAloneAndGcRemovesItsObjects() throws Exception {
        ObjectId loser = createCommit("loser");

        List<Future<RefResult>> results = pushTogether(List.of(
                createPush(UPSTREAM, "a", createCommit("winner")),
                createPush(UPSTREAM, "a", loser),
                createPush(UPSTREAM, "b", createCommit("b"))));

        assertThat(results).map(Future::resultNow).containsExactly(UPDATED, RefResult.OUTDATED, UPDATED);
        assertThat(store.open(UPSTREAM).findReachable(List.of(loser))).isEmpty();
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC).removedObjectCount())
                .isEqualTo(3);
        assertClonesAreExact();
    }

    @Test
    void pushWithAnotherWritersObjectLeavesTheBatch() throws Exception {
        ObjectId stored = createCommit("stored");
        beforeBatch = () -> fixture.push(FORK, "refs/heads/stored", stored);
        ObjectId shared = createCommit("shared");
        long objectCount = fixture.getObjectCount(UPSTREAM);

        List<Future<RefResult>> results = pushTogether(List.of(
                createPush(UPSTREAM, "a", shared),
                createPush(FORK, "a", shared),
                createPush(UPSTREAM, "b", stored),
                createPush(UPSTREAM, "c", createCommit("c"))));

        assertThat(results).map(Future::resultNow).containsOnly(UPDATED);
        assertThat(batchSizes.getFirst()).isEqualTo(2);
        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(objectCount + 4 * 3);
        assertClonesAreExact();
    }

    @Test
    void pushIsRefusedWhileAFullBatchWaitsTooLong() throws Exception {
        maxBatchSize = 1;
        commitPermission = new CompletableFuture<>();
        Callable<RefResult> late = createPush(UPSTREAM, "late", createCommit("late"));
        beforeBatch = () -> {
            try {
                await().atMost(Duration.ofMinutes(1)).until(() -> batchSizes.size() == 1);
                monotonicNanos = Duration.ofMillis(1001).toNanos();
                assertThatThrownBy(late::call)
                        .isInstanceOf(UnavailableException.class)
                        .hasMessageContaining("overloaded");
            } finally {
                commitPermission.complete(true);
            }
        };

        List<Future<RefResult>> results = pushTogether(List.of(
                createPush(UPSTREAM, "a", createCommit("a")),
                createPush(UPSTREAM, "b", createCommit("b")),
                createPush(UPSTREAM, "c", createCommit("c"))));

        assertThat(results).map(Future::resultNow).containsOnly(UPDATED);
        assertThat(late.call()).isEqualTo(UPDATED);
    }

    @Test
    void smallPushIsRefusedWhileEverMorePushesWaitForStorage() throws Exception {
        Callable<RefResult> late = createPush(UPSTREAM, "late", createCommit("late"));
        Map<String, String> files =
                IntStream.range(0, 1100).boxed().collect(Collectors.toMap(i -> "file-" + i, i -> "content " + i));
        Callable<RefResult> large = createPush(UPSTREAM, "large", fixture.history.createCommit(files, base));
        CompletableFuture<Boolean> storageAnswer = new CompletableFuture<>();
        List<Future<RefResult>> results = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                // The backlog is 16 in the first two intervals, and 25 in the third.
                for (int second = 1; second <= 3; second++) {
                    monotonicNanos = Duration.ofSeconds(second).toNanos();
                    while (results.size() < (second < 3 ? 16 : 24)) {
                        results.add(startStalledPush(threads, "stalled-" + results.size(), storageAnswer));
                    }
                    String branch = "quick-" + second;
                    assertThat(createPush(UPSTREAM, branch, createCommit(branch))
                                    .call())
                            .isEqualTo(UPDATED);
                }
                results.add(startStalledPush(threads, "last", storageAnswer));

                assertThatThrownBy(late::call)
                        .isInstanceOf(UnavailableException.class)
                        .hasMessageContaining("overloaded");
                assertThat(large.call()).isEqualTo(UPDATED);
            } finally {
                storageAnswer.complete(true);
            }
        }

        assertThat(results).map(Future::resultNow).containsOnly(UPDATED);
        assertThat(late.call()).isEqualTo(UPDATED);
    }

    @Test
    void unknownOutcomeReachesEveryPush() throws Exception {
        isOutcomeLost = true;

        List<Future<RefResult>> results = pushTogether(
                List.of(createPush(UPSTREAM, "a", createCommit("a")), createPush(FORK, "b", createCommit("b"))));

        assertThat(results).map(Future::exceptionNow).hasOnlyElementsOfType(UnknownOutcomeException.class);
        assertThat(batchSizes).containsExactly(2);
        assertClonesAreExact();
    }

    @Test
    void lonePushesNeedNoBatch() throws Exception {
        for (String name : List.of("a", "b", "c")) {
            assertThat(createPush(UPSTREAM, name, createCommit(name)).call()).isEqualTo(UPDATED);
        }
        assertThat(batchSizes).isEmpty();
    }

    private void assertClonesAreExact() throws IOException {
        fixture.assertCloneIsExact(UPSTREAM);
        fixture.assertCloneIsExact(FORK);
    }

    private ObjectId createCommit(String content) throws IOException {
        return fixture.history.createCommit(Map.of("new", content), base);
    }

    private Callable<RefResult> createPush(RepositoryName name, String branch, ObjectId tip) throws IOException {
        return createPush(name, branch, tip, PushPolicy.ALLOW_ALL);
    }

    private Callable<RefResult> createPush(RepositoryName name, String branch, ObjectId tip, PushPolicy policy)
            throws IOException {
        byte[] pack = fixture.history.createThinPack(List.of(tip), List.of(base));
        PushRequest request = new PushRequest(
                List.of(new RefCommand("refs/heads/" + branch, ObjectId.zeroId(), tip)), false, true, policy, "test");
        return () -> store.open(name)
                .push(request, new ByteArrayInputStream(pack), ProgressListener.NONE)
                .getFirst();
    }

    /** Returns once the push is in a storage round trip, which ends with {@code storageAnswer}. */
    private Future<RefResult> startStalledPush(
            ExecutorService threads, String branch, CompletableFuture<Boolean> storageAnswer) throws Exception {
        CompletableFuture<Boolean> isStalled = new CompletableFuture<>();
        FutureTask<RefResult> result = new FutureTask<>(createPush(UPSTREAM, branch, createCommit(branch), _ -> {
            RequestContext.callAsRoundTrip(() -> {
                isStalled.complete(true);
                return storageAnswer.join();
            });
            return Map.of();
        }));
        threads.execute(() -> new RequestContext(memory, 1 << 20, Runnable::run, () -> false).runRequest(result));
        isStalled.get(1, TimeUnit.MINUTES);
        return result;
    }

    private List<Future<RefResult>> pushTogether(List<Callable<RefResult>> pushes) throws Exception {
        CompletableFuture<Boolean> hasWriter = new CompletableFuture<>();
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        PushPolicy blocker = new PushPolicy() {
            @Override
            public Map<String, String> findRejections(PendingPush push) {
                return Map.of();
            }

            @Override
            public void checkAccess() {
                hasWriter.complete(true);
                var _ = release.join();
            }
        };
        List<Future<RefResult>> results = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<RefResult> first = threads.submit(createPush(UPSTREAM, "first", createCommit("first"), blocker));
            try {
                await().atMost(Duration.ofMinutes(1)).until(hasWriter::isDone);
                for (Callable<RefResult> push : pushes) {
                    RequestContext request = new RequestContext(memory, 1 << 20, Runnable::run, () -> false);
                    request.setCommitWaitListener(waitingCount::incrementAndGet);
                    FutureTask<RefResult> result = new FutureTask<>(push);
                    threads.execute(() -> request.runRequest(result));
                    results.add(result);
                    await().atMost(Duration.ofMinutes(1)).until(() -> waitingCount.get() == results.size());
                }
                assertDoesNotThrow(beforeBatch);
            } finally {
                release.complete(true);
            }
            assertThat(first.get()).isEqualTo(UPDATED);
        }
        return results;
    }

    /** Allows one writer per pool, and stops the monotonic clock so that no wait for a batch times out. */
    private StoreRuntime createRuntime() {
        StoreRuntime system = new SystemRuntime(fixture.metrics);
        return (StoreRuntime) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {StoreRuntime.class}, (_, method, arguments) -> {
                    if (method.getName().equals("exceeds") && arguments[0] == Threshold.POOL_WRITER_COUNT) {
                        return (long) arguments[1] > 1;
                    }
                    if (method.getName().equals("exceeds") && arguments[0] == Threshold.BATCH_PUSH_COUNT) {
                        return (long) arguments[1] > maxBatchSize;
                    }
                    if (method.getName().equals("getMonotonicNanos")) {
                        return monotonicNanos;
                    }
                    return method.invoke(system, arguments);
                });
    }

    private final class BatchRecorder implements MetadataTable {
        private final MetadataTable table;

        BatchRecorder(MetadataTable table) {
            this.table = table;
        }

        @Override
        public ReadResult read(ByteString partition, List<RangeQuery> queries) {
            return table.read(partition, queries);
        }

        @Override
        public WriteResult write(ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
            return table.write(partition, conditions, mutations);
        }

        @Override
        public List<WriteResult> writeBatch(
                ByteString partition,
                List<Condition> conditions,
                List<Mutation> mutations,
                List<BatchedWrite> followers) {
            batchSizes.add(followers.size());
            var _ = commitPermission.join();
            List<WriteResult> results = table.writeBatch(partition, conditions, mutations, followers);
            if (isOutcomeLost) {
                throw new UnknownOutcomeException("injected", null);
            }
            return results;
        }
    }
}
