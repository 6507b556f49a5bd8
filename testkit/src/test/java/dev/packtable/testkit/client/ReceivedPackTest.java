package dev.packtable.testkit.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.testkit.pack.PackEntry;
import dev.packtable.testkit.pack.PackOutput;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.eclipse.jgit.transport.PacketLineOut;
import org.junit.jupiter.api.Test;

class ReceivedPackTest {
    @Property(tries = 100, seed = "1")
    void anyFramingGivesTheSamePack(@ForAll @IntRange(min = 1, max = 100) int maxPacketBytes, @ForAll long seed)
            throws IOException {
        byte[] pack = createPack();
        ByteArrayOutputStream copy = new ByteArrayOutputStream();

        ReceivedPack received =
                ReceivedPack.drainPack(createReader(frameData(pack, maxPacketBytes, seed)), Channels.newChannel(copy));

        assertThat(received.objectCount()).isEqualTo(5);
        assertThat(received.byteCount()).isEqualTo(pack.length);
        assertThat(copy.toByteArray()).isEqualTo(pack);
    }

    @Test
    void anyFlippedByteIsAWrongAnswer() throws IOException {
        for (int offset = 0; offset < createPack().length; offset++) {
            byte[] pack = createPack();
            pack[offset] ^= 1;
            PacketReader reader = createReader(frameData(pack, 1 + offset % 7, offset));

            assertThatThrownBy(() -> ReceivedPack.drainPack(reader, null)).isInstanceOf(WrongAnswerException.class);
        }
    }

    @Test
    void truncatedResponseIsAFailureInsteadOfAWrongAnswer() throws IOException {
        PacketReader reader = createReader(Arrays.copyOf(frameData(createPack(), 50, 1), 60));

        assertThatThrownBy(() -> ReceivedPack.drainPack(reader, null)).isInstanceOf(EOFException.class);
    }

    @Test
    void errorBandIsARefusal() {
        PacketReader reader = createReader("0009\u0002wait0009\u0003busy".getBytes(US_ASCII));

        assertThatThrownBy(() -> ReceivedPack.drainPack(reader, null))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("busy");
    }

    private static byte[] createPack() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        PackOutput pack = new PackOutput(bytes, 5);
        for (int i = 0; i < 5; i++) {
            pack.writeWhole(PackEntry.encodeWhole(OBJ_BLOB, ("blob " + i).getBytes(US_ASCII)));
        }
        pack.writeTrailer();
        return bytes.toByteArray();
    }

    private static byte[] frameData(byte[] data, int maxPacketBytes, long seed) throws IOException {
        ByteArrayOutputStream response = new ByteArrayOutputStream();
        PacketLineOut packets = new PacketLineOut(response);
        RandomGenerator random = new SplittableRandom(seed);
        int offset = 0;
        while (offset < data.length) {
            int length = Math.min(data.length - offset, 1 + random.nextInt(maxPacketBytes));
            packets.writePacket(ByteBuffer.allocate(1 + length)
                    .put((byte) 1)
                    .put(data, offset, length)
                    .array());
            offset += length;
        }
        packets.end();
        return response.toByteArray();
    }

    private static PacketReader createReader(byte[] response) {
        return new PacketReader(new ByteArrayInputStream(response));
    }
}
