package dev.packtable.frontend.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FairQueueTest {
    private final AtomicLong nanoClock = new AtomicLong();

    @Test
    void oneRepositoryFillsNeitherSlotsNorQueue() throws InterruptedException {
        FairQueue<String> queue = new FairQueue<>(8, 20, nanoClock::get);
        for (int i = 0; i < 100; i++) {
            queue.claimSlot(new FairQueue.Key(1, "busy"), "busy");
        }

        assertThat(queue.getRunningCount()).isEqualTo(6);
        assertThat(queue.getQueuedCount()).isEqualTo(10);
        assertThat(queue.claimSlot(new FairQueue.Key(1, "fork"), "fork").awaitGrant(Duration.ZERO))
                .isTrue();
    }

    @Test
    void onePoolFillsNeitherSlotsNorQueue() throws InterruptedException {
        FairQueue<String> queue = new FairQueue<>(8, 20, nanoClock::get);
        for (int i = 0; i < 100; i++) {
            queue.claimSlot(new FairQueue.Key(1, "fork" + i), "busy");
        }

        assertThat(queue.getRunningCount()).isEqualTo(7);
        assertThat(queue.getQueuedCount()).isEqualTo(15);
        assertThat(queue.claimSlot(new FairQueue.Key(2, "other"), "other").awaitGrant(Duration.ZERO))
                .isTrue();
    }

    /** An owner's name consists of its pool, its repository and a sequence number. */
    @ParameterizedTest
    @CsvSource({
        "Pa1 Pa2 Pa3 Pa4 Pb1 Pb2 Pc1, Pa1 Pa2 Pb1 Pc1 Pa3 Pb2 Pa4",
        "Pa1 Pb1 Pc1 Pd1 Qa1 Qa2 Ra1, Pa1 Pb1 Qa1 Ra1 Pc1 Qa2 Pd1"
    })
    void servesPoolsAndRepositoriesRoundRobin(String arrivalOrder, String expectedOrder) {
        FairQueue<String> queue = new FairQueue<>(1, 100, nanoClock::get);
        for (String owner : arrivalOrder.split(" ", -1)) {
            queue.claimSlot(new FairQueue.Key(owner.charAt(0), owner.substring(1, 2)), owner);
        }

        List<String> order = new ArrayList<>();
        while (queue.getRunningCount() > 0) {
            order.add(queue.listRunning().getFirst().getOwner());
            queue.release(queue.listRunning().getFirst());
        }

        assertThat(String.join(" ", order)).isEqualTo(expectedOrder);
    }

    @Test
    void shedsOnlyOldClaimsOfPoolWithStandingQueue() {
        FairQueue<String> queue = new FairQueue<>(1, 100, nanoClock::get);
        FairQueue.Key busy = new FairQueue.Key(1, "busy");
        queue.claimSlot(busy, "running");
        queue.claimSlot(busy, "old");
        nanoClock.set(40);
        queue.claimSlot(new FairQueue.Key(2, "other"), "other pool");
        queue.shedStandingQueues(Duration.ofNanos(50), Duration.ofNanos(5));
        assertThat(queue.getQueuedCount()).isEqualTo(2);

        nanoClock.set(50);
        queue.claimSlot(busy, "new");
        queue.shedStandingQueues(Duration.ofNanos(50), Duration.ofNanos(5));

        assertThat(queue.listQueued()).extracting(FairQueue.Claim::getOwner).containsExactly("new", "other pool");
    }

    @Property(tries = 100, seed = "1")
    void staysBoundedAndLeaksNoSlot(@ForAll long seed) {
        Random random = new Random(seed);
        FairQueue<Integer> queue = new FairQueue<>(8, 16, nanoClock::get);
        List<FairQueue.Claim<Integer>> claims = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            if (claims.isEmpty() || random.nextInt(5) < 3) {
                claims.add(queue.claimSlot(new FairQueue.Key(random.nextInt(2), "key" + random.nextInt(5)), step));
            } else {
                queue.release(claims.remove(random.nextInt(claims.size())));
            }
            assertThat(queue.getRunningCount()).isBetween(queue.getQueuedCount() > 0 ? 6 : 0, 8);
            assertThat(queue.getQueuedCount())
                    .isEqualTo(queue.listQueued().size())
                    .isLessThanOrEqualTo(16);
        }

        claims.forEach(queue::release);

        assertThat(queue.getRunningCount() + queue.getQueuedCount()).isZero();
    }
}
