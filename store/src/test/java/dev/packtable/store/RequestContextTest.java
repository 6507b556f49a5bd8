package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestContextTest {
    private static final int MIB = 1 << 20;

    private final MemoryPool memory = new MemoryPool(MemoryLayout.forHeap(24 * MIB), _ -> {});

    @Test
    void buffersMoveToTheScratchDiskWhileAnotherRequestHoldsTheHeap(@TempDir Path directory) {
        ScratchSpace scratch = new ScratchSpace(directory, StoreFixture.RUNTIME);
        runRequest(() -> {
            assertThat(scratch.allocate(MIB / 2).isDirect()).isFalse();
            assertThat(RequestContext.tryReserveCache(3 * MIB)).isTrue();
            runRequest(() -> {
                assertThat(scratch.allocate(RequestContext.SMALL_BYTES).isDirect())
                        .isFalse();
                assertThat(scratch.allocate(RequestContext.SMALL_BYTES + 1).isDirect())
                        .isTrue();
                assertThat(RequestContext.tryReserveCache(MIB)).isFalse();
            });
        });
        runRequest(() -> {
            assertThat(scratch.allocate(MIB / 2).isDirect()).isFalse();
            assertThat(RequestContext.tryReserveCache(3 * MIB)).isTrue();
        });
    }

    @Test
    void buffersThatCanUseTheDiskLeaveHalfOfTheBudgetToOthers() {
        runRequest(() -> {
            assertThat(RequestContext.tryReserveBuffers(MIB / 2)).isTrue();
            runRequest(() -> {
                assertThat(RequestContext.tryReserveBuffers(MIB / 2)).isFalse();
                RequestContext.reserveBuffers(MIB / 2);
                assertThat(RequestContext.tryReserveBuffers(MIB / 2)).isTrue();
            });
        });
    }

    @Test
    void releasedCpuPermitIsNotRenewed() {
        List<String> calls = new ArrayList<>();
        var permit = (RequestContext.CpuPermit) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RequestContext.CpuPermit.class}, (_, method, _) -> {
                    calls.add(method.getName());
                    return null;
                });

        runRequest(() -> RequestContext.callWithCpuPermit(permit, () -> {
            RequestContext.callWithoutCpuPermit(() -> {
                RequestContext.checkCancelled();
                return true;
            });
            RequestContext.checkCancelled();
            return true;
        }));

        assertThat(calls).containsExactly("acquire", "release", "acquire", "renewIfExpired", "release");
    }

    @Test
    void usesShareOnePoolAndAFailedRequestReleasesAll() {
        assertThatThrownBy(() -> runRequest(() -> {
                    RequestContext.reserveMemory(4 * MIB);
                    RequestContext.reserveInputMemory(4 * MIB);
                    RequestContext.reserveBuffers(MIB);
                    assertThat(RequestContext.tryReserveCache(MIB)).isTrue();
                    assertThat(RequestContext.tryReserveCache(3 * MIB))
                            .as("within its own limit, but not the pool's")
                            .isFalse();
                    runRequest(() -> assertThatThrownBy(() -> RequestContext.reserveMemory(MIB))
                            .isInstanceOf(UnavailableException.class));
                    RequestContext.reserveMemory(1);
                }))
                .isInstanceOf(RequestTooLargeException.class);

        assertThat(MemoryUse.values()).allMatch(use -> memory.getReservedBytes(use) == 0);
    }

    @Test
    void onlyLongWorkLeavesAVirtualThread() {
        Supplier<Boolean> isVirtual = () -> Thread.currentThread().isVirtual();
        CompletableFuture.runAsync(
                        () -> runRequest(() -> {
                            assertThat(RequestContext.compute(RequestContext.SMALL_BYTES, isVirtual))
                                    .isTrue();
                            assertThat(RequestContext.compute(RequestContext.SMALL_BYTES + 1, isVirtual))
                                    .isFalse();
                        }),
                        Thread::startVirtualThread)
                .join();
    }

    @Test
    void cancelledPushChangesNothing(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        ObjectId commit = fixture.history.createCommit(Map.of("a", "a"));
        createContext(/* isCancelled= */ true).runRequest(() -> {
            assertThatThrownBy(() -> fixture.push(UPSTREAM, MAIN, commit)).isInstanceOf(UnavailableException.class);
            assertThatThrownBy(() -> Parallel.forEachIndex(StoreFixture.RUNTIME, 10, 1, () -> _ -> {}))
                    .hasMessage("the request was cancelled");
        });
        assertThat(fixture.store.open(UPSTREAM).findRef(MAIN)).isEmpty();
    }

    private void runRequest(Runnable request) {
        createContext(/* isCancelled= */ false).runRequest(request);
    }

    private RequestContext createContext(boolean isCancelled) {
        return new RequestContext(
                memory, Long.MAX_VALUE, task -> Thread.ofPlatform().start(task), () -> isCancelled);
    }
}
