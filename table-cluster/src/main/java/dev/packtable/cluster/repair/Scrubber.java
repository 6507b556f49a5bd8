package dev.packtable.cluster.repair;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.content.CellStore;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.KeyList;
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
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slowly checks every local cell against its checksum, and replaces corrupt ones from a peer. Once a day it also
 * compares keys with the other replicas, which finds a missed write whose hints were lost with a disk.
 */
public final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final long BYTES_PER_MILLISECOND = 16 << 10;
    /** What checking a cell costs beside reading its value. */
    private static final int CELL_COST_BYTES = 4 << 10;

    private static final Duration FIRST_PASS_DELAY = Duration.ofSeconds(5);
    private static final Duration MIN_PASS_INTERVAL = Duration.ofMinutes(1);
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
                _ -> scheduler.schedule(
                        MIN_PASS_INTERVAL.plusNanos(4 * (scheduler.getNanoTime() - startNanos)), this::runPass));
    }

    private CompletableFuture<Done> scrubTablet(Tablet tablet, boolean compare) {
        List<String> comparedPeerIds = compare ? tablet.getHostsExcept(copier.nodeId) : List.of();
        return copier.forEachPage(tablet, tablet.getStartKey(), copier::scanLocalKeys, this::scrubPage)
                .thenCompose(_ -> Batches.runSequentially(
                        comparedPeerIds, scheduler, peerId -> copier.copyTablet(tablet, peerId)))
                .exceptionally(failure -> {
                    LOG.info(
                            "the scrub of {} ended early: {}",
                            tablet,
                            Futures.unwrap(failure).toString());
                    return Done.DONE;
                });
    }

    private CompletableFuture<Done> scrubPage(KeyList page) {
        List<Integer> indexes = IntStream.range(0, page.getKeysCount()).boxed().toList();
        ToIntFunction<Integer> costFunction = index -> CELL_COST_BYTES + page.getValueSizes(index);
        return Batches.runSequentially(Batches.split(indexes, Integer.MAX_VALUE, costFunction), scheduler, batch -> {
            KeyList.Builder keys = KeyList.newBuilder();
            batch.forEach(index -> keys.addKeys(page.getKeys(index)).addValueSizes(page.getValueSizes(index)));
            return scheduler
                    .sleep(Duration.ofMillis(
                            batch.stream().mapToInt(costFunction).sum() / BYTES_PER_MILLISECOND))
                    .thenCompose(_ -> copier.copySelected(keys.build(), this::isCorrupt, null));
        });
    }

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
