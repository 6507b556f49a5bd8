package dev.packtable.frontend.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class FairQueueTest {
    @Test
    void oneKeyFillsNeitherSlotsNorQueue() throws InterruptedException {
        FairQueue<String> queue = new FairQueue<>(8, 20);
        for (int i = 0; i < 100; i++) {
            queue.claimSlot("busy", "busy");
        }

        assertThat(queue.getRunningCount()).isEqualTo(6);
        assertThat(queue.getQueuedCount()).isEqualTo(10);
        assertThat(queue.claimSlot("other", "other").awaitGrant(Duration.ZERO)).isTrue();
    }

    @Test
    void servesKeysRoundRobin() {
        FairQueue<String> queue = new FairQueue<>(1, 100);
        List.of("a1", "a2", "a3", "a4", "b1", "b2", "c1")
                .forEach(owner -> queue.claimSlot(owner.substring(0, 1), owner));
        List<String> order = new ArrayList<>();

        while (queue.getRunningCount() > 0) {
            order.add(queue.listRunning().getFirst().getOwner());
            queue.release(queue.listRunning().getFirst());
        }

        assertThat(order).containsExactly("a1", "a2", "b1", "c1", "a3", "b2", "a4");
    }

    @Property(tries = 100, seed = "1")
    void staysBoundedAndLeaksNoSlot(@ForAll long seed) {
        Random random = new Random(seed);
        FairQueue<Integer> queue = new FairQueue<>(8, 16);
        List<FairQueue.Claim<Integer>> claims = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            if (claims.isEmpty() || random.nextInt(5) < 3) {
                claims.add(queue.claimSlot("key" + random.nextInt(5), step));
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
