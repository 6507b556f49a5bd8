package dev.packtable.store.repository;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PoolRenewerTest {
    private static final int NUMBER_COUNT = 1000;
    private static final String TOPIC = "refs/heads/topic";

    private final Queue<Runnable> dueTasks = new ArrayDeque<>();
    private StoreFixture fixture;
    private RepositoryStore store;
    private ObjectId base;
    private int commitCount;

    @BeforeEach
    void createStoreWithFewNumbers(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        store = new TableRepositoryStore(
                fixture.tables, StoreFixture.createOptions(directory, true), new InlineRuntime() {
                    @Override
                    public long getEpochMillis() {
                        return System.currentTimeMillis();
                    }

                    @Override
                    public int getThreshold(Threshold threshold) {
                        return switch (threshold) {
                            case POOL_NUMBER_COUNT -> NUMBER_COUNT;
                            case FIRST_NUMBER_BLOCK_SIZE -> 8;
                            default -> threshold.getDefaultValue();
                        };
                    }

                    // Lease renewals would never end on this thread.
                    @Override
                    public void startIoTask(Runnable task) {
                        Thread.startVirtualThread(task);
                    }

                    @Override
                    public void await(CompletableFuture<?> future) {
                        Tasks.join(StoreFixture.RUNTIME, future);
                    }

                    @Override
                    public boolean await(CompletableFuture<?> future, Duration timeout) {
                        return Tasks.join(StoreFixture.RUNTIME, future, timeout);
                    }

                    @Override
                    public void schedule(Duration delay, Runnable task) {
                        if (delay.toMillis() <= 250) {
                            dueTasks.add(task);
                        }
                    }
                });
        base = fixture.history.createCommit(Map.of("a", "a"));
        pushCommit(UPSTREAM, MAIN, base, List.of());
    }

    @Test
    void onlyMemberNeverHasAPushRefused() throws IOException {
        Set<PoolId> pools = new HashSet<>();
        String publicId = store.open(UPSTREAM).getId();

        for (int i = 0; i < NUMBER_COUNT; i++) {
            replaceTopic(UPSTREAM);
            runDueTasks();
            pools.add(fixture.getMemberId(UPSTREAM).pool());
        }

        assertThat(pools).hasSizeBetween(4, 5);
        assertThat(store.open(UPSTREAM).getId()).isEqualTo(publicId);
        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void forkLeavesOnlyAnExhaustedPool() throws IOException {
        store.fork(UPSTREAM, FORK);
        PoolId pool = fixture.getMemberId(FORK).pool();

        assertThatThrownBy(() -> {
                    for (int i = 0; i < NUMBER_COUNT; i++) {
                        replaceTopic(FORK);
                        runDueTasks();
                    }
                })
                .isInstanceOf(UnavailableException.class);
        assertThat(commitCount).isGreaterThan(NUMBER_COUNT / 3 * 9 / 10);
        runDueTasks();
        replaceTopic(FORK);

        assertThat(fixture.getMemberId(FORK).pool()).isNotEqualTo(pool);
        assertThat(fixture.getMemberId(UPSTREAM).pool()).isEqualTo(pool);
        fixture.assertCloneIsExact(FORK);
        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void repositoryWhoseObjectsDoNotFitIsNotMoved() {
        PoolId pool = fixture.getMemberId(UPSTREAM).pool();

        assertThatThrownBy(() -> {
                    for (int i = 0; i < NUMBER_COUNT; i++) {
                        ObjectId parent = base;
                        base = fixture.history.createCommit(Map.of("a", "version " + i), parent);
                        pushCommit(UPSTREAM, MAIN, base, List.of(parent));
                        runDueTasks();
                    }
                })
                .isInstanceOf(InvalidRequestException.class)
                .hasMessageContaining("has used its 1000 object numbers");

        assertThat(fixture.getMemberId(UPSTREAM).pool()).isEqualTo(pool);
    }

    private void replaceTopic(RepositoryName name) throws IOException {
        if (store.open(name).findRef(TOPIC).isPresent()) {
            assertThat(StoreFixture.pushPack(store.open(name), TOPIC, ObjectId.zeroId(), null))
                    .isEqualTo(UPDATED);
        }
        pushCommit(
                name, TOPIC, fixture.history.createCommit(Map.of("a", "topic " + commitCount++), base), List.of(base));
    }

    private void pushCommit(RepositoryName name, String ref, ObjectId tip, List<ObjectId> haves) throws IOException {
        assertThat(StoreFixture.pushPack(
                        store.open(name), ref, tip, fixture.history.createThinPack(List.of(tip), haves)))
                .isEqualTo(UPDATED);
    }

    private void runDueTasks() {
        for (int count = dueTasks.size(); count > 0; count--) {
            dueTasks.remove().run();
        }
    }
}
