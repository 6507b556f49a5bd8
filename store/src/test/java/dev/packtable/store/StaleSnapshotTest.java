package dev.packtable.store;

import static dev.packtable.store.MaintenanceTask.COMPACT;
import static dev.packtable.store.MaintenanceTask.DETACH;
import static dev.packtable.store.MaintenanceTask.GC;
import static dev.packtable.store.MaintenanceTask.VERIFY;
import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static dev.packtable.store.StoreFixture.fetchPack;
import static dev.packtable.store.StoreFixture.pushPack;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.packtable.store.layout.TestPack;
import dev.packtable.store.maintenance.TestMaintenance;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.eclipse.jgit.lib.Constants;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests whose snapshot maintenance invalidates while they run. */
class StaleSnapshotTest {
    private static final String TOPIC = "refs/heads/topic";

    private StoreFixture fixture;
    private RepositoryStore coldStore;
    private TestHistory history;
    private ObjectId base;

    @BeforeEach
    void pushBase(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        coldStore = fixture.createColdStore();
        history = fixture.history;
        base = history.createCommit(Map.of("a", TestHistory.createText(1)));
        fixture.push(UPSTREAM, MAIN, base);
    }

    @AfterEach
    void closeStores() {
        coldStore.close();
        fixture.store.close();
    }

