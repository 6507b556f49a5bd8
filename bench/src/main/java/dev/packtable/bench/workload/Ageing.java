package dev.packtable.bench.workload;

import dev.packtable.bench.host.GitServer;
import dev.packtable.testkit.client.Retry;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Progress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/** Ages a population by small pushes. Every host ends with the same commits. */
public final class Ageing {
    private static final int PUSHES_PER_BATCH = 100;

    private record Destination(HostedRepository repository, int branchIndex) {}

    private record Push(Destination destination, int smallPushCount) {}

    private final List<Destination> destinations = new ArrayList<>();

    /** Plans pushes by popularity until the big pool has received {@code pushCount}. Other pools are not aged. */
    public Ageing(Pool pool, int pushCount, long seed) {
        Population population = new Population(List.of(pool));
        RandomGenerator random = new SplittableRandom(seed);
        while (destinations.size() < pushCount) {
            destinations.add(
                    new Destination(population.pickRepository(random), HostedRepository.pickBranchIndex(random)));
        }
    }

    /** Sends each push by itself, and returns the total pack bytes. */
    public long pushIndividually(GitServer server) throws IOException {
        return sendPushes(
                server,
                destinations.stream()
                        .map(destination -> new Push(destination, 1))
                        .toList());
    }

    /** Sends the same commits in far fewer pushes, for a host whose repack erases the difference. */
    public long pushInBatches(GitServer server) throws IOException {
        List<Push> pushes = new ArrayList<>();
        Map<Destination, Integer> pendingCounts = new LinkedHashMap<>();
        for (Destination destination : destinations) {
            if (pendingCounts.merge(destination, 1, Integer::sum) == PUSHES_PER_BATCH) {
                pendingCounts.remove(destination);
                pushes.add(new Push(destination, PUSHES_PER_BATCH));
            }
        }
        pendingCounts.forEach((destination, count) -> pushes.add(new Push(destination, count)));
        return sendPushes(server, pushes);
    }

    private static long sendPushes(GitServer server, List<Push> pushes) throws IOException {
        LongAdder packBytes = new LongAdder();
        AtomicInteger sentCount = new AtomicInteger();
        Parallel.forEach(pushes, push -> {
            Destination destination = push.destination();
            packBytes.add(Retry.callUntilAccepted(() -> destination
                            .repository()
                            .prepareSmallPushes(server, destination.branchIndex(), push.smallPushCount())
                            .execute())
                    .packBytes());
            int count = sentCount.incrementAndGet();
            if (count % 10_000 == 0) {
                Progress.log("%s: sent %,d of %,d ageing pushes", server.getName(), count, pushes.size());
            }
        });
        return packBytes.sum();
    }
}
