package dev.packtable.cluster.client;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.proto.FoundCells;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.table.CellKey;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.DataLossException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Has every available replica verify its copies, and rewrites those that are missing or corrupt. */
final class RepairCall extends ReplicaCall {
    /** How long a replica may take to respond before it counts as unavailable. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);

    /** Sums the results of all batches of one repair. */
    static final class Totals {
        int repairedCopyCount;
        final Set<CellKey> lostKeys = new HashSet<>();
        final Set<String> unverifiedNodeIds = new HashSet<>();
    }

    private static final class CheckedCell {
        final ByteString key;
        final Set<String> holderIds = new HashSet<>();
        int valueSize;

        CheckedCell(ByteString key) {
            this.key = key;
        }
    }

    private final List<CheckedCell> cells;
    private final Request request;
    private final Totals totals;
    private boolean timedOut;

    private RepairCall(Attempt attempt, List<ByteString> keys, Totals totals) {
        super(attempt);
        this.cells = keys.stream().map(CheckedCell::new).toList();
        this.request = attempt.tablet()
                .newRequest()
                .setCheckCells(KeyList.newBuilder().addAllKeys(keys))
                .build();
        this.totals = totals;
    }

    static CompletableFuture<Done> run(Attempt attempt, List<ByteString> keys, Totals totals) {
        RepairCall call = new RepairCall(attempt, keys, totals);
        attempt.getScheduler().schedule(RESPONSE_TIMEOUT, call::handleTimeout);
        return call.sendToAllReplicas().thenCompose(_ -> call.rewriteBadCopies());
    }

    private void handleTimeout() {
        timedOut = true;
        getPendingIds().forEach(attempt.cluster().health::markSlow);
        completeIfSatisfied();
    }

    @Override
    Request createRequest() {
        return request;
    }

    @Override
    boolean accept(String nodeId, Request request, Reply reply) {
        FoundCells found = reply.response().getFoundCells();
        for (int index = 0; index < found.getKeyIndexesCount(); index++) {
            CheckedCell cell = cells.get(found.getKeyIndexes(index));
            cell.holderIds.add(nodeId);
            cell.valueSize = found.getValueSizes(index);
        }
        return true;
    }

    /** A cell is reported lost only on the word of every replica. */
    @Override
    boolean isSatisfied() {
        return haveAllAnswered()
                || (attempt.tablet().isWriteQuorum(answeredIds)
                        && cells.stream().noneMatch(cell -> cell.holderIds.isEmpty())
                        && (timedOut || getPendingIds().stream().allMatch(attempt.cluster().health::isUnresponsive)));
    }

    @Override
    Optional<CellKey> findMissingKey() {
        return cells.stream()
                .filter(cell -> cell.holderIds.isEmpty())
                .map(cell -> ContentKeys.decode(cell.key))
                .findFirst();
    }

    private CompletableFuture<Done> rewriteBadCopies() {
        attempt.tablet().getReplicas().stream()
                .filter(nodeId -> !answeredIds.contains(nodeId))
                .forEach(totals.unverifiedNodeIds::add);
        List<CheckedCell> damaged = new ArrayList<>();
        for (CheckedCell cell : cells) {
            if (cell.holderIds.isEmpty()) {
                totals.lostKeys.add(ContentKeys.decode(cell.key));
            } else if (!cell.holderIds.containsAll(answeredIds)) {
                damaged.add(cell);
            }
        }
        return Batches.runSequentially(
                Batches.split(damaged, Integer.MAX_VALUE, cell -> cell.valueSize),
                attempt.getScheduler(),
                this::rewriteBatch);
    }

    private CompletableFuture<Done> rewriteBatch(List<CheckedCell> batch) {
        List<CellReadCall.Slot> slots = batch.stream()
                .map(cell -> new CellReadCall.Slot(ContentKeys.decode(cell.key), cell.key))
                .toList();
        return new PointReadCall(attempt, slots, CellVerifier.CHECKSUM_ONLY)
                .read()
                // A delete can land after the check. The refusal repeats the check, which reports the cell as lost.
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Futures.unwrap(failure) instanceof DataLossException
                                ? RpcException.ofRefusal("a cell disappeared during its repair")
                                : failure))
                .thenCompose(_ -> Batches.runSequentially(
                        answeredIds, attempt.getScheduler(), nodeId -> rewriteOnReplica(nodeId, batch, slots)))
                .thenApply(done -> {
                    if (!batch.stream().allMatch(cell -> attempt.tablet().isWriteQuorum(cell.holderIds))) {
                        throw RpcException.ofRefusal("too few replicas accepted the repair");
                    }
                    return done;
                });
    }

    private CompletableFuture<Done> rewriteOnReplica(
            String nodeId, List<CheckedCell> batch, List<CellReadCall.Slot> slots) {
        List<Integer> indexes = IntStream.range(0, batch.size())
                .filter(index -> !batch.get(index).holderIds.contains(nodeId))
                .boxed()
                .toList();
        if (indexes.isEmpty()) {
            return Done.asFuture();
        }
        return attempt.repairReplica(
                        nodeId,
                        indexes.stream().map(index -> slots.get(index).toCell()).toList())
                .thenApplyAsync(
                        reply -> {
                            if (reply.isOk()) {
                                indexes.forEach(
                                        index -> batch.get(index).holderIds.add(nodeId));
                                totals.repairedCopyCount += indexes.size();
                            } else {
                                totals.unverifiedNodeIds.add(nodeId);
                            }
                            return Done.DONE;
                        },
                        attempt.getScheduler());
    }
}
