package dev.packtable.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.Hello;
import dev.packtable.cluster.proto.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    static Frame decodeFrame(byte[] bytes, boolean expectsChecksums) {
        EmbeddedChannel receiver = new EmbeddedChannel();
        FrameCodec.install(
                receiver,
                Hello.newBuilder().setSendsChecksums(expectsChecksums).build(),
                new ChannelInboundHandlerAdapter());
        receiver.writeInbound(Unpooled.wrappedBuffer(bytes));
        return receiver.readInbound();
    }

    @Test
    void refusesEveryFlippedBit() {
        byte[] encoded = encodeFrame(FRAME);
        for (int bitIndex = 0; bitIndex < encoded.length * Byte.SIZE; bitIndex++) {
            byte[] corrupt = encoded.clone();
            corrupt[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThatThrownBy(() -> decodeFrame(corrupt, true), "bit %d", bitIndex)
                    .hasMessage("a frame does not match its checksum");
        }
    }

    /** Release 0.2.0 decodes a frame without expecting checksums. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void decodesFrameWithChecksums(boolean expectsChecksums) {
        assertThat(decodeFrame(encodeFrame(FRAME), expectsChecksums).header().getRequest())
                .isEqualTo(FRAME.header().getRequest());
        assertThat(decodeFrame(encodeFrame(Frame.KEEPALIVE), expectsChecksums)
                        .header()
                        .hasRequest())
                .isFalse();
    }

    @Test
    void decodesFrameOfPeerWithoutChecksums() {
        byte[] header = FRAME.header().toByteArray();
        ByteBuffer encoded = ByteBuffer.allocate(Integer.BYTES + header.length)
                .putInt(header.length)
                .put(header);
        assertThat(decodeFrame(encoded.array(), false)).isEqualTo(FRAME);
    }
}
