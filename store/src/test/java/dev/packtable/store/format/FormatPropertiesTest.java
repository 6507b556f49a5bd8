package dev.packtable.store.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.eclipse.jgit.internal.storage.pack.BinaryDelta;

class FormatPropertiesTest {
    private static final ScratchSpace SCRATCH = new ScratchSpace(Path.of("target", "scratch"));

    @Property(seed = "1")
    void entryHeaderRoundTrips(
            @ForAll @IntRange(max = Limits.MAX_BLOB_BYTES) int size,
            @ForAll @LongRange(min = 1, max = 1L << 40) long distance) {
        EntryHeader header = EntryHeader.ofOffsetDelta(size, distance);
        ByteBuffer encoded = header.encode();
        assertThat(EntryHeader.parse(encoded::get)).isEqualTo(header);
        assertThat(encoded.hasRemaining()).isFalse();
    }

    @Property(seed = "2", tries = 200)
    void payloadRoundTrips(@ForAll byte[] content) {
        assertThat(Payload.deflate(ByteBuffer.wrap(content), SCRATCH).inflate(SCRATCH))
                .isEqualTo(ByteBuffer.wrap(content));
    }

    @Property(seed = "3")
    void mutatedDeltaIsRefusedOrAgreesWithJGit(
            @ForAll @Size(200) byte[] base, @ForAll @IntRange(max = 1000) int offset, @ForAll byte replacement) {
        byte[] delta = {(byte) 0xc8, 1, 53, (byte) 0x91, 10, 40, 3, 'a', 'b', 'c', (byte) 0x91, (byte) 190, 10};
        delta[offset % delta.length] = replacement;
        ByteBuffer result;
        try {
            result = Deltas.apply(ByteBuffer.wrap(base), ByteBuffer.wrap(delta), SCRATCH);
        } catch (InvalidRequestException e) {
            assertThat(e).hasMessageStartingWith("a delta is invalid");
            return;
        }
        assertThat(ScratchSpace.toArray(result)).isEqualTo(BinaryDelta.apply(base, delta));
    }
}
