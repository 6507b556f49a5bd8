package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ObjectId;
import dev.packtable.store.StoreFixture;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Incremental fetches of files that are large enough for new deltas. */
class ThinPackTest {
    private static final int LINES_PER_FILE = 1000;

    /** A file has this many random bytes, so no pack that holds a whole one is smaller. */
    private static final int MIN_WHOLE_FILE_BYTES = LINES_PER_FILE * Long.BYTES;

    private StoreFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
    }

    @Test
    void objectThatEndsALongChainIsSentAsADelta() throws IOException {
        ObjectId have = fixture.history.createCommit(Map.of("file", createFile(0)));
        fixture.push(UPSTREAM, MAIN, have);
        for (int edit = 0; edit < 55; edit++) {
            ObjectId want = fixture.history.createCommit(Map.of("file", createFile(0) + edit), have);
            fixture.push(UPSTREAM, MAIN, want);

            assertThat(fetchExactPack(want, have)).hasSizeLessThan(MIN_WHOLE_FILE_BYTES);
            have = want;
        }
    }

    /** The store cuts a chain after 50 deltas, and keeps the next version whole. */
    @Test
    void fetchesAcrossCutChainsShareTheirNewDeltas() throws IOException {
        List<ObjectId> commits = new ArrayList<>(List.of(fixture.history.createCommit(Map.of("file", createFile(0)))));
        fixture.push(UPSTREAM, MAIN, commits.getLast());
        for (int edit = 0; edit < 160; edit++) {
            commits.add(fixture.history.createCommit(Map.of("file", createFile(0) + edit), commits.getLast()));
            fixture.push(UPSTREAM, MAIN, commits.getLast());
        }
        Counter newDeltas = fixture.metrics.counter("packtable.reencoded.deltas");
        double initialCount = newDeltas.count();

        for (ObjectId have : commits.subList(0, 10)) {
            assertThat(fixture.history
                            .parsePack(fetchExactPack(commits.getLast(), have), List.of(have))
                            .values())
                    .noneMatch(header -> header.typeCode() == OBJ_BLOB);
        }

        assertThat(newDeltas.count() - initialCount).isEqualTo(3);
    }

    @Test
    void partialCloneGetsNoDeltaAgainstABlobThatItMayLack() throws IOException {
        ObjectId have = fixture.history.createCommit(Map.of("file", createFile(0)));
        fixture.push(UPSTREAM, MAIN, have);
        ObjectId want = fixture.history.createCommit(Map.of("file", createFile(0) + "edit"), have);
        fixture.push(UPSTREAM, MAIN, want);
        ObjectFilter filter = new ObjectFilter(1 << 20, Integer.MAX_VALUE);
        var request =
                new FetchRequest(List.of(want), List.of(have), List.of(), new Deepen.None(), filter, true, true, false);

        byte[] pack = StoreFixture.writePack(fixture.store.open(UPSTREAM), request);

        assertThat(fixture.history.indexPack(pack, /* haves= */ List.of())).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 20})
    void partialCloneGetsNoDeltaAgainstATreeAtAnotherPath(long blobSizeLimit) throws IOException {
        ObjectId have = fixture.history.createCommit(createDirectory("old", "first"));
        ObjectId want = fixture.history.createCommit(createDirectory("new", "second"), have);
        fixture.push(UPSTREAM, MAIN, want);
        ObjectFilter filter = new ObjectFilter(blobSizeLimit, Integer.MAX_VALUE);
        var request =
                new FetchRequest(List.of(want), List.of(have), List.of(), new Deepen.None(), filter, true, true, false);

        byte[] pack = StoreFixture.writePack(fixture.store.open(UPSTREAM), request);

        assertThat(fixture.history.indexPack(pack, /* haves= */ List.of())).hasSize(blobSizeLimit == 0 ? 3 : 4);
    }

    /** Returns 200 files in {@code directory}, of which one has {@code editedContent}. */
    private static Map<String, String> createDirectory(String directory, String editedContent) {
        return IntStream.range(0, 200)
                .boxed()
                .collect(Collectors.toMap(i -> directory + "/file" + i, i -> i == 0 ? editedContent : "content " + i));
    }

    @Test
    void objectThatWasPushedWholeIsSentAsADelta() throws IOException {
        ObjectId have = fixture.history.createCommit(Map.of("file", createFile(0)));
        fixture.push(UPSTREAM, MAIN, have);
        ObjectId want = fixture.history.createCommit(Map.of("file", createFile(0) + "edit"));
        byte[] pack = fixture.history.createThinPack(List.of(want), List.of());
        assertThat(StoreFixture.pushPack(fixture.store.open(UPSTREAM), MAIN + "2", want, pack))
                .isEqualTo(StoreFixture.UPDATED);
        assertThat(fetchExactPack(want, have)).hasSizeLessThan(MIN_WHOLE_FILE_BYTES);
    }

    /** In one push, the newest version is whole, and each older one is a delta against a newer one. */
    @Test
    void importedObjectIsSentAsADeltaAgainstTheSamePath() throws IOException {
        List<ObjectId> commits = new ArrayList<>(List.of(fixture.history.createCommit(Map.of("a/b/c", createFile(0)))));
        for (int edit = 1; edit <= 3; edit++) {
            String content = createFile(0) + "edit".repeat(edit);
            commits.add(fixture.history.createCommit(Map.of("a/b/c", content), commits.getLast()));
        }
        fixture.push(UPSTREAM, MAIN, commits.getLast());

        for (ObjectId want : commits.subList(1, commits.size())) {
            assertThat(fetchExactPack(want, commits.getFirst())).hasSizeLessThan(MIN_WHOLE_FILE_BYTES);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void fetchBetweenAnyTwoCommitsIsExact(int seed) throws IOException {
        Random random = new Random(seed);
        List<ObjectId> commits = new ArrayList<>(List.of(fixture.history.createCommit(createChanges(random))));
        fixture.push(UPSTREAM, MAIN, commits.getFirst());
        for (int push = 0; push < 8; push++) {
            ObjectId tip = pickCommit(commits, random);
            for (int i = random.nextInt(5); i >= 0; i--) {
                tip = fixture.history.createCommit(createChanges(random), tip);
                commits.add(tip);
            }
            fixture.push(UPSTREAM, MAIN + push, tip);
            if (random.nextInt(3) == 0) {
                fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
            }
            for (int fetch = 0; fetch < 5; fetch++) {
                fetchExactPack(pickCommit(commits, random), pickCommit(commits, random));
            }
        }
    }

    /** Fetches as a client that has only {@code have}, and expects exactly the missing objects. */
    private byte[] fetchExactPack(ObjectId want, ObjectId have) throws IOException {
        byte[] pack = StoreFixture.fetchPack(fixture.store.open(UPSTREAM), List.of(want), List.of(have));
        Set<ObjectId> expected = fixture.history.listReachable(List.of(want));
        expected.removeAll(fixture.history.listReachable(List.of(have)));
        assertThat(fixture.history.indexPack(pack, List.of(have))).containsExactlyInAnyOrderElementsOf(expected);
        return pack;
    }

    /** Edits, reverts or rewrites a file, and can replace a directory by a file or a file by a directory. */
    private static Map<String, String> createChanges(Random random) {
        String path = "directory/name" + random.nextInt(3);
        Map<String, String> changes = new HashMap<>(Map.of(path, "", path + "/file", ""));
        changes.put(
                random.nextInt(4) == 0 ? path + "/file" : path,
                createFile(random.nextInt(2)) + "edit".repeat(random.nextInt(8)));
        return changes;
    }

    private static ObjectId pickCommit(List<ObjectId> commits, Random random) {
        return commits.get(random.nextInt(commits.size()));
    }

    private static String createFile(int seed) {
        return new Random(seed)
                .longs(LINES_PER_FILE)
                .mapToObj(Long::toHexString)
                .collect(Collectors.joining("\n"));
    }
}
