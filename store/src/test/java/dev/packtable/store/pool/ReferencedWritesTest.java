package dev.packtable.store.pool;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReferencedWritesTest {
    private static final PoolId POOL = new PoolId(1);
    private static final int PAGE_SIZE = 4;
    private static final int CELL_COUNT = 40;

    @Test
    void referenceThatMovesToAVisitedKeyIsFound() {
        for (int moveReadIndex = 0; moveReadIndex < CELL_COUNT / PAGE_SIZE; moveReadIndex++) {
            AtomicInteger remainingReadCount = new AtomicInteger(moveReadIndex);
            PoolMetadata metadata = new PoolMetadata(new InMemoryMetadataTable() {
                @Override
                public synchronized ReadResult read(ByteString partition, List<RangeQuery> queries) {
                    if (remainingReadCount.getAndDecrement() == 0) {
                        write(
                                partition,
                                List.of(),
                                List.of(
                                        Mutation.deleteKey(PoolCell.LARGE_REF_LOG.getKey(CELL_COUNT)),
                                        createReference(0, CELL_COUNT)));
                    }
                    ReadResult result = super.read(partition, queries);
                    assertThat(result.cells()).allMatch(cells -> cells.size() <= PAGE_SIZE);
                    return result;
                }
            });
            metadata.write(
                    POOL,
                    List.of(),
                    IntStream.rangeClosed(1, CELL_COUNT)
                            .mapToObj(i -> createReference(i, i))
                            .toList());
            Set<WriteId> writes = new HashSet<>();

            metadata.forEachReferencedWrite(POOL, PAGE_SIZE, writes::add, _ -> {});

            assertThat(writes).hasSize(CELL_COUNT);
        }
    }

    private static Mutation createReference(long member, long nonce) {
        return PoolCell.LARGE_REF_LOG.createPut(
                StoredValue.newBuilder()
                        .setWriteId(new WriteId(POOL, 1, nonce).toBytes())
                        .build(),
                member);
    }
}
