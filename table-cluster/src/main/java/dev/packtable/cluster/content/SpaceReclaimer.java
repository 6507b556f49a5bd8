package dev.packtable.cluster.content;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the disk space of deleted cells, by copying the live values out of sparse files and by compacting the store. A
 * node that is taking writes tolerates more garbage than an idle one, since freeing a little costs much copying.
 */
public final class SpaceReclaimer {
    private static final Logger LOG = LoggerFactory.getLogger(SpaceReclaimer.class);
    private static final Duration MIN_PASS_INTERVAL = Duration.ofSeconds(2);
    /** A retried write leaves garbage without any delete, so some passes run unprompted. */
    private static final int MAX_SKIPPED_PASSES = 1000;

    private static final long MAX_COPIED_BYTES_PER_PASS = 256 << 20;

    /** With this share of garbage, a rewrite frees as much as it copies. */
    private static final double SPARSE_GARBAGE_RATIO = 0.5;

    private static final double BUSY_GARBAGE_RATIO = 0.2;
    private static final double IDLE_GARBAGE_RATIO = 0.01;
    private static final int PASSES_UNTIL_IDLE = 5;

    private record FileUsage(ValueFiles.FileStatus file, long liveBytes) {
        long getGarbageBytes() {
            return Math.max(0, file.sizeBytes() - liveBytes);
        }

        double getGarbageRatio() {
            return liveBytes == 0 ? 1 : (double) getGarbageBytes() / (double) (getGarbageBytes() + liveBytes);
        }
    }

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

    /** Runs passes for as long as the scheduler runs, using at most a fifth of one worker unless the node is idle. */
    public void start() {
        long startNanos = scheduler.getNanoTime();
        Runnable scheduleNext = () -> scheduler.schedule(
                MIN_PASS_INTERVAL.plusNanos(isIdle() ? 0 : 4 * (scheduler.getNanoTime() - startNanos)), this::start);
        scheduler.onCompletion(
                CompletableFuture.supplyAsync(this::runPass, workers), _ -> scheduleNext.run(), failure -> {
                    LOG.warn("cannot reclaim disk space", failure);
                    cells.mayHaveGarbage.set(true);
                    scheduleNext.run();
                });
    }

    private boolean isIdle() {
        return passesWithoutWrites >= PASSES_UNTIL_IDLE;
    }

    Done runPass() {
        emptiedFileIds.forEach(cells.files::delete);
        emptiedFileIds.clear();
        passesWithoutWrites = cells.written.getAndSet(false) ? 0 : passesWithoutWrites + 1;
        // A busy store's own compactions drop most of its garbage.
        cells.store.reclaimSpace(
                cells.deletedRecordBytes.sumThenReset(), isIdle() ? IDLE_GARBAGE_RATIO : SPARSE_GARBAGE_RATIO);
        if (cells.mayHaveGarbage.getAndSet(false)
                || passesWithoutWrites == PASSES_UNTIL_IDLE
                || ++skippedPassCount > MAX_SKIPPED_PASSES) {
            skippedPassCount = 0;
            // The copy is written before anything is freed, and must not fill the disk that the Raft log needs.
            emptyFiles(selectFiles(Math.min(freeDiskBytes.getAsLong() / 2, MAX_COPIED_BYTES_PER_PASS)));
        }
        return Done.DONE;
    }

    /** Returns the files, with the sparsest first. */
    private List<FileUsage> measureFiles() {
        // Listed before the scan, so that the scan sees every location in a file that counts as immutable.
        List<ValueFiles.FileStatus> files = cells.files.listFiles();
        Map<Integer, Long> liveBytes = new HashMap<>();
        SizeHistogram histogram = new SizeHistogram();
        cells.forEachLocation((key, location) -> {
            liveBytes.merge(location.fileId(), (long) location.size(), Long::sum);
            histogram.add(key, location.size());
        });
        cells.fileBytes = histogram;
        return files.stream()
                .map(file -> new FileUsage(file, liveBytes.getOrDefault(file.fileId(), 0L)))
                .sorted(Comparator.comparingDouble(FileUsage::getGarbageRatio).reversed())
                .toList();
    }

    /** Selects every sparse file, and as many others as bring the garbage of all files within the tolerated ratio. */
    private Set<Integer> selectFiles(long maxCopiedBytes) {
        List<FileUsage> usages = measureFiles();
        double totalBytes = usages.stream()
                .mapToDouble(usage -> (double) usage.file().sizeBytes())
                .sum();
        long excessBytes = usages.stream().mapToLong(FileUsage::getGarbageBytes).sum()
                - (long) (totalBytes * (isIdle() ? IDLE_GARBAGE_RATIO : BUSY_GARBAGE_RATIO));
        Set<Integer> selectedIds = new HashSet<>();
        long copiedBytes = 0;
        for (FileUsage usage : usages) {
            if (excessBytes <= 0 && usage.getGarbageRatio() < SPARSE_GARBAGE_RATIO) {
                break;
            }
            excessBytes -= usage.getGarbageBytes();
            int fileId = usage.file().fileId();
            if (!usage.file().immutable() || copiedBytes + usage.liveBytes() > maxCopiedBytes) {
                cells.files.seal(fileId);
                cells.mayHaveGarbage.set(true);
            } else if (usage.liveBytes() == 0) {
                emptiedFileIds.add(fileId);
            } else {
                selectedIds.add(fileId);
                copiedBytes += usage.liveBytes();
            }
        }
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
            cells.rewriteCells(batch.stream().map(Map.Entry::getKey).toList()).join();
        }
        emptiedFileIds.addAll(fileIds);
    }
}
