package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventMemoryTest {
    private static final int REF_COUNT = 3_000;
    private static final int NAME_BYTES = 200;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void publisherReservesMemoryForALargeRefLogRecord(boolean isReader, @TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        ObjectId tip = fixture.history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, tip);
        List<RefCommand> commands = IntStream.range(0, REF_COUNT)
                .mapToObj(
                        index -> new RefCommand("refs/tags/" + "v".repeat(NAME_BYTES) + index, ObjectId.zeroId(), tip))
                .toList();
        StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, null);
        AtomicReference<MemoryPool> memory = new AtomicReference<>();
        LongAccumulator peakBytes = new LongAccumulator(Math::max, 0);

        try (RepositoryStore store = fixture.createHookedStore(
                () -> peakBytes.accumulate(memory.get().getReservedBytes(MemoryUse.INGEST)))) {
            memory.set(store.getMemory());
            if (isReader) {
                store.readEvents("", 100);
            } else {
                store.delete(UPSTREAM);
            }
        }

        assertThat(peakBytes.get()).isGreaterThan((long) REF_COUNT * NAME_BYTES);
        assertThat(memory.get().getReservedBytes(MemoryUse.INGEST)).isZero();
    }
}
