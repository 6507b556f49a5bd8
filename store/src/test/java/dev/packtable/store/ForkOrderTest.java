package dev.packtable.store;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForkOrderTest {
    @ParameterizedTest
    @CsvSource({"refs/heads/topic, false", "refs/heads/topic, true", "refs/tags/v1, true"})
    void forkHasEachUpdateThatPrecededItsCreation(String refName, boolean isDeletion, @TempDir Path directory)
            throws IOException {
        int callIndex = 0;
        while (forkWithUpdateAt(callIndex, new StoreFixture(directory), refName, isDeletion)) {
            callIndex++;
        }
        assertThat(callIndex).isGreaterThan(2);
    }

    /** Returns whether the fork was still absent before its table call of {@code callIndex}. */
    private static boolean forkWithUpdateAt(int callIndex, StoreFixture fixture, String refName, boolean isDeletion)
            throws IOException {
        ObjectId base = fixture.history.createCommit(Map.of("a", "a"));
        ObjectId newId = isDeletion ? ObjectId.zeroId() : fixture.history.createCommit(Map.of("b", "b"), base);
        fixture.push(UPSTREAM, MAIN, base);
        fixture.push(UPSTREAM, refName, base);
        AtomicInteger callCount = new AtomicInteger();
        AtomicBoolean isUpdated = new AtomicBoolean();
        try (RepositoryStore store = fixture.createHookedStore(() -> {
            if (callCount.getAndIncrement() == callIndex
                    && fixture.store.list(FORK.value(), "", 1).isEmpty()) {
                assertDoesNotThrow(() -> fixture.push(UPSTREAM, refName, newId));
                isUpdated.set(true);
            }
        })) {
            assertThat(store.fork(UPSTREAM, FORK).listRefs("", ""))
                    .containsExactlyElementsOf(fixture.store.open(UPSTREAM).listRefs("", ""));
        }
        return isUpdated.get();
    }
}
