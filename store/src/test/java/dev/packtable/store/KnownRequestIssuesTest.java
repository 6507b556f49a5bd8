package dev.packtable.store;

import static dev.packtable.store.MaintenanceTask.DETACH;
import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static dev.packtable.store.StoreFixture.fetchPack;
import static dev.packtable.table.KnownIssue.assertFixed;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.protobuf.ByteString;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.layout.TestPack;
import dev.packtable.store.maintenance.TestMaintenance;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.KnownIssue;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of pushes, fetches and deletions. */
class KnownRequestIssuesTest {

    private static final int LAYER_TAG_COUNT = 1_000;

    private StoreFixture fixture;
    private TestHistory history;
    private ObjectId base;

    @BeforeEach
    void pushBase(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        history = fixture.history;
        base = history.createCommit(Map.of("a", TestHistory.createText(1)));
        fixture.push(UPSTREAM, MAIN, base);
    }

    @AfterEach
    void closeStore() {
        fixture.store.close();
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void packSizeHidesSiblingContent() throws IOException {
        fixture.store.fork(UPSTREAM, FORK);
        fixture.push(UPSTREAM, MAIN, history.createCommit(Map.of("settings", formatSettings(7391)), base));

        int wrongGuessBytes = pushAndFetchUncompressed(formatSettings(1234)).length;
        int rightGuessBytes = pushAndFetchUncompressed(formatSettings(7391)).length;

        assertFixed(
                "[pack size]", () -> assertThat(rightGuessBytes).as("pack size").isEqualTo(wrongGuessBytes));
    }

    /** Counts sequential round trips, which determine the duration of a small push. */
    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void pushDurationHidesSiblingContent(@TempDir Path directory) throws IOException {
        int wrongGuessCount = countRoundTripsOfGuess(directory, 1234);
        int rightGuessCount = countRoundTripsOfGuess(directory, 7391);

        assertFixed(
                "[round trips]",
                () -> assertThat(rightGuessCount).as("round trips").isEqualTo(wrongGuessCount));
    }

    /** Every entry has the same encoding, whoever pushed it first. */
    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void packOrderHidesSiblingContent() throws IOException {
        fixture.store.fork(UPSTREAM, FORK);
        fixture.push(UPSTREAM, MAIN, history.createCommit(Map.of("settings", formatSettings(7391)), base));
        TestPack expected = new TestPack();
        List<ObjectId> guessIds = new ArrayList<>();
        for (int guess = 7390; guess <= 7392; guess++) {
            byte[] content = formatSettings(guess).getBytes(ISO_8859_1);
            expected.addObject(OBJ_BLOB, content);
            guessIds.add(TestPack.computeBlobId(content));
            new TestPack().addObject(OBJ_BLOB, content).pushTag(fixture.store.open(FORK), guessIds.getLast());
        }

        byte[] pack = fetchPack(fixture.store.open(FORK), guessIds, List.of());

        assertThat(pack).hasSameSizeAs(expected.toBytes());
        assertFixed("[pack]", () -> assertThat(pack).as("pack").isEqualTo(expected.toBytes()));
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void deletionNeedsNoEventShard() {
        InMemoryMetadataTable metadata = new InMemoryMetadataTable() {
            @Override
            public synchronized ReadResult read(ByteString partition, List<RangeQuery> queries) {
                if (partition.toStringUtf8().startsWith("event_feed/")) {
                    throw new UnavailableException("the shard has no quorum");
                }
                return super.read(partition, queries);
            }
        };
        try (RepositoryStore store = fixture.createStore(
                new Tables(fixture.chunks, fixture.objectIndex, metadata), false, ObjectHasher.DEFAULT)) {
            store.create(RepositorySettings.createDefault(UPSTREAM));

            assertFixed("the shard has no quorum", () -> store.delete(UPSTREAM));
        }
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void packSurvivesSweepOfThePoolThatADetachLeft() throws IOException {
        try (RepositoryStore store = fixture.createColdStore()) {
            Repository repository = store.open(UPSTREAM);
            TestMaintenance.deletePoolAfter(fixture, () -> fixture.runMaintenance(UPSTREAM, DETACH));
            TestMaintenance.sweepTwice(fixture);

            assertFixed("was deleted", () -> fixture.assertCloneIsExact(repository));
        }
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void listingSurvivesSweepOfItsRefLayer() throws IOException {
        createTags("old");
        try (RepositoryStore store = fixture.createColdStore()) {
            Repository repository = store.open(UPSTREAM);
            createTags("new");
            TestMaintenance.sweepTwice(fixture);

            assertFixed(
                    "outlasted the grace period",
                    () -> assertThat(repository.listRefs("refs/tags/", "")).hasSize(LAYER_TAG_COUNT));
        }
    }

    /** The pushes' waits end at once, as if each attempt of the detach took longer than a push waits. */
    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void slowDetachSucceedsDuringConstantPushes(@TempDir Path directory) {
        StoreOptions options = StoreFixture.createOptions(directory, false);
        ByteString pool = fixture.getMemberId(UPSTREAM).pool().toBytes();
        AtomicInteger pushCount = new AtomicInteger();
        try (var pusher = new TableRepositoryStore(fixture.tables, options, createRuntimeWithoutWaits())) {
            var metadata = (MetadataTable) Proxy.newProxyInstance(
                    MetadataTable.class.getClassLoader(),
                    new Class<?>[] {MetadataTable.class},
                    (_, method, arguments) -> {
                        if (method.getName().equals("write") && arguments[0].equals(pool)) {
                            boolean isCreation = pushCount.getAndIncrement() % 2 == 0;
                            StoreFixture.pushPack(
                                    pusher.open(UPSTREAM),
                                    "refs/tags/busy",
                                    isCreation ? base : ObjectId.zeroId(),
                                    null);
                        }
                        return method.invoke(fixture.tables.metadata(), arguments);
                    });
            try (var store = fixture.createStore(
                    new Tables(fixture.chunks, fixture.objectIndex, metadata), false, ObjectHasher.DEFAULT)) {
                assertFixed(
                        "detaching conflicted with other writes",
                        () -> store.runMaintenance(UPSTREAM, Set.of(DETACH), ProgressListener.NONE));
            }
        }
    }

    private static StoreRuntime createRuntimeWithoutWaits() {
        return new InlineRuntime() {
            @Override
            public long getEpochMillis() {
                return StoreFixture.RUNTIME.getEpochMillis();
            }

            @Override
            public void schedule(Duration delay, Runnable task) {}
        };
    }

    private void createTags(String prefix) throws IOException {
        List<RefCommand> commands = IntStream.range(0, LAYER_TAG_COUNT)
                .mapToObj(index -> new RefCommand("refs/tags/" + prefix + index, ObjectId.zeroId(), base))
                .toList();
        assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, null))
                .containsOnly(StoreFixture.UPDATED);
    }

    private static String formatSettings(int pin) {
        return "# settings\n".repeat(5) + "PIN=" + pin;
    }

    private static int countRoundTripsOfGuess(Path directory, int guess) throws IOException {
        StoreFixture pool = new StoreFixture(directory);
        pool.store.fork(UPSTREAM, FORK);
        pool.push(UPSTREAM, MAIN, pool.history.createCommit(Map.of("settings", formatSettings(7391))));
        pool.store.close();
        byte[] content = formatSettings(guess).getBytes(ISO_8859_1);
        RoundTripCounter counter = new RoundTripCounter();
        try (RepositoryStore store = counter.createColdStore(pool, StoreFixture.createOptions(directory, false))) {
            new TestPack().addObject(OBJ_BLOB, content).pushTag(store.open(FORK), TestPack.computeBlobId(content));
            return counter.getRoundTripCount();
        }
    }

    private byte[] pushAndFetchUncompressed(String text) throws IOException {
        byte[] content = text.getBytes(ISO_8859_1);
        ObjectId id = TestPack.computeBlobId(content);
        new TestPack()
                .addEntry(
                        EntryHeader.ofWholeObject(OBJ_BLOB, content.length),
                        TestPack.deflate(content, Deflater.NO_COMPRESSION))
                .pushTag(fixture.store.open(FORK), id);
        return fetchPack(fixture.store.open(FORK), List.of(id), List.of());
    }
}
