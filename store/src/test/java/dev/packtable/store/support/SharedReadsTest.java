package dev.packtable.store.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.packtable.store.MemoryLayout;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.RequestContext;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class SharedReadsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private record TestKey(String name) implements SharedReads.Key<Integer> {}

    /** Gets a permit whenever a caller starts to wait for a read, its own or another's. */
    private final Semaphore waits = new Semaphore(0);

    private final BlockingQueue<CompletableFuture<Integer>> startedReads = new LinkedBlockingQueue<>();
    private final CompletableFuture<Boolean> startDelayExpiry = new CompletableFuture<>();

    private final SharedReads reads = new SharedReads(new InlineRuntime() {
        @Override
        public void await(CompletableFuture<?> future) {
            waits.release();
            future.join();
        }

        @Override
        public boolean await(CompletableFuture<?> future, Duration timeout) {
            waits.release();
            CompletableFuture.anyOf(future, startDelayExpiry).join();
            return future.isDone();
        }
    });

    @Test
    void callersShareTheNextReadAndNotTheOneInFlight() throws InterruptedException {
        CompletableFuture<Integer> first = startCaller("a");
        List<CompletableFuture<Integer>> later = startCallers(20);

        startedReads.take().complete(1);
        CompletableFuture<Integer> secondRead = startedReads.take();
        waits.acquire();
        CompletableFuture<Integer> last = startCaller("a");
        secondRead.complete(2);
        startedReads.take().complete(3);

        assertThat(first).succeedsWithin(TIMEOUT).isEqualTo(1);
        later.forEach(result -> assertThat(result).succeedsWithin(TIMEOUT).isEqualTo(2));
        assertThat(last).succeedsWithin(TIMEOUT).isEqualTo(3);
        assertThat(startedReads).isEmpty();
    }

    @Test
    void readsOfOtherKeysDoNotWait() {
        var _ = startCaller("a");
        var _ = startCaller("b");

        assertThat(startedReads).hasSize(2);
    }

    @Test
    void slowReadDelaysTheNextOnlyUntilTheTimeout() throws InterruptedException {
        CompletableFuture<Integer> first = startCaller("a");
        CompletableFuture<Integer> slowRead = startedReads.take();
        List<CompletableFuture<Integer>> later = startCallers(2);

        startDelayExpiry.complete(true);
        startedReads.take().complete(2);

        later.forEach(result -> assertThat(result).succeedsWithin(TIMEOUT).isEqualTo(2));
        slowRead.complete(1);
        assertThat(first).succeedsWithin(TIMEOUT).isEqualTo(1);
    }

    @Test
    void unavailableStorageFailsAllCallersOfOneRead() throws InterruptedException {
        var _ = startCaller("a");
        List<CompletableFuture<Integer>> later = startCallers(3);

        startedReads.take().complete(1);
        startedReads.take().completeExceptionally(new UnavailableException("no quorum"));

        later.forEach(result -> assertThat(result)
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withCauseInstanceOf(UnavailableException.class));
        assertThat(startedReads).isEmpty();
    }

    @Test
    void interruptOfOneCallerDoesNotFailAnother() throws InterruptedException {
        var _ = startCaller("a");
        CompletableFuture<Integer> interrupted = startCaller("a");
        CompletableFuture<Integer> other = startCaller("a");

        startedReads.take().complete(1);
        startedReads.take().completeExceptionally(new InterruptedException());
        startedReads.take().complete(3);

        assertThat(interrupted).failsWithin(TIMEOUT);
        assertThat(other).succeedsWithin(TIMEOUT).isEqualTo(3);
    }

    /** A client's disconnection cancels its request without an interrupt. */
    @Test
    void cancellationOfOneCallerDoesNotFailAnother() throws InterruptedException {
        var _ = startCaller("a");
        RequestContext request =
                new RequestContext(new MemoryPool(MemoryLayout.forHeap(0), _ -> {}), 0, Runnable::run, () -> true);
        CompletableFuture<Void> cancelled = CompletableFuture.runAsync(
                () -> request.runRequest(() -> reads.read(new TestKey("a"), () -> {
                    RequestCancellation.checkCancelled();
                    return 2;
                })),
                Thread::startVirtualThread);
        waits.acquire();
        CompletableFuture<Integer> other = startCaller("a");

        startedReads.take().complete(1);
        assertThat(cancelled).failsWithin(TIMEOUT);
        await().atMost(TIMEOUT).until(() -> other.isDone() || !startedReads.isEmpty());
        startedReads.forEach(read -> read.complete(3));

        assertThat(other).succeedsWithin(TIMEOUT).isEqualTo(3);
    }

    private List<CompletableFuture<Integer>> startCallers(int count) {
        return Stream.generate(() -> startCaller("a")).limit(count).toList();
    }

    /** Returns once the caller waits. */
    private CompletableFuture<Integer> startCaller(String name) {
        CompletableFuture<Integer> result = CompletableFuture.supplyAsync(
                () -> reads.read(new TestKey(name), this::runRead), Thread::startVirtualThread);
        waits.acquireUninterruptibly();
        return result;
    }

    private int runRead() {
        CompletableFuture<Integer> response = new CompletableFuture<>();
        startedReads.add(response);
        waits.release();
        Throwable failure = response.handle((_, cause) -> cause).join();
        if (failure instanceof InterruptedException) {
            Thread.currentThread().interrupt();
        }
        if (failure != null) {
            throw new UnavailableException("the read failed", failure);
        }
        return response.join();
    }
}
