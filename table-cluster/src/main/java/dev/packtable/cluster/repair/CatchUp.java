package dev.packtable.cluster.repair;

import dev.packtable.cluster.content.ReplicaView;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the replicas that this node has just been given or has lost writes of, a few tablets at a time. An
 * acknowledged write may be on any two of three replicas, so it copies the union of two others.
 */
public final class CatchUp {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

    /** A tablet's copy has one request in flight, so small cells take round trips and not bandwidth. */
    private static final int MAX_CONCURRENT_TABLETS = 4;

    private final CellCopier copier;
    private final Predicate<String> reachability;

    /** By tablet ID, when the last attempt ended with deferred keys. */
    private final Map<Long, Long> deferralNanos = new HashMap<>();

    private boolean running;

    public CatchUp(CellCopier copier, Predicate<String> reachability) {
        this.copier = copier;
        this.reachability = reachability;
    }

    /** Tries each incomplete replica once, unless the last such pass is still running. */
    public void startPass() {
        ReplicaView view = copier.replicas.getView();
        if (running || !view.registered()) {
            return;
        }
        List<Tablet> incomplete = view.getContentTablets().stream()
                .filter(tablet -> !view.isComplete(tablet.getId()))
                .toList();
        deferralNanos.keySet().retainAll(incomplete.stream().map(Tablet::getId).toList());
        running = true;
        Queue<Tablet> remaining = new ArrayDeque<>(incomplete);
        CompletableFuture<?>[] copies = Stream.generate(() -> completeReplicas(remaining))
                .limit(Math.min(incomplete.size(), MAX_CONCURRENT_TABLETS))
                .toArray(CompletableFuture[]::new);
        copier.scheduler.onSuccess(CompletableFuture.allOf(copies).thenApply(_ -> Done.DONE), _ -> running = false);
    }

    /** Takes one tablet after another from {@code remaining}, until that is empty. */
    private CompletableFuture<Done> completeReplicas(Queue<Tablet> remaining) {
        return Done.asFuture()
                .thenComposeAsync(
                        _ -> remaining.isEmpty()
                                ? Done.asFuture()
                                : completeReplica(remaining.remove()).thenCompose(_ -> completeReplicas(remaining)),
                        copier.scheduler);
    }

    private CompletableFuture<Done> completeReplica(Tablet tablet) {
        Long lastDeferralNanos = deferralNanos.get(tablet.getId());
        if (lastDeferralNanos != null && !copier.scheduler.hasElapsed(lastDeferralNanos, CellCopier.RETRY_DELAY)) {
            return Done.asFuture();
        }
        List<String> sourceIds = tablet.getReplicas().stream()
                .filter(nodeId -> !nodeId.equals(copier.nodeId) && reachability.test(nodeId))
                .sorted(Comparator.comparing(
                        nodeId -> !tablet.getTargetReplicas().contains(nodeId)))
                .toList();
        TabletCopier tabletCopier = new TabletCopier(copier, tablet);
        return copyFromSources(tabletCopier, sourceIds, tablet.getCatchUpSourceCount())
                .thenComposeAsync(_ -> markComplete(tablet, tabletCopier), copier.scheduler)
                .handle((_, failure) -> {
                    if (failure == null) {
                        LOG.info("caught up on {}", tablet);
                    } else {
                        LOG.debug("catch-up on {} will be retried", tablet, failure);
                    }
                    return Done.DONE;
                });
    }

    /** A complete destination ends its move, after which the replica that it replaces deletes its cells. */
    private CompletableFuture<Done> markComplete(Tablet tablet, TabletCopier tabletCopier) {
        if (!tabletCopier.hasDeferredKeys()) {
            return copier.replicas.markComplete(tablet, tabletCopier.createHint());
        }
        String reason = copier.isOutOfSpace()
                ? "the disk is full"
                : "only a replica that does not answer can have a good copy of some cells";
        if (deferralNanos.put(tablet.getId(), copier.scheduler.getNanoTime()) == null) {
            LOG.warn("catch-up on {} waits: {}", tablet, reason);
        }
        throw RpcException.ofRefusal(reason);
    }

    private CompletableFuture<Done> copyFromSources(
            TabletCopier tabletCopier, List<String> sourceIds, int requiredCount) {
        if (requiredCount == 0) {
            return Done.asFuture();
        }
        if (sourceIds.size() < requiredCount) {
            return CompletableFuture.failedFuture(RpcException.ofRefusal("too few complete replicas answered"));
        }
        return tabletCopier
                .copyFrom(sourceIds.getFirst())
                .handle((_, failure) -> failure == null ? requiredCount - 1 : requiredCount)
                .thenComposeAsync(
                        remainingCount ->
                                copyFromSources(tabletCopier, sourceIds.subList(1, sourceIds.size()), remainingCount),
                        copier.scheduler);
    }
}
