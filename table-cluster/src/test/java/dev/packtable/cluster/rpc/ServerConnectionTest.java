package dev.packtable.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.PullHints;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Response;
import dev.packtable.cluster.proto.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandler;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ServerConnectionTest {
    private final List<CompletableFuture<Reply>> startedReads = new ArrayList<>();
    private final BulkReadBudget budget = new BulkReadBudget(20 * BulkReadBudget.BYTES_PER_CELL);
    private final EmbeddedChannel channel = new EmbeddedChannel(createConnection(TrafficClass.CONTENT));

    private ServerConnection createConnection(TrafficClass trafficClass) {
        RequestHandler handler = _ -> {
            startedReads.add(new CompletableFuture<>());
            return startedReads.getLast();
        };
        return new ServerConnection(handler, trafficClass, "node-1", budget);
    }

    private static void sendRead(EmbeddedChannel target, int keyCount) {
        KeyList.Builder keys = KeyList.newBuilder().addAllKeys(Collections.nCopies(keyCount, ByteString.EMPTY));
        target.writeInbound(
                Frame.ofRequest(1, Request.newBuilder().setReadCells(keys).build()));
    }

    @Test
    void unsentResponsesOfOneConnectionLimitOthersToSingleCells() {
        ChannelOutboundHandler stalledSocket = new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {}
        };
        EmbeddedChannel stalled = new EmbeddedChannel(stalledSocket, createConnection(TrafficClass.BULK));
        EmbeddedChannel other = new EmbeddedChannel(createConnection(TrafficClass.BULK));
        sendRead(stalled, 20);
        startedReads.getFirst().complete(Reply.OK);

        sendRead(other, 2);
        assertThat(startedReads).hasSize(1);
        assertThat(FrameCodecTest.decodeFrame(ByteBufUtil.getBytes(other.readOutbound()), true)
                        .header()
                        .getResponse()
                        .getStatus())
                .isEqualTo(Status.TOO_LARGE);
        sendRead(other, 1);
        sendRead(channel, 16);
        assertThat(startedReads).hasSize(3);

        startedReads.get(1).complete(Reply.OK);
        stalled.finishAndReleaseAll();
        sendRead(other, 20);
        assertThat(startedReads)
                .as("reads after all responses were sent or dropped")
                .hasSize(4);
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
