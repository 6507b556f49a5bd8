package dev.packtable.cluster.client;

import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.rpc.Attachment;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.table.BulkReceiver;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads values into the caller's arrays, over the connections for bulk traffic. Each reply has arrays of its own, so a
 * late one cannot overwrite a value that the caller has received from another replica.
 */
final class BulkReadCall extends CellReadCall {
    private final BulkReceiver receiver;

    BulkReadCall(Attempt attempt, List<Slot> slots, BulkReceiver receiver) {
        super(attempt, slots);
        this.receiver = receiver;
    }

    @Override
    CompletableFuture<Reply> callReplica(String nodeId, Request request) {
        return attempt.cluster()
                .callBulk(nodeId, request, attempt.deadline().getCallTimeout(), receiver::allocateArray);
    }

    @Override
    HedgeDelays getHedgeDelays() {
        return attempt.cluster().bulkHedgeDelays;
    }

    @Override
    boolean isValid(Slot slot, Attachment.Bytes value, int checksum) {
        return receiver.isValid(slot.cellKey, value.toBuffer(), value.checksum());
    }
}
