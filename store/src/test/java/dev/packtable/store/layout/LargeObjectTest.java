package dev.packtable.store.layout;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import io.micrometer.core.instrument.Counter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.eclipse.jgit.internal.storage.pack.DeltaEncoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deltas and re-encoding on both sides of the largest heap buffer. */
class LargeObjectTest {
    private static final String DRAFT = "refs/heads/draft";

    private StoreFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
    }

    @ParameterizedTest
    @ValueSource(ints = {300_000, 2_200_000})
    void versionsStayDeltasWithoutTheirBase(int fileBytes) throws IOException {
        String content = TestHistory.createRandomBytes(new Random(1), fileBytes);
        ObjectId draft = fixture.history.createCommit(Map.of("file", content));
        TestPack pack = addCommit(new TestPack(), draft).addObject(OBJ_BLOB, content.getBytes(ISO_8859_1));
        ObjectId[] parents = {};
        for (int i = 0; i < 5; i++) {
            String suffix = "version " + i;
            parents = new ObjectId[] {fixture.history.createCommit(Map.of("file", content + suffix), parents)};
            addCommit(pack, parents[0])
                    .addDelta(
                            fixture.history.createBlob(content),
                            TestPack.createDelta(fileBytes, 1, suffix.getBytes(ISO_8859_1)));
        }
        List<RefCommand> commands = List.of(
                new RefCommand(DRAFT, ObjectId.zeroId(), draft),
                new RefCommand("refs/heads/work", ObjectId.zeroId(), parents[0]));
        assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, pack.toBytes()))
                .containsOnly(UPDATED);

        fixture.push(UPSTREAM, DRAFT, ObjectId.zeroId());
        assertThat(fetchBytes(parents[0], List.of())).as("before GC").isLessThan(fileBytes + 5000);

        fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC);
        assertThat(fetchBytes(parents[0], List.of())).as("after GC").isLessThan(fileBytes + 5000);
        assertThat(fixture.store.open(UPSTREAM).getPoolStatistics().storedBytes())
                .isLessThan(fileBytes + 10_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {300_000, 2_200_000})
    void versionsThatArePushedWholeAreFetchedAsDeltas(int fileBytes) throws IOException {
        StringBuilder content = new StringBuilder(TestHistory.createRandomBytes(new Random(1), fileBytes));
        List<ObjectId> commits = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            String version = content.insert(i * fileBytes / 3, "edit").toString();
            commits.add(fixture.history.createCommit(
                    Map.of("file", version),
                    commits.reversed().stream().limit(1).toArray(ObjectId[]::new)));
            TestPack pack =
                    addCommit(new TestPack(), commits.getLast()).addObject(OBJ_BLOB, version.getBytes(ISO_8859_1));
            assertThat(StoreFixture.pushPack(fixture.store.open(UPSTREAM), MAIN, commits.getLast(), pack.toBytes()))
                    .isEqualTo(UPDATED);
        }
        assertThat(fetchBytes(commits.get(2), List.of(commits.get(1))))
                .as("fetch before compaction")
                .isLessThan(1000);

        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);

        assertThat(fetchBytes(commits.get(2), List.of())).as("clone").isLessThan(fileBytes + 5000);
        assertThat(fetchBytes(commits.get(2), List.of(commits.get(1))))
                .as("fetch")
                .isLessThan(1000);
        StoreFixture.fetchDepthOnePack(fixture.store.open(UPSTREAM), commits.get(2));
        assertThat(fixture.metrics.counter("packtable.reencoded.objects").count())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1_500_000, 2_200_000})
    void concurrentClonesShareOneReencoding(int fileBytes) throws IOException {
        String content = TestHistory.createRandomBytes(new Random(1), fileBytes);
        ObjectId first = fixture.history.createCommit(Map.of("file", content));
        ObjectId tip = fixture.history.createCommit(Map.of("file", content + "edit"), first);
        fixture.push(UPSTREAM, MAIN, first);
        fixture.push(UPSTREAM, MAIN, tip);
        StoreRuntime runtime = StoreFixture.RUNTIME;

        var clones = IntStream.range(0, 8)
                .mapToObj(_ ->
                        Tasks.startIo(runtime, () -> StoreFixture.fetchDepthOnePack(fixture.store.open(UPSTREAM), tip)))
                .toList();

        for (var clone : clones) {
            assertThat(fixture.history.indexPack(Tasks.getResult(runtime, clone), List.of()))
                    .contains(fixture.history.createBlob(content + "edit"));
        }
        assertThat(fixture.metrics.counter("packtable.reencoded.objects").count())
                .isEqualTo(1);
    }

    @ParameterizedTest(name = "each delta divides the size by {0}, one push: {1}")
    @CsvSource({"1000000, true", "1000000, false", "2, true", "2, false"})
    void smallFileIsReadWithoutItsLargeBases(int divisor, boolean isOnePush) throws IOException {
        byte[] content = new byte[4 << 20];
        new Random(1).nextBytes(content);
        TestPack pack = new TestPack().addObject(OBJ_BLOB, content);
        List<RefCommand> commands = new ArrayList<>();
        while (true) {
            ObjectId id = TestPack.computeBlobId(content);
            commands.add(new RefCommand("refs/tags/" + id.name(), ObjectId.zeroId(), id));
            if (!isOnePush || content.length <= 4) {
                assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, pack.toBytes()))
                        .containsOnly(UPDATED);
                commands = new ArrayList<>();
                pack = new TestPack();
            }
            if (content.length <= 4) {
                break;
            }
            ByteArrayOutputStream delta = new ByteArrayOutputStream();
            new DeltaEncoder(delta, content.length, content.length / divisor).copy(0, content.length / divisor);
            pack.addDelta(id, delta.toByteArray());
            content = Arrays.copyOf(content, content.length / divisor);
        }
        Counter readBytes = fixture.metrics.counter("packtable.chunk.read.bytes");
        double readBytesBefore = readBytes.count();

        fetchBytes(fixture.history.createBlob(new String(content, ISO_8859_1)), List.of());

        assertThat(readBytes.count() - readBytesBefore).isLessThan(600_000);
    }

    private TestPack addCommit(TestPack pack, ObjectId commit) throws IOException {
        return pack.addObject(OBJ_COMMIT, fixture.history.readObject(commit))
                .addObject(OBJ_TREE, fixture.history.readObject(fixture.history.getTree(commit)));
    }

    /** Fetches through a store with empty caches, checks the pack's objects, and returns its size. */
    private int fetchBytes(ObjectId tip, List<ObjectId> haves) throws IOException {
        Set<ObjectId> expected = fixture.history.listReachable(List.of(tip));
        expected.removeAll(fixture.history.listReachable(haves));
        try (RepositoryStore store = fixture.createColdStore()) {
            byte[] pack = StoreFixture.fetchPack(store.open(UPSTREAM), List.of(tip), haves);
            assertThat(Set.copyOf(fixture.history.indexPack(pack, haves))).isEqualTo(expected);
            return pack.length;
        }
    }
}
