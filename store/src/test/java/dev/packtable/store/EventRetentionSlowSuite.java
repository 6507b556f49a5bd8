package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ref updates that exceed what a shard retains. The class runs only if {@code -Dtest} selects it. */
class EventRetentionSlowSuite {
    private static final int TAG_COUNT = 19_200;

    @Test
    void deletionAfterLargePushExpiresNoCursor(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        try (RepositoryStore store = fixture.store) {
            ObjectId tip = fixture.history.createCommit(Map.of("a", "a"));
            fixture.push(UPSTREAM, MAIN, tip);
            String cursor = store.readEvents("", 10).nextCursor();
            pushTags(store, tip);

            assertThatThrownBy(() -> store.delete(UPSTREAM)).hasMessageContaining("has not read");
            assertThatThrownBy(store.open(UPSTREAM)::clearRefLog).hasMessageContaining("has not read");

            List<Event> events = new ArrayList<>();
            cursor = readAllEvents(store, cursor, events);
            store.delete(UPSTREAM);
            readAllEvents(store, cursor, events);
            assertThat(countUpdates(events)).isEqualTo(TAG_COUNT);
            assertThat(events.getLast().type()).isEqualTo(Event.Type.DELETE);
        }
    }

    @Test
    void passiveReaderExpiresNoCursor(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        try (RepositoryStore store = fixture.store) {
            ObjectId tip = fixture.history.createCommit(Map.of("a", "a"));
            fixture.push(UPSTREAM, MAIN, tip);
            String cursor = store.readEvents("", 10).nextCursor();
            pushTags(store, tip);

            readPassively(store, cursor);

            assertThatThrownBy(() -> store.delete(UPSTREAM)).hasMessageContaining("has not read");
            List<Event> events = new ArrayList<>();
            readAllEvents(store, cursor, events);
            assertThat(countUpdates(events)).isEqualTo(TAG_COUNT);
        }
    }

    @Test
    void passiveReaderGetsRenameAfterLargePush(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        try (RepositoryStore store = fixture.store) {
            ObjectId tip = fixture.history.createCommit(Map.of("a", "a"));
            fixture.push(UPSTREAM, MAIN, tip);
            String cursor = store.readEvents("", 10).nextCursor();
            pushTags(store, tip);
            RepositoryName newName = new RepositoryName("acme/renamed");
            store.updateSettings(UPSTREAM, _ -> RepositorySettings.createDefault(newName));

            assertThat(readPassively(store, cursor).getLast().name()).isEqualTo(newName);
        }
    }

    private static void pushTags(RepositoryStore store, ObjectId tip) throws IOException {
        String prefix = "refs/tags/" + ("x".repeat(199) + "/").repeat(10);
        List<RefCommand> commands = IntStream.range(0, TAG_COUNT)
                .mapToObj(index -> new RefCommand(prefix + index, ObjectId.zeroId(), tip))
                .toList();
        assertThat(StoreFixture.pushCommands(store.open(UPSTREAM), commands, null))
                .allMatch(UPDATED::equals);
    }

    private static int countUpdates(List<Event> events) {
        return events.stream().mapToInt(event -> event.commands().size()).sum();
    }

    private static List<Event> readPassively(RepositoryStore store, String cursor) {
        List<Event> events = new ArrayList<>();
        EventPage page = store.readEvents(cursor, 100, /* isPassive= */ true);
        while (!page.events().isEmpty()) {
            events.addAll(page.events());
            page = store.readEvents(page.nextCursor(), 100, /* isPassive= */ true);
        }
        return events;
    }

    private static String readAllEvents(RepositoryStore store, String cursor, List<Event> events) {
        EventPage page = store.readEvents(cursor, 100);
        events.addAll(page.events());
        return page.hasMore() ? readAllEvents(store, page.nextCursor(), events) : page.nextCursor();
    }
}
