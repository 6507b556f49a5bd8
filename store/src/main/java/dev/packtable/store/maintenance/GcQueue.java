package dev.packtable.store.maintenance;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.QueueCells;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.Outbox;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable queue of pools that need GC, whose cells are {@link QueueCells}. Thread-safe. Every front end polls it, and
 * an idle poll writes nothing.
 *
 * <p>A front end claims due entries by postponing them, and deletes them once they are done. The entries of one that
 * crashes thus become due again.
 */
final class GcQueue {
    private static final Logger LOG = LoggerFactory.getLogger(GcQueue.class);
    private static final String TASK_KIND = "run the GC queue";
    private static final int NOTICE_PAGE_SIZE = 512;
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(30);
    private static final Duration MIN_CLAIM_DURATION = Duration.ofMinutes(1);

    private record Page(List<VersionedCell> notices, List<VersionedCell> dueEntries, boolean hasDueTimer) {
        static final Page EMPTY = new Page(List.of(), List.of(), false);
    }

    private final MetadataTable table;
    private final StoreRuntime runtime;
    private final BackgroundTasks tasks;
    private final Duration gracePeriod;
    private final Duration claimDuration;
    private final Predicate<PoolId> collector;
    private final TimerQueue timers;

    /** Front ends with different clocks take each other's claims and leases, and concurrent GCs of one pool preempt each other. */
    private final Set<PoolId> runningPools = ConcurrentHashMap.newKeySet();

    /** {@code collector} runs the GC of a pool, and returns false if that is still due. */
    GcQueue(
            MetadataTable table,
            StoreRuntime runtime,
            BackgroundTasks tasks,
            Duration gracePeriod,
            Predicate<PoolId> collector,
            TimerQueue timers) {
        this.timers = timers;
        this.table = table;
        this.runtime = runtime;
        this.tasks = tasks;
        this.gracePeriod = gracePeriod;
        this.collector = collector;
        claimDuration = Collections.max(List.of(gracePeriod, MIN_CLAIM_DURATION));
    }

    Duration getPollInterval() {
        return Duration.ofMillis(
                Math.clamp(gracePeriod.toMillis() / 2, MIN_POLL_INTERVAL.toMillis(), MAX_POLL_INTERVAL.toMillis()));
    }

    /** Reads each tablet once, and schedules a task for each that has work or a due timer. */
    void pollTablets() {
        if (table.isEnabled(ClusterVersion.V4)) {
            List<ByteString> outboxes = Outbox.listPartitions(table);
            List<Page> pages = Parallel.map(runtime, outboxes, this::pollOutbox);
            for (int index = 0; index < pages.size(); index++) {
                Page page = pages.get(index);
                if (page.hasDueTimer()) {
                    timers.schedulePage(outboxes.get(index));
                }
                if (!page.notices().isEmpty() || !page.dueEntries().isEmpty()) {
                    schedulePage(outboxes.get(index));
                }
            }
        }
    }

    private Page pollOutbox(ByteString outbox) {
        try {
            return readPage(outbox, /* noticeLimit= */ 1, /* entryLimit= */ 1);
        } catch (UnavailableException e) {
            LOG.debug("the GC queue in {} is delayed", outbox.toStringUtf8(), e);
            return Page.EMPTY;
        }
    }

    /** One task per page lets compactions run in between. */
    private void schedulePage(ByteString outbox) {
        tasks.schedule(TASK_KIND, outbox.toStringUtf8(), Duration.ZERO, () -> {
            int claimSize = runtime.getThreshold(Threshold.QUEUE_CLAIM_SIZE);
            Page page = readPage(outbox, NOTICE_PAGE_SIZE, claimSize);
            convertNotices(outbox, page.notices());
            if ((tryRunEntries(outbox, page.dueEntries()) && page.dueEntries().size() == claimSize)
                    || page.notices().size() == NOTICE_PAGE_SIZE) {
                schedulePage(outbox);
            }
        });
    }

