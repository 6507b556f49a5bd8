package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.Pools;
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
        PoolRefresher refresher = new PoolRefresher(readPool(fixture));
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(Map.of("a", "a")));
        hasQuorum = false;
        for (int call = 0; call < 3; call++) {
            nowNanos += PoolRefresher.INTERVAL.toNanos();
            assertThat(refresher.getRecentPool().getManifest().getSegments()).isEmpty();
        }

        hasQuorum = true;
        backgroundTasks.forEach(Runnable::run);

        assertThat(refresher.getRecentPool().getManifest().getSegments()).hasSize(1);
        assertThat(backgroundTasks).hasSize(1);
    }

    private Pool readPool(StoreFixture fixture) {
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
        PoolId poolId = fixture.getMemberId(UPSTREAM).pool();
        Pool pool = fixture.createPools().readOrThrow(poolId).pool();
        return new Pools(tables, runtime, pool.getCaches(), pool.getScratch(), pool.getHasher())
                .readOrThrow(poolId)
                .pool();
    }
}
