package dev.packtable.store.pool;

import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.protobuf.ByteString;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.runtime.Mutex;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.WriteResult;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

class NumberAllocatorTest {
    private static final int SPARE_COUNT = Threshold.FIRST_NUMBER_BLOCK_SIZE.getDefaultValue();

    private NumberAllocator allocator;
    private StoreServices services;
    private InMemoryMetadataTable metadata;
    private PoolId pool;

    @BeforeEach
    void createPool(@TempDir Path directory) {
        StoreFixture fixture = new StoreFixture(directory);
        metadata = (InMemoryMetadataTable) fixture.tables.metadata();
        services = fixture.createServices();
        allocator = new NumberAllocator(services);
        pool = fixture.getMemberId(UPSTREAM).pool();
    }

    @Test
    void onlyAnExhaustedBlockCostsAWrite() {
        assertThat(allocator.allocate(pool, 3)).isZero();
        long version = services.readPoolOrThrow(pool).loader().getManifest().getVersion();
        assertThat(allocator.allocate(pool, SPARE_COUNT)).isEqualTo(3);
        assertThat(services.readPoolOrThrow(pool).loader().getManifest().getVersion())
                .isEqualTo(version);
        assertThat(allocator.allocate(pool, 1)).isEqualTo(3 + SPARE_COUNT);
        assertThat(services.readPoolOrThrow(pool).loader().getManifest().getVersion())
                .isGreaterThan(version);
    }

    @Test
    void blockThatWasReservedForARefusedPushServesTheNextOne() {
        assertThatThrownBy(() -> allocator.callWhileReserving(pool, 3, () -> {
                    throw new InvalidRequestException("refused");
                }))
                .hasMessage("refused");
        long version = services.readPoolOrThrow(pool).loader().getManifest().getVersion();

        assertThat(allocator.allocate(pool, 3)).isZero();
        assertThat(services.readPoolOrThrow(pool).loader().getManifest().getVersion())
                .isEqualTo(version);
    }

    @Test
    void largeCountIsNotReservedAhead() {
        assertThat(allocator.callWhileReserving(pool, SPARE_COUNT + 1, () -> true))
                .isTrue();

        assertThat(new NumberAllocator(services).allocate(pool, 1)).isZero();
    }

    /** Without a quorum, each table call takes a whole timeout, so the waiters must not make theirs in sequence. */
    @Test
    void waitersOfAFailedReservationCallTheTableConcurrently(@TempDir Path directory) throws InterruptedException {
        AtomicInteger callCount = new AtomicInteger();
        Semaphore timeouts = new Semaphore(0);
        StoreFixture fixture = new StoreFixture(directory);
        MetadataTable withoutQuorum = new InMemoryMetadataTable() {
            @Override
            @SuppressWarnings(
                    "UnsynchronizedOverridesSynchronized") // it reads no state, and must block several threads
            public WriteResult write(ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
                callCount.incrementAndGet();
                timeouts.acquireUninterruptibly();
                throw new UnavailableException("no quorum");
            }
        };
        StoreServices unavailableServices = StoreServices.create(
                new Tables(fixture.chunks, fixture.objectIndex, withoutQuorum),
                services.runtime(),
                services.caches(),
                services.scratch(),
                services.hasher());
        NumberAllocator unavailableAllocator = new NumberAllocator(unavailableServices);
        List<FutureTask<Integer>> allocations = Stream.generate(
                        () -> new FutureTask<>(() -> unavailableAllocator.allocate(pool, 1)))
                .limit(4)
                .toList();
        List<Thread> threads =
                allocations.stream().map(Thread::startVirtualThread).toList();
        await().until(() -> callCount.get() == 1 && threads.stream().allMatch(NumberAllocatorTest::isInMutex));

        timeouts.release();

        await().untilAsserted(() -> assertThat(callCount).hasValue(threads.size()));
        timeouts.release(threads.size());
        for (Thread thread : threads) {
            thread.join();
        }
        assertThat(allocations).map(FutureTask::exceptionNow).hasOnlyElementsOfType(UnavailableException.class);
    }

    private static boolean isInMutex(Thread thread) {
        return Stream.of(thread.getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals(Mutex.class.getName()));
    }

    @Test
    void concurrentAllocatorsReturnDisjointRanges() {
        List<NumberAllocator> allocators =
                Stream.generate(() -> new NumberAllocator(services)).limit(3).toList();
        List<Integer> counts =
                new Random(1).ints(300, 1, 2 * SPARE_COUNT).boxed().toList();
        List<Integer> starts = Parallel.map(
                services.runtime(), counts, count -> allocators.get(count % 3).allocate(pool, count));
        RoaringBitmap numbers = new RoaringBitmap();
        for (int i = 0; i < counts.size(); i++) {
            numbers.add((long) starts.get(i), (long) starts.get(i) + counts.get(i));
        }
        assertThat(numbers.getCardinality())
                .isEqualTo(counts.stream().mapToInt(Integer::intValue).sum());
    }

    @Test
    void lastBlockEndsAtTheMaximum() {
        long lastStart = NumberAllocator.MAX_NUMBER - SPARE_COUNT - 1L;
        services.metadata().write(pool, List.of(), List.of(PoolCell.NEXT_NUMBER.createPut(lastStart)));
        assertThatThrownBy(() -> allocator.allocate(pool, 2))
                .isInstanceOf(InvalidRequestException.class)
                .hasMessageContaining("detach the repository");
        assertThat(allocator.allocate(pool, 1)).isEqualTo(lastStart);
    }

    @Test
    void lostReservationIsNotAllocatedAgain() {
        Runnable rollback = metadata.createRollback();
        int indexedNumber = allocator.allocate(pool, 100_000_000) + 99_999_999;
        services.index()
                .writeCells(
                        services.readPoolOrThrow(pool)
                                .loader()
                                .getSnapshot()
                                .createWriteId(services.runtime().getRandom()),
                        List.of(ObjectId.zeroId()),
                        _ -> new NumberedObject(indexedNumber, OBJ_BLOB));
        rollback.run();
        assertThat(new NumberAllocator(services).allocate(pool, 1)).isGreaterThan(indexedNumber + SPARE_COUNT);
    }

    @Test
    void deletedPoolHasNoNumbers() {
        services.metadata().write(pool, List.of(), List.of(Mutation.deleteRange(KeyRange.ALL)));
        assertThatThrownBy(() -> allocator.allocate(pool, 1)).isInstanceOf(UnavailableException.class);
    }
}
