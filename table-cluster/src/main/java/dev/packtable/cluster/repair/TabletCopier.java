package dev.packtable.cluster.repair;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.CellPage;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.ScanKeys;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Copies every cell of a tablet that a complete replica has and this node lacks. Small cells arrive with the scan and are
 * compared with a local scan, since looking each up on both nodes would cost several times as much.
 */
record TabletCopier(CellCopier copier, Tablet tablet, String sourceId) {
    private static final int PAGE_KEYS = 4096;

    CompletableFuture<Done> copyFrom(ByteString startKey) {
        long startNanos = copier.scheduler.getNanoTime();
        ScanKeys scan = ScanKeys.newBuilder()
                .setStartKey(startKey)
                .setEndKey(tablet.getEndKey())
                .setLimit(PAGE_KEYS)
                .setIncludeSmallCells(true)
                .build();
        return copier.callPeer(sourceId, tablet.newRequest().setScanKeys(scan))
                .thenComposeAsync(
                        reply -> {
                            if (!reply.getResponseOrThrow().getComplete()) {
                                throw RpcException.ofRefusal("node " + sourceId + " has not caught up on " + tablet);
                            }
                            return copyPage(reply.response().getCellPage(), startNanos);
                        },
                        copier.workers);
    }

    private CompletableFuture<Done> copyPage(CellPage page, long startNanos) {
        List<ContentCell> copies = new ArrayList<>();
        KeyList.Builder keysToFetch = page.getOtherKeys().toBuilder();
        for (ContentCell cell : selectMissing(page.getSmallCellsList())) {
            if (ContentKeys.computeChecksum(cell.getKey(), cell.getValue().toByteArray()) == cell.getChecksum()) {
                copies.add(cell);
            } else {
                keysToFetch.addKeys(cell.getKey()).addValueSizes(cell.getValue().size());
            }
        }
        ByteString nextKey = page.getNextKey();
        return copier.storeCopies(copies)
                .thenComposeAsync(_ -> copier.pause(startNanos, 0), copier.scheduler)
                .thenCompose(_ -> copier.copyMissing(keysToFetch.build(), sourceId))
                .thenCompose(_ -> nextKey.isEmpty() ? Done.asFuture() : copyFrom(nextKey));
    }

    /** If this node has far more cells in the range than the source, some that it has are written again. */
    private List<ContentCell> selectMissing(List<ContentCell> cells) {
        if (cells.isEmpty()) {
            return cells;
        }
        ScanKeys scan = ScanKeys.newBuilder()
                .setStartKey(cells.getFirst().getKey())
                .setEndKey(ContentKeys.getSuccessor(cells.getLast().getKey()))
                .setLimit(2 * PAGE_KEYS)
                .build();
        Set<ByteString> localKeys =
                new HashSet<>(copier.replicas.getCells().scanKeys(scan).getKeysList());
        return cells.stream().filter(cell -> !localKeys.contains(cell.getKey())).toList();
    }
}
