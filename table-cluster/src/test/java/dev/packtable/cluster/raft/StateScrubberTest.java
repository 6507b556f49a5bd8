package dev.packtable.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.metadata.StateKeys;
import dev.packtable.cluster.runtime.CallerScheduler;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.RocksStore;
import dev.packtable.cluster.storage.StorageException;
import dev.packtable.table.TestCells;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateScrubberTest {
    @Test
    void findsAFlippedBitInACellThatNobodyReads(@TempDir Path directory) throws IOException, InterruptedException {
        RandomGenerator random = new SplittableRandom(1);
        Batch cells = new Batch();
        for (int index = 0; index < 100; index++) {
            cells.put(
                    new byte[] {StateKeys.PREFIX, (byte) index},
                    TestCells.createBytes(random, 10_000).toByteArray());
        }
        try (RocksStore store = openStore(directory)) {
            store.writeAndFlush(cells);
        }
        try (var files = Files.newDirectoryStream(directory, "*.sst")) {
            Path file = files.iterator().next();
            byte[] content = Files.readAllBytes(file);
            content[900_000] ^= 1;
            Files.write(file, content);
        }

        try (RocksStore store = openStore(directory)) {
            Throwable failure = CallerScheduler.run(scheduler -> {
                CompletableFuture<Throwable> reported = new CompletableFuture<>();
                new StateScrubber(store, scheduler, scheduler, reported::complete).schedulePass(Duration.ZERO);
                scheduler.schedule(
                        Duration.ofMinutes(1), () -> reported.complete(new AssertionError("no failure was reported")));
                return reported;
            });
            assertThat(failure)
                    .isInstanceOfSatisfying(
                            StorageException.class,
                            e -> assertThat(e.getKind()).isEqualTo(StorageException.Kind.CORRUPTION));
        }
    }

    private static RocksStore openStore(Path directory) {
        return new RocksStore(directory, RocksStore.Workload.METADATA, 32 << 20, () -> {}, _ -> {});
    }
}
