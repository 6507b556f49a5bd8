package dev.packtable.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.WriteResult;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForkTest {
    @Test
    void forkDoesNotOverwriteAConcurrentForkWithTheSameMemberId(@TempDir Path directory) {
        StoreFixture fixture = new StoreFixture(directory);
        CollidingTable metadata = new CollidingTable(fixture.tables.metadata());
        Tables tables = new Tables(fixture.chunks, fixture.objectIndex, metadata);

        fixture.createStore(tables, false, ObjectHasher.DEFAULT).fork(StoreFixture.UPSTREAM, StoreFixture.FORK);

        PoolId pool =
                new PoolId(fixture.store.open(StoreFixture.FORK).getVersion().poolId());
        assertThat(metadata.read(pool.toBytes(), List.of(PoolCell.REPOSITORY.createQuery()))
                        .cells()
                        .getFirst())
                .extracting(cell -> RepositoryRecord.parseFrom(cell.value()).getName())
                .containsExactlyInAnyOrder("test/upstream", "test/concurrent", "test/fork");
    }

    @Test
    void creationAndForkWriteTwiceAndReadLittle(@TempDir Path directory) throws IOException {
        List<String> calls = new ArrayList<>();
        MetadataTable metadata = new InMemoryMetadataTable() {
            @Override
            public synchronized ReadResult read(ByteString partition, List<RangeQuery> queries) {
                calls.add("read");
                return super.read(partition, queries);
            }

            @Override
            public synchronized WriteResult write(
                    ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
                calls.add("write");
                return super.write(partition, conditions, mutations);
            }
        };
        StoreFixture fixture = new StoreFixture(directory);
        try (RepositoryStore store = fixture.createStore(
                new Tables(new InMemoryContentTable(), new InMemoryContentTable(), metadata),
                false,
                ObjectHasher.DEFAULT)) {
            Repository created = store.create(RepositorySettings.createDefault(StoreFixture.UPSTREAM));
            assertThat(created.findSizeBytes()).hasValue(0);
            assertThat(calls).containsExactly("write", "read", "write");
            assertThat(created.getVersion())
                    .isEqualTo(store.open(StoreFixture.UPSTREAM).getVersion());

            ObjectId tip = fixture.history.createCommit(Map.of("a", "a"));
            byte[] pack = fixture.history.createThinPack(List.of(tip), List.of());
            assertThat(StoreFixture.pushPack(created, StoreFixture.MAIN, tip, pack))
                    .isEqualTo(StoreFixture.UPDATED);
            store.fork(StoreFixture.UPSTREAM, new RepositoryName("test/first"));
            calls.clear();

            assertThat(store.fork(StoreFixture.UPSTREAM, StoreFixture.FORK).findSizeBytes())
                    .hasValue(fixture.history.sumReachableSizes(List.of(tip)));
            assertThat(calls).containsExactly("read", "write", "read", "read", "write", "read");
        }
    }

    /** Adds another member under the key of the first member that is written, just before that write. */
    private static final class CollidingTable implements MetadataTable {
        private final MetadataTable delegate;
        private boolean hasCollided;

        CollidingTable(MetadataTable delegate) {
            this.delegate = delegate;
        }

        @Override
        public ReadResult read(ByteString partition, List<RangeQuery> queries) {
            return delegate.read(partition, queries);
        }

        @Override
        public List<WriteResult> writeBatch(
                ByteString partition,
                List<Condition> conditions,
                List<Mutation> mutations,
                List<BatchedWrite> followers) {
            return delegate.writeBatch(partition, conditions, mutations, followers);
        }

        @Override
        public WriteResult write(ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
            for (Mutation mutation : mutations) {
                if (!hasCollided
                        && mutation instanceof Mutation.Put put
                        && put.key().startsWith(PoolCell.REPOSITORY.getKey())) {
                    hasCollided = true;
                    ByteString record = RepositoryRecord.newBuilder()
                            .setName("test/concurrent")
                            .build()
                            .toByteString();
                    delegate.write(partition, List.of(), List.of(new Mutation.Put(put.key(), record)));
                }
            }
            return delegate.write(partition, conditions, mutations);
        }
    }
}
