package dev.packtable.store.maintenance;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.QueueCells;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.Outbox;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.StorageTime;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the timers of members, which {@link QueueCells#createTimer} commits with the change that needs them. Thread-safe. Only the
 * time of the storage nodes makes a timer due.
 *
 * <p>A timer is only a reminder: its handler decides from the member's cells. A front end claims timers by postponing them, so those
 * of one that crashes become due again.
 */
public final class TimerQueue {
    private static final Logger LOG = LoggerFactory.getLogger(TimerQueue.class);
    private static final String TASK_KIND = "run timers";

    /** A timer that has failed is due again by the next poll. */
    private static final Duration CLAIM_DURATION = Duration.ofSeconds(20);

    /** Does what is due for a member. */
    @FunctionalInterface
    public interface Handler {
        /** Returns false if the timer must fire again. */
        boolean tryRunTimer(MemberId member, StorageTime time);
    }

    private final MetadataTable table;
    private final StoreRuntime runtime;
    private final BackgroundTasks tasks;
    private final Handler handler;

    TimerQueue(MetadataTable table, StoreRuntime runtime, BackgroundTasks tasks, Handler handler) {
        this.table = table;
        this.runtime = runtime;
        this.tasks = tasks;
        this.handler = handler;
    }

    /** Must precede the write that makes a timer needless. Returns the task to run after the commit, which never throws. */
    public static Runnable startCancellation(MetadataTable table, long dueEpochMillis, MemberId member) {
        ByteString outbox =
                Outbox.getPartition(table.getTabletIndex(member.pool().toBytes()));
        Optional<VersionedCell> timer = table.readCell(outbox, QueueCells.getTimerKey(dueEpochMillis, member));
        return () -> timer.ifPresent(cell -> {
            try {
                table.write(
                        outbox, List.of(), List.of(new Mutation.Delete(KeyRange.ofKey(cell.key()), cell.version())));
            } catch (UnavailableException | UnknownOutcomeException e) {
                LOG.debug("a timer of {} stays until it is due", member, e);
            }
        });
    }

    /** Selects a timer that is probably due. {@link GcQueue} adds this to its poll, so that an idle one stays one read. */
    RangeQuery createPollQuery() {
        return createQuery(table.estimateTime(), 1);
    }

    private static RangeQuery createQuery(StorageTime time, int limit) {
        return new RangeQuery(QueueCells.getDueTimers(time.earliestMillis()), 0, limit);
    }

    /** Runs the due timers of {@code outbox} in the background, one page per task. */
    void schedulePage(ByteString outbox) {
        tasks.schedule(TASK_KIND, outbox.toStringUtf8(), Duration.ZERO, () -> {
            StorageTime time = table.readTime();
            int pageSize = runtime.getThreshold(Threshold.TIMER_CLAIM_SIZE);
            List<VersionedCell> timers = table.read(outbox, List.of(createQuery(time, pageSize)))
                    .cells()
                    .getFirst();
            if (!timers.isEmpty()) {
                runTimers(outbox, timers, time);
            }
            if (timers.size() == pageSize) {
                schedulePage(outbox);
            }
        });
    }

    private void runTimers(ByteString outbox, List<VersionedCell> timers, StorageTime time) {
        List<MemberId> members =
                timers.stream().map(QueueCells::parseTimerMember).distinct().toList();
        long retryMillis = time.earliestMillis() + CLAIM_DURATION.toMillis();
        List<Condition> conditions = new ArrayList<>();
        List<Mutation> claims = new ArrayList<>();
        for (VersionedCell timer : timers) {
            conditions.add(Condition.requireUnchanged(timer));
            claims.add(Mutation.deleteKey(timer.key()));
        }
        for (MemberId member : members) {
            // The deletion of a claim must not remove a timer that has the same time.
            conditions.add(Condition.requireAbsent(QueueCells.getTimerKey(retryMillis, member)));
            claims.add(new Mutation.Put(QueueCells.getTimerKey(retryMillis, member), ByteString.EMPTY));
        }
        if (table.write(outbox, conditions, claims) instanceof WriteResult.Applied(long version)) {
            List<Boolean> results = Parallel.map(runtime, members, member -> tryRunTimer(member, time));
            List<Mutation> deletions = IntStream.range(0, members.size())
                    .filter(results::get)
                    .<Mutation>mapToObj(index -> new Mutation.Delete(
                            KeyRange.ofKey(QueueCells.getTimerKey(retryMillis, members.get(index))), version))
                    .toList();
            if (!deletions.isEmpty()) {
                table.write(outbox, List.of(), deletions);
            }
        }
    }

    private boolean tryRunTimer(MemberId member, StorageTime time) {
        AtomicBoolean isDone = new AtomicBoolean();
        tasks.runNow("timer", member, () -> isDone.set(handler.tryRunTimer(member, time)));
        return isDone.get();
    }
}
