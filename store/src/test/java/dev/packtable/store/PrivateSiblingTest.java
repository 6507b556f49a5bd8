package dev.packtable.store;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.format.TreeCursor;
import dev.packtable.store.layout.TestPack;
import dev.packtable.store.maintenance.TestMaintenance;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.CellKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** P6: a fork gets the same responses whether or not a private sibling holds the objects that it pushes. */
class PrivateSiblingTest {
    private static final RepositoryName SIBLING = new RepositoryName("test/sibling");
    private static final RepositoryName SECOND_FORK = new RepositoryName("test/second");
    private static final RepositoryName NESTED_FORK = new RepositoryName("test/nested");
    private static final String TOPIC = "refs/heads/topic";
    private static final String CONFIG = TestHistory.createText(1).repeat(8) + "\npin=";

    /** What the sibling has in common with the second of the fork's commits. */
    enum Guess {
        BLOB,
        TREE,
        COMMIT
    }

    @ParameterizedTest(name = "{0}, sibling pushes first: {1}")
    @CsvSource({"BLOB, true", "TREE, true", "COMMIT, true", "BLOB, false", "COMMIT, false"})
    void responsesAreEqual(Guess guess, boolean isSiblingFirst, @TempDir Path directory) throws IOException {
        Scenario alone = new Scenario(directory);
        Scenario withSibling = new Scenario(directory);

        alone.pushGuesses();
        alone.continueHistory();
        if (isSiblingFirst) {
            withSibling.pushSecret(guess);
        }
        withSibling.pushGuesses();
        if (!isSiblingFirst) {
            withSibling.pushSecret(guess);
        }
        withSibling.continueHistory();

        assertThat(withSibling.responses).containsExactlyEntriesOf(alone.responses);
        withSibling.fixture.assertCloneIsExact(FORK);
    }

