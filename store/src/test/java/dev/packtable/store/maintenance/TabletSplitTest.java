package dev.packtable.store.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.Event;
import dev.packtable.store.EventPage;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.TestHistory;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.simulation.ShardedMetadataTable;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Outbox;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.memory.InMemoryContentTable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the event feed and the GC queue do when metadata tablets split between a change and their reads. */
class TabletSplitTest {
    private static final Duration GRACE_PERIOD = Duration.ofMinutes(15);
    private static final String TOPIC = "refs/heads/topic";

    private final ShardedMetadataTable table = new ShardedMetadataTable(1, ClusterVersion.V4.getNumber());
    private final ManualClockRuntime runtime =
            new ManualClockRuntime(Instant.parse("2030-01-01T00:00:00Z").toEpochMilli(), Map.of());
    private final TestHistory history = new TestHistory();
    private final List<RepositoryName> names = IntStream.range(0, 20)
            .mapToObj(index -> new RepositoryName("test/r" + index))
            .toList();
    private RepositoryStore store;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        store = new TableRepositoryStore(
                new Tables(new InMemoryContentTable(), new InMemoryContentTable(), table),
                new StoreOptions(
                        directory,
                        16 << 20,
                        1L << 30,
                        true,
                        GRACE_PERIOD,
                        Duration.ofHours(6),
                        /* retentionPeriod= */ Duration.ZERO),
                runtime);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void cursorFromBeforeTheSplitsGetsEveryEventInOrderOnItsFirstPage() throws IOException {
        String cursor = store.readEvents(EventPage.END_CURSOR, 1).nextCursor();
        createRepositories();
        table.splitTablet();
        pushTopics();
        table.splitTablet();
        table.splitTablet();
        deleteTopics();

        List<Event> events = store.readEvents(cursor, 1000).events();

        assertThat(names)
                .allSatisfy(name -> assertThat(events)
                        .filteredOn(event -> event.name().equals(name))
                        .extracting(Event::type)
                        .containsExactly(
                                Event.Type.CREATE,
                                Event.Type.REF_UPDATE,
                                Event.Type.REF_UPDATE,
                                Event.Type.REF_UPDATE));
    }

    @Test
    void endCursorFollowsTheChangesInANewTablet() {
        table.splitTablet();
        createRepositories();

        String cursor = store.readEvents(EventPage.END_CURSOR, 1).nextCursor();

        assertThat(store.readEvents(cursor, 1000).events()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gcNoticeIsServedOnEitherSideOfASplit(boolean splitsFirst) throws IOException {
        createRepositories();
        pushTopics();
        if (splitsFirst) {
            table.splitTablet();
        }
        deleteTopics();
        table.splitTablet();

        runtime.advanceClock(GRACE_PERIOD.plusMinutes(5));

        assertThat(names).allMatch(name -> store.open(name).getPoolStatistics().objectCount() == 3);
    }

    @Test
    void markInTheParentDoesNotOutliveItsRepository() {
        createRepositories();
        table.splitTablet();
        names.forEach(store::delete);

        runtime.advanceClock(Duration.ofDays(2));

        assertThat(Outbox.listPartitions(table))
                .hasSize(2)
                .allSatisfy(outbox -> assertThat(table.read(outbox, List.of(RangeQuery.ofRange(KeyRange.ALL)))
                                .cells()
                                .getFirst())
                        .isEmpty());
    }

    private void createRepositories() {
        names.forEach(name -> store.create(RepositorySettings.createDefault(name)));
    }

    private void pushTopics() throws IOException {
        ObjectId base = history.createCommit(Map.of("a", "a"));
        ObjectId tip = history.createCommit(Map.of("b", "b"), base);
        for (RepositoryName name : names) {
            assertThat(StoreFixture.pushPack(
                            store.open(name),
                            StoreFixture.MAIN,
                            base,
                            history.createThinPack(List.of(base), List.of())))
                    .isEqualTo(StoreFixture.UPDATED);
            assertThat(StoreFixture.pushPack(
                            store.open(name), TOPIC, tip, history.createThinPack(List.of(tip), List.of(base))))
                    .isEqualTo(StoreFixture.UPDATED);
        }
    }

    private void deleteTopics() throws IOException {
        for (RepositoryName name : names) {
            assertThat(StoreFixture.pushPack(store.open(name), TOPIC, ObjectId.zeroId(), null))
                    .isEqualTo(StoreFixture.UPDATED);
        }
    }
}
