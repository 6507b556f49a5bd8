package dev.packtable.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.PullHints;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ServerConnectionTest {
    private final List<CompletableFuture<Reply>> startedReads = new ArrayList<>();
    private final EmbeddedChannel channel = new EmbeddedChannel(createConnection(TrafficClass.CONTENT));

    private ServerConnection createConnection(TrafficClass trafficClass) {
        RequestHandler handler = _ -> {
            startedReads.add(new CompletableFuture<>());
            return startedReads.getLast();
        };
        return new ServerConnection(handler, trafficClass, "node-1");
    }

    private void sendReads(int count) {
        for (int index = 0; index < count; index++) {
            channel.writeInbound(Frame.ofRequest(
                    1,
                    Request.newBuilder()
                            .setReadCells(KeyList.getDefaultInstance())
                            .build()));
        }
    }

    @Test
    void readsWaitUpToTheLimitAndAreDroppedWithTheirConnection() {
        sendReads(ServerConnection.MAX_RUNNING_READS + ServerConnection.MAX_WAITING_READS);
        assertThat(startedReads).hasSize(ServerConnection.MAX_RUNNING_READS);
        assertThat(channel.outboundMessages()).isEmpty();
        sendReads(1);
        assertThat(channel.outboundMessages()).as("the refusal").hasSize(1);

        startedReads.getFirst().complete(Reply.OK);
        channel.runPendingTasks();
        assertThat(startedReads).hasSize(ServerConnection.MAX_RUNNING_READS + 1);

        channel.finishAndReleaseAll();
        ByteBuf value = Unpooled.directBuffer().writeByte(1);
        startedReads
                .getLast()
                .complete(new Reply(Response.getDefaultInstance(), List.of(new Attachment.Direct(value, 1))));
        channel.runPendingTasks();
        assertThat(startedReads).hasSize(ServerConnection.MAX_RUNNING_READS + 1);
        assertThat(value.refCnt()).isZero();
    }

    /** Release 0.3.0 refuses the field, so a client that sends it must fail in every test of bulk reads. */
    @Test
    void connectionMarksItsReadsAsBulkAndRefusesThatFieldFromAClient() {
        List<Request> requests = new ArrayList<>();
        RequestHandler handler = request -> {
            requests.add(request);
            return new CompletableFuture<>();
        };
        EmbeddedChannel bulkChannel = new EmbeddedChannel(new ServerConnection(handler, TrafficClass.BULK, "node-1"));
        Request.Builder read = Request.newBuilder().setReadCells(KeyList.getDefaultInstance());

        bulkChannel.writeInbound(Frame.ofRequest(1, read.build()));
        bulkChannel.writeInbound(Frame.ofRequest(2, read.setBulk(true).build()));

        assertThat(requests).containsExactly(read.build());
        assertThat(bulkChannel.isOpen()).isFalse();
    }

    @Test
    void requestInTheNameOfAnotherNodeClosesTheConnection() {
        channel.writeInbound(Frame.ofRequest(
                1,
                Request.newBuilder()
                        .setPullHints(PullHints.newBuilder().setNodeId("node-2"))
                        .build()));
        assertThat(startedReads).isEmpty();
        assertThat(channel.isOpen()).isFalse();
    }
}
