package dev.packtable.cluster.repair;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.content.CellStore;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.runtime.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slowly checks every local cell against its checksum, and replaces corrupt ones from a peer. Once a day it also
 * compares keys with the other replicas, which finds a missed write whose hints were lost with a disk.
 */
public final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final long BYTES_PER_MILLISECOND = 8 << 10;
    /** The wait between two passes is this many times as long as a pass, within the limits below. */
    private static final int IDLE_RATIO = 20;

    private static final Duration FIRST_PASS_DELAY = Duration.ofSeconds(5);
    private static final Duration MIN_PASS_INTERVAL = Duration.ofMinutes(1);
    private static final Duration MAX_PASS_INTERVAL = Duration.ofDays(1);
    private static final Duration COMPARISON_INTERVAL = Duration.ofDays(1);

    private final CellCopier copier;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Counter corruptCells;
    private long lastComparisonNanos;

    public Scrubber(CellCopier copier, RandomGenerator random, MeterRegistry meters) {
        this.copier = copier;
        this.scheduler = copier.scheduler;
        this.random = random;
        this.corruptCells = meters.counter("packtable.node.corrupt.cells");
        this.lastComparisonNanos = scheduler.getNanoTime();
    }

    public void start() {
        scheduler.schedule(FIRST_PASS_DELAY, this::runPass);
    }

    private void runPass() {
        long startNanos = scheduler.getNanoTime();
        boolean compare = scheduler.hasElapsed(lastComparisonNanos, COMPARISON_INTERVAL);
        if (compare) {
            lastComparisonNanos = startNanos;
        }
        // In a fixed order, a node that restarts often would never reach the last tablets.
        List<Tablet> tablets = new ArrayList<>(copier.replicas.getView().getContentTablets());
        Collections.shuffle(tablets, random);
        scheduler.onSuccess(
                Batches.runSequentially(tablets, scheduler, tablet -> scrubTablet(tablet, compare)),
                _ -> scheduleNextPass(scheduler.getNanoTime() - startNanos));
    }

    private void scheduleNextPass(long passNanos) {
        long delayNanos = Math.clamp(IDLE_RATIO * passNanos, MIN_PASS_INTERVAL.toNanos(), MAX_PASS_INTERVAL.toNanos());
        scheduler.schedule(Duration.ofNanos(delayNanos), this::runPass);
    }

    private CompletableFuture<Done> scrubTablet(Tablet tablet, boolean compare) {
        List<String> comparedPeerIds = compare ? tablet.getHostsExcept(copier.nodeId) : List.of();
        return scrubRange(tablet.getStartKey(), tablet.getEndKey())
                .thenCompose(_ -> Batches.runSequentially(
                        comparedPeerIds, scheduler, peerId -> new TabletCopier(copier, tablet).copyFrom(peerId)))
                .exceptionally(failure -> {
                    LOG.info(
                            "the scrub of {} ended early: {}",
                            tablet,
                            Futures.unwrap(failure).toString());
                    return Done.DONE;
                });
    }

    private CompletableFuture<Done> scrubRange(ByteString startKey, ByteString endKey) {
        return CompletableFuture.supplyAsync(
                        () -> copier.replicas.getCells().verifyPage(startKey, endKey), copier.workers)
                .thenComposeAsync(
                        page -> scheduler
                                .sleep(Duration.ofMillis(page.costBytes() / BYTES_PER_MILLISECOND))
                                .thenCompose(_ -> copier.copySelected(page.corruptKeys(), this::isCorrupt, null))
                                .thenCompose(_ -> page.nextKey()
                                        .map(nextKey -> scrubRange(nextKey, endKey))
                                        .orElseGet(Done::asFuture)),
                        scheduler);
    }

    /** Checks again, since the cell may have been repaired or deleted after the scan. */
    private boolean isCorrupt(ByteString key) {
        CellStore cells = copier.replicas.getCells();
        boolean corrupt = cells.findVerified(key).isEmpty() && cells.contains(key);
        if (corrupt) {
            LOG.warn("cell {} does not match its checksum; copying it from a peer", ContentKeys.decode(key));
            corruptCells.increment();
        }
        return corrupt;
    }
}
