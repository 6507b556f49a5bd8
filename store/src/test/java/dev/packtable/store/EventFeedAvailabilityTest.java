package dev.packtable.store;

import static dev.packtable.store.Event.Type.CREATE;
import static dev.packtable.store.Event.Type.REF_UPDATE;
import static dev.packtable.store.Event.Type.UPDATE;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.table.Outbox;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EventFeedAvailabilityTest {
    private volatile Consumer<ByteString> readHook = _ -> {};
    private StoreFixture fixture;
    private RepositoryStore store;

    @BeforeEach
    void createRepository(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
        InMemoryMetadataTable metadata = new InMemoryMetadataTable() {
            @Override
            @SuppressWarnings("UnsynchronizedOverridesSynchronized") // A blocked hook must not block other partitions.
            public ReadResult read(ByteString partition, List<RangeQuery> queries) {
                readHook.accept(partition);
                return super.read(partition, queries);
            }

            @Override
            public int getTabletCount() {
                return 2;
            }
        };
        store = fixture.createStore(
                new Tables(fixture.chunks, fixture.objectIndex, metadata), false, ObjectHasher.DEFAULT);
        store.create(RepositorySettings.createDefault(UPSTREAM));
    }

    @Test
    void pushNeedsNoShardOfTheFeed() throws IOException {
        readHook = EventFeedAvailabilityTest::failShardRead;
        pushCommit();
        readHook = _ -> {};

        assertThat(store.readEvents("", 10).events()).extracting(Event::type).containsExactly(CREATE, REF_UPDATE);
    }

    @Test
    void settingsChangesNeedNoShardOfTheFeed() throws IOException {
        readHook = EventFeedAvailabilityTest::failShardRead;
        pushCommit();
        store.updateSettings(UPSTREAM, _ -> RepositorySettings.createDefault(StoreFixture.FORK));
        store.runMaintenance(StoreFixture.FORK, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE);
        store.updateSettings(StoreFixture.FORK, _ -> RepositorySettings.createDefault(UPSTREAM));

        readHook = _ -> {};
        assertThat(store.readEvents("", 10).events())
                .extracting(Event::type, Event::name)
                .containsExactly(
                        tuple(CREATE, UPSTREAM),
                        tuple(REF_UPDATE, UPSTREAM),
                        tuple(UPDATE, StoreFixture.FORK),
                        tuple(UPDATE, UPSTREAM));
    }

    @Test
    void onlyUnpublishedSettingsChangesCountTowardTheLimit() {
        readHook = EventFeedAvailabilityTest::failShardRead;
        LongStream.rangeClosed(1, 256).forEach(this::setSizeLimit);
        assertThatThrownBy(() -> setSizeLimit(257)).isInstanceOf(UnavailableException.class);

        readHook = _ -> {};
        store.readEvents("", 10);

        readHook = EventFeedAvailabilityTest::failShardRead;
        setSizeLimit(257);
        assertThat(store.open(UPSTREAM).getSettings().maxSizeBytes()).isEqualTo(257);
    }

    /** The events of a restored repository wait for every tablet, since any can hold the deletion that freed its ID. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unresponsiveTabletDelaysOnlyOnePage(boolean hasRestoredRepository) throws IOException {
        if (hasRestoredRepository) {
            store.create(RepositorySettings.createDefault(StoreFixture.FORK), ObjectFormat.SHA_1, "1".repeat(32));
        }
        CompletableFuture<Boolean> recovery = new CompletableFuture<>();
        AtomicInteger blockedReadCount = new AtomicInteger();
        readHook = partition -> {
            if (partition.equals(Outbox.getPartition(1)) && blockedReadCount.incrementAndGet() == 1) {
                recovery.join();
            }
        };
        try {
            EventPage first = store.readEvents("", 10);
            pushCommit();
            EventPage second = store.readEvents(first.nextCursor(), 10);

            assertThat(first.events()).extracting(Event::type).containsExactly(CREATE);
            assertThat(second.events()).extracting(Event::type).containsExactly(REF_UPDATE);
            assertThat(blockedReadCount).hasValue(1);
        } finally {
            recovery.complete(true);
        }
    }

    private static void failShardRead(ByteString partition) {
        if (partition.toStringUtf8().startsWith("event_feed/")) {
            throw new UnavailableException("no quorum");
        }
    }

    private void setSizeLimit(long bytes) {
        store.updateSettings(
                UPSTREAM, _ -> new RepositorySettings(UPSTREAM, null, false, false, List.of(), List.of(), bytes));
    }

    private void pushCommit() throws IOException {
        ObjectId tip = fixture.history.createCommit(Map.of("file", "content"));
        byte[] pack = fixture.history.createThinPack(List.of(tip), List.of());
        assertThat(StoreFixture.pushPack(store.open(UPSTREAM), MAIN, tip, pack)).isEqualTo(UPDATED);
    }
}
