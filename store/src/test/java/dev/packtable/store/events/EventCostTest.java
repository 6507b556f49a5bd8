package dev.packtable.store.events;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.packtable.store.Event;
import dev.packtable.store.EventPage;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.PoolChangePage;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.WriteResult;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The mechanisms that keep the feed's requests and cells in proportion to the changes. */
class EventCostTest {
    private final AtomicInteger shardReadCount = new AtomicInteger();
    private final AtomicInteger shardWriteCount = new AtomicInteger();
    private final AtomicReference<Runnable> beforeShardWrite = new AtomicReference<>(() -> {});
    private final InMemoryMetadataTable table = new InMemoryMetadataTable() {
        @Override
        public synchronized ReadResult read(ByteString partition, List<RangeQuery> queries) {
            shardReadCount.addAndGet(isShard(partition) ? 1 : 0);
            return super.read(partition, queries);
        }

        @Override
        public synchronized WriteResult write(
                ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
            if (isShard(partition)) {
                shardWriteCount.incrementAndGet();
                beforeShardWrite.getAndSet(() -> {}).run();
            }
            return super.write(partition, conditions, mutations);
        }
    };
    private final Tables tables = new Tables(new InMemoryContentTable(), new InMemoryContentTable(), table);

    @TempDir
    private Path directory;

    private RepositoryStore store;
    private String cursor;

    @BeforeEach
    void createUpstream() {
        store = new TableRepositoryStore(tables, StoreFixture.createOptions(directory, false), new InlineRuntime());
        store.create(RepositorySettings.createDefault(UPSTREAM));
        cursor = store.readEvents(EventPage.END_CURSOR, 1).nextCursor();
    }

    @Test
    void watchReadsOneCellUntilAnotherFrontendCommitsAChange() {
        BooleanSupplier hasChanged = store.watchEvents();
        shardReadCount.set(0);
        for (int pollCount = 0; pollCount < 10; pollCount++) {
            assertThat(hasChanged.getAsBoolean()).isFalse();
        }
        assertThat(shardReadCount).hasValue(10);

        try (var other = new TableRepositoryStore(
                tables, StoreFixture.createOptions(directory, true), new SimpleMeterRegistry())) {
            other.fork(UPSTREAM, FORK);
            // The clock of the watch does not advance, so it cannot time out.
            await().atMost(Duration.ofMinutes(2)).until(hasChanged::getAsBoolean);
        }
    }

    @Test
    void idlePollReadsEachShardOnce() {
        shardReadCount.set(0);

        assertThat(store.readEvents(cursor, 10, /* isPassive= */ true).events()).isEmpty();

        assertThat(shardReadCount).hasValue(16);
    }

    @Test
    void repositoriesShareAppends() {
        for (int index = 0; index < 300; index++) {
            store.fork(UPSTREAM, new RepositoryName("test/fork-" + index));
        }
        shardWriteCount.set(0);

        store.readEvents(EventPage.END_CURSOR, 1);

        assertThat(shardWriteCount.get()).isLessThanOrEqualTo(32);
        // A page has at most 32 events of one shard.
        EventPage first = store.readEvents(cursor, 1000);
        EventPage second = store.readEvents(first.nextCursor(), 1000);
        assertThat(first.events().size() + second.events().size()).isEqualTo(300);
    }

    @Test
    void publisherThatOutlastsTheProgressRepeatsNoCreation() {
        store.fork(UPSTREAM, FORK);
        beforeShardWrite.set(this::deleteForkAndExpireProgress);

        store.readEvents(EventPage.END_CURSOR, 1);

        assertThat(store.readEvents(cursor, 10).events())
                .extracting(Event::type)
                .containsExactly(Event.Type.CREATE, Event.Type.DELETE);
    }

    @Test
    void publisherThatOutlastsTheProgressRepeatsNoDeletion() {
        store.fork(UPSTREAM, FORK);
        store.delete(FORK);
        beforeShardWrite.set(this::expireProgress);

        store.readEvents(EventPage.END_CURSOR, 1);

        assertThat(store.readEvents(cursor, 10).events())
                .extracting(Event::type)
                .containsExactly(Event.Type.CREATE, Event.Type.DELETE);
    }

    @Test
    void detachIsAChangeOfTwoPoolsButNoEvent() {
        store = new TableRepositoryStore(
                tables, StoreFixture.createOptions(directory, false), new SimpleMeterRegistry());
        long formerPoolId = store.fork(UPSTREAM, FORK).getVersion().poolId();
        cursor = store.readEvents(EventPage.END_CURSOR, 1).nextCursor();
        String poolCursor = store.readPoolChanges(EventPage.END_CURSOR, 1).nextCursor();
        store.runMaintenance(FORK, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE);
        store.delete(UPSTREAM);

        assertThat(store.readPoolChanges(poolCursor, 10).changes())
                .extracting(PoolChangePage.Change::poolId, PoolChangePage.Change::isMove)
                .containsExactlyInAnyOrder(
                        tuple(formerPoolId, true),
                        tuple(store.open(FORK).getVersion().poolId(), true),
                        tuple(formerPoolId, false));
        assertThat(store.readEvents(cursor, 1).events()).extracting(Event::type).containsExactly(Event.Type.DELETE);
        assertThatThrownBy(() -> store.readPoolChanges(cursor, 10)).isInstanceOf(InvalidRequestException.class);
    }

    private void deleteForkAndExpireProgress() {
        store.delete(FORK);
        expireProgress();
    }

    private void expireProgress() {
        store.readEvents(EventPage.END_CURSOR, 1);
        StoreRuntime laterRuntime = new InlineRuntime() {
            @Override
            public long getEpochMillis() {
                return Duration.ofDays(31).toMillis();
            }
        };
        long progressCount = 0;
        for (int index = 0; index < 16; index++) {
            EventShard shard = new EventShard(table, index, 1 << 20, laterRuntime);
            new ProgressExpiry(shard).expireCells();
            progressCount += shard.read(RangeQuery.ofRange(KeyRange.ofPrefix(EventShard.PROGRESS_PREFIX)))
                    .cells()
                    .getFirst()
                    .size();
        }
        assertThat(progressCount).as("only upstream has a progress").isOne();
    }

    private static boolean isShard(ByteString partition) {
        return partition.toStringUtf8().startsWith("event_feed/");
    }
}