    @ParameterizedTest(name = "{0} bytes, public: {1}")
    @CsvSource({"1040000, false, true", "1050000, false, false", "1040000, true, false"})
    void onlyFewPrivateDuplicatesAreStoredAgain(
            int fileBytes, boolean isPublic, boolean isStoredAgain, @TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        fixture.store.fork(UPSTREAM, FORK);
        fixture.store.updateSettings(
                UPSTREAM, _ -> {}, _ -> new RepositorySettings(UPSTREAM, "main", isPublic, true, List.of(), List.of()));
        ObjectId tip = pushRandomFile(fixture, fileBytes);

        fixture.push(FORK, MAIN, tip);

        assertThat(fixture.store.open(FORK).getPoolStatistics().storedBytes() / fileBytes)
                .isEqualTo(isStoredAgain ? 2 : 1);
        fixture.store.delete(FORK);
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC);
        assertThat(fixture.store.open(UPSTREAM).getPoolStatistics().storedBytes() / fileBytes)
                .isEqualTo(1);
    }

    @Test
    void compactionDoesNotMakeAPrivateUpstreamShareable(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        fixture.store.fork(UPSTREAM, FORK);
        ObjectId tip = pushRandomFile(fixture, 100_000);
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(Map.of("other", "text"), tip));
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);

        fixture.push(FORK, MAIN, tip);

        assertThat(fixture.store.open(FORK).getPoolStatistics().storedBytes()).isGreaterThan(200_000);
    }

    /** A GC that started before a copy was written removes the object and leaves the copy. */
    @Test
    void objectIsStoredAgainIfOnlyItsCopySurvivedGc(@TempDir Path directory) throws IOException {
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            StoreFixture fixture = new StoreFixture(directory);
            fixture.store.fork(UPSTREAM, FORK);
            ObjectId tip = fixture.history.createCommit(Map.of("file", CONFIG));
            fixture.push(UPSTREAM, TOPIC, tip);
            fixture.push(UPSTREAM, TOPIC, ObjectId.zeroId());
            try (var gc = new PausedOperation(
                    fixture,
                    step,
                    store -> store.runMaintenance(UPSTREAM, Set.of(MaintenanceTask.GC), ProgressListener.NONE))) {
                fixture.push(FORK, TOPIC, tip);
                fixture.push(FORK, TOPIC, ObjectId.zeroId());
                gc.finish();
                hasMoreSteps = gc.wasPaused();
            }

            fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(Map.of("other", "live duplicate")));
            fixture.push(FORK, MAIN, fixture.history.createCommit(Map.of("other", "live duplicate"), tip));

            fixture.assertCloneIsExact(FORK);
        }
    }

    @Test
    void lostCopyIsReportedAndAPushReplacesIt(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        fixture.store.fork(UPSTREAM, FORK);
        ObjectId tip = pushRandomFile(fixture, 100_000);
        Set<CellKey> originalKeys = Set.copyOf(fixture.chunks.getValues().keySet());
        fixture.push(FORK, MAIN, tip);
        fixture.chunks
                .getValues()
                .entrySet()
                .removeIf(cell -> !originalKeys.contains(cell.getKey()) && cell.getValue().length > 100_000);
        assertThat(fixture.runMaintenance(FORK, MaintenanceTask.VERIFY).affectedRepositories())
                .containsExactly(FORK);

        byte[] pack = fixture.history.createThinPack(List.of(tip), List.of());
        assertThat(StoreFixture.pushPack(fixture.store.open(FORK), MAIN + 2, tip, pack))
                .isEqualTo(UPDATED);

        fixture.assertCloneIsExact(FORK);
    }

    /** Pushes a root commit with one incompressible file to upstream. */
    private static ObjectId pushRandomFile(StoreFixture fixture, int fileBytes) throws IOException {
        ObjectId tip =
                fixture.history.createCommit(Map.of("file", TestHistory.createRandomBytes(new Random(1), fileBytes)));
        fixture.push(UPSTREAM, MAIN, tip);
        return tip;
    }

    /** One pool, and the digests of the responses that its forks have been sent. */
    private static final class Scenario {
        final StoreFixture fixture;
        final TestHistory history;
        final Map<String, String> responses = new LinkedHashMap<>();
        final List<ObjectId> commits = new ArrayList<>();

        Scenario(Path directory) throws IOException {
            fixture = new StoreFixture(directory);
            history = fixture.history;
            commits.add(history.createCommit(Map.of("etc/config", CONFIG, "readme", TestHistory.createText(2))));
            fixture.push(UPSTREAM, MAIN, commits.getFirst());
            List.of(SIBLING, FORK, SECOND_FORK).forEach(name -> fixture.store.fork(UPSTREAM, name));
            for (int pin = 1; pin <= 4; pin++) {
                commits.add(history.createCommit(Map.of("etc/config", CONFIG + pin), commits.getLast()));
            }
        }

        void pushSecret(Guess guess) throws IOException {
            ObjectId tip = switch (guess) {
                case BLOB -> history.createCommit(Map.of("secret", CONFIG + 2), commits.getFirst());
                case TREE -> history.createCommit(Map.of("etc/config", CONFIG + 2), commits.getFirst());
                case COMMIT -> commits.get(2);
            };
            fixture.push(SIBLING, MAIN, tip);
        }

        /** Sends whole objects, so that their encoding differs from that of the sibling's thin pack. */
        void pushGuesses() throws IOException {
            TestPack pack = new TestPack();
            for (int pin = 1; pin <= 2; pin++) {
                byte[] root = history.readObject(history.getTree(commits.get(pin)));
                pack.addObject(OBJ_COMMIT, history.readObject(commits.get(pin)))
                        .addObject(OBJ_TREE, root)
                        .addObject(OBJ_TREE, history.readObject(new TreeCursor(root).getId()))
                        .addObject(OBJ_BLOB, (CONFIG + pin).getBytes(UTF_8));
            }
            assertThat(StoreFixture.pushPack(fixture.store.open(FORK), MAIN, commits.get(2), pack.toBytes()))
                    .isEqualTo(UPDATED);
            recordResponses("after the guesses", FORK);
        }

        void continueHistory() throws IOException {
            fixture.push(FORK, MAIN, commits.get(3));
            fixture.push(FORK, MAIN, commits.get(4));
            recordResponses("after thin pushes", FORK);
            fixture.store.fork(FORK, NESTED_FORK);
            recordResponses("of a fork of the fork", NESTED_FORK);
            PushRequest update = new PushRequest(
                    List.of(new RefCommand(MAIN, commits.getFirst(), commits.getLast())),
                    false,
                    true,
                    PushPolicy.ALLOW_ALL,
                    "test");
            assertThat(fixture.store
                            .open(SECOND_FORK)
                            .pushFrom(fixture.store.open(FORK), update, null, ProgressListener.NONE))
                    .containsExactly(UPDATED);
            recordResponses("after an update from the fork", SECOND_FORK);
            TestMaintenance.compactFrom(fixture, 1);
            recordResponses("after a compaction of the pushes", FORK);
            fixture.runMaintenance(FORK, MaintenanceTask.COMPACT);
            recordResponses("after a compaction of the pool", FORK);
            assertThat(fixture.runMaintenance(FORK, MaintenanceTask.GC, MaintenanceTask.VERIFY)
                            .affectedRepositories())
                    .isEmpty();
            recordResponses("after GC and verify", FORK);
        }

        private void recordResponses(String stage, RepositoryName name) throws IOException {
            Repository repository = fixture.store.open(name);
            List<ObjectId> tips = StoreFixture.listTips(repository);
            for (int haveCount = 0; haveCount <= commits.indexOf(tips.getFirst()); haveCount++) {
                for (Deepen deepen :
                        List.of(new Deepen.None(), new Deepen.ByDepth(1, false), new Deepen.ByDepth(3, false))) {
                    for (boolean isThin : List.of(true, false)) {
                        var request = new FetchRequest(
                                tips,
                                commits.subList(0, haveCount),
                                List.of(),
                                deepen,
                                ObjectFilter.NONE,
                                isThin,
                                isThin,
                                false);
                        byte[] pack = StoreFixture.writePack(repository, request);
                        responses.put(
                                "%s, %d haves, %s, thin: %b".formatted(stage, haveCount, deepen, isThin),
                                HexFormat.of()
                                        .formatHex(
                                                Codecs.createDigest("SHA-256").digest(pack)));
                    }
                }
            }
        }
    }
}
