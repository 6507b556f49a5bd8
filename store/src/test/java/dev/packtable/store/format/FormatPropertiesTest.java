package dev.packtable.store.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class FormatPropertiesTest {
    private static final ScratchSpace SCRATCH = new ScratchSpace(Path.of("target", "scratch"), StoreFixture.RUNTIME);

    @Property(seed = "1")
    void entryHeaderRoundTrips(
            @ForAll @IntRange(max = Limits.MAX_BLOB_BYTES) int size,
            @ForAll @LongRange(min = 1, max = 1L << 40) long distance) {
        EntryHeader header = EntryHeader.ofOffsetDelta(size, distance);
        ByteBuffer encoded = header.encode();
        assertThat(EntryHeader.parse(encoded::get, ObjectFormat.SHA_1)).isEqualTo(header);
        assertThat(encoded.hasRemaining()).isFalse();
    }

    @Property(seed = "2", tries = 200)
    void payloadRoundTrips(@ForAll byte[] content) {
        assertThat(Payload.deflate(ByteBuffer.wrap(content), SCRATCH).inflate(SCRATCH))
                .isEqualTo(ByteBuffer.wrap(content));
    }
}
