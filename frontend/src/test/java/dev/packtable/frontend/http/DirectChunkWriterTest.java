package dev.packtable.frontend.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectChunkWriterTest {
    private static final int CHUNK_BYTES = 200_000;

    @ParameterizedTest(name = "{0} chunks")
    @CsvSource({"1, 210000", "10, 210000", "100, 1048576", "101, 1048576"})
    void holdsBoundedBytesAndWritesThemAtFlush(int chunkCount, long maxBufferBytes) throws Exception {
        byte[] content = new byte[chunkCount * CHUNK_BYTES];
        new SplittableRandom(1).nextBytes(content);
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        for (int offset = 0; offset < content.length; offset += CHUNK_BYTES) {
            expected.writeBytes("%x\r\n".formatted(CHUNK_BYTES).getBytes(US_ASCII));
            expected.write(content, offset, CHUNK_BYTES);
            expected.writeBytes("\r\n".getBytes(US_ASCII));
        }
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try (var threads = Executors.newSingleThreadExecutor();
                ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Channel channel = new Bootstrap()
                    .group(loops)
                    .channel(NioSocketChannel.class)
                    .option(ChannelOption.ALLOCATOR, allocator)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(listener.getLocalSocketAddress())
                    .sync()
                    .channel();
            try (Socket peer = listener.accept()) {
                Future<byte[]> received =
                        threads.submit(() -> peer.getInputStream().readNBytes(expected.size()));
                DirectChunkWriter writer = DirectChunkWriter.createFor(channel);

                for (int offset = 0; offset < content.length; offset += CHUNK_BYTES) {
                    assertThat(writer.writeChunk(Unpooled.wrappedBuffer(content, offset, CHUNK_BYTES), false)
                                    .await()
                                    .isSuccess())
                            .isTrue();
                }
                assertThat(writer.writeChunk(Unpooled.EMPTY_BUFFER, true)
                                .await()
                                .isSuccess())
                        .isTrue();

                assertThat(Arrays.mismatch(received.get(1, TimeUnit.MINUTES), expected.toByteArray()))
                        .isEqualTo(-1);
                assertThat(allocator.metric().usedDirectMemory()).isBetween(maxBufferBytes / 2, maxBufferBytes);
                writer.release();
                assertThat(allocator.metric().usedDirectMemory()).isZero();
            }
        } finally {
            var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
        }
    }
}
