package dev.packtable.cluster.repair;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.content.ReplicaView;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.ScanKeys;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.table.KeyRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the former replicas of a node that is being removed. Their moves may have finished without this node, so it
 * first supplies each cell that only some of the new replicas have, as they do if their only copy is corrupt. A cell that
 * none of them has counts as deleted.
 */
public final class Handoff {
    private static final Logger LOG = LoggerFactory.getLogger(Handoff.class);

    private final CellCopier copier;

    public Handoff(CellCopier copier) {
        this.copier = copier;
    }

    /** Runs passes for as long as the scheduler runs. */
    public void start() {
        ReplicaView view = copier.replicas.getView();
        List<Tablet> tablets = view.registered() && view.map().isRemovalRequested(copier.nodeId)
                ? view.map().getTablets().stream()
                        .filter(tablet ->
                                tablet.isContent() && !tablet.getHosts().contains(copier.nodeId))
                        .toList()
                : List.of();
        copier.scheduler.onSuccess(
                Batches.runSequentially(tablets, copier.scheduler, this::handOffTablet),
                _ -> copier.scheduler.schedule(CellCopier.RETRY_DELAY, this::start));
    }

    private CompletableFuture<Done> handOffTablet(Tablet tablet) {
        ScanKeys firstKeyScan = createScan(tablet, tablet.getStartKey(), 1);
        return CompletableFuture.supplyAsync(() -> copier.replicas.getCells().scanKeys(firstKeyScan), copier.workers)
                .thenCompose(localKeys -> localKeys.getKeysCount() == 0
                        ? Done.asFuture()
                        : handOffPages(tablet, tablet.getStartKey())
                                .thenComposeAsync(_ -> copier.replicas.deleteFormerReplica(tablet), copier.scheduler))
                .exceptionally(failure -> {
                    LOG.debug("the handoff of {} will be retried", tablet, failure);
                    return Done.DONE;
                });
    }

    private static ScanKeys createScan(Tablet tablet, ByteString startKey, int limit) {
        return ScanKeys.newBuilder()
                .setStartKey(startKey)
                .setEndKey(tablet.getEndKey())
                .setLimit(limit)
                .build();
    }

    private CompletableFuture<Done> handOffPages(Tablet tablet, ByteString startKey) {
        ScanKeys scan = createScan(tablet, startKey, TabletCopier.PAGE_KEYS);
        Map<String, KeyList> pagesByHost = new LinkedHashMap<>();
        return Batches.runSequentially(
                        tablet.getHosts(),
                        copier.scheduler,
                        hostId -> copier.callPeer(hostId, tablet.newRequest().setScanKeys(scan))
                                .thenApply(reply -> {
                                    pagesByHost.put(
                                            hostId, reply.getResponseOrThrow().getKeys());
                                    return Done.DONE;
                                }))
                .thenComposeAsync(_ -> sendDifferences(tablet, pagesByHost), copier.workers);
    }

    /** Compares only the first page of the union, since a host may have later keys that it has not listed. */
    private CompletableFuture<Done> sendDifferences(Tablet tablet, Map<String, KeyList> pagesByHost) {
        Map<ByteString, Integer> valueSizes = new TreeMap<>(KeyRange.KEY_ORDER);
        pagesByHost.values().forEach(page -> TabletCopier.forEachKey(page, valueSizes::put));
        List<ByteString> keys =
                valueSizes.keySet().stream().limit(TabletCopier.PAGE_KEYS).toList();
        return Batches.runSequentially(pagesByHost.entrySet(), copier.workers, page -> {
                    Set<ByteString> storedKeys = Set.copyOf(page.getValue().getKeysList());
                    List<ByteString> missingKeys = keys.stream()
                            .filter(key -> !storedKeys.contains(key))
                            .toList();
                    return Batches.runSequentially(
                            Batches.split(missingKeys, Integer.MAX_VALUE, key -> valueSizes.getOrDefault(key, 0)),
                            copier.workers,
                            batch -> sendGoodCopies(tablet, page.getKey(), batch));
                })
                .thenCompose(_ -> keys.size() < TabletCopier.PAGE_KEYS
                        ? Done.asFuture()
                        : handOffPages(tablet, ContentKeys.getSuccessor(keys.getLast())));
    }

    private CompletableFuture<Done> sendGoodCopies(Tablet tablet, String hostId, List<ByteString> keys) {
        WriteCells.Builder write = WriteCells.newBuilder();
        keys.forEach(key -> copier.replicas.getCells().findVerified(key).ifPresent(write::addCells));
        return copier.callPeer(hostId, tablet.newRequest().setWriteCells(write))
                .thenApply(Reply::getResponseOrThrow)
                .thenApply(_ -> Done.DONE);
    }
}
