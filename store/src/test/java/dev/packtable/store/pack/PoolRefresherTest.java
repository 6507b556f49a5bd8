package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PoolRefresherTest {
    private final List<Runnable> backgroundTasks = new ArrayList<>();
    private long nowNanos;
    private boolean hasQuorum = true;

    @Test
    void failedReadIsRepeatedInTheBackground(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        StoreServices services = createServices(fixture);
        PoolRefresher refresher = new PoolRefresher(
                services.runtime(),
                services.readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool()).loader());
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(Map.of("a", "a")));
        hasQuorum = false;
        for (int call = 0; call < 3; call++) {
            nowNanos += PoolRefresher.INTERVAL.toNanos();
            assertThat(refresher.getRecentLoader().getManifest().getSegments()).isEmpty();
        }

        hasQuorum = true;
        backgroundTasks.forEach(Runnable::run);

        assertThat(refresher.getRecentLoader().getManifest().getSegments()).hasSize(1);
        assertThat(backgroundTasks).hasSize(1);
    }

    private StoreServices createServices(StoreFixture fixture) {
        StoreRuntime runtime = new InlineRuntime() {
            @Override
            public long getMonotonicNanos() {
                return nowNanos;
            }

            @Override
            public void startIoTask(Runnable task) {
                backgroundTasks.add(task);
            }
        };
        Tables tables = new Tables(fixture.chunks, fixture.objectIndex, new InMemoryMetadataTable() {
            @Override
            public synchronized ReadResult read(ByteString partition, List<RangeQuery> queries) {
                if (!hasQuorum) {
                    throw new UnavailableException("no quorum");
                }
                return fixture.tables.metadata().read(partition, queries);
            }
        });
        StoreServices shared = fixture.createServices();
        return StoreServices.create(tables, runtime, shared.caches(), shared.scratch(), shared.hasher());
    }
}
