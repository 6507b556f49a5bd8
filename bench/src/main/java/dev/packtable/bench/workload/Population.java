package dev.packtable.bench.workload;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The repositories on one host, with Zipf popularity of exponent 1. Thread-safe. */
public final class Population {
    /** Every fourth rank goes to a repository outside the big pool while any is left, so the big pool gets over half. */
    private static final int OTHER_POOL_RANK_INTERVAL = 4;

    private final List<Pool> pools;
    private final List<HostedRepository> ranking;
    private final ZipfDistribution popularity;

    /** The first of {@code pools} is the big pool. */
    public Population(List<Pool> pools) {
        this.pools = pools;
        ranking = rankMembers(pools.stream().map(Pool::members).toList());
        popularity = new ZipfDistribution(ranking.size());
    }

    /** Orders the members of {@code pools}, the first of which is the big pool, by descending popularity. */
    public static <T> List<T> rankMembers(List<List<T>> pools) {
        Queue<T> big = new ArrayDeque<>(pools.getFirst());
        List<T> others = new ArrayList<>();
        pools.subList(1, pools.size()).forEach(others::addAll);
        Collections.shuffle(others, new SplittableRandom(0));
        List<T> ranking = new ArrayList<>();
        while (!big.isEmpty() || !others.isEmpty()) {
            boolean isOtherRank = (ranking.size() + 1) % OTHER_POOL_RANK_INTERVAL == 0;
            ranking.add(big.isEmpty() || (isOtherRank && !others.isEmpty()) ? others.removeLast() : big.remove());
        }
        return ranking;
    }

    public Pool getBigPool() {
        return pools.getFirst();
    }

    public List<Pool> getPools() {
        return pools;
    }

    public List<HostedRepository> getRepositories() {
        return Collections.unmodifiableList(ranking);
    }

    public List<HostedRepository> listUnforkedRepositories() {
        return pools.stream()
                .filter(pool -> pool.members().size() == 1)
                .map(Pool::getUpstream)
                .toList();
    }

    public HostedRepository pickRepository(RandomGenerator random) {
        return ranking.get(popularity.pickRank(random));
    }
}
