package dev.packtable.store.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.eclipse.jgit.internal.storage.pack.BinaryDelta;

/**
 * Any delta is either refused as invalid, or gives the same result as in JGit. {@link #fuzzerTestOneInput} is a Jazzer
 * target; the test runs it on seeded mutations of a valid delta.
 */
public final class DeltaFuzzTest {
    private static final ScratchSpace SCRATCH = new ScratchSpace(Path.of("target", "scratch"), StoreFixture.RUNTIME);
    private static final byte[] VALID_DELTA = {
        (byte) 0xc8, 1, 53, (byte) 0x91, 10, 40, 3, 'a', 'b', 'c', (byte) 0x91, (byte) 190, 10
    };

    /** Long enough for a copy of the default length, 64 KiB, at an offset of 3 bytes. */
    private static final byte[] LONGEST_BASE = new byte[140_000];

    static {
        new Random(1).nextBytes(LONGEST_BASE);
    }

    public static void fuzzerTestOneInput(byte[] delta) {
        applyAndCompare(delta);
    }

    /** Applies {@code delta} to a base of the size that it declares. Returns whether it was accepted. */
    private static boolean applyAndCompare(byte[] delta) {
        ByteBuffer header = ByteBuffer.wrap(Arrays.copyOf(delta, Long.BYTES));
        byte[] base;
        ByteBuffer result;
        try {
            base = Arrays.copyOf(LONGEST_BASE, Math.clamp(EntryHeader.readVarint(header::get), 0, LONGEST_BASE.length));
            result = Deltas.apply(ByteBuffer.wrap(base), ByteBuffer.wrap(delta), SCRATCH);
        } catch (InvalidRequestException e) {
            return false;
        }
        assertThat(result).isEqualTo(ByteBuffer.wrap(BinaryDelta.apply(base, delta)));
        assertThat(Deltas.getResultSize(ByteBuffer.wrap(delta))).isEqualTo(result.remaining());
        return true;
    }

    @Example
    void validDeltaIsAccepted() {
        assertThat(applyAndCompare(VALID_DELTA)).isTrue();
    }

    @Property(seed = "3")
    void mutatedDeltaIsRefusedOrAgreesWithJGit(@ForAll @IntRange(max = 1000) int offset, @ForAll byte replacement) {
        byte[] delta = VALID_DELTA.clone();
        delta[offset % delta.length] = replacement;
        fuzzerTestOneInput(delta);
    }
}
