package dev.packtable.cluster.repair;

import dev.packtable.cluster.content.ReplicaView;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.Hint;
import dev.packtable.cluster.proto.HintPage;
import dev.packtable.cluster.proto.PullHints;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.TabletRecord;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.UnknownFields;
import dev.packtable.table.KeyRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the writes and deletes that this node missed, from its peers' {@link HintLog}s. A batch that it did receive
 * costs one ID comparison, so the work follows the missed writes and not the size of the data.
 */
public final class AntiEntropy {
    private static final Logger LOG = LoggerFactory.getLogger(AntiEntropy.class);

    private final CellCopier copier;
    private final Predicate<String> reachability;
    /** The first is being pulled from. Peers take turns, since two at once would both supply each missed cell. */
    private final SequencedSet<String> pendingPeerIds = new LinkedHashSet<>();

    /** The peers whose hints have all been applied once since this node started. */
    private final Set<String> drainedPeerIds = new HashSet<>();

    private final Map<String, List<Long>> appliedSequences = new HashMap<>();
    private boolean backlogApplied;

    public AntiEntropy(CellCopier copier, Predicate<String> reachability) {
        this.copier = copier;
        this.reachability = reachability;
    }

    /** Returns whether this node has the writes that it missed before it started, as far as reachable peers know them. */
    public boolean hasAppliedBacklog() {
        return backlogApplied;
    }

    /** Called periodically. */
    public void pullBacklog() {
        ReplicaView view = copier.replicas.getView();
        if (backlogApplied || !view.registered()) {
            return;
        }
        List<String> remainingIds = view.getContentTablets().stream()
                .flatMap(tablet -> tablet.getHostsExcept(copier.nodeId).stream())
                .filter(peerId -> reachability.test(peerId) && !drainedPeerIds.contains(peerId))
                .toList();
        remainingIds.forEach(this::pullFrom);
        backlogApplied = remainingIds.isEmpty();
    }

    public void pullFrom(String peerId) {
        if (copier.replicas.getView().registered() && pendingPeerIds.add(peerId) && pendingPeerIds.size() == 1) {
            pullNextPage();
        }
    }

    private void pullNextPage() {
        String peerId = pendingPeerIds.getFirst();
        PullHints.Builder pull = PullHints.newBuilder()
                .addAllAppliedSequences(appliedSequences.getOrDefault(peerId, List.of()))
                .setIncludeRecent(!drainedPeerIds.contains(peerId));
        CompletableFuture<HintPage> applied = callPeer(peerId, pull)
                .thenComposeAsync(
                        page -> applyMissed(peerId, page.getHintsList()).thenApply(_ -> page), copier.scheduler);
        copier.scheduler.onCompletion(
                applied,
                page -> {
                    if (!page.getTruncated()) {
                        drainedPeerIds.add(peerId);
                    }
                    finishPage(
                            peerId,
                            page.getHintsList().stream().map(Hint::getSequence).toList());
                },
                failure -> {
                    LOG.debug("anti-entropy with {} will be retried", peerId, failure);
                    finishPage(peerId, List.of());
                });
    }

    private void finishPage(String peerId, List<Long> sequences) {
        appliedSequences.put(peerId, sequences);
        pendingPeerIds.remove(peerId);
        if (!sequences.isEmpty()) {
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
                .thenCompose(page -> {
                    page.getHintsList().forEach(UnknownFields::checkAbsent);
                    Hint.Builder combined = Hint.newBuilder();
                    page.getHintsList().forEach(combined::mergeFrom);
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
        return Batches.runSequentially(
                tablets, copier.scheduler, tablet -> new TabletCopier(copier, tablet).copyFrom(peerId));
    }

    private CompletableFuture<HintPage> callPeer(String peerId, PullHints.Builder pull) {
        return copier.callPeer(peerId, Request.newBuilder().setPullHints(pull.setNodeId(copier.nodeId)))
                .thenApply(reply -> reply.getResponseOrThrow().getHintPage());
    }
}
