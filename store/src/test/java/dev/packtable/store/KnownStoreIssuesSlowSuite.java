package dev.packtable.store;

import static dev.packtable.store.StoreFixture.UPSTREAM;
import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.table.KnownIssue;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues of the store that depend on timing. The class runs only if {@code -Dtest} selects it. */
class KnownStoreIssuesSlowSuite {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void pushesWithoutQuorumTimeOutTogether(@TempDir Path directory) throws Exception {
        AtomicBoolean hasQuorum = new AtomicBoolean(true);
        InMemoryMetadataTable metadata = new InMemoryMetadataTable() {
            @Override
            @SuppressWarnings("UnsynchronizedOverridesSynchronized") // Reads must time out concurrently.
            public ReadResult read(ByteString partition, List<RangeQuery> queries) {
                if (!hasQuorum.get()) {
                    Tasks.sleep(StoreFixture.RUNTIME, REQUEST_TIMEOUT);
                    throw new UnavailableException("no quorum");
                }
                return super.read(partition, queries);
            }
        };
        StoreFixture fixture = new StoreFixture(directory);
        try (RepositoryStore store = fixture.createStore(
                        new Tables(fixture.chunks, fixture.objectIndex, metadata), false, ObjectHasher.SHA_1);
                ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            Repository repository = store.create(RepositorySettings.createDefault(UPSTREAM));
            List<Callable<RefResult>> pushes = new ArrayList<>();
            for (int index = 0; index < 10; index++) {
                ObjectId tip = fixture.history.createCommit(Map.of("file", "version " + index));
                byte[] pack = fixture.history.createThinPack(List.of(tip), List.of());
                pushes.add(() -> StoreFixture.pushPack(repository, "refs/tags/" + tip.name(), tip, pack));
            }
            hasQuorum.set(false);
            Instant start = Instant.now();

            for (Future<RefResult> push : clients.invokeAll(pushes)) {
                assertThatThrownBy(push::get).hasCauseInstanceOf(UnavailableException.class);
            }

            assertFixed(
                    "[refusal time]",
                    () -> assertThat(start.until(Instant.now()))
                            .as("refusal time")
                            .isLessThan(REQUEST_TIMEOUT.multipliedBy(4)));
        }
    }
}
