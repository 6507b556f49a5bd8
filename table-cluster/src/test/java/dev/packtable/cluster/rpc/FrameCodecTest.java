package dev.packtable.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandler;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.stream.ChunkedWriteHandler;
import java.util.Arrays;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FrameCodecTest {
    private static final Frame FRAME = Frame.ofRequest(
            7,
            Request.newBuilder()
                    .setMetadataWrite(ByteString.copyFromUtf8("a ref update"))
                    .build());

    private static byte[] encodeFrame(Frame frame) {
        EmbeddedChannel sender = new EmbeddedChannel();
        FrameCodec.write(sender, frame);
        ByteBuf encoded = sender.readOutbound();
        byte[] bytes = ByteBufUtil.getBytes(encoded);
        encoded.release();
        return bytes;
    }

    static Frame decodeFrame(byte[] bytes) {
        EmbeddedChannel receiver = new EmbeddedChannel();
        FrameCodec.install(receiver, new ChannelInboundHandlerAdapter());

        receiver.writeInbound(Unpooled.wrappedBuffer(bytes));
        return receiver.readInbound();
    }

    @Test
    void deferredValuesAreLoadedAsTheSocketTakesThemAndAnUnreadableOneIsZeros() {
        AtomicBoolean isSocketFull = new AtomicBoolean(true);
        ChannelOutboundHandler socket = new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {
                if (!isSocketFull.get()) {
                    context.flush();
                }
            }
        };
        EmbeddedChannel sender = new EmbeddedChannel(socket, new ChunkedWriteHandler());
        byte[] value = new byte[100_000];
        Arrays.fill(value, (byte) 1);
        AtomicInteger loadCount = new AtomicInteger();
        Attachment attachment = new Attachment.Deferred(value.length, target -> {
            target.put(value);
            return loadCount.incrementAndGet() != 2;
        });

        FrameCodec.write(
                sender, Frame.ofReply(1, new Reply(Response.getDefaultInstance(), Collections.nCopies(3, attachment))));
        assertThat(loadCount).hasValue(1);
        isSocketFull.set(false);
        sender.flush();

        ByteBuf sent = Unpooled.wrappedBuffer(sender.outboundMessages().toArray(ByteBuf[]::new));
        assertThat(decodeFrame(ByteBufUtil.getBytes(sent)).attachments())
                .extracting(received -> ((Attachment.Bytes) received).array())
                .containsExactly(value, new byte[value.length], value);
        sent.release();
    }

    @Test
    void refusesEveryFlippedBit() {
        byte[] encoded = encodeFrame(FRAME);
        for (int bitIndex = 0; bitIndex < encoded.length * Byte.SIZE; bitIndex++) {
            byte[] corrupt = encoded.clone();
            corrupt[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThatThrownBy(() -> decodeFrame(corrupt), "bit %d", bitIndex)
                    .hasMessage("a frame does not match its checksum");
        }
    }

    @Test
    void decodesFrameWithChecksums() {
        assertThat(decodeFrame(encodeFrame(FRAME)).header().getRequest())
                .isEqualTo(FRAME.header().getRequest());
        assertThat(decodeFrame(encodeFrame(Frame.KEEPALIVE)).header().hasRequest())
                .isFalse();
    }
}
