package dev.packtable.store;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RepositorySizeTest {
    private StoreFixture fixture;
    private ObjectId root;

    @BeforeEach
    void pushRoot(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        root = createFiles("root", 10);
        fixture.push(UPSTREAM, MAIN, root);
    }

    @Test
    void followsRefsThroughCheckpointsForksAndGc() throws IOException {
        assertExactSize(UPSTREAM);
        fixture.push(UPSTREAM, "refs/heads/large", createFiles("large", 600, root));
        fixture.push(UPSTREAM, "refs/pull/1/head", createFiles("pull", 5, root));
        assertExactSize(UPSTREAM);
        fixture.store.fork(UPSTREAM, FORK);
        fixture.push(FORK, MAIN, createFiles("fork", 5, root));
        assertExactSize(FORK);

        for (RepositoryName name : List.of(UPSTREAM, FORK)) {
            fixture.push(name, "refs/heads/large", ObjectId.zeroId());
            fixture.runMaintenance(name, MaintenanceTask.GC, MaintenanceTask.COMPACT);
            assertExactSize(name);
        }
    }

    @Test
    void limitIsExactAndDeletionFreesSpace() throws IOException {
        ObjectId first = createFiles("a", 3, root);
        ObjectId second = createFiles("b", 3, root);
        long limit = sumSizes(List.of(first));

        setLimit(limit - 1);
        assertThat(pushAllObjects(fixture.store, "refs/heads/a", first).toString())
                .contains("max_size_bytes");
        assertThat(fixture.getObjectCount(UPSTREAM))
                .isEqualTo(fixture.history.listReachable(List.of(root)).size());
        setLimit(limit);
        assertThat(pushAllObjects(fixture.createColdStore(), "refs/heads/a", first))
                .isEqualTo(UPDATED);
        assertThat(pushAllObjects(fixture.store, "refs/heads/b", second)).isNotEqualTo(UPDATED);
        fixture.push(UPSTREAM, "refs/heads/a", ObjectId.zeroId());
        assertThat(pushAllObjects(fixture.store, "refs/heads/b", second)).isEqualTo(UPDATED);
        setLimit(1);
        fixture.push(UPSTREAM, "refs/heads/c", second);
    }

    @Test
    void racingPushesCannotExceedLimitTogether() throws IOException {
        for (int step = 0; ; step++) {
            ObjectId first = createFiles("a" + step, 3, root);
            setLimit(sumSizes(List.of(first)));
            try (var paused =
                    new PausedOperation(fixture, step, store -> pushAllObjects(store, "refs/heads/a", first))) {
                pushAllObjects(fixture.store, "refs/heads/b", createFiles("b" + step, 3, root));
                paused.finish();

                List<Ref> refs = StreamSupport.stream(
                                fixture.store.open(UPSTREAM).listRefs("", "").spliterator(), false)
                        .toList();
                assertThat(refs).hasSize(2);
                fixture.push(UPSTREAM, refs.getFirst().name(), ObjectId.zeroId());
                if (!paused.wasPaused()) {
                    return;
                }
            }
        }
    }

    private RefResult pushAllObjects(RepositoryStore store, String ref, ObjectId tip) throws IOException {
        return StoreFixture.pushPack(
                store.open(UPSTREAM), ref, tip, fixture.history.createThinPack(List.of(tip), List.of()));
    }

    private ObjectId createFiles(String prefix, int count, ObjectId... parents) throws IOException {
        return fixture.history.createCommit(
                IntStream.range(0, count)
                        .mapToObj(i -> prefix + "-" + i)
                        .collect(Collectors.toMap(name -> name, name -> name)),
                parents);
    }

    private void setLimit(long maxBytes) {
        fixture.store.updateSettings(
                UPSTREAM, _ -> new RepositorySettings(UPSTREAM, "main", false, true, List.of(), List.of(), maxBytes));
    }

    private void assertExactSize(RepositoryName name) throws IOException {
        long expected = sumSizes(StoreFixture.listTips(fixture.store.open(name)));
        assertThat(fixture.store.open(name).findSizeBytes()).hasValue(expected);
        try (RepositoryStore cold = fixture.createColdStore()) {
            assertThat(cold.open(name).findSizeBytes()).hasValue(expected);
        }
    }

    private long sumSizes(List<ObjectId> tips) throws IOException {
        return fixture.history.sumReachableSizes(tips);
    }
}
