package dev.packtable.store.maintenance;

import com.google.protobuf.ByteString;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.pool.LeaseRecords;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.SweepSlice;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.VersionedCell;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs the slices of the sweep that no front end has claimed within the sweep interval. Thread-safe. Before cluster version 4
 * there is one slice.
 */
final class SweepScheduler {
    private static final ByteString SWEEP_KEY = ByteString.copyFromUtf8("sweep");
    private static final int CHECKS_PER_INTERVAL = 10;
    private static final int HEAP_BYTES_PER_GARBAGE_BYTE = 32;

    private final Tables tables;
    private final StoreServices services;
    private final StoreOptions options;
    private final BackgroundTasks tasks;
    private final Function<KeyRange, ChunkScan> scanFactory;
    private final List<Consumer<SweepSlice>> expirers;
    private final Counter completedSweeps;

    /** The heap of the garbage that waits for its grace period. */
    private final AtomicLong garbageBytes = new AtomicLong();

    /** Each of {@code expirers} deletes the expired metadata of a slice. */
    SweepScheduler(
            Tables tables,
            StoreServices services,
            StoreOptions options,
            BackgroundTasks tasks,
            Function<KeyRange, ChunkScan> scanFactory,
            List<Consumer<SweepSlice>> expirers) {
        this.tables = tables;
        this.services = services;
        this.options = options;
        this.tasks = tasks;
        this.scanFactory = scanFactory;
        this.expirers = expirers;
        completedSweeps = services.runtime().getMetrics().counter("packtable.maintenance.sweeps");
    }

    Duration getCheckInterval() {
        return options.sweepInterval().dividedBy(CHECKS_PER_INTERVAL);
    }

    /** Claims one slice at a time, so that the front ends that check meanwhile take the others. */
    void sweepDueSlices() {
        int maxCount = services.runtime().getThreshold(Threshold.SWEEP_SLICE_COUNT);
        Stream.generate(this::tryClaimSlice)
                .limit(maxCount)
                .takeWhile(Optional::isPresent)
                .flatMap(Optional::stream)
                .forEach(slice -> {
                    ChunkScan scan = scanFactory.apply(slice.getRows());
                    runStep(slice, () -> continueScan(slice, scan), CHECKS_PER_INTERVAL, () -> {});
                    expirers.forEach(
                            expirer -> runStep(slice, () -> expirer.accept(slice), CHECKS_PER_INTERVAL, () -> {}));
                });
    }

    /** The first slice has the key that release 0.3.0 uses for the whole sweep. */
    Optional<SweepSlice> tryClaimSlice() {
        MetadataTable metadata = tables.metadata();
        StoreRuntime runtime = services.runtime();
        int count = metadata.isEnabled(ClusterVersion.V4) ? runtime.getThreshold(Threshold.SWEEP_SLICE_COUNT) : 1;
        List<ByteString> keys = IntStream.range(0, count)
                .mapToObj(index -> index == 0 ? SWEEP_KEY : ByteString.copyFromUtf8("sweep/" + index))
                .toList();
        ReadResult read =
                metadata.read(SWEEP_KEY, keys.stream().map(RangeQuery::ofKey).toList());
        LeaseRecord claim = LeaseRecord.newBuilder()
                .setExpiryEpochMillis(
                        runtime.getEpochMillis() + options.sweepInterval().toMillis())
                .build();
        int offset = runtime.getRandom().nextInt(count);
        for (int i = 0; i < count; i++) {
            int index = (offset + i) % count;
            Condition unclaimed = new Condition.VersionEquals(
                    keys.get(index),
                    read.findFirst(index).map(VersionedCell::version).orElse(0L));
            if (LeaseRecords.findActive(runtime, read.cells().get(index), options.sweepInterval())
                            .isEmpty()
                    && metadata.write(
                                    SWEEP_KEY,
                                    List.of(unclaimed),
                                    List.of(new Mutation.Put(keys.get(index), claim.toByteString())))
                            .isApplied()) {
                return Optional.of(new SweepSlice(index, count));
            }
        }
        return Optional.empty();
    }

    /** Pauses while the garbage that waits for its deletion takes too much heap. */
    private void continueScan(SweepSlice slice, ChunkScan scan) {
        while (!scan.isFinished()) {
            if (garbageBytes.get() > services.runtime().getHeapBytes() / HEAP_BYTES_PER_GARBAGE_BYTE) {
                scheduleStep(
                        slice, options.gracePeriod(), () -> continueScan(slice, scan), CHECKS_PER_INTERVAL, () -> {});
                return;
            }
            Sweeper sweeper = new Sweeper(tables, services, options.sweepInterval());
            sweeper.findGarbage(scan.readCandidates());
            scheduleDeletion(slice, sweeper, scan.isFinished());
        }
    }

    private void scheduleDeletion(SweepSlice slice, Sweeper sweeper, boolean isLastBatch) {
        long heapBytes = sweeper.estimateHeapBytes();
        Runnable deletion = () -> {
            sweeper.deleteGarbage();
            completedSweeps.increment(isLastBatch ? 1.0 / slice.count() : 0);
        };
        if (heapBytes == 0) {
            deletion.run();
            return;
        }
        garbageBytes.addAndGet(heapBytes);
        Runnable release = () -> garbageBytes.addAndGet(-heapBytes);
        scheduleStep(slice, options.gracePeriod(), deletion, CHECKS_PER_INTERVAL, release);
    }

    private void scheduleStep(SweepSlice slice, Duration delay, Runnable step, int attemptCount, Runnable onEnd) {
        if (!tasks.schedule("sweep", step, delay, () -> runStep(slice, step, attemptCount, onEnd))) {
            onEnd.run();
        }
    }

    /** Repeats a {@code step} that finds a tablet unavailable, since no other front end runs the slice until its claim expires. */
    private void runStep(SweepSlice slice, Runnable step, int attemptCount, Runnable onEnd) {
        AtomicBoolean shouldRetry = new AtomicBoolean();
        tasks.runNow("sweep", slice, () -> {
            try {
                step.run();
            } catch (UnavailableException e) {
                shouldRetry.set(attemptCount > 1);
                throw e;
            }
        });
        if (shouldRetry.get()) {
            scheduleStep(slice, getCheckInterval(), step, attemptCount - 1, onEnd);
        } else {
            onEnd.run();
        }
    }
}
