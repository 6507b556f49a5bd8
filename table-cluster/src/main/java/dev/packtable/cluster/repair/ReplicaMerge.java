package dev.packtable.cluster.repair;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.ScanKeys;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.rpc.NodeCaller;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Gives the survivor of a content tablet every cell of which it has no good copy and another replica has one. The
 * operator's command runs it before a recovery, after which the other replicas delete their cells. Idempotent.
 */
public record ReplicaMerge(NodeCaller caller, Scheduler scheduler, Tablet tablet, String survivorId) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

    /** Fails with an {@link RpcException} if either node refuses a request, or does not answer it. */
    public CompletableFuture<Done> mergeFrom(String sourceId) {
        return mergePages(sourceId, tablet.getStartKey());
    }

    private CompletableFuture<Done> mergePages(String sourceId, ByteString startKey) {
        ScanKeys.Builder scan = ScanKeys.newBuilder()
                .setStartKey(startKey)
                .setEndKey(tablet.getEndKey())
                .setLimit(TabletCopier.PAGE_KEYS);
        return callNode(sourceId, tablet.newRequest().setScanKeys(scan)).thenCompose(reply -> {
            KeyList page = reply.response().getKeys();
            Map<ByteString, Integer> valueSizes = new LinkedHashMap<>();
            TabletCopier.forEachKey(page, valueSizes::put);
            List<ByteString> keys = page.getKeysList();
            return Batches.runSequentially(
                            Batches.split(keys, Integer.MAX_VALUE, key -> valueSizes.getOrDefault(key, 0)),
                            scheduler,
                            batch -> mergeBatch(sourceId, batch))
                    .thenCompose(_ -> keys.size() < TabletCopier.PAGE_KEYS
                            ? Done.asFuture()
                            : mergePages(sourceId, ContentKeys.getSuccessor(keys.getLast())));
        });
    }

    private CompletableFuture<Done> mergeBatch(String sourceId, List<ByteString> keys) {
        Request.Builder check =
                tablet.newRequest().setCheckCells(KeyList.newBuilder().addAllKeys(keys));
        return callNode(survivorId, check).thenCompose(reply -> {
            Set<Integer> goodIndexes =
                    Set.copyOf(reply.response().getFoundCells().getKeyIndexesList());
            KeyList.Builder missingKeys = KeyList.newBuilder();
            IntStream.range(0, keys.size())
                    .filter(index -> !goodIndexes.contains(index))
                    .forEach(index -> missingKeys.addKeys(keys.get(index)));
            return missingKeys.getKeysCount() == 0 ? Done.asFuture() : copyCells(sourceId, missingKeys.build());
        });
    }

    private CompletableFuture<Done> copyCells(String sourceId, KeyList keys) {
        return callNode(sourceId, tablet.newRequest().setReadCells(keys))
                .thenCompose(reply -> {
                    List<ContentCell> copies = CellCopier.decodeGoodCopies(keys, reply);
                    WriteCells.Builder write = WriteCells.newBuilder().addAllCells(copies);
                    return callNode(survivorId, tablet.newRequest().setWriteCells(write));
                })
                .thenApply(_ -> Done.DONE);
    }

    private CompletableFuture<Reply> callNode(String nodeId, Request.Builder request) {
        return caller.call(nodeId, request.build(), CALL_TIMEOUT)
                .thenApplyAsync(
                        reply -> {
                            if (!reply.isOk()) {
                                throw RpcException.ofRefusal("node %s: %s"
                                        .formatted(nodeId, reply.response().getError()));
                            }
                            return reply;
                        },
                        scheduler);
    }
}
