package dev.packtable.store.pack;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectFormat;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ResumableDigestTest {
    @ParameterizedTest
    @EnumSource
    void digestResumesAtEveryOffset(ObjectFormat format) {
        byte[] content = new byte[300];
        new Random(1).nextBytes(content);
        byte[] expected = format.createDigest().digest(content);

        for (int offset = 0; offset <= content.length; offset++) {
            ResumableDigest first = new ResumableDigest(format);
            first.update(content, 0, offset / 3);
            first.update(content, offset / 3, offset - offset / 3);
            ResumableDigest second = ResumableDigest.resume(format, first.saveState(), offset);
            ResumableDigest third = ResumableDigest.resume(format, second.saveState(), offset);

            for (ResumableDigest digest : new ResumableDigest[] {first, second, third}) {
                digest.update(content, offset, content.length - offset);
                assertThat(digest.finishDigest()).as("offset %d", offset).isEqualTo(expected);
            }
        }
    }
}
