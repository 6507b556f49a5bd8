package dev.packtable.store;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The access rules that depend on a repository's settings hold at the instant of the write. */
class AccessRuleTest {
    private static final String HIDDEN_PREFIX = "refs/heads/internal/";
    private static final RefResult RESTRICTED =
            new RefResult.Rejected("updating a hidden or protected ref needs admin permission");

    @TempDir
    Path directory;

    private final TestHistory history = new TestHistory();

    @Test
    void restrictionAppliesToAPushThatHasStarted() throws IOException {
        StoreFixture fixture = new StoreFixture(directory, history);
        ObjectId commit = history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, commit);
        Repository openedEarlier = fixture.store.open(UPSTREAM);

        updateSettings(fixture, false);

        assertThat(pushAsWriter(openedEarlier, new RefCommand(HIDDEN_PREFIX + "a", ObjectId.zeroId(), commit)))
                .containsExactly(RESTRICTED);
    }

    @Test
    void atomicPushDoesNotShowWhetherAHiddenRefExists() throws IOException {
        StoreFixture fixture = new StoreFixture(directory, history);
        ObjectId commit = history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, HIDDEN_PREFIX + "present", commit);
        Repository repository = updateSettings(fixture, false);
        RefCommand probe = new RefCommand(MAIN, ObjectId.zeroId(), history.createCommit(Map.of("b", "b")));

        assertThat(pushAsWriter(
                        repository, new RefCommand(HIDDEN_PREFIX + "present", ObjectId.zeroId(), commit), probe))
                .isEqualTo(pushAsWriter(
                        repository, new RefCommand(HIDDEN_PREFIX + "absent", ObjectId.zeroId(), commit), probe));
    }

    @Test
    void writerCannotBlockARestrictedPrefix() throws IOException {
        StoreFixture fixture = new StoreFixture(directory, history);
        ObjectId commit = history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, commit);

        assertThat(pushAsWriter(
                        updateSettings(fixture, false),
                        new RefCommand("refs/heads/internal", ObjectId.zeroId(), commit)))
                .containsExactly(RESTRICTED);
    }

    @Test
    void refIsNotCopiedFromASourceThatHasBecomePrivate() throws IOException {
        StoreFixture fixture = new StoreFixture(directory, history);
        Repository fork = fixture.store.fork(UPSTREAM, FORK);
        Repository publicSource = updateSettings(fixture, true);
        updateSettings(fixture, false);
        ObjectId commit = history.createCommit(Map.of("a", "private"));
        fixture.push(UPSTREAM, MAIN, commit);

        assertThatThrownBy(() ->
                        fork.pushFrom(publicSource, createRequest(new RefCommand(MAIN, ObjectId.zeroId(), commit))))
                .isInstanceOf(RepositoryNotFoundException.class);
        assertThat(fixture.store.open(FORK).findRef(MAIN)).isEmpty();
    }

    @Test
    void forkGetsNoCommitFromAfterItsParentBecamePrivate() throws IOException {
        ObjectId privateCommit = history.createCommit(Map.of("a", "private"));
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            StoreFixture fixture = new StoreFixture(directory, history);
            updateSettings(fixture, true);
            try (var fork = new PausedOperation(fixture, step, AccessRuleTest::forkIfPublic)) {
                updateSettings(fixture, false);
                fixture.push(UPSTREAM, MAIN, privateCommit);
                fork.finish();
                hasMoreSteps = fork.wasPaused();
            }
            if (!hasMoreSteps || !fixture.store.list(FORK.value(), "", 1).isEmpty()) {
                assertThat(fixture.store.open(FORK).listRefs("", "")).isEmpty();
            }
        }
    }

    private static void forkIfPublic(RepositoryStore store) {
        Consumer<Repository> parentCheck = parent -> {
            if (!parent.getSettings().isPublic()) {
                throw new RepositoryNotFoundException(UPSTREAM);
            }
        };
        try {
            store.fork(UPSTREAM, FORK, parentCheck, settings -> settings);
        } catch (RepositoryNotFoundException _) {
            assertThat(store.list(FORK.value(), "", 1)).isEmpty();
        }
    }

    private static Repository updateSettings(StoreFixture fixture, boolean isPublic) {
        return fixture.store.updateSettings(
                UPSTREAM,
                _ -> new RepositorySettings(UPSTREAM, "main", isPublic, true, List.of(HIDDEN_PREFIX), List.of()));
    }

    private static List<RefResult> pushAsWriter(Repository repository, RefCommand... commands) throws IOException {
        return repository.push(createRequest(commands), null, ProgressListener.NONE);
    }

    private static PushRequest createRequest(RefCommand... commands) {
        return new PushRequest(
                List.of(commands), /* isAtomic= */ true, /* isAdmin= */ false, PushPolicy.ALLOW_ALL, "test");
    }
}
