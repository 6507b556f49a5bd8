package dev.packtable.store;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RepositoryState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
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

    @Test
    void forkBesideConstantPushesPausesNone(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        List<ObjectId> tips = new ArrayList<>();
        try (RepositoryStore store = fixture.createHookedStore(() -> {
            tips.add(pushNextCommit(fixture));
            assertThat(RepositoryState.read(fixture.createServices(), fixture.getMemberId(UPSTREAM))
                            .orElseThrow()
                            .isPushPaused())
                    .isFalse();
        })) {
            assertThat(store.fork(UPSTREAM, FORK).findRef(MAIN).orElseThrow().id())
                    .isIn(tips);
        }
        fixture.assertCloneIsExact(FORK);
    }

    /** The reader runs inside a table call of the fork, so it can only time out and cancel that attempt. */
    @Test
    void forkHasEachUpdateThatPrecededAReadOfItsAbsence(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        MemberId parentId = fixture.getMemberId(UPSTREAM);
        StoreServices services = fixture.createServices();
        List<ObjectId> tips = new ArrayList<>();
        AtomicInteger pendingCallCount = new AtomicInteger();
        AtomicInteger absentTipIndex = new AtomicInteger(-1);
        try (RepositoryStore store = fixture.createHookedStore(() -> {
            tips.add(pushNextCommit(fixture));
            boolean isPending = !services.metadata()
                    .read(parentId.pool(), PoolCell.PENDING_FORK.createQuery())
                    .listAll()
                    .isEmpty();
            // By the third call after its marker, the fork has read the parent.
            if (isPending && pendingCallCount.incrementAndGet() == 3) {
                assertThat(fixture.store.list(FORK.value(), "", 1)).isEmpty();
                absentTipIndex.set(tips.size() - 1);
            }
        })) {
            ObjectId forkTip =
                    store.fork(UPSTREAM, FORK).findRef(MAIN).orElseThrow().id();
            assertThat(absentTipIndex).hasPositiveValue();
            assertThat(tips.indexOf(forkTip)).isGreaterThanOrEqualTo(absentTipIndex.get());
        }
    }

    private static ObjectId pushNextCommit(StoreFixture fixture) {
        return assertDoesNotThrow(() -> {
            ObjectId[] parents =
                    StoreFixture.listTips(fixture.store.open(UPSTREAM)).toArray(ObjectId[]::new);
            ObjectId tip =
                    fixture.history.createCommit(Map.of("a", List.of(parents).toString()), parents);
            fixture.push(UPSTREAM, MAIN, tip);
            return tip;
        });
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
