package dev.packtable.cluster.client;

import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.StorageTime;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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

    private record Reading(StorageTime time, long monotonicMillis) {}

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

    /** Returns nothing until a node has answered once. */
    public Optional<StorageTime> findEstimate() {
        return Optional.ofNullable(lastReading)
                .map(reading -> reading.time().plusMillis(getMonotonicMillis() - reading.monotonicMillis()));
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
                                throw new UnavailableException("no storage node has reported its time");
                            }
                            return scheduler.sleep(deadline.getRetryDelay()).thenCompose(_ -> readTime(deadline));
                        },
                        scheduler);
    }

    /** Completes with nothing if no node answers. */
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
        private final long startMillis = getMonotonicMillis();

        /** What each node's clock showed at {@link #startMillis}. */
        private final List<Long> clockMillis = new ArrayList<>();

        private final int quorumSize;
        private int pendingCount;

        Poll(int nodeCount) {
            quorumSize = nodeCount / 2 + 1;
            pendingCount = nodeCount;
        }

        /** {@code epochMillis} is 0 if the ping failed. */
        synchronized void addAnswer(long epochMillis) {
            long elapsedMillis = getMonotonicMillis() - startMillis;
            pendingCount--;
            if (epochMillis != 0) {
                clockMillis.add(epochMillis - elapsedMillis);
            }
            if (clockMillis.size() >= quorumSize) {
                StorageTime time = StorageTime.ofQuorum(clockMillis, quorumSize);
                if (pendingCount == 0 || time.latestMillis() - time.earliestMillis() <= MAX_SPREAD_MILLIS) {
                    finish(time.plusMillis(elapsedMillis));
                }
            } else if (pendingCount == 0 && !clockMillis.isEmpty()) {
                // The minority that answers may be behind, which an earlier reading corrects.
                finish(StorageTime.ofUnconfirmed(Math.max(
                        Collections.max(clockMillis) + elapsedMillis,
                        findEstimate().map(StorageTime::latestMillis).orElse(0L))));
            } else if (pendingCount == 0) {
                result.complete(Optional.empty());
            }
        }

        private void finish(StorageTime time) {
            lastReading = new Reading(time, getMonotonicMillis());
            result.complete(Optional.of(time));
        }
    }
}
