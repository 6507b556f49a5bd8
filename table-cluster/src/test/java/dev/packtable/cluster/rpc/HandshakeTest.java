package dev.packtable.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.Hello;
import dev.packtable.cluster.proto.SignedHello;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer of release 0.2.0 differs from later ones only in {@code sends_checksums}. */
class HandshakeTest {
    private static final String ACCEPTED = "accepted";
    private static final String REFUSED = Reply.UNSUPPORTED_RELEASE.response().getError();

    private final Credentials credentials = new Credentials(List.of("secret"), null, null);
    private final List<String> outcomes = new ArrayList<>();

    private void recordFailure(Throwable failure) {
        outcomes.add(failure.getMessage());
    }

    private Handshake createClient() {
        return new Handshake.Client(
                credentials, Hello.getDefaultInstance(), null, _ -> outcomes.add(ACCEPTED), this::recordFailure);
    }

    private static ByteBuf createGreeting(int protocolVersion) {
        return Unpooled.buffer().writeInt(0x50544200 + protocolVersion).writeZero(32);
    }

    private ByteBuf signHello(String role, Handshake receiver, boolean sendsChecksums) throws GeneralSecurityException {
        ByteString hello =
                Hello.newBuilder().setSendsChecksums(sendsChecksums).build().toByteString();
        byte[] signed = SignedHello.newBuilder()
                .setHello(hello)
                .addAllProofs(credentials.computeProofs(role, receiver.ownHello.getNonce(), hello))
                .build()
                .toByteArray();
        return Unpooled.buffer().writeShort(signed.length).writeBytes(signed);
    }

    @Test
    void clientRefusesRelease01() {
        new EmbeddedChannel(createClient()).writeInbound(createGreeting(1));

        assertThat(outcomes).containsExactly(REFUSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void clientRefusesOnlyRelease02(boolean sendsChecksums) throws GeneralSecurityException {
        Handshake client = createClient();

        new EmbeddedChannel(client).writeInbound(createGreeting(2), signHello("server", client, sendsChecksums));

        assertThat(outcomes).containsExactly(sendsChecksums ? ACCEPTED : REFUSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void serverRefusesOnlyRelease02(boolean sendsChecksums) throws GeneralSecurityException {
        Handshake server = new Handshake.Server(
                credentials, Hello.getDefaultInstance(), (_, _) -> outcomes.add(ACCEPTED), this::recordFailure);

        new EmbeddedChannel(server).writeInbound(signHello("client", server, sendsChecksums));

        assertThat(outcomes).containsExactly(sendsChecksums ? ACCEPTED : REFUSED);
    }
}
