package dev.packtable.cluster.client;

import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.StorageTime;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads the {@link StorageTime} from the answers to pings, and extrapolates it with this process's monotonic clock. Thread-safe. */
public final class ClusterClock {
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);
    private static final Duration REFRESH_PERIOD = Duration.ofSeconds(20);

    /** A read waits for no further node once its bounds are this close. */
    private static final long MAX_SPREAD_MILLIS = 1_000;

    /** {@code offset} is the storage time minus the monotonic clock. */
    private record Reading(StorageTime offset, long monotonicMillis) {}

    private final ClusterConnection cluster;
    private final LongSupplier nanoClock;
    private volatile @Nullable Reading lastReading;

    public ClusterClock(ClusterConnection cluster, LongSupplier nanoClock) {
        this.cluster = cluster;
        this.nanoClock = nanoClock;
    }

    /** Keeps {@link #findEstimate} current. Nodes of release 0.3.0 report no time. */
    public void startRefreshing(Scheduler scheduler) {
        scheduler.execute(() -> scheduler.repeat(CHECK_PERIOD, () -> {
            Reading reading = lastReading;
            if (cluster.hasMapOrStartFetch()
                    && cluster.getMap().isEnabled(ClusterVersion.V4)
                    && (reading == null
                            || getMonotonicMillis() - reading.monotonicMillis() >= REFRESH_PERIOD.toMillis())) {
                Futures.onSuccess(pingNodes(), _ -> {});
            }
        }));
    }

    /** Returns nothing until a majority has answered once. */
    public Optional<StorageTime> findEstimate() {
        return Optional.ofNullable(lastReading).map(reading -> reading.offset().plusMillis(getMonotonicMillis()));
    }

    public CompletableFuture<StorageTime> readTime(Scheduler scheduler) {
        return readTime(cluster.startDeadline(scheduler));
    }

    private CompletableFuture<StorageTime> readTime(Deadline deadline) {
        Scheduler scheduler = deadline.getScheduler();
        return cluster.awaitMap(deadline)
                .thenCompose(_ -> pingNodes())
                .thenComposeAsync(
                        time -> {
                            if (time.isPresent()) {
                                return CompletableFuture.completedFuture(time.get());
                            }
                            if (deadline.isExpired()) {
                                throw new UnavailableException(
                                        "no majority of the storage nodes has reported its time");
                            }
                            return scheduler.sleep(deadline.getRetryDelay()).thenCompose(_ -> readTime(deadline));
                        },
                        scheduler);
    }

    /** Completes with nothing if no majority answers. */
    private CompletableFuture<Optional<StorageTime>> pingNodes() {
        List<NodeRecord> nodes = cluster.getMap().getNodes();
        Poll poll = new Poll(nodes.size());
        for (NodeRecord node : nodes) {
            Futures.onSuccess(
                    cluster.ping(node, /* includeReport= */ false),
                    reply -> poll.addAnswer(reply.response().getPong().getEpochMillis()));
        }
        return poll.result;
    }

    private long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong());
    }

    /** One ping of every node. */
    private final class Poll {
        private final CompletableFuture<Optional<StorageTime>> result = new CompletableFuture<>();
        private final List<Long> offsets = new ArrayList<>();
        private final int quorumSize;
        private int pendingCount;

        Poll(int nodeCount) {
            quorumSize = nodeCount / 2 + 1;
            pendingCount = nodeCount;
        }

        /** {@code epochMillis} is 0 if the ping failed. */
        synchronized void addAnswer(long epochMillis) {
            long monotonicMillis = getMonotonicMillis();
            pendingCount--;
            if (epochMillis != 0) {
                offsets.add(epochMillis - monotonicMillis);
            }
            if (offsets.size() >= quorumSize) {
                StorageTime offset = StorageTime.ofQuorum(offsets, quorumSize);
                if (pendingCount == 0 || offset.latestMillis() - offset.earliestMillis() <= MAX_SPREAD_MILLIS) {
                    lastReading = new Reading(offset, monotonicMillis);
                    result.complete(Optional.of(offset.plusMillis(monotonicMillis)));
                }
            } else if (pendingCount == 0) {
                result.complete(Optional.empty());
            }
        }
    }
}
