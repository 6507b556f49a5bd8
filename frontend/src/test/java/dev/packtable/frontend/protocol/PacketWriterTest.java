package dev.packtable.frontend.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

final class PacketWriterTest {
    @Property(tries = 40, seed = "1")
    void framesSlicesOfAnySize(@ForAll long seed, @ForAll boolean hasLargePackets) throws IOException {
        Random random = new Random(seed);
        byte[] data = new byte[random.nextInt(2 << 20)];
        random.nextBytes(data);
        CapturedResponse response = new CapturedResponse();
        PacketWriter writer = new PacketWriter(response);
        writer.startSideBand(Set.of(hasLargePackets ? "side-band-64k" : "side-band"));

        for (int offset = 0; offset < data.length; ) {
            int length = Math.min(data.length - offset, random.nextInt(1 << random.nextInt(21)));
            writer.getDataStream().write(data, offset, length);
            offset += length;
            switch (random.nextInt(20)) {
                case 0 -> writer.writeProgress("progress");
                case 1 -> writer.flush();
                default -> {}
            }
        }
        writer.endSideBand();
        writer.flush();

        assertThat(Arrays.mismatch(
                        extractDataBand(response.bytes.toByteArray(), hasLargePackets ? 65_520 : 1_000), data))
                .isEqualTo(-1);
    }

    private static byte[] extractDataBand(byte[] packets, int maxPacketBytes) {
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        int offset = 0;
        while (offset < packets.length - 4) {
            int length = Integer.parseInt(new String(packets, offset, 4, US_ASCII), 16);
            assertThat(length).isBetween(6, maxPacketBytes);
            if (packets[offset + 4] == 1) {
                data.write(packets, offset + 5, length - 5);
            }
            offset += length;
        }
        assertThat(new String(packets, offset, 4, US_ASCII)).isEqualTo("0000");
        return data.toByteArray();
    }
}
