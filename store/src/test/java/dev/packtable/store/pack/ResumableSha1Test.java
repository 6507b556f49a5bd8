package dev.packtable.store.pack;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.support.Codecs;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ResumableSha1Test {
    @Test
    void digestResumesAtEveryOffset() {
        byte[] content = new byte[300];
        new Random(1).nextBytes(content);
        byte[] expected = Codecs.createDigest("SHA-1").digest(content);

        for (int offset = 0; offset <= content.length; offset++) {
            ResumableSha1 first = new ResumableSha1();
            first.update(content, 0, offset / 3);
            first.update(content, offset / 3, offset - offset / 3);
            ResumableSha1 second = ResumableSha1.resume(first.saveState(), offset);
            ResumableSha1 third = ResumableSha1.resume(second.saveState(), offset);

            for (ResumableSha1 digest : new ResumableSha1[] {first, second, third}) {
                digest.update(content, offset, content.length - offset);
                assertThat(digest.finishDigest()).as("offset %d", offset).isEqualTo(expected);
            }
        }
    }
}
