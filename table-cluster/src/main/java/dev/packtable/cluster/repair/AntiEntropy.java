package dev.packtable.cluster.repair;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.content.ReplicaView;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.Hint;
import dev.packtable.cluster.proto.HintPage;
import dev.packtable.cluster.proto.PullHints;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.TabletRecord;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.UnknownFields;
import dev.packtable.table.KeyRange;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the writes and deletes that this node missed, from its peers' {@link HintLog}s. A batch that it did receive
 * costs one ID comparison, so the work follows the missed writes and not the size of the data.
 *
 * <p>A hint with a key that {@link CellCopier#copySelected} defers stays with the peer and is tried again. Later hints are
 * applied meanwhile, since their deletes may free the space that it needs.
 */
public final class AntiEntropy {
    private static final Logger LOG = LoggerFactory.getLogger(AntiEntropy.class);

    /** This node's position in the hints of one peer. */
    private static final class HintCursor {
        List<Long> appliedSequences = List.of();

        /** Whether every hint has been applied or deferred once since this node started. */
        boolean drained;

        /** The sequence number of the last deferred hint, or 0. Pulls skip the hints up to it. */
        long deferredSequence;

        /** Whether the last page was the last that the peer can list. An earlier rewind could starve the later hints. */
        boolean atEnd;

        long firstDeferralNanos;
        boolean deferredByFullDisk;
    }

    private final CellCopier copier;
    private final Predicate<String> reachability;

    /** The first is being pulled from. Peers take turns, since two at once would both supply each missed cell. */
    private final SequencedSet<String> pendingPeerIds = new LinkedHashSet<>();

    private final Map<String, HintCursor> cursors = new HashMap<>();

    private volatile boolean backlogApplied;

    public AntiEntropy(CellCopier copier, Predicate<String> reachability) {
        this.copier = copier;
        this.reachability = reachability;
    }

    /** Returns whether this node has the writes that it missed before it started, as far as reachable peers know them. */
    public boolean hasAppliedBacklog() {
        return backlogApplied;
    }

    private HintCursor getCursor(String peerId) {
        return cursors.computeIfAbsent(peerId, _ -> new HintCursor());
    }

    /** Called periodically. */
    public void pullBacklog() {
        ReplicaView view = copier.replicas.getView();
        if (backlogApplied || !view.registered()) {
            return;
        }
        List<String> remainingIds = view.getContentTablets().stream()
                .flatMap(tablet -> tablet.getHostsExcept(copier.nodeId).stream())
                .filter(peerId -> reachability.test(peerId)
                        && (!getCursor(peerId).drained || getCursor(peerId).deferredByFullDisk))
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
        HintCursor cursor = getCursor(peerId);
        rewindIfDue(cursor);
        PullHints.Builder pull = PullHints.newBuilder()
                .addAllAppliedSequences(cursor.appliedSequences)
                .setIncludeRecent(!cursor.drained)
                .setAfterSequence(cursor.deferredSequence);
        cursor.appliedSequences = List.of();
        copier.scheduler.onCompletion(
                callPeer(peerId, pull).thenComposeAsync(page -> applyPage(peerId, page), copier.scheduler),
                hasAdvanced -> finishPage(peerId, hasAdvanced),
                failure -> {
                    LOG.debug("anti-entropy with {} will be retried", peerId, failure);
                    finishPage(peerId, false);
                });
    }

    private void rewindIfDue(HintCursor cursor) {
        if (cursor.deferredSequence != 0
                && cursor.atEnd
                && !copier.isOutOfSpace()
                && (cursor.deferredByFullDisk
                        || copier.scheduler.hasElapsed(cursor.firstDeferralNanos, CellCopier.RETRY_DELAY))) {
            cursor.deferredSequence = 0;
            cursor.drained &= !cursor.deferredByFullDisk;
            cursor.deferredByFullDisk = false;
        }
    }

    /** Returns whether the peer's cursor has advanced. */
    private CompletableFuture<Boolean> applyPage(String peerId, HintPage page) {
        HintCursor cursor = getCursor(peerId);
        List<Hint> listed = page.getHintsList().stream()
                .filter(hint -> hint.getSequence() > cursor.deferredSequence)
                .toList();
        long priorDeferralCount = copier.getSpaceDeferralCount();
        return applyMissed(peerId, listed)
                .thenApplyAsync(
                        deferredBatchIds -> {
                            Set<Long> deferredSequences = listed.stream()
                                    .filter(hint -> deferredBatchIds.contains(hint.getBatchId()))
                                    .map(Hint::getSequence)
                                    .collect(Collectors.toSet());
                            cursor.atEnd = !page.getTruncated() || listed.isEmpty();
                            cursor.drained |= !page.getTruncated();
                            cursor.appliedSequences = listed.stream()
                                    .map(Hint::getSequence)
                                    .filter(sequence -> !deferredSequences.contains(sequence))
                                    .toList();
                            if (!deferredSequences.isEmpty()) {
                                if (cursor.deferredSequence == 0) {
                                    cursor.firstDeferralNanos = copier.scheduler.getNanoTime();
                                }
                                cursor.deferredSequence = Collections.max(deferredSequences);
                                cursor.deferredByFullDisk |= copier.getSpaceDeferralCount() > priorDeferralCount;
                            }
                            return !listed.isEmpty();
                        },
                        copier.scheduler);
    }

    private void finishPage(String peerId, boolean hasAdvanced) {
        pendingPeerIds.remove(peerId);
        if (hasAdvanced) {
            pendingPeerIds.add(peerId);
        }
        if (!pendingPeerIds.isEmpty()) {
            pullNextPage();
        }
    }

    /** Returns the batch IDs of the deferred hints. All hints of catch-ups have the ID 0. */
    private CompletableFuture<Set<Long>> applyMissed(String peerId, List<Hint> listed) {
        List<Long> missed = listed.stream()
                .filter(hint -> !copier.replicas.getHints().hasAppliedBatch(hint.getBatchId()))
                .map(Hint::getSequence)
                .toList();
        if (missed.isEmpty()) {
            return CompletableFuture.completedFuture(Set.of());
        }
        return callPeer(peerId, PullHints.newBuilder().addAllRequestedSequences(missed))
                .thenCompose(page -> {
                    page.getHintsList().forEach(UnknownFields::checkAbsent);
                    Hint.Builder combined = Hint.newBuilder();
                    page.getHintsList().forEach(combined::mergeFrom);
                    return copier.copyMissing(combined.getWritten(), peerId)
                            .thenCompose(deferredKeys -> copier.deleteCells(page.getHintsList())
                                    .thenCompose(_ -> compareRanges(peerId, combined.getCaughtUpRangesList()))
                                    .thenApply(areRangesDeferred ->
                                            selectDeferredBatchIds(page, deferredKeys, areRangesDeferred)));
                });
    }

    private static Set<Long> selectDeferredBatchIds(
            HintPage page, Set<ByteString> deferredKeys, boolean areRangesDeferred) {
        return page.getHintsList().stream()
                .filter(hint -> (areRangesDeferred && hint.getCaughtUpRangesCount() > 0)
                        || hint.getWritten().getKeysList().stream().anyMatch(deferredKeys::contains))
                .map(Hint::getBatchId)
                .collect(Collectors.toSet());
    }

    /**
     * Returns whether any key was deferred. A range may have been split, or have left either node, since the hint was written.
     */
    private CompletableFuture<Boolean> compareRanges(String peerId, List<TabletRecord> ranges) {
        List<Tablet> tablets = copier.replicas.getView().getContentTablets().stream()
                .filter(tablet -> tablet.getHosts().contains(peerId))
                .filter(tablet -> ranges.stream()
                        .anyMatch(range ->
                                new KeyRange(range.getStartKey(), range.getEndKey()).contains(tablet.getStartKey())))
                .toList();
        if (copier.deferIfOutOfSpace()) {
            return CompletableFuture.completedFuture(!tablets.isEmpty());
        }
        List<TabletCopier> tabletCopiers =
                tablets.stream().map(tablet -> new TabletCopier(copier, tablet)).toList();
        return Batches.runSequentially(tabletCopiers, copier.scheduler, tabletCopier -> tabletCopier.copyFrom(peerId))
                .thenApply(_ -> tabletCopiers.stream().anyMatch(TabletCopier::hasDeferredKeys));
    }

    private CompletableFuture<HintPage> callPeer(String peerId, PullHints.Builder pull) {
        return copier.callPeer(peerId, Request.newBuilder().setPullHints(pull.setNodeId(copier.nodeId)))
                .thenApply(reply -> reply.getResponseOrThrow().getHintPage());
    }
}
