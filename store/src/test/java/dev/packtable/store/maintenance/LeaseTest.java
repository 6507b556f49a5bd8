package dev.packtable.store.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.store.RequestContext;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.WriteResult;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseTest {
    private static final PoolId POOL = new PoolId(1);
    private static final long DURATION_MILLIS = 15_000;
    private static final long TIMEOUT_MILLIS = 3_600_000;

    private final AtomicBoolean shouldLoseReply = new AtomicBoolean();
    private final PoolMetadata metadata = new PoolMetadata(new InMemoryMetadataTable() {
        @Override
        public synchronized WriteResult write(
                ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
            WriteResult result = super.write(partition, conditions, mutations);
            if (shouldLoseReply.getAndSet(false)) {
                throw new UnknownOutcomeException("the reply was lost", new TimeoutException());
            }
            return result;
        }
    });
    private final ManualRuntime runtime = new ManualRuntime();

    @Test
    void leaseExcludesItsOwnKindUntilItIsClosed() {
        try (var _ = tryAcquireMajor().orElseThrow()) {
            assertThat(tryAcquireMajor()).isEmpty();
            assertThat(Lease.tryAcquire(metadata, runtime, POOL, Lease.Kind.MINOR))
                    .isPresent();
        }
        assertThat(tryAcquireMajor()).isPresent();
    }

    @Test
    void acquireWaitsUntilAnAbandonedLeaseExpires() {
        assertThat(tryAcquireMajor()).isPresent();
        Lease.acquire(metadata, runtime, POOL, Lease.Kind.MAJOR).close();
        assertThat(runtime.epochMillis).isEqualTo(DURATION_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void renewalKeepsTheLeasePastItsDuration(boolean isFirstOutcomeUnknown) {
        Lease lease = tryAcquireMajor().orElseThrow();
        shouldLoseReply.set(isFirstOutcomeUnknown);
        runtime.timeoutListener = () -> {
            assertThat(tryAcquireMajor()).isEmpty();
            if (runtime.epochMillis >= 4 * DURATION_MILLIS) {
                lease.close();
            }
        };
        runtime.renewalTasks.getFirst().run();
        assertThat(runtime.epochMillis).isEqualTo(4 * DURATION_MILLIS);
    }

    @Test
    void acquireWaitsForLongMaintenance() {
        holdMajorLeaseUntil(TIMEOUT_MILLIS - 2 * DURATION_MILLIS);

        Lease.acquire(metadata, runtime, POOL, Lease.Kind.MAJOR).close();

        assertThat(runtime.epochMillis).isBetween(TIMEOUT_MILLIS - 2 * DURATION_MILLIS, TIMEOUT_MILLIS);
    }

    @Test
    void acquireIsRefusedAfterItsTimeout() {
        holdMajorLeaseUntil(2 * TIMEOUT_MILLIS);

        assertThatThrownBy(() -> Lease.acquire(metadata, runtime, POOL, Lease.Kind.MAJOR))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("other maintenance");

        assertThat(runtime.epochMillis).isEqualTo(TIMEOUT_MILLIS);
    }

    @Test
    void acquireEndsWhenItsRequestIsCancelled() {
        holdMajorLeaseUntil(4 * DURATION_MILLIS);
        RequestContext request = new RequestContext(
                runtime.getMemory(), /* maxRequestBytes= */ 0, Runnable::run, () -> runtime.epochMillis >= 1_000);

        assertThatThrownBy(() -> request.runRequest(() -> Lease.acquire(metadata, runtime, POOL, Lease.Kind.MAJOR)))
                .hasMessage("the request was cancelled");

        assertThat(runtime.epochMillis).isEqualTo(1_000);
    }

    @Test
    void laterRequestDoesNotOvertakeAWaiterForItsPool() {
        MajorLeaseQueue queue = new MajorLeaseQueue(metadata, runtime);
        Lease holder = queue.acquire(POOL);
        RequestContext laterRequest = new RequestContext(
                runtime.getMemory(), /* maxRequestBytes= */ 0, Runnable::run, () -> runtime.epochMillis >= 1_000);
        runtime.timeoutListener = () -> {
            runtime.timeoutListener = () -> {};
            holder.close();
            queue.acquire(new PoolId(2)).close();
            assertThatThrownBy(() -> laterRequest.runRequest(() -> queue.acquire(POOL)))
                    .hasMessage("the request was cancelled");
        };

        queue.acquire(POOL).close();
        // The cancelled request has left the queue.
        queue.acquire(POOL).close();

        assertThat(runtime.epochMillis).isEqualTo(1_000);
    }

    @Test
    void formerHolderDoesNotReleaseTheLeaseOfItsSuccessor() {
        Lease expired = tryAcquireMajor().orElseThrow();
        runtime.epochMillis = DURATION_MILLIS;
        assertThat(tryAcquireMajor()).isPresent();
        expired.close();
        assertThat(tryAcquireMajor()).isEmpty();
    }

    @Test
    void leaseFromAClockThatIsOverOneDurationAheadIsIgnored() {
        runtime.epochMillis = DURATION_MILLIS + 1;
        assertThat(tryAcquireMajor()).isPresent();
        runtime.epochMillis = 1;
        assertThat(tryAcquireMajor()).isEmpty();
        runtime.epochMillis = 0;
        assertThat(tryAcquireMajor()).isPresent();
    }

    /** Takes the lease again whenever it has expired. */
    private void holdMajorLeaseUntil(long endEpochMillis) {
        runtime.timeoutListener = () -> {
            if (runtime.epochMillis < endEpochMillis && runtime.epochMillis % DURATION_MILLIS == 0) {
                assertThat(tryAcquireMajor()).isPresent();
            }
        };
        runtime.timeoutListener.run();
    }

    private Optional<Lease> tryAcquireMajor() {
        return Lease.tryAcquire(metadata, runtime, POOL, Lease.Kind.MAJOR);
    }

    /** Starts no task by itself. A wait advances the clock by its whole timeout. */
    private static final class ManualRuntime extends InlineRuntime {
        final List<Runnable> renewalTasks = new ArrayList<>();
        Runnable timeoutListener = () -> {};
        long epochMillis;

        @Override
        public long getEpochMillis() {
            return epochMillis;
        }

        @Override
        public long getMonotonicNanos() {
            return epochMillis * 1_000_000;
        }

        @Override
        public void startIoTask(Runnable task) {
            renewalTasks.add(task);
        }

        @Override
        public boolean await(CompletableFuture<?> future, Duration timeout) {
            epochMillis += timeout.toMillis();
            timeoutListener.run();
            return future.isDone();
        }
    }
}
