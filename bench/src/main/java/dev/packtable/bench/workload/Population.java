package dev.packtable.bench.workload;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The repositories on one host, with Zipf popularity of exponent 1. Thread-safe. */
public final class Population {
    /** Every fourth rank goes to a repository outside the big pool while any is left, so the big pool gets over half. */
    private static final int OTHER_POOL_RANK_INTERVAL = 4;

    private final List<Pool> pools;
    private final List<HostedRepository> ranking = new ArrayList<>();
    private final double[] cumulativeWeights;

    /** The first of {@code pools} is the big pool. */
    public Population(List<Pool> pools) {
        this.pools = pools;
        Queue<HostedRepository> big = new ArrayDeque<>(getBigPool().members());
        List<HostedRepository> others = new ArrayList<>();
        pools.subList(1, pools.size()).forEach(pool -> others.addAll(pool.members()));
        Collections.shuffle(others, new SplittableRandom(0));
        while (!big.isEmpty() || !others.isEmpty()) {
            boolean isOtherRank = (ranking.size() + 1) % OTHER_POOL_RANK_INTERVAL == 0;
            ranking.add(big.isEmpty() || (isOtherRank && !others.isEmpty()) ? others.removeLast() : big.remove());
        }
        cumulativeWeights = IntStream.rangeClosed(1, ranking.size())
                .mapToDouble(rank -> 1.0 / rank)
                .toArray();
        for (int i = 1; i < cumulativeWeights.length; i++) {
            cumulativeWeights[i] += cumulativeWeights[i - 1];
        }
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
        int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[ranking.size() - 1]));
        return ranking.get(index < 0 ? -index - 1 : index);
    }
}
