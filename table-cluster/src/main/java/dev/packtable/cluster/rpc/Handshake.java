package dev.packtable.cluster.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proves to each side that the other holds the cluster secret, without sending it.
 *
 * <pre>
 * server: protocol ID (4 bytes), nonce (32)
 * client: traffic class (1), nonce (32), proof (32)
 * server: proof (32)
 * </pre>
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which both sides observe.
abstract class Handshake extends ByteToMessageDecoder {
    /** "PTB" and the protocol version. */
    private static final int PROTOCOL_ID = 0x50544201;

    private static final int TOKEN_BYTES = 32;
    private static final int TIMEOUT_SECONDS = 5;
    private static final SecureRandom RANDOM = new SecureRandom();

    final Credentials credentials;
    final byte[] ownNonce = new byte[TOKEN_BYTES];
    private final Consumer<Throwable> onFailure;

    private Handshake(Credentials credentials, Consumer<Throwable> onFailure) {
        this.credentials = credentials;
        this.onFailure = onFailure;
        RANDOM.nextBytes(ownNonce);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Runnable checkFinished = () -> {
            if (!context.isRemoved()) {
                exceptionCaught(context, new IOException("no handshake within " + TIMEOUT_SECONDS + " s"));
            }
        };
        context.executor().schedule(checkFinished, TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        onFailure.accept(cause);
        context.close();
    }

    private static byte[] readToken(ByteBuf input) {
        byte[] token = new byte[TOKEN_BYTES];
        input.readBytes(token);
        return token;
    }

    private static void verifyProof(ByteBuf input, byte[] expected) throws GeneralSecurityException {
        if (!MessageDigest.isEqual(readToken(input), expected)) {
            input.skipBytes(input.readableBytes());
            throw new GeneralSecurityException("the peer has a different cluster secret");
        }
    }

    static final class Client extends Handshake {
        private final TrafficClass trafficClass;
        private final Consumer<Channel> onSuccess;
        private byte @Nullable [] serverNonce;

        Client(
                Credentials credentials,
                TrafficClass trafficClass,
                Consumer<Channel> onSuccess,
                Consumer<Throwable> onFailure) {
            super(credentials, onFailure);
            this.trafficClass = trafficClass;
            this.onSuccess = onSuccess;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
                throws IOException, GeneralSecurityException {
            if (serverNonce == null && input.readableBytes() >= Integer.BYTES + TOKEN_BYTES) {
                int protocolId = input.readInt();
                if (protocolId != PROTOCOL_ID) {
                    throw new IOException("protocol ID is %08x, expected %08x".formatted(protocolId, PROTOCOL_ID));
                }
                serverNonce = readToken(input);
                context.writeAndFlush(Unpooled.buffer()
                        .writeBoolean(trafficClass == TrafficClass.CONTENT)
                        .writeBytes(ownNonce)
                        .writeBytes(credentials.computeProof("client", serverNonce, ownNonce)));
            } else if (serverNonce != null && input.readableBytes() >= TOKEN_BYTES) {
                verifyProof(input, credentials.computeProof("server", serverNonce, ownNonce));
                context.pipeline().remove(this);
                onSuccess.accept(context.channel());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (serverNonce != null) {
                exceptionCaught(context, new IOException("the node closed the handshake; check the cluster secret"));
            }
        }
    }

    static final class Server extends Handshake {
        private final BiConsumer<TrafficClass, ByteBuf> onSuccess;

        /** {@code onSuccess} receives the server's proof, and sends it when the channel is ready for frames. */
        Server(Credentials credentials, BiConsumer<TrafficClass, ByteBuf> onSuccess, Consumer<Throwable> onFailure) {
            super(credentials, onFailure);
            this.onSuccess = onSuccess;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            super.channelActive(context);
            context.writeAndFlush(Unpooled.buffer().writeInt(PROTOCOL_ID).writeBytes(ownNonce));
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
                throws GeneralSecurityException {
            if (input.readableBytes() < 1 + 2 * TOKEN_BYTES) {
                return;
            }
            TrafficClass trafficClass = input.readBoolean() ? TrafficClass.CONTENT : TrafficClass.CONTROL;
            byte[] clientNonce = readToken(input);
            verifyProof(input, credentials.computeProof("client", ownNonce, clientNonce));
            context.pipeline().remove(this);
            onSuccess.accept(
                    trafficClass, Unpooled.wrappedBuffer(credentials.computeProof("server", ownNonce, clientNonce)));
        }
    }
}
