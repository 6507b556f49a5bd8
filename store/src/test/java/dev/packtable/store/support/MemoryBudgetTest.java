package dev.packtable.store.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.MemoryLayout;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.MemoryUse;
import dev.packtable.store.PushTooLargeException;
import dev.packtable.store.support.MemoryBudget.Item;
import dev.packtable.table.UnavailableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryBudgetTest {
    private final MemoryPool pool = new MemoryPool(MemoryLayout.forLimit(4L << 30), _ -> {});
    private final MemoryBudget budget = new MemoryBudget(pool);

    @Test
    void smallPushReservesNothing() {
        reserveHistory(budget.createReservation(), 1024);
        assertThat(pool.getReservedBytes(MemoryUse.INGEST)).isZero();
        reserveHistory(budget.createReservation(), 2048);
        assertThat(pool.getReservedBytes(MemoryUse.INGEST)).isPositive();
    }

    @Test
    void fourGibibytesHoldOnePushOfSixteenMillionObjects() {
        try (MemoryBudget.Reservation reservation = budget.createReservation()) {
            reserveHistory(reservation, 16_000_000);
            assertThatThrownBy(() -> reserveHistory(budget.createReservation(), 16_000_000))
                    .isInstanceOf(UnavailableException.class);
        }
        assertThat(pool.getReservedBytes(MemoryUse.INGEST)).isZero();
        assertThatThrownBy(() -> reserveHistory(budget.createReservation(), 17_000_000))
                .isInstanceOf(PushTooLargeException.class)
                .hasMessageContaining("17000000 objects");
    }

    @ParameterizedTest
    @CsvSource({"96, 251658", "1228, 45438293", "100000, 100000000"})
    void maxObjectCountIsTheLargestThatIsAccepted(long heapMebibytes, int expectedCount) {
        MemoryBudget sized = new MemoryBudget(new MemoryPool(MemoryLayout.forHeap(heapMebibytes << 20), _ -> {}));

        assertThat(sized.getMaxObjectCount()).isEqualTo(expectedCount);
        sized.checkLimit(Item.OBJECT, expectedCount);
        assertThatThrownBy(() -> sized.checkLimit(Item.OBJECT, expectedCount + 1L))
                .isInstanceOf(PushTooLargeException.class);
    }

    @Test
    void retryReservesNothingMore() {
        MemoryBudget.Reservation reservation = budget.createReservation();
        reservation.growTo(Item.LINK, 1_000_000);
        long expectedBytes = pool.getReservedBytes(MemoryUse.INGEST);

        reservation.growTo(Item.LINK, 1);
        reservation.growTo(Item.LINK, 1_000_000);

        assertThat(pool.getReservedBytes(MemoryUse.INGEST)).isEqualTo(expectedBytes);
    }

    /** An eighth of the objects are commits, and each object is linked once. */
    private static void reserveHistory(MemoryBudget.Reservation reservation, int objectCount) {
        reservation.awaitInitial(objectCount, /* refDeltaCount= */ 0);
        reservation.growTo(Item.NODE, objectCount / 8);
        reservation.growTo(Item.LINK, objectCount);
    }
}
