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

    /** Forwarding must spare the other front ends at least this many cache misses for each one that remains. */
    private static final int MIN_CONCENTRATION = 4;

    /** Returns whether the zone is large enough for {@link #selectPeer} to return a peer. */
    boolean canForward() {
        return peers.size() + 1 >= MIN_CONCENTRATION;
    }

    /** Returns nothing if this front end should serve the request. {@code localCoreCount} is from {@link PoolLoad#recordArrival}. */
    Optional<Peer> selectPeer(long poolId, double localCoreCount, long nowNanos) {
        List<Optional<Peer>> candidates = new ArrayList<>(List.of(Optional.empty()));
        for (Peer peer : peers) {
            if (peer.isAvailable(nowNanos)) {
                candidates.add(Optional.of(peer));
            }
        }
        double neededCount = localCoreCount * (peers.size() + 1) / (MAX_POOL_SHARE * coreCount);
        int preferredCount = (int) Math.min(neededCount, candidates.size()) + 1;
        if (MIN_CONCENTRATION * preferredCount > candidates.size()) {
            // The pool is so busy that every front end keeps it cached, and the hop would gain nothing.
            return Optional.empty();
        }
        return Rendezvous.selectByRank(
                candidates,
                candidate -> candidate.isPresent() ? candidate.get().getSeed() : ownSeed,
                poolId,
                ThreadLocalRandom.current().nextInt(preferredCount));
    }
}
