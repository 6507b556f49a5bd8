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
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ref updates that exceed what a shard retains. The class runs only if {@code -Dtest} selects it. */
class EventRetentionSlowSuite {
    @Test
    void deletionAfterLargePushExpiresNoCursor(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        try (RepositoryStore store = fixture.store) {
            ObjectId tip = fixture.history.createCommit(Map.of("a", "a"));
            fixture.push(UPSTREAM, MAIN, tip);
            String cursor = store.readEvents("", 10).nextCursor();
            String prefix = "refs/tags/" + ("x".repeat(199) + "/").repeat(10);
            List<RefCommand> commands = IntStream.range(0, 19_200)
                    .mapToObj(index -> new RefCommand(prefix + index, ObjectId.zeroId(), tip))
                    .toList();
            assertThat(StoreFixture.pushCommands(store.open(UPSTREAM), commands, null))
                    .allMatch(UPDATED::equals);

            assertThatThrownBy(() -> store.delete(UPSTREAM)).hasMessageContaining("has not read");
            assertThatThrownBy(store.open(UPSTREAM)::clearRefLog).hasMessageContaining("has not read");

            List<Event> events = new ArrayList<>();
            cursor = readAllEvents(store, cursor, events);
            store.delete(UPSTREAM);
            readAllEvents(store, cursor, events);
            assertThat(events.stream()
                            .mapToInt(event -> event.commands().size())
                            .sum())
                    .isEqualTo(commands.size());
            assertThat(events.getLast().type()).isEqualTo(Event.Type.DELETE);
        }
    }

    private static String readAllEvents(RepositoryStore store, String cursor, List<Event> events) {
        EventPage page = store.readEvents(cursor, 100);
        events.addAll(page.events());
        return page.hasMore() ? readAllEvents(store, page.nextCursor(), events) : page.nextCursor();
    }
}
