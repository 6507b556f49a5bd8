package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.InlineRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests whose memory must not grow with the repository, or with their own number. */
class BoundedMemoryTest {
    @TempDir
    private Path directory;

    private StoreFixture fixture;
    private ObjectId commit;

    @BeforeEach
    void pushCommit() throws IOException {
        fixture = new StoreFixture(directory);
        commit = fixture.history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, commit);
    }

    @Test
    void largeRefLayerIsReadInParts() throws IOException {
        List<String> names = IntStream.range(0, 60_000)
                .mapToObj(i -> "refs/changes/" + "x".repeat(200) + "%06d".formatted(i))
                .toList();
        StoreFixture.pushCommands(
                fixture.store.open(UPSTREAM),
                names.stream()
                        .map(name -> new RefCommand(name, ObjectId.zeroId(), commit))
                        .toList(),
                null);
        Repository repository = fixture.createColdStore().open(UPSTREAM);
        double startBytes = getReadBytes();

        assertThat(repository.findRef(names.get(12_345))).isPresent();

        assertThat(getReadBytes() - startBytes)
                .as("bytes read of a 15 MB layer")
                .isLessThan(4 << 20);
        assertThat(repository.listRefs("refs/changes/", "")).map(Ref::name).isEqualTo(names);
    }

    @Test
    void verificationWaitsForTheCachesOfOthers() {
        InlineRuntime runtime = new InlineRuntime() {
            @Override
            public boolean await(CompletableFuture<?> future, Duration timeout) {
                throw new WaitingException();
            }
        };
        RepositoryStore store =
                new TableRepositoryStore(fixture.tables, StoreFixture.createOptions(directory, false), runtime);

        // Caches of 8 MiB in an eighth of a 1 GiB heap. The second round needs all that the first has released.
        assertThat(countNestedVerifications(store, 24)).isEqualTo(16);
        assertThat(countNestedVerifications(store, 24)).isEqualTo(16);
    }

    /** Starts each verification during the one before, and returns how many ran before one had to wait. */
    private static int countNestedVerifications(RepositoryStore store, int maxCount) {
        int[] runningCount = {1};
        AtomicBoolean hasNested = new AtomicBoolean(maxCount == 1);
        try {
            store.runMaintenance(UPSTREAM, Set.of(MaintenanceTask.VERIFY), (_, _, _) -> {
                if (!hasNested.getAndSet(true)) {
                    runningCount[0] += countNestedVerifications(store, maxCount - 1);
                }
            });
            return runningCount[0];
        } catch (WaitingException _) {
            return 0;
        }
    }

    private double getReadBytes() {
        return fixture.metrics.counter("packtable.chunk.read.bytes").count();
    }

    private static final class WaitingException extends RuntimeException {}
}
