package dev.packtable.frontend.affinity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PeerSelectorTest {
    private static final int ZONE_SIZE = 40;

    private final List<Peer> zone = IntStream.range(0, ZONE_SIZE)
            .mapToObj(i -> new Peer(new Registration("192.0.2." + i, 7400, "id", "secret", null), null, 0))
            .toList();
    private boolean isPush;

    @Test
    void allFrontEndsAgreeAndPoolsSpreadEvenly() {
        Map<Peer, Integer> poolCounts = new HashMap<>();
        for (long poolId = 0; poolId < 100 * ZONE_SIZE; poolId++) {
            Peer selected = select(0, poolId, 0, 0);
            assertThat(select(1 + (int) poolId % (ZONE_SIZE - 1), poolId, 0, 0)).isSameAs(selected);
            poolCounts.merge(selected, 1, Integer::sum);
        }
        assertThat(poolCounts.values()).hasSize(ZONE_SIZE).allMatch(count -> count > 60 && count < 140);
    }

    @Test
    void busierPoolAddsFrontEndsUntilEachServesItsOwn() {
        Set<Peer> few = collectSelected(0.6 / ZONE_SIZE);
        Set<Peer> more = collectSelected(2.1 / ZONE_SIZE);

        assertThat(few).hasSize(3);
        assertThat(more).hasSize(9).containsAll(few);
        assertThat(collectSelected(3.0 / ZONE_SIZE)).containsExactly(zone.getFirst());
    }

    @Test
    void avoidsFailedPeerForLongerAfterEachFailedRetry() {
        long poolId = 1;
        Peer preferred = select(0, poolId, 0, 0);
        int entry = (zone.indexOf(preferred) + 1) % ZONE_SIZE;
        long second = TimeUnit.SECONDS.toNanos(1);

        preferred.recordFailure(0, "first");
        preferred.recordFailure(second, "concurrent");
        assertThat(select(entry, poolId, 0, second)).isNotSameAs(preferred);
        assertThat(select(entry, poolId, 0, 2 * second)).isSameAs(preferred);

        preferred.recordFailure(2 * second, "retry");
        assertThat(select(entry, poolId, 0, 5 * second)).isNotSameAs(preferred);
        assertThat(select(entry, poolId, 0, 6 * second)).isSameAs(preferred);
    }

    @Test
    void forwardsPushesUntilPoolNeedsHalfOfSmallZone() {
        isPush = true;
        zone.subList(30, ZONE_SIZE).forEach(peer -> peer.recordFailure(0, "unreachable"));

        assertThat(collectSelected(3.7 / ZONE_SIZE)).hasSize(15);
        assertThat(collectSelected(3.8 / ZONE_SIZE)).containsExactly(zone.getFirst());
    }

    @Test
    void forwardsPushesToAtMostHalfOfLargeZone() {
        isPush = true;
        Set<Peer> half = collectSelected(4.9 / ZONE_SIZE);

        assertThat(half).hasSize(20);
        assertThat(collectSelected(5.1 / ZONE_SIZE)).isEqualTo(half);
        assertThat(collectSelected(50.0 / ZONE_SIZE)).isEqualTo(half);
    }

    @Test
    void replacesFewSlowPeersButKeepsPreferredOnesWhenMostAreSlow() {
        double coreCount = 0.8 / ZONE_SIZE;
        List<Peer> preferred = List.copyOf(collectSelected(coreCount));
        assertThat(preferred).hasSize(4).doesNotContain(zone.getFirst());

        preferred.subList(0, 2).forEach(peer -> peer.recordSlowness(0, "late"));
        assertThat(collectSelected(coreCount)).hasSize(4).doesNotContainAnyElementsOf(preferred.subList(0, 2));
        assertThat(findSelection(0, 7, coreCount, 0).filter(PeerSelector.Selection::isStorageSlow))
                .isEmpty();

        preferred.get(2).recordSlowness(0, "late");
        assertThat(collectSelected(coreCount)).containsExactlyInAnyOrderElementsOf(preferred);
        assertThat(findSelection(0, 7, coreCount, 0).orElseThrow().isStorageSlow())
                .isTrue();
    }

    @Test
    void loadIsRateTimesCostAndDecays() {
        PoolLoad load = new PoolLoad(0);
        load.setMeanCostNanos(TimeUnit.MILLISECONDS.toNanos(5));
        double coreCount = 0;
        for (long millis = 0; millis < 30_000; millis += 10) {
            coreCount = load.recordArrival(TimeUnit.MILLISECONDS.toNanos(millis));
        }

        assertThat(coreCount).isCloseTo(0.5, withinPercentage(1));
        assertThat(load.recordArrival(TimeUnit.SECONDS.toNanos(60))).isLessThan(0.001);
    }

    private Set<Peer> collectSelected(double localCoreCount) {
        Set<Peer> selected = new HashSet<>();
        for (int i = 0; i < 2_000; i++) {
            selected.add(select(0, 7, localCoreCount, 0));
        }
        return selected;
    }

    private Peer select(int entryIndex, long poolId, double localCoreCount, long nowNanos) {
        return findSelection(entryIndex, poolId, localCoreCount, nowNanos)
                .map(PeerSelector.Selection::peer)
                .orElse(zone.get(entryIndex));
    }

    private Optional<PeerSelector.Selection> findSelection(
            int entryIndex, long poolId, double localCoreCount, long nowNanos) {
        Peer entry = zone.get(entryIndex);
        return new PeerSelector(
                        entry.getSeed(),
                        2,
                        zone.stream().filter(peer -> !peer.equals(entry)).toList())
                .selectPeer(poolId, isPush, localCoreCount, nowNanos);
    }
}
