package dev.packtable.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushPolicy;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefResult;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.table.KeyRange;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.eclipse.jgit.internal.storage.dfs.DfsRepositoryDescription;
import org.eclipse.jgit.internal.storage.dfs.InMemoryRepository;
import org.eclipse.jgit.internal.storage.pack.PackWriter;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.TreeFormatter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The reads only log their failures, so nothing else notices if they stop working. */
class WarmUpReadsTest {
    private static final int FETCH_COUNT = 3;

    private final Tables tables =
            new Tables(new InMemoryContentTable(), new InMemoryContentTable(), new InMemoryMetadataTable());
    private RepositoryStore store;

    @BeforeEach
    void createStore(@TempDir Path directory) {
        store = new TableRepositoryStore(tables, StoreOptions.createDefault(directory), new SimpleMeterRegistry());
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void leavesAnEmptyClusterEmpty() {
        assertThat(runSteps(FETCH_COUNT)).isZero();
        assertThat(tables.chunks().scanKeys(KeyRange.ALL, null, 1)).isEmpty();
        assertThat(store.list("", "", 1)).isEmpty();
    }

    @Test
    void fetchesFromAStoredRepository() throws IOException {
        pushCommits(store.create(RepositorySettings.createDefault(new RepositoryName("0/before-every-letter"))), 40);

        assertThat(runSteps(FETCH_COUNT)).isEqualTo(FETCH_COUNT);
    }

    @Test
    void continuesWithTheNextPageOfNames() throws IOException {
        for (int i = 0; i < WarmUpReads.NAMES_PER_PAGE; i++) {
            var _ = store.create(RepositorySettings.createDefault(new RepositoryName("0/empty" + i)));
        }
        pushCommits(store.create(RepositorySettings.createDefault(new RepositoryName("0/last"))), 40);

        assertThat(runSteps(WarmUpReads.NAMES_PER_PAGE + 2)).isOne();
    }

    /** The table client unparks its caller for each reply, which can leave a permit. A slow machine only adds time. */
    @Test
    void sleepsAfterEachStepDespiteAParkPermit() {
        int maxStepCount = 20;
        AtomicInteger stepCount = new AtomicInteger();
        long startNanos = System.nanoTime();

        var _ = new WarmUpReads(tables, store, new Random(1)).runSteps(() -> {
            LockSupport.unpark(Thread.currentThread());
            return stepCount.incrementAndGet() > maxStepCount;
        });

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .isGreaterThanOrEqualTo(WarmUpReads.STEP_INTERVAL.multipliedBy(maxStepCount));
    }

    private int runSteps(int fetchCount) {
        AtomicInteger stepCount = new AtomicInteger();
        return new WarmUpReads(tables, store, new Random(1))
                .runSteps(() -> stepCount.incrementAndGet() > fetchCount * WarmUpReads.STEPS_PER_FETCH);
    }

    private static void pushCommits(Repository repository, int commitCount) throws IOException {
        try (var source = new InMemoryRepository(new DfsRepositoryDescription());
                var inserter = source.newObjectInserter()) {
            CommitBuilder commit = new CommitBuilder();
            commit.setAuthor(new PersonIdent("Test", "test@example.com"));
            commit.setCommitter(commit.getAuthor());
            commit.setTreeId(inserter.insert(new TreeFormatter()));
            for (int i = 0; i < commitCount; i++) {
                commit.setParentId(inserter.insert(commit));
            }
            inserter.flush();
            var tip = commit.getParentIds()[0];
            ByteArrayOutputStream pack = new ByteArrayOutputStream();
            try (PackWriter writer = new PackWriter(source)) {
                writer.preparePack(NullProgressMonitor.INSTANCE, Set.of(tip), Set.of());
                writer.writePack(NullProgressMonitor.INSTANCE, NullProgressMonitor.INSTANCE, pack);
            }
            var command = new RefCommand("refs/heads/main", ObjectId.zeroId(), ObjectId.fromString(tip.name()));
            assertThat(repository.push(
                            new PushRequest(List.of(command), true, true, PushPolicy.ALLOW_ALL, ""),
                            new ByteArrayInputStream(pack.toByteArray()),
                            ProgressListener.NONE))
                    .containsOnly(new RefResult.Updated());
        }
    }
}
