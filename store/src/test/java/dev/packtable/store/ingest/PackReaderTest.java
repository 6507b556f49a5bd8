package dev.packtable.store.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.support.Codecs;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackReaderTest {
    private final Random random = new Random(1);

    /** The larger count makes the reader search ahead. */
    @ParameterizedTest
    @ValueSource(ints = {300, 10_000})
    void readsEveryStreamAndNothingAfterTheTrailer(int streamCount) throws Exception {
        List<byte[]> contents =
                Stream.generate(this::createContent).limit(streamCount).toList();
        List<byte[]> streams = contents.stream().map(this::deflate).toList();
        try (PackReader reader = createReader(streamCount, encodeBody(streams))) {
            for (int i = 0; i < streamCount; i++) {
                byte[] content = contents.get(i);
                assertThat(reader.readByte()).isEqualTo((byte) i);
                assertThat(reader.readStream(content.length))
                        .isEqualTo(new ZlibStream(
                                streams.get(i).length,
                                content.length,
                                ByteBuffer.wrap(content, 0, Math.min(16, content.length))));
            }
            reader.checkTrailer();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10_000})
    void refusesAStreamOfAnotherSizeThanDeclared(int streamCount) throws IOException {
        byte[] body = encodeBody(Collections.nCopies(streamCount, deflate(new byte[100])));
        for (int declaredSize : List.of(99, 101)) {
            try (PackReader reader = createReader(streamCount, body)) {
                reader.readByte();
                assertThatThrownBy(() -> reader.readStream(declaredSize))
                        .hasMessageContaining("declared size of " + declaredSize);
            }
        }
    }

    /** Returns content that spans blocks, exhausts the search budget, holds a zlib stream, or is small. */
    private byte[] createContent() {
        int kind = random.nextInt(2000);
        if (kind == 0) {
            return new byte[17 << 20];
        }
        byte[] content = new byte[random.nextInt(kind < 4 ? 700_000 : 300)];
        random.nextBytes(content);
        return random.nextBoolean() ? deflate(content) : content;
    }

    private byte[] deflate(byte[] content) {
        try (Deflater deflater = new Deflater(content.length > 1 << 20 ? Deflater.BEST_SPEED : random.nextInt(2))) {
            deflater.setInput(content);
            deflater.finish();
            byte[] output = new byte[content.length + 1000];
            return Arrays.copyOf(output, deflater.deflate(output));
        }
    }

    /** Returns each stream after a one-byte header, and the trailer. */
    private static byte[] encodeBody(List<byte[]> streams) throws IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        for (int i = 0; i < streams.size(); i++) {
            body.write(i);
            body.write(streams.get(i));
        }
        MessageDigest digest = Codecs.createDigest("SHA-1");
        digest.update(new PackHeader(2, streams.size()).encode());
        body.write(digest.digest(body.toByteArray()));
        return body.toByteArray();
    }

    private PackReader createReader(int streamCount, byte[] body) {
        InputStream openConnection = new ByteArrayInputStream(body) {
            @Override
            public synchronized int read(byte[] bytes, int offset, int length) {
                assertThat(available())
                        .as("a read after the trailer would block")
                        .isPositive();
                return super.read(bytes, offset, Math.min(length, 1 + random.nextInt(1 << random.nextInt(17))));
            }
        };
        return new PackReader(
                StoreFixture.RUNTIME,
                new Semaphore(1),
                new PackReceiver(
                        ObjectFormat.SHA_1, new PackHeader(2, streamCount), openConnection, _ -> {}, Long.MAX_VALUE),
                streamCount);
    }
}
