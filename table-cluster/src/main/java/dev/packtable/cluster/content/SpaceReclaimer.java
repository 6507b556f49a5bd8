package dev.packtable.cluster.content;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.cluster.storage.ValueFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the disk space of deleted cells, by copying the live values out of sparse files and by compacting the store. A
 * node that is taking writes tolerates more garbage than an idle one, since freeing a little costs much copying.
 */
public final class SpaceReclaimer {
    private static final Logger LOG = LoggerFactory.getLogger(SpaceReclaimer.class);
    private static final Duration MIN_PASS_INTERVAL = Duration.ofSeconds(3);
    /** A retried write leaves garbage without any delete, so some passes run unprompted. */
    private static final int MAX_SKIPPED_PASSES = 1000;

    private static final long MAX_COPIED_BYTES_PER_PASS = 256 << 20;

    private static final double BUSY_GARBAGE_RATIO = 0.3;
    private static final double IDLE_GARBAGE_RATIO = 0.03;
    private static final int PASSES_UNTIL_IDLE = 5;

    private final CellStore cells;
    private final Scheduler scheduler;
    private final Executor workers;
    private final LongSupplier freeDiskBytes;
    /** Deleted one pass later, so that a read that has just found a location in them can finish. */
    private final Set<Integer> emptiedFileIds = new HashSet<>();

    private int skippedPassCount;
    private long passesWithoutWrites;

    public SpaceReclaimer(CellStore cells, Scheduler scheduler, Executor workers, LongSupplier freeDiskBytes) {
        this.freeDiskBytes = freeDiskBytes;
        this.cells = cells;
        this.scheduler = scheduler;
        this.workers = workers;
    }

    /** Runs passes for as long as the scheduler runs, using at most a fifth of one worker. */
    public void start() {
        long startNanos = scheduler.getNanoTime();
        Runnable scheduleNext = () -> scheduler.schedule(
                MIN_PASS_INTERVAL.plusNanos(4 * (scheduler.getNanoTime() - startNanos)), this::start);
        scheduler.onCompletion(
                CompletableFuture.supplyAsync(this::runPass, workers), _ -> scheduleNext.run(), failure -> {
                    LOG.warn("cannot reclaim disk space", failure);
                    cells.mayHaveGarbage.set(true);
                    scheduleNext.run();
                });
    }

    Done runPass() {
        emptiedFileIds.forEach(cells.files::delete);
        emptiedFileIds.clear();
        passesWithoutWrites = cells.written.getAndSet(false) ? 0 : passesWithoutWrites + 1;
        if (cells.mayHaveGarbage.getAndSet(false)
                || passesWithoutWrites == PASSES_UNTIL_IDLE
                || ++skippedPassCount > MAX_SKIPPED_PASSES) {
            skippedPassCount = 0;
            double maxGarbageRatio = passesWithoutWrites < PASSES_UNTIL_IDLE ? BUSY_GARBAGE_RATIO : IDLE_GARBAGE_RATIO;
            // Both steps write a copy before they free anything, and must not fill the disk that the Raft log needs.
            long spareBytes = freeDiskBytes.getAsLong() / 2;
            if (cells.store.estimateBytes(new byte[] {0}, new byte[] {Byte.MAX_VALUE}) < spareBytes) {
                cells.store.reclaimSpace(cells.deletedRecordBytes.sumThenReset(), maxGarbageRatio);
            }
            emptyFiles(selectSparseFiles(maxGarbageRatio, Math.min(spareBytes, MAX_COPIED_BYTES_PER_PASS)));
        }
        return Done.DONE;
    }

    private Set<Integer> selectSparseFiles(double maxGarbageRatio, long maxCopiedBytes) {
        // Listed before the scan, so that the scan sees every location in a file that counts as settled.
        List<ValueFiles.FileStatus> files = new ArrayList<>(cells.files.listFiles());
        Map<Integer, Long> liveBytes = new HashMap<>();
        SizeHistogram histogram = new SizeHistogram();
        cells.forEachLocation((key, location) -> {
            liveBytes.merge(location.fileId(), (long) location.size(), Long::sum);
            histogram.add(key, location.size());
        });
        cells.fileBytes = histogram;
        ToLongFunction<ValueFiles.FileStatus> getLiveBytes = file -> liveBytes.getOrDefault(file.fileId(), 0L);
        files.removeIf(
                file -> getLiveBytes.applyAsLong(file) > (long) ((1 - maxGarbageRatio) * (double) file.sizeBytes()));
        files.sort(Comparator.comparingLong(getLiveBytes));
        Set<Integer> selectedIds = new HashSet<>();
        long copiedBytes = 0;
        for (ValueFiles.FileStatus file : files) {
            if (file.settled() && copiedBytes + getLiveBytes.applyAsLong(file) <= maxCopiedBytes) {
                selectedIds.add(file.fileId());
                copiedBytes += getLiveBytes.applyAsLong(file);
            } else {
                cells.files.seal(file.fileId());
                cells.mayHaveGarbage.set(true);
            }
        }
        // These need no copying, so they are freed even if copying fails on a full disk.
        selectedIds.stream().filter(fileId -> !liveBytes.containsKey(fileId)).forEach(emptiedFileIds::add);
        return selectedIds;
    }

    /** A corrupt value is not copied, or it could overwrite its own repair. Its cell stays corrupt until repaired. */
    private void emptyFiles(Set<Integer> fileIds) {
        if (fileIds.isEmpty()) {
            return;
        }
        List<Map.Entry<ByteString, Integer>> keysAndSizes = new ArrayList<>();
        cells.forEachLocation((key, location) -> {
            if (fileIds.contains(location.fileId())) {
                keysAndSizes.add(Map.entry(UnsafeByteOperations.unsafeWrap(key), location.size()));
            }
        });
        for (var batch : Batches.split(keysAndSizes, Integer.MAX_VALUE, Map.Entry::getValue)) {
            WriteCells.Builder write = WriteCells.newBuilder();
            batch.forEach(entry -> cells.findVerified(entry.getKey()).ifPresent(write::addCells));
            cells.write(write.build(), cells.store::write).join();
        }
        emptiedFileIds.addAll(fileIds);
    }
}
