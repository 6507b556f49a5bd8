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
            queue.claimSlot(new ShareKey("alice", 1, "busy"), "busy");
        }

        assertThat(queue.getRunningCount()).isEqualTo(6);
        assertThat(queue.getQueuedCount()).isEqualTo(10);
        assertThat(queue.claimSlot(new ShareKey("alice", 1, "fork"), "fork").awaitGrant(Duration.ZERO))
                .isTrue();
    }

    @Test
    void onePoolFillsNeitherSlotsNorQueue() throws InterruptedException {
        FairQueue<String> queue = new FairQueue<>(8, 20, nanoClock::get);
        for (int i = 0; i < 100; i++) {
            queue.claimSlot(new ShareKey("alice", 1, "fork" + i), "busy");
        }

        assertThat(queue.getRunningCount()).isEqualTo(7);
        assertThat(queue.getQueuedCount()).isEqualTo(15);
        assertThat(queue.claimSlot(new ShareKey("alice", 2, "other"), "other").awaitGrant(Duration.ZERO))
                .isTrue();
    }

    @Test
    void oneSubjectLeavesSlotsAndQueueToOthersInEveryPool() {
        FairQueue<String> queue = new FairQueue<>(32, 80, nanoClock::get);
        for (int i = 0; i < 1_000; i++) {
            queue.claimSlot(new ShareKey("heavy", i, "repository" + i), "heavy");
        }

        assertThat(queue.getRunningCount()).isEqualTo(29);
        assertThat(queue.getQueuedCount()).isEqualTo(70);
        for (int i = 0; i < 2; i++) {
            assertThat(queue.tryClaimSlot(new ShareKey("light", 0, "repository0"), "light"))
                    .isNotNull();
        }
    }

    @Test
    void subjectWithManyPoolsGetsOneTurnPerRound() {
        FairQueue<String> queue = new FairQueue<>(1, 100, nanoClock::get);
        for (String owner : "H1 H2 H3 H4 H5 L6 L7".split(" ", -1)) {
            queue.claimSlot(new ShareKey(owner.substring(0, 1), owner.charAt(1), "repository"), owner);
        }

        assertThat(drainInOrder(queue)).isEqualTo("H1 H2 L6 H3 L7 H4 H5");
    }

    @Test
    void forksGiveUpTheSlotsBeyondTheShareOfTheirPool() {
        FairQueue<String> queue = new FairQueue<>(16, 100, nanoClock::get);
        List<FairQueue.Claim<String>> claims = new ArrayList<>();
        for (int i = 0; i < 15; i++) {
            claims.add(queue.tryClaimSlot(new ShareKey("alice", 100 + i, "fork" + i), "fork" + i));
        }
        assertThat(queue.tryClaimSlot(new ShareKey("alice", 2, "other"), "other"))
                .isNull();

        claims.forEach(claim -> queue.tryChangeKey(claim, new ShareKey("alice", 1, claim.getOwner())));

        assertThat(queue.getRunningCount()).isEqualTo(13);
        assertThat(queue.tryClaimSlot(new ShareKey("alice", 2, "other"), "other"))
                .isNotNull();
    }

    @Test
    void suspendedClaimsFreeTheirSlotsButStillLimitTheirPool() {
        FairQueue<String> queue = new FairQueue<>(8, 1_000, nanoClock::get);
        for (int i = 0; i < 200; i++) {
            queue.claimSlot(new ShareKey("alice", 1, "fork" + i), "stalled");
        }

        while (queue.getRunningCount() > 0) {
            queue.listRunning().forEach(queue::suspend);
        }

        assertThat(queue.getSuspendedCount()).isEqualTo(32);
        assertThat(queue.tryClaimSlot(new ShareKey("alice", 2, "other"), "other"))
                .isNotNull();
        queue.listSuspended().forEach(queue::resume);
        assertThat(queue.tryClaimSlot(new ShareKey("bob", 3, "third"), "third")).isNull();
        drainInOrder(queue);
        assertThat(queue.getQueuedCount()).isZero();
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
            queue.claimSlot(new ShareKey("alice", owner.charAt(0), owner.substring(1, 2)), owner);
        }

        assertThat(drainInOrder(queue)).isEqualTo(expectedOrder);
    }

    @Test
    void shedsOnlyOldClaimsOfPoolWithStandingQueue() {
        FairQueue<String> queue = new FairQueue<>(1, 100, nanoClock::get);
        ShareKey busy = new ShareKey("alice", 1, "busy");
        queue.claimSlot(busy, "running");
        queue.claimSlot(busy, "old");
        nanoClock.set(40);
        queue.claimSlot(new ShareKey("alice", 2, "other"), "other pool");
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
                claims.add(queue.claimSlot(
                        new ShareKey("subject" + random.nextInt(3), random.nextInt(2), "key" + random.nextInt(5)),
                        step));
            } else if (random.nextInt(4) == 0) {
                FairQueue.Claim<Integer> claim = claims.get(random.nextInt(claims.size()));
                if (queue.listRunning().contains(claim)) {
                    queue.tryChangeKey(claim, new ShareKey(claim.getKey().subject(), random.nextInt(2), "key0"));
                }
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

    private static String drainInOrder(FairQueue<String> queue) {
        List<String> order = new ArrayList<>();
        while (queue.getRunningCount() > 0) {
            order.add(queue.listRunning().getFirst().getOwner());
            queue.release(queue.listRunning().getFirst());
        }
        return String.join(" ", order);
    }
}