    /** A time that is later than any claim's came from a wrong clock, and counts as past. */
    private Page readPage(ByteString outbox, int noticeLimit, int entryLimit) {
        long nowMillis = runtime.getEpochMillis();
        KeyRange past = new KeyRange(QueueCells.ENTRIES.start(), QueueCells.getEntryBound(nowMillis + 1));
        KeyRange implausible = new KeyRange(
                QueueCells.getEntryBound(nowMillis + 2 * claimDuration.toMillis()), QueueCells.ENTRIES.end());
        List<List<VersionedCell>> cells = table.read(
                        outbox,
                        List.of(
                                new RangeQuery(QueueCells.NOTICES, 0, noticeLimit),
                                new RangeQuery(past, 0, entryLimit),
                                new RangeQuery(implausible, 0, entryLimit),
                                timers.createPollQuery()))
                .cells();
        return new Page(
                cells.getFirst(),
                Stream.concat(cells.get(1).stream(), cells.get(2).stream())
                        .limit(entryLimit)
                        .toList(),
                !cells.getLast().isEmpty());
    }

    /** Gives each pool one entry for all its notices of a grace period. A marker's entry starts after the marker was read. */
    private void convertNotices(ByteString outbox, List<VersionedCell> notices) {
        if (notices.isEmpty()) {
            return;
        }
        List<PoolId> pools = notices.stream().map(QueueCells::parsePool).toList();
        ReadResult markers = table.read(
                outbox,
                pools.stream()
                        .map(QueueCells::getMarkerKey)
                        .map(RangeQuery::ofKey)
                        .toList());
        long dueMillis = runtime.getEpochMillis() + gracePeriod.toMillis();
        List<Condition> conditions = new ArrayList<>();
        List<Mutation> mutations = new ArrayList<>();
        for (int index = 0; index < pools.size(); index++) {
            PoolId pool = pools.get(index);
            mutations.add(new Mutation.Delete(
                    KeyRange.ofKey(notices.get(index).key()), notices.get(index).version()));
            if (markers.findFirst(index).isEmpty()) {
                conditions.add(Condition.requireAbsent(QueueCells.getMarkerKey(pool)));
                mutations.add(createPut(QueueCells.getMarkerKey(pool)));
                mutations.add(createPut(QueueCells.getEntryKey(dueMillis, pool)));
            }
        }
        table.write(outbox, conditions, mutations);
    }

    /** Returns false if there are no {@code entries}, or another front end has claimed one. */
    private boolean tryRunEntries(ByteString outbox, List<VersionedCell> entries) {
        if (entries.isEmpty()) {
            return false;
        }
        List<PoolId> pools =
                entries.stream().map(QueueCells::parsePool).distinct().toList();
        long expiryMillis = runtime.getEpochMillis() + claimDuration.toMillis();
        List<Mutation> claims = new ArrayList<>();
        entries.forEach(entry -> claims.add(Mutation.deleteKey(entry.key())));
        for (PoolId pool : pools) {
            claims.add(Mutation.deleteKey(QueueCells.getMarkerKey(pool)));
            claims.add(createPut(QueueCells.getEntryKey(expiryMillis, pool)));
        }
        if (!(table.write(
                        outbox,
                        entries.stream().map(Condition::requireUnchanged).toList(),
                        claims)
                instanceof WriteResult.Applied(long version))) {
            runtime.recordPath(RarePath.GC_QUEUE_CLAIM_LOST);
            return false;
        }
        List<Mutation> results = new ArrayList<>();
        for (PoolId pool : pools) {
            results.add(new Mutation.Delete(KeyRange.ofKey(QueueCells.getEntryKey(expiryMillis, pool)), version));
            if (shouldRetryAfterRun(pool)) {
                runtime.recordPath(RarePath.GC_QUEUE_ENTRY_RETRIED);
                results.add(createPut(QueueCells.getNoticeKey(pool)));
            }
        }
        table.write(outbox, List.of(), results);
        return true;
    }

    /** A failure that needs an operator is logged and counted, and only the sweep tries that pool again. */
    private boolean shouldRetryAfterRun(PoolId pool) {
        if (!runningPools.add(pool)) {
            return true;
        }
        AtomicBoolean shouldRetry = new AtomicBoolean();
        tasks.runNow("gc", pool, () -> {
            try {
                shouldRetry.set(!collector.test(pool));
            } catch (UnavailableException | UnknownOutcomeException e) {
                shouldRetry.set(true);
                throw e;
            } finally {
                runningPools.remove(pool);
            }
        });
        return shouldRetry.get();
    }

    private static Mutation createPut(ByteString key) {
        return new Mutation.Put(key, ByteString.EMPTY);
    }
}
