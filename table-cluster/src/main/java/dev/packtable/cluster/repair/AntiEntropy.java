package dev.packtable.cluster.repair;

import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.Hint;
import dev.packtable.cluster.proto.PullHints;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.TabletRecord;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.table.KeyRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the writes and deletes that this node missed, from its peers' {@link HintLog}s. A batch that it did receive
 * costs one ID comparison, so the work follows the missed writes and not the size of the data.
 */
public final class AntiEntropy {
    private static final Logger LOG = LoggerFactory.getLogger(AntiEntropy.class);

    private final CellCopier copier;
    /** The first is being pulled from. Peers take turns, since two at once would both supply each missed cell. */
    private final java.util.SequencedSet<String> pendingPeerIds = new LinkedHashSet<>();

    private final Set<String> drainedPeerIds = new HashSet<>();
    private final Map<String, List<Long>> appliedSequences = new HashMap<>();

    public AntiEntropy(CellCopier copier) {
        this.copier = copier;
    }

    /** Returns whether this node has been through the hints that each reachable peer had when it first offered any. */
    public boolean hasAppliedBacklog() {
        return drainedPeerIds.containsAll(pendingPeerIds);
    }

    public void pullFrom(String peerId) {
        if (copier.replicas.getView().registered() && pendingPeerIds.add(peerId) && pendingPeerIds.size() == 1) {
            pullNextPage();
        }
    }

    private void pullNextPage() {
        String peerId = pendingPeerIds.getFirst();
        CompletableFuture<List<Long>> applied = callPeer(
                        peerId,
                        PullHints.newBuilder().addAllAppliedSequences(appliedSequences.getOrDefault(peerId, List.of())))
                .thenComposeAsync(
                        hints -> applyMissed(peerId, hints)
                                .thenApply(_ ->
                                        hints.stream().map(Hint::getSequence).toList()),
                        copier.scheduler);
        copier.scheduler.onCompletion(applied, sequences -> finishPage(peerId, sequences), failure -> {
            LOG.debug("anti-entropy with {} will be retried", peerId, failure);
            finishPage(peerId, List.of());
        });
    }

    private void finishPage(String peerId, List<Long> sequences) {
        appliedSequences.put(peerId, sequences);
        pendingPeerIds.remove(peerId);
        if (sequences.isEmpty()) {
            drainedPeerIds.add(peerId);
        } else {
            pendingPeerIds.add(peerId);
        }
        if (!pendingPeerIds.isEmpty()) {
            pullNextPage();
        }
    }

    private CompletableFuture<Done> applyMissed(String peerId, List<Hint> listed) {
        List<Long> missed = listed.stream()
                .filter(hint -> !copier.replicas.getHints().hasAppliedBatch(hint.getBatchId()))
                .map(Hint::getSequence)
                .toList();
        if (missed.isEmpty()) {
            return Done.asFuture();
        }
        return callPeer(peerId, PullHints.newBuilder().addAllRequestedSequences(missed))
                .thenCompose(hints -> {
                    Hint.Builder combined = Hint.newBuilder();
                    hints.forEach(combined::mergeFrom);
                    return copier.copyMissing(combined.getWritten(), peerId)
                            .thenCompose(_ -> copier.deleteCells(combined.getDeletedKeysList()))
                            .thenCompose(_ -> compareRanges(peerId, combined.getCaughtUpRangesList()));
                });
    }

    /** A range may have been split, or have left either node, since the hint was written. */
    private CompletableFuture<Done> compareRanges(String peerId, List<TabletRecord> ranges) {
        List<Tablet> tablets = copier.replicas.getView().getContentTablets().stream()
                .filter(tablet -> tablet.getHosts().contains(peerId))
                .filter(tablet -> ranges.stream()
                        .anyMatch(range ->
                                new KeyRange(range.getStartKey(), range.getEndKey()).contains(tablet.getStartKey())))
                .toList();
        return Batches.runSequentially(tablets, copier.scheduler, tablet -> copier.copyTablet(tablet, peerId));
    }

    private CompletableFuture<List<Hint>> callPeer(String peerId, PullHints.Builder pull) {
        return copier.callPeer(peerId, Request.newBuilder().setPullHints(pull.setNodeId(copier.nodeId)))
                .thenApply(reply -> reply.getResponseOrThrow().getHintPage().getHintsList());
    }
}
