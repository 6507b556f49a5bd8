package dev.packtable.frontend.affinity;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Chooses the front end for a request. Immutable. See journal/affinity.md.
 *
 * <p>The load balancer gives each front end the same share of a pool's requests, so each can compute alone how many front ends
 * the pool needs.
 */
record PeerSelector(long ownSeed, int coreCount, List<Peer> peers) {
    /** Of a front end's cores, for one pool's request threads. Its network threads, compiler, maintenance and clones need the rest. */
    private static final double MAX_POOL_SHARE = 0.125;

    /** Forwarding a fetch must spare the other front ends at least this many cache misses for each one that remains. */
    private static final int MIN_CONCENTRATION = 4;

    /** Each front end that takes pushes reads the changes of all others from the pool's leader, so halving them is worth a hop. */
    private static final int MIN_PUSH_CONCENTRATION = 2;

    /**
     * From this many front ends, the pool's Raft group saturates from sending its changes to all of them before half of them saturate from
     * its pushes. Following those changes also raises the cost of each request, so more front ends would ask for still more.
     */
    private static final int MIN_LARGE_ZONE_SIZE = 32;

    /** @param isStorageSlow whether most preferred front ends of the pool are slow, so that another would be no faster */
    record Selection(Peer peer, boolean isStorageSlow) {}

    /** Returns whether the zone is large enough for {@link #selectPeer} to return a peer. */
    boolean canForward() {
        return peers.size() + 1 >= MIN_CONCENTRATION;
    }

    /** Returns nothing if this front end should serve the request. {@code localCoreCount} is from {@link PoolLoad#recordArrival}. */
    Optional<Selection> selectPeer(long poolId, boolean isPush, double localCoreCount, long nowNanos) {
        List<Optional<Peer>> candidates = new ArrayList<>(List.of(Optional.empty()));
        for (Peer peer : peers) {
            if (peer.isAvailable(nowNanos)) {
                candidates.add(Optional.of(peer));
            }
        }
        double neededCount = localCoreCount * (peers.size() + 1) / (MAX_POOL_SHARE * coreCount);
        int preferredCount = (int) Math.min(neededCount, candidates.size()) + 1;
        if (isPush && candidates.size() >= MIN_LARGE_ZONE_SIZE) {
            preferredCount = Math.min(preferredCount, candidates.size() / MIN_PUSH_CONCENTRATION);
        }
        if (candidates.size() < MIN_CONCENTRATION
                || (isPush ? MIN_PUSH_CONCENTRATION : MIN_CONCENTRATION) * preferredCount > candidates.size()) {
            return Optional.empty();
        }

        int maxSlowCount = Math.max(1, preferredCount / 2);
        List<Optional<Peer>> ranking = Rendezvous.selectFirst(
                candidates,
                candidate -> candidate.isPresent() ? candidate.get().getSeed() : ownSeed,
                poolId,
                preferredCount + maxSlowCount);
        List<Optional<Peer>> fastCandidates = ranking.stream()
                .filter(candidate -> candidate.isEmpty() || !candidate.get().isSlow(nowNanos))
                .toList();
        boolean isStorageSlow = fastCandidates.size() < preferredCount;
        return (isStorageSlow ? ranking : fastCandidates)
                .get(ThreadLocalRandom.current().nextInt(preferredCount))
                .map(peer -> new Selection(peer, isStorageSlow));
    }
}
