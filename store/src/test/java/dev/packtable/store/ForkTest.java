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
import java.nio.file.Path;
import java.util.List;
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
