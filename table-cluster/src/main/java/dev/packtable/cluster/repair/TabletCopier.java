package dev.packtable.cluster.repair;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.CellPage;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.Hint;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.ScanKeys;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Copies every cell of a tablet that complete replicas have and this node lacks, from one source after another. It compares
 * a scan of the source with a local scan, and small cells arrive with the former, so no key is looked up.
 */
final class TabletCopier {
    static final int PAGE_KEYS = 4096;

    private final CellCopier copier;
    private final Tablet tablet;
    private final Set<String> copiedSourceIds = new HashSet<>();

    /** Value sizes of the keys that some source lacks. With {@link #PAGE_KEYS} entries or more, it is incomplete. */
    private final Map<ByteString, Integer> differingKeys = new LinkedHashMap<>();

    private int deferredKeyCount;

    TabletCopier(CellCopier copier, Tablet tablet) {
        this.copier = copier;
        this.tablet = tablet;
    }

    CompletableFuture<Done> copyFrom(String sourceId) {
        return copyPages(sourceId, tablet.getStartKey()).thenApply(done -> {
            copiedSourceIds.add(sourceId);
            return done;
        });
    }

    /** Returns whether the copy must be repeated for keys that {@link CellCopier#copySelected} deferred. */
    boolean hasDeferredKeys() {
        return deferredKeyCount > 0;
    }

    /** Returns the hint with which the other replicas get whatever this node now has and they lack. */
    Hint createHint() {
        boolean hasComparedAll = tablet.getTargetReplicas().stream()
                .allMatch(nodeId -> nodeId.equals(copier.nodeId) || copiedSourceIds.contains(nodeId));
        return hasComparedAll && differingKeys.size() < PAGE_KEYS
                ? Hint.newBuilder().setWritten(toKeyList(differingKeys)).build()
                : Hint.newBuilder().addCaughtUpRanges(tablet.getRecord()).build();
    }

    private CompletableFuture<Done> copyPages(String sourceId, ByteString startKey) {
        long startNanos = copier.scheduler.getNanoTime();
        ScanKeys.Builder scan = ScanKeys.newBuilder()
                .setStartKey(startKey)
                .setEndKey(tablet.getEndKey())
                .setLimit(PAGE_KEYS)
                .setIncludeSmallCells(true);
        return copier.callPeer(sourceId, tablet.newRequest().setScanKeys(scan))
                .thenComposeAsync(
                        reply -> {
                            if (!reply.getResponseOrThrow().getComplete()) {
                                throw RpcException.ofRefusal("node " + sourceId + " has not caught up on " + tablet);
                            }
                            CellPage page = reply.response().getCellPage();
                            ByteString nextKey = page.getNextKey();
                            Map<ByteString, Integer> missingKeys =
                                    compareKeys(page, startKey, nextKey.isEmpty() ? tablet.getEndKey() : nextKey);
                            return copyCells(sourceId, page, missingKeys, startNanos)
                                    .thenCompose(
                                            _ -> nextKey.isEmpty() ? Done.asFuture() : copyPages(sourceId, nextKey));
                        },
                        copier.workers);
    }

    /** Returns the keys of {@code page} that this node lacks, with their value sizes. */
    private Map<ByteString, Integer> compareKeys(CellPage page, ByteString startKey, ByteString endKey) {
        Map<ByteString, Integer> missingKeys = LinkedHashMap.newLinkedHashMap(page.getSmallCellsCount());
        page.getSmallCellsList()
                .forEach(cell -> missingKeys.put(cell.getKey(), cell.getValue().size()));
        forEachKey(page.getOtherKeys(), missingKeys::put);
        // A scan that reaches this limit fills differingKeys, and the cells beyond it are copied needlessly.
        ScanKeys localScan = ScanKeys.newBuilder()
                .setStartKey(startKey)
                .setEndKey(endKey)
                .setLimit(2 * PAGE_KEYS)
                .build();
        forEachKey(copier.replicas.getCells().scanKeys(localScan), (key, valueSize) -> {
            if (missingKeys.remove(key) == null) {
                recordDifference(key, valueSize);
            }
        });
        if (!copiedSourceIds.isEmpty()) {
            missingKeys.forEach(this::recordDifference);
        }
        return missingKeys;
    }

    private void recordDifference(ByteString key, int valueSize) {
        if (differingKeys.size() < PAGE_KEYS) {
            differingKeys.put(key, valueSize);
        }
    }

    private CompletableFuture<Done> copyCells(
            String sourceId, CellPage page, Map<ByteString, Integer> missingKeys, long startNanos) {
        List<ContentCell> copies = page.getSmallCellsList().stream()
                .filter(cell -> missingKeys.containsKey(cell.getKey()))
                .filter(cell -> ContentKeys.computeChecksum(
                                cell.getKey(), cell.getValue().toByteArray())
                        == cell.getChecksum())
                .toList();
        copies.forEach(cell -> missingKeys.remove(cell.getKey()));
        KeyList keysToFetch = toKeyList(missingKeys);
        return copier.storeCopies(copies)
                .thenComposeAsync(_ -> copier.pause(startNanos, 0), copier.scheduler)
                .thenCompose(_ -> copier.copySelected(keysToFetch, _ -> true, sourceId))
                .thenApply(deferredKeys -> {
                    deferredKeyCount += deferredKeys.size();
                    return Done.DONE;
                });
    }

    static void forEachKey(KeyList keys, BiConsumer<ByteString, Integer> keyAndSizeConsumer) {
        for (int index = 0; index < keys.getKeysCount(); index++) {
            keyAndSizeConsumer.accept(keys.getKeys(index), keys.getValueSizes(index));
        }
    }

    private static KeyList toKeyList(Map<ByteString, Integer> valueSizes) {
        return KeyList.newBuilder()
                .addAllKeys(valueSizes.keySet())
                .addAllValueSizes(valueSizes.values())
                .build();
    }
}
