package dev.packtable.store.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolSnapshot;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.StoreRuntime;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitPacerTest {
    private static final PoolId POOL = new PoolId(1);

    private Duration time = Duration.ofDays(1);
    private StoreServices services;
    private CommitPacer pacer;

    @BeforeEach
    void createPool(@TempDir Path directory) {
        StoreRuntime runtime = (StoreRuntime) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {StoreRuntime.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getEpochMillis" -> time.toMillis();
                    case "getMonotonicNanos" -> time.toNanos();
                    default -> method.invoke(StoreFixture.RUNTIME, arguments);
                });
        StoreServices base = new StoreFixture(directory).createServices();
        services = new StoreServices(
                runtime, base.metadata(), base.chunks(), base.index(), base.caches(), base.scratch(), base.hasher());
        services.metadata().write(POOL, List.of(), PoolSnapshot.listInitialCells(ObjectFormat.SHA_1));
        pacer = new CommitPacer(services);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "3, 0", "4, 5", "23, 100", "60, 200"})
    void intervalGrowsWithTheOtherProcesses(int processCount, long expectedMillis) {
        publishFromOtherProcesses(processCount);
        publishSegment(pacer);
        assertThat(computeDelay()).isZero();

        pacer.recordStart(POOL);
        assertThat(computeDelay()).hasMillis(expectedMillis);
        time = time.plusMillis(expectedMillis);
        assertThat(computeDelay()).isZero();
    }

    @Test
    void oldSegmentsDoNotCount() {
        publishFromOtherProcesses(23);
        time = time.plusSeconds(1);
        pacer.recordStart(POOL);

        assertThat(computeDelay()).isZero();
    }

    private void publishFromOtherProcesses(int processCount) {
        for (int i = 0; i < processCount; i++) {
            CommitPacer other = new CommitPacer(services);
            publishSegment(other);
            publishSegment(other);
        }
    }

    private void publishSegment(CommitPacer writer) {
        WriteId writeId = readSnapshot().createWriteId(services.runtime().getRandom());
        SegmentRecord record = SegmentRecord.newBuilder()
                .setHeader(StoredValue.newBuilder().setWriteId(writeId.toBytes()))
                .build();
        services.metadata()
                .write(
                        POOL,
                        List.of(),
                        List.of(PoolCell.PUSHED_SEGMENT.createPut(writer.addWriterTag(record), writeId.nonce())));
    }

    private Duration computeDelay() {
        return Duration.ofNanos(pacer.computeDelayNanos(readSnapshot()));
    }

    private PoolSnapshot readSnapshot() {
        return services.readPoolOrThrow(POOL).loader().getSnapshot();
    }
}
