package dev.packtable.frontend.browse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MemoryLayout;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.MemoryUse;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestContext;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StoreObjectReaderTest {
    @Test
    void batchReservesMemoryThatTheNextOneReuses() {
        MemoryPool memory = new MemoryPool(MemoryLayout.forHeap(512 << 20), _ -> {});
        List<ObjectId> ids = IntStream.rangeClosed(1, 20_000)
                .mapToObj(index -> ObjectId.fromString("%08x%08x%024x".formatted(index, index, 0)))
                .toList();
        StoreObjectReader reader = new StoreObjectReader(List.of());

        new RequestContext(memory, Long.MAX_VALUE, Runnable::run, () -> false).runRequest(() -> {
            reader.prefetchObjects(ids.stream());
            long reservedBytes = memory.getReservedBytes(MemoryUse.QUERIES);
            reader.prefetchObjects(ids.stream());

            assertThat(reservedBytes).isGreaterThan(100L * ids.size());
            assertThat(memory.getReservedBytes(MemoryUse.QUERIES)).isEqualTo(reservedBytes);
        });
    }
}
