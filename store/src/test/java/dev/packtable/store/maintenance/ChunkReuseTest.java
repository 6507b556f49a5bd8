package dev.packtable.store.maintenance;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.Manifest;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StaticPackCell;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.table.CellKey;
import dev.packtable.table.DataLossException;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkReuseTest {
    private static final String TOPIC = "refs/heads/topic";

    private final Random random = new Random(1);
    private StoreFixture fixture;
    private ObjectId tip;

    @BeforeEach
    void createRepository(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        tip = fixture.history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, tip);
    }

    @ParameterizedTest
    @CsvSource({"1, 2000000", "100, 20000"})
    void compactionsRewriteFewBytesOfIncompressibleFiles(int fileCount, int fileBytes) throws IOException {
        for (int round = 0; round < 3; round++) {
            tip = createCommit(fileCount, fileBytes);
            fixture.push(UPSTREAM, MAIN, tip);
            fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        }
        TestMaintenance.sweepTwice(fixture);

        long storedBytes = fixture.store.open(UPSTREAM).getPoolStatistics().storedBytes();
        assertThat(fixture.metrics
                        .counter("packtable.maintenance.compaction.written.bytes")
                        .count())
                .isLessThan(0.3 * storedBytes);
        assertThat(sumChunkBytes()).isEqualTo(storedBytes + sumStaticPackBytes());
        fixture.assertCloneIsExact(UPSTREAM);
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.VERIFY).affectedRepositories())
                .isEmpty();
    }

    @Test
    void copyingCompactionDoesNotReadChunksOfWholeBlobs() throws IOException {
        Map<String, String> files = new HashMap<>();
        for (int round = 0; round < 3; round++) {
            for (int i = 0; i < 100; i++) {
                files.put(round + "-" + i, TestHistory.createRandomBytes(random, 20_000));
            }
            tip = fixture.history.createCommit(files, tip);
            fixture.push(UPSTREAM, MAIN, tip);
        }
        files.replaceAll((name, content) -> name.endsWith("-7") ? content + "edit" : content);
        ObjectId edit = fixture.history.createCommit(files, tip);
        StoreFixture.pushPack(
                fixture.store.open(UPSTREAM), MAIN, edit, fixture.history.createThinPack(List.of(edit), List.of(tip)));
        StoreServices services = fixture.createServices();
        ObjectLoader loader =
                services.readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool()).loader();
        Counter readBytes = services.runtime().getMetrics().counter("packtable.chunk.read.bytes");
        double initialBytes = readBytes.count();

        assertThat(TestMaintenance.create(fixture)
                        .compactor()
                        .compact(
                                loader, loader.getManifest().getSegments(), Compactor.Mode.COPY, ProgressListener.NONE))
                .isTrue();

        long storedBytes = fixture.store.open(UPSTREAM).getPoolStatistics().storedBytes();
        assertThat(readBytes.count() - initialBytes).isPositive().isLessThan(0.2 * storedBytes);
        TestMaintenance.sweepTwice(fixture);
        assertThat(sumChunkBytes()).isEqualTo(storedBytes);
        fixture.assertCloneIsExact(fixture.createColdStore().open(UPSTREAM));
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.VERIFY).affectedRepositories())
                .isEmpty();
    }

    @Test
    void gcDeletesTheReusedChunksOfADeadFileOnly() throws IOException {
        ObjectId dropped = createCommit(1, 1_000_000);
        fixture.push(UPSTREAM, TOPIC, dropped);
        tip = createCommit(1, 1_000_000);
        fixture.push(UPSTREAM, MAIN, tip);
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        TestMaintenance.sweepTwice(fixture);
        long bytesWithBoth = sumChunkBytes();

        fixture.push(UPSTREAM, TOPIC, ObjectId.zeroId());
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC);
        TestMaintenance.sweepTwice(fixture);

        assertThat(sumChunkBytes()).isBetween(bytesWithBoth * 49 / 100, bytesWithBoth * 51 / 100);
        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void lossOfAReusedChunkIsNotTakenForItsDeletion() throws IOException {
        fixture.push(UPSTREAM, MAIN, createCommit(1, 1_000_000));
        Set<CellKey> reusedKeys = new HashSet<>(fixture.chunks.getValues().keySet());
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        TestMaintenance.sweepTwice(fixture);
        reusedKeys.retainAll(fixture.chunks.getValues().keySet());

        fixture.chunks.getValues().remove(reusedKeys.iterator().next());

        assertThatThrownBy(() -> fixture.assertCloneIsExact(UPSTREAM)).isInstanceOf(DataLossException.class);
    }

    private ObjectId createCommit(int fileCount, int fileBytes) throws IOException {
        Map<String, String> files = new HashMap<>();
        for (int i = 0; i < fileCount; i++) {
            files.put("file" + random.nextLong(), TestHistory.createRandomBytes(random, fileBytes));
        }
        return fixture.history.createCommit(files, tip);
    }

    private long sumStaticPackBytes() {
        StoreServices services = fixture.createServices();
        PoolId pool = fixture.getMemberId(UPSTREAM).pool();
        Manifest manifest = services.readPoolOrThrow(pool).loader().getManifest();
        return StaticPackCell.readAll(services.metadata(), pool).stream()
                .filter(cell -> cell.isCurrent(manifest))
                .flatMap(cell -> cell.listKeys(services.chunks()).stream())
                .mapToLong(key -> fixture.chunks.getValues().get(key).length)
                .sum();
    }

    private long sumChunkBytes() {
        return fixture.chunks.getValues().values().stream()
                .mapToLong(value -> value.length)
                .sum();
    }
}
