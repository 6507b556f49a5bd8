package dev.packtable.cluster;

import static dev.packtable.table.TestCells.assertValues;
import static dev.packtable.table.TestCells.createCells;
import static dev.packtable.table.TestCells.getKeys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.table.Cell;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.Mutation;
import dev.packtable.table.TestCells;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fills a real file system under a cluster. */
class FullDiskSlowSuite {
    private static final ByteString KEY = ByteString.copyFromUtf8("key");

    private final RandomGenerator random = new SplittableRandom(1);
    private final List<Cell> acknowledged = new ArrayList<>();
    private Process mountProcess;
    private Path directory;
    private LocalCluster cluster;
    private TableClient client;

    @BeforeEach
    void startCluster(@TempDir Path mountPoint) throws IOException {
        mountSmallFileSystem(mountPoint);
        cluster = new LocalCluster(directory, 3);
        client = cluster.connect();
        writeCells(client);
        client.getMetadataTable().write(KEY, List.of(), List.of(new Mutation.Put(KEY, KEY)));
    }

    /** Mounts a tmpfs in a user namespace, which needs no privileges. It lasts until the process's input is closed. */
    private void mountSmallFileSystem(Path mountPoint) throws IOException {
        String script = "mount -t tmpfs -o size=128m tmpfs \"$0\" && echo mounted && exec cat";
        mountProcess = new ProcessBuilder(
                        "unshare", "--map-root-user", "--mount", "sh", "-c", script, mountPoint.toString())
                .redirectErrorStream(true)
                .start();
        assertThat(mountProcess.inputReader().readLine()).isEqualTo("mounted");
        directory = Path.of("/proc/" + mountProcess.pid() + "/root" + mountPoint);
        assertThat(directory.toFile().getTotalSpace())
                .as("size of the file system")
                .isEqualTo(128 << 20);
    }

    @AfterEach
    void stopCluster() throws IOException {
        Files.deleteIfExists(directory.resolve("filler"));
        cluster.close();
        mountProcess.getOutputStream().close();
    }

    private void writeCells(TableClient writer) {
        for (int valueSize : List.of(5000, 50_000)) {
            List<Cell> cells = createCells(random, 40, valueSize);
            writer.getContentTable("chunk").write(cells);
            acknowledged.addAll(cells);
        }
    }

    private void fillDisk() {
        assertThatThrownBy(() -> Files.write(
                        directory.resolve("filler"),
                        new byte[(int) directory.toFile().getTotalSpace()]))
                .hasMessageContaining("No space left");
    }

    private void assertCellsReadable() {
        assertValues(
                client.getContentTable("chunk").read(getKeys(acknowledged), CellVerifier.CHECKSUM_ONLY), acknowledged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesWritesAndRecoversWhenSpaceIsFreed(boolean restartsWhileFull) throws IOException {
        fillDisk();
        TableClient shortDeadlineClient = cluster.connect(Duration.ofSeconds(3), LocalCluster.PLAIN_NETWORK);
        List<Mutation> put = List.of(new Mutation.Put(ByteString.EMPTY, TestCells.createBytes(random, 10_000)));
        assertThatThrownBy(() -> writeCells(shortDeadlineClient)).isInstanceOf(UnavailableException.class);
        assertThatThrownBy(() -> shortDeadlineClient.getMetadataTable().write(KEY, List.of(), put))
                .isInstanceOfAny(UnavailableException.class, UnknownOutcomeException.class);
        assertCellsReadable();
        for (int index = 0; restartsWhileFull && index < 3; index++) {
            cluster.stopNode(index);
            cluster.startNode(index);
        }

        Files.delete(directory.resolve("filler"));
        writeCells(client);
        cluster.waitUntilReady();
        assertCellsReadable();
        assertThat(client.getMetadataTable().readCell(KEY, KEY)).isPresent();
        assertThat(client.getMetadataTable().write(KEY, List.of(), put).isApplied())
                .isTrue();
    }
}
