package dev.packtable.cluster.rpc;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.Hello;
import dev.packtable.cluster.proto.SignedHello;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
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
 * Tells each side which node the other is, and proves that they have a cluster secret in common without sending it.
 * Each proof covers the sender's {@link Hello} and the receiver's nonce.
 *
 * <pre>
 * server: protocol ID (4 bytes), nonce (32)
 * client: size (2), SignedHello
 * server: size (2), SignedHello
 * </pre>
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which both sides observe.
abstract class Handshake extends ByteToMessageDecoder {
    /** "PTB" and the protocol version. */
    private static final int PROTOCOL_ID = 0x50544202;

    private static final int PROTOCOL_ID_OF_RELEASE_0_1 = 0x50544201;

    private static final int NONCE_BYTES = 32;
    private static final int TIMEOUT_SECONDS = 5;
    private static final SecureRandom RANDOM = new SecureRandom();

    final Hello ownHello;
    private final Credentials credentials;
    private final Consumer<Throwable> onFailure;

    private Handshake(Credentials credentials, Hello hello, Consumer<Throwable> onFailure) {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        this.ownHello = hello.toBuilder()
                .setNonce(ByteString.copyFrom(nonce))
                .setSendsChecksums(true)
                .build();
        this.credentials = credentials;
        this.onFailure = onFailure;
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
        onFailure.accept(cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause);
        context.close();
    }

    private static IOException createUnsupportedReleaseFailure() {
        return new IOException(Reply.UNSUPPORTED_RELEASE.response().getError());
    }

    /** Release 0.2.0 is the only one that has this protocol version and no checksums. */
    private static void checkRelease(Hello peer) throws IOException {
        if (!peer.getSendsChecksums()) {
            throw createUnsupportedReleaseFailure();
        }
    }

    final ByteBuf signHello(String role, ByteString peerNonce) throws GeneralSecurityException {
        ByteString hello = ownHello.toByteString();
        byte[] signed = SignedHello.newBuilder()
                .setHello(hello)
                .addAllProofs(credentials.computeProofs(role, peerNonce, hello))
                .build()
                .toByteArray();
        return Unpooled.buffer().writeShort(signed.length).writeBytes(signed);
    }

    /** Returns null if the message is incomplete. */
    final @Nullable Hello readVerifiedHello(String peerRole, ByteBuf input)
            throws IOException, GeneralSecurityException {
        if (!input.isReadable(Short.BYTES)
                || !input.isReadable(Short.BYTES + input.getUnsignedShort(input.readerIndex()))) {
            return null;
        }
        SignedHello signed =
                SignedHello.parseFrom(input.readSlice(input.readUnsignedShort()).nioBuffer());
        for (ByteString expected : credentials.computeProofs(peerRole, ownHello.getNonce(), signed.getHello())) {
            for (ByteString proof : signed.getProofsList()) {
                if (MessageDigest.isEqual(expected.toByteArray(), proof.toByteArray())) {
                    return Hello.parseFrom(signed.getHello());
                }
            }
        }
        input.skipBytes(input.readableBytes());
        throw new GeneralSecurityException("the peer has a different cluster secret");
    }

    static final class Client extends Handshake {
        private final @Nullable String expectedNodeId;
        private final Consumer<Channel> onSuccess;
        private boolean helloSent;
        private boolean helloReceived;

        Client(
                Credentials credentials,
                Hello hello,
                @Nullable String expectedNodeId,
                Consumer<Channel> onSuccess,
                Consumer<Throwable> onFailure) {
            super(credentials, hello, onFailure);
            this.expectedNodeId = expectedNodeId;
            this.onSuccess = onSuccess;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
                throws IOException, GeneralSecurityException {
            if (helloSent) {
                Hello server = readVerifiedHello("server", input);
                if (server != null) {
                    finishHandshake(context, server);
                }
            } else if (input.isReadable(Integer.BYTES + NONCE_BYTES)) {
                int protocolId = input.readInt();
                if (protocolId == PROTOCOL_ID_OF_RELEASE_0_1) {
                    throw createUnsupportedReleaseFailure();
                }
                if (protocolId != PROTOCOL_ID) {
                    throw new IOException("protocol ID is %08x, expected %08x".formatted(protocolId, PROTOCOL_ID));
                }
                context.writeAndFlush(signHello(
                        "client",
                        ByteString.copyFrom(input.readSlice(NONCE_BYTES).nioBuffer())));
                helloSent = true;
            }
        }

        private void finishHandshake(ChannelHandlerContext context, Hello server) throws IOException {
            helloReceived = true;
            if (expectedNodeId != null && !server.getNodeId().equals(expectedNodeId)) {
                throw new IOException(
                        "the address belongs to node '" + server.getNodeId() + "', not '" + expectedNodeId + "'");
            }
            checkRelease(server);
            context.pipeline().remove(this);
            onSuccess.accept(context.channel());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (helloSent && !helloReceived) {
                exceptionCaught(context, new IOException("the node closed the handshake; check the cluster secret"));
            }
        }
    }

    static final class Server extends Handshake {
        private final BiConsumer<Hello, ByteBuf> onSuccess;

        /** {@code onSuccess} receives the client's hello and the reply, which it sends when the channel is ready for frames. */
        Server(
                Credentials credentials,
                Hello hello,
                BiConsumer<Hello, ByteBuf> onSuccess,
                Consumer<Throwable> onFailure) {
            super(credentials, hello, onFailure);
            this.onSuccess = onSuccess;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            super.channelActive(context);
            context.writeAndFlush(Unpooled.buffer()
                    .writeInt(PROTOCOL_ID)
                    .writeBytes(ownHello.getNonce().toByteArray()));
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
                throws IOException, GeneralSecurityException {
            Hello client = readVerifiedHello("client", input);
            if (client != null) {
                checkRelease(client);
                context.pipeline().remove(this);
                onSuccess.accept(client, signHello("server", client.getNonce()));
            }
        }
    }
}