    /** The upstream's topic makes the fork's objects, and so the delta base, have other numbers after the detach. */
    @Test
    void thinPushFollowsDetachAtEachStep(@TempDir Path directory) throws IOException {
        ObjectId parent = history.createCommit(Map.of("b", TestHistory.createText(2)), base);
        ObjectId tip = history.createCommit(Map.of("b", TestHistory.createText(2) + "edit"), parent);
        byte[] pack = history.createThinPack(List.of(tip), List.of(parent));
        assertThat(history.parsePack(pack, List.of(parent)).values()).anyMatch(header -> header.baseId() != null);
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            fixture.store.close();
            fixture = new StoreFixture(directory, history);
            fixture.store.fork(UPSTREAM, FORK);
            fixture.push(UPSTREAM, TOPIC, history.createCommit(Map.of("topic", "topic")));
            fixture.push(FORK, MAIN, parent);
            AtomicInteger policyCallCount = new AtomicInteger();
            PushPolicy policy = _ -> {
                policyCallCount.incrementAndGet();
                return Map.of();
            };
            try (var push = new PausedOperation(
                    fixture,
                    step,
                    store -> assertThat(
                                    pushWithPolicy(store.open(FORK), new RefCommand(MAIN, parent, tip), pack, policy))
                            .containsExactly(UPDATED))) {
                hasMoreSteps = push.wasPaused();
                fixture.runMaintenance(FORK, DETACH);
                push.finish();
            }

            assertThat(policyCallCount).hasValue(1);
            assertThat(StoreFixture.listTips(fixture.store.open(FORK))).containsExactly(tip);
            fixture.assertCloneIsExact(FORK);
        }
    }

    @Test
    void pushDoesNotFollowNameToAnotherRepository() throws IOException {
        Repository repository = fixture.store.open(UPSTREAM);
        fixture.store.delete(UPSTREAM);
        fixture.store.create(RepositorySettings.createDefault(UPSTREAM));

        assertThatThrownBy(() -> pushPack(repository, TOPIC, base, history.createThinPack(List.of(base), List.of())))
                .hasMessageContaining("deleted during the request");
        assertThat(fixture.store.open(UPSTREAM).listRefs("", "")).isEmpty();
    }

    @Test
    void pushIsNotAppliedWithoutTheVerdictOfItsPolicy() {
        PushPolicy policy = _ -> {
            throw new StaleSnapshotException("no verdict");
        };

        assertThatThrownBy(() -> pushWithPolicy(
                        fixture.store.open(UPSTREAM),
                        new RefCommand(TOPIC, ObjectId.zeroId(), base),
                        new TestPack().toBytes(),
                        policy))
                .hasMessage("no verdict");
        assertThat(fixture.store.open(UPSTREAM).findRef(TOPIC)).isEmpty();
    }

    @Test
    void readSurvivesSweepOfThePoolThatADetachLeft() throws IOException {
        Repository repository = coldStore.open(UPSTREAM);
        GitObject foundEarlier = repository.findObject(base).orElseThrow();
        ObjectId later = history.createCommit(Map.of("b", "b"), base);
        fixture.push(UPSTREAM, MAIN, later);
        detachAndSweep();

        assertThat(foundEarlier.openStream()).hasBinaryContent(history.readObject(base));
        for (ObjectId id : history.listReachable(List.of(base))) {
            assertThat(repository.findObject(id).orElseThrow().openStream()).hasBinaryContent(history.readObject(id));
        }
        assertThat(repository.findObject(later)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readAfterSweptDetachIsRefusedIfRefsHaveLostHistory(boolean hasReadBefore) throws IOException {
        ObjectId topic = history.createCommit(Map.of("b", "b"), base);
        fixture.push(UPSTREAM, TOPIC, topic);
        Repository repository = coldStore.open(UPSTREAM);
        detachAndSweep();
        if (hasReadBefore) {
            assertThat(repository.findObject(topic)).isPresent();
        }

        fixture.push(UPSTREAM, TOPIC, ObjectId.zeroId());

        assertThatThrownBy(() -> repository.findObject(topic)).isInstanceOf(StaleSnapshotException.class);
    }

    @Test
    void refLogFollowsDetach() {
        Repository repository = fixture.store.open(UPSTREAM);
        fixture.runMaintenance(UPSTREAM, DETACH);

        repository.clearRefLog();

        assertThat(fixture.store.open(UPSTREAM).readRefLog(0, 10, _ -> {})).isEmpty();
    }

    @Test
    void unconnectedPushIsRejectedAfterGc() throws IOException {
        ObjectId topic = history.createCommit(Map.of("b", TestHistory.createText(2)), base);
        ObjectId tip = history.createCommit(Map.of("b", TestHistory.createText(2) + "edit"), topic);
        byte[] pack = history.createThinPack(List.of(tip), List.of(topic));
        fixture.push(UPSTREAM, TOPIC, history.createCommit(Map.of("unrelated", "unrelated"), base));
        Repository repository = fixture.store.open(UPSTREAM);
        collectTopic();

        assertThatThrownBy(() -> pushPack(repository, MAIN, tip, pack)).isInstanceOf(InvalidRequestException.class);
    }

    /** The pack is a chain of deltas from the blob of {@code main}. The topic also reaches the blobs inside the chain. */
    @Test
    void thinPushUsesItsOwnDeltaBase() throws IOException {
        String text = TestHistory.createText(1);
        Map<String, String> versions = new HashMap<>();
        TestPack pack = new TestPack();
        for (int index = 0; index < 20; index++) {
            String version = text + "x".repeat(index);
            versions.put("version" + index, version);
            pack.addDelta(history.createBlob(version), TestPack.createDelta(version.length(), 1, new byte[] {'x'}));
        }
        ObjectId newBlob = history.createBlob(text + "x".repeat(versions.size()));
        fixture.push(UPSTREAM, TOPIC, history.createCommit(versions, base));
        Repository repository = fixture.store.open(UPSTREAM);
        PushPolicy collectBeforeCommit = _ -> {
            collectTopic();
            return Map.of();
        };
        var command = new RefCommand("refs/tags/blob", ObjectId.zeroId(), newBlob);

        assertThat(pushWithPolicy(repository, command, pack.toBytes(), collectBeforeCommit))
                .containsExactly(UPDATED);
    }

    @Test
    void thinPackWithMutualDeltasKeepsOneBaseInTheRepository() throws IOException {
        ObjectId first = history.createBlob("first");
        ObjectId second = history.createBlob("second");
        fixture.push(UPSTREAM, "refs/tags/first", first);

        new TestPack()
                .addDelta(first, TestPack.createDelta("first".length(), 0, "second".getBytes(ISO_8859_1)))
                .addDelta(second, TestPack.createDelta("second".length(), 0, "first".getBytes(ISO_8859_1)))
                .pushTag(fixture.store.open(UPSTREAM), second);

        fixture.assertCloneIsExact(UPSTREAM);
    }

    /** The hasher gives all contents of one length the same ID. No ref reaches the pack's copy of the base. */
    @Test
    void thinPackCannotReplaceItsBaseWithACollidingObject() throws IOException {
        IntFunction<ObjectId> idOfLength = length -> ObjectId.fromString("%08x%032x".formatted(length, 0));
        try (RepositoryStore store =
                fixture.createStore(fixture.tables, false, (_, _, content) -> idOfLength.apply(content.remaining()))) {
            for (String text : List.of("a", "bb")) {
                new TestPack()
                        .addObject(Constants.OBJ_BLOB, text.getBytes(ISO_8859_1))
                        .pushTag(store.open(UPSTREAM), idOfLength.apply(text.length()));
            }
            TestPack pack = new TestPack()
                    .addDelta(idOfLength.apply(1), TestPack.createDelta(1, 2, new byte[0]))
                    .addDelta(idOfLength.apply(2), TestPack.createDelta(2, 2, new byte[0]));

            assertThatThrownBy(() -> pack.pushTag(store.open(UPSTREAM), idOfLength.apply(4)))
                    .hasMessageContaining("collision");
        }
    }

    @Test
    void fetchRecognizesHaveWhoseIndexCellWasSwept() throws IOException {
        ObjectId topic = history.createCommit(Map.of("b", "b"), base);
        ObjectId tip = history.createCommit(Map.of("c", "c"), base);
        fixture.push(UPSTREAM, TOPIC, topic);
        fixture.push(UPSTREAM, MAIN, tip);
        Repository repository = coldStore.open(UPSTREAM);
        collectTopic();
        // The sweep deletes index cells before chunks.
        var chunks = Map.copyOf(fixture.chunks.getValues());
        TestMaintenance.sweepTwice(fixture);
        fixture.chunks.getValues().putAll(chunks);

        assertThat(repository.findCommon(List.of(topic))).containsExactly(topic);
        assertThat(repository.openHistory(repository).findByPrefix(topic.abbreviate(8)))
                .containsOnlyKeys(topic);
        assertThat(history.parsePack(fetchPack(repository, List.of(tip), List.of(topic)), List.of(base)))
                .containsKey(tip)
                .doesNotContainKey(base);
    }

    @ParameterizedTest
    @ValueSource(strings = {"content", "size", "history", "fetch"})
    void readSurvivesSweepOfCompactedSegments(String readKind) throws IOException {
        ObjectId tip = history.createCommit(Map.of("b", "b"), base);
        fixture.push(UPSTREAM, MAIN, tip);
        Repository repository = coldStore.open(UPSTREAM);
        fixture.runMaintenance(UPSTREAM, COMPACT);
        TestMaintenance.sweepTwice(fixture);

        switch (readKind) {
            case "content" ->
                assertThat(repository.findObject(base).orElseThrow().openStream())
                        .hasBinaryContent(history.readObject(base));
            case "size" ->
                assertThat(repository.findObject(base).orElseThrow().getSize())
                        .isEqualTo(history.readObject(base).length);
            case "history" -> {
                assertThat(repository.openHistory(repository).streamCommits(tip, null, "a"))
                        .containsExactly(base);
                assertThat(repository.openHistory(repository).countCommits(tip, base))
                        .isOne();
            }
            default -> fixture.assertCloneIsExact(repository);
        }
    }

    @Test
    void verifySurvivesSweepOfCompactedSegments() throws IOException {
        boolean hasMoreSteps = true;
        ObjectId tip = history.createCommit(Map.of("b", TestHistory.createRandomBytes(new Random(1), 300_000)), base);
        fixture.push(UPSTREAM, MAIN, tip);
        for (int step = 0; hasMoreSteps; step++) {
            try (var verify = new PausedOperation(fixture, step, store -> {
                MaintenanceReport report = store.runMaintenance(UPSTREAM, Set.of(VERIFY), ProgressListener.NONE);
                assertThat(report.affectedRepositories()).isEmpty();
                assertThat(report.verifiedObjectCount())
                        .isEqualTo(history.listReachable(List.of(tip)).size());
            })) {
                hasMoreSteps = verify.wasPaused();
                fixture.runMaintenance(UPSTREAM, COMPACT);
                TestMaintenance.sweepTwice(fixture);
                verify.finish();
            }
        }
    }

    @Test
    void maintenanceOfDeletedPoolFindsNoRepository() {
        fixture.disableRetention(UPSTREAM);
        Consumer<Repository> deletePool =
                _ -> TestMaintenance.deletePoolAfter(fixture, () -> fixture.store.delete(UPSTREAM));

        assertThatThrownBy(() -> coldStore.runMaintenance(UPSTREAM, deletePool, Set.of(GC), ProgressListener.NONE))
                .isInstanceOf(RepositoryNotFoundException.class);
    }

    @Test
    void maintenanceOfDeletedPoolFollowsDetach() throws IOException {
        Consumer<Repository> deletePool =
                _ -> TestMaintenance.deletePoolAfter(fixture, () -> fixture.runMaintenance(UPSTREAM, DETACH));

        assertThat(coldStore
                        .runMaintenance(UPSTREAM, deletePool, Set.of(VERIFY), ProgressListener.NONE)
                        .verifiedObjectCount())
                .isEqualTo(history.listReachable(List.of(base)).size());
    }

    private static List<RefResult> pushWithPolicy(
            Repository repository, RefCommand command, byte[] pack, PushPolicy policy) throws IOException {
        return repository.push(
                new PushRequest(List.of(command), false, /* isAdmin= */ true, policy, "test"),
                new ByteArrayInputStream(pack),
                ProgressListener.NONE);
    }

    private void detachAndSweep() {
        TestMaintenance.deletePoolAfter(fixture, () -> fixture.runMaintenance(UPSTREAM, DETACH));
        TestMaintenance.sweepTwice(fixture);
    }

    private void collectTopic() {
        assertDoesNotThrow(() -> fixture.push(UPSTREAM, TOPIC, ObjectId.zeroId()));
        assertThat(fixture.runMaintenance(UPSTREAM, GC).removedObjectCount()).isPositive();
    }
}
