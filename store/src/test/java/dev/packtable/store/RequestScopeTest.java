package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestScopeTest {
    private static final int MIB = 1 << 20;

    private final RequestBudgets budgets =
            new RequestBudgets(24 * MIB, task -> Thread.ofPlatform().start(task));

    @Test
    void buffersMoveToTheScratchDiskWhileAnotherRequestHoldsTheHeap(@TempDir Path directory) {
        ScratchSpace scratch = new ScratchSpace(directory, StoreFixture.RUNTIME);
        runRequest(() -> {
            assertThat(scratch.allocate(MIB).isDirect()).isFalse();
            assertThat(RequestScope.tryReserveCache(3 * MIB)).isTrue();
            runRequest(() -> {
                assertThat(scratch.allocate(RequestScope.SMALL_BYTES).isDirect())
                        .isFalse();
                assertThat(scratch.allocate(RequestScope.SMALL_BYTES + 1).isDirect())
                        .isTrue();
                assertThat(RequestScope.tryReserveCache(MIB)).isFalse();
            });
        });
        runRequest(() -> {
            assertThat(scratch.allocate(MIB).isDirect()).isFalse();
            assertThat(RequestScope.tryReserveCache(3 * MIB)).isTrue();
        });
    }

    @Test
    void buffersThatCanUseTheDiskLeaveHalfOfTheBudgetToOthers() {
        runRequest(() -> {
            assertThat(RequestScope.tryReserveBuffers(MIB / 2)).isTrue();
            runRequest(() -> {
                assertThat(RequestScope.tryReserveBuffers(MIB / 2)).isFalse();
                RequestScope.reserveBuffers(MIB / 2);
                assertThat(RequestScope.tryReserveBuffers(MIB / 2)).isTrue();
            });
        });
    }

    @Test
    void onlyLongWorkLeavesAVirtualThread() {
        Supplier<Boolean> isVirtual = () -> Thread.currentThread().isVirtual();
        CompletableFuture.runAsync(
                        () -> runRequest(() -> {
                            assertThat(RequestScope.compute(RequestScope.SMALL_BYTES, isVirtual))
                                    .isTrue();
                            assertThat(RequestScope.compute(RequestScope.SMALL_BYTES + 1, isVirtual))
                                    .isFalse();
                        }),
                        Thread::startVirtualThread)
                .join();
    }

    @Test
    void cancelledPushChangesNothing(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        ObjectId commit = fixture.history.createCommit(Map.of("a", "a"));
        budgets.runRequest(() -> true, () -> {
            assertThatThrownBy(() -> fixture.push(UPSTREAM, MAIN, commit)).isInstanceOf(UnavailableException.class);
            assertThatThrownBy(() -> Parallel.forEachIndex(StoreFixture.RUNTIME, 10, 1, () -> _ -> {}))
                    .hasMessage("the request was cancelled");
        });
        assertThat(fixture.store.open(UPSTREAM).findRef(MAIN)).isEmpty();
    }

    private void runRequest(Runnable request) {
        budgets.runRequest(() -> false, request);
    }
}
