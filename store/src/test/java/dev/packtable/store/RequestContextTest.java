package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.function.Supplier;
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
            assertThat(RequestMemory.tryReserveCache(3 * MIB)).isTrue();
            runRequest(() -> {
                assertThat(scratch.allocate(RequestMemory.SMALL_BYTES).isDirect())
                        .isFalse();
                assertThat(scratch.allocate(RequestMemory.SMALL_BYTES + 1).isDirect())
                        .isTrue();
                assertThat(RequestMemory.tryReserveCache(MIB)).isFalse();
            });
        });
        runRequest(() -> {
            assertThat(scratch.allocate(MIB / 2).isDirect()).isFalse();
            assertThat(RequestMemory.tryReserveCache(3 * MIB)).isTrue();
        });
    }

    @Test
    void buffersThatCanUseTheDiskLeaveHalfOfTheBudgetToOthers() {
        runRequest(() -> {
            assertThat(RequestMemory.tryReserveBuffers(MIB / 2)).isTrue();
            runRequest(() -> {
                assertThat(RequestMemory.tryReserveBuffers(MIB / 2)).isFalse();
                RequestMemory.reserveBuffers(MIB / 2);
                assertThat(RequestMemory.tryReserveBuffers(MIB / 2)).isTrue();
            });
        });
    }

    @Test
    void releasedCpuPermitIsNotRenewed() {
        List<String> calls = new ArrayList<>();
        var permit = (RequestCpu.CpuPermit) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RequestCpu.CpuPermit.class}, (_, method, _) -> {
                    calls.add(method.getName());
                    return null;
                });

        runRequest(() -> RequestCpu.callWithCpuPermit(permit, () -> {
            RequestCpu.callWithoutCpuPermit(() -> {
                RequestCancellation.checkCancelled();
                return true;
            });
            RequestCancellation.checkCancelled();
            return true;
        }));

        assertThat(calls).containsExactly("acquire", "release", "acquire", "renewIfExpired", "release");
    }

    @Test
    void usesShareOnePoolAndAFailedRequestReleasesAll() {
        assertThatThrownBy(() -> runRequest(() -> {
                    RequestMemory.reserveMemory(4 * MIB);
                    RequestMemory.reserveInputMemory(4 * MIB);
                    RequestMemory.reserveBuffers(MIB);
                    assertThat(RequestMemory.tryReserveCache(MIB)).isTrue();
                    assertThat(RequestMemory.tryReserveCache(3 * MIB))
                            .as("within its own limit, but not the pool's")
                            .isFalse();
                    runRequest(() -> assertThatThrownBy(() -> RequestMemory.reserveMemory(MIB))
                            .isInstanceOf(UnavailableException.class));
                    RequestMemory.reserveMemory(1);
                }))
                .isInstanceOf(RequestTooLargeException.class);

        assertThat(MemoryUse.values()).allMatch(use -> memory.getReservedBytes(use) == 0);
    }

    @Test
    void onlyLongWorkLeavesAVirtualThread() {
        Supplier<Boolean> isVirtual = () -> Thread.currentThread().isVirtual();
        CompletableFuture.runAsync(
                        () -> runRequest(() -> {
                            assertThat(RequestCpu.compute(RequestMemory.SMALL_BYTES, isVirtual))
                                    .isTrue();
                            assertThat(RequestCpu.compute(RequestMemory.SMALL_BYTES + 1, isVirtual))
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

    @Test
    void overlappingTableCallsCountAsOneRoundTrip() {
        CyclicBarrier barrier = new CyclicBarrier(3);
        ByteString overlapping = ByteString.copyFromUtf8("overlapping");
        var table = (MetadataTable) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {MetadataTable.class}, (_, method, arguments) -> {
                    if (arguments != null && arguments[0].equals(overlapping)) {
                        barrier.await();
                    }
                    return method.invoke(new InMemoryMetadataTable(), arguments);
                });
        MetadataTable counted = new Tables(new InMemoryContentTable(), new InMemoryContentTable(), table)
                .withRoundTripCounting()
                .metadata();
        RequestContext context = createContext(/* isCancelled= */ false);
        Runnable read = () -> counted.readCell(overlapping, overlapping);

        context.runRequest(() -> {
            counted.getClusterVersion();
            counted.isEnabled(ClusterVersion.V4);
            counted.readCell(ByteString.copyFromUtf8("first"), overlapping);
            Parallel.runAll(StoreFixture.RUNTIME, read, read, read);
            counted.readCell(ByteString.copyFromUtf8("last"), overlapping);
        });

        assertThat(context.getStorageRoundTripCount()).isEqualTo(3);
    }

    private void runRequest(Runnable request) {
        createContext(/* isCancelled= */ false).runRequest(request);
    }

    private RequestContext createContext(boolean isCancelled) {
        return new RequestContext(
                memory, Long.MAX_VALUE, task -> Thread.ofPlatform().start(task), () -> isCancelled);
    }
}
