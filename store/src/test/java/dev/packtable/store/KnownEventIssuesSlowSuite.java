package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.table.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues of the event feed. The class runs only if {@code -Dtest} selects it. */
class KnownEventIssuesSlowSuite {
    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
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

            store.delete(UPSTREAM);

            assertFixed(
                    "the cursor has expired",
                    () -> assertThat(store.readEvents(cursor, 1).events()).hasSize(1));
        }
    }
}
