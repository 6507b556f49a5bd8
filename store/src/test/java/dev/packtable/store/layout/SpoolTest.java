package dev.packtable.store.layout;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.StoreFixture;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
    @Test
    void checksumDetectsAChangedByte(@TempDir Path directory) {
        try (Spool spool = new Spool(new ScratchSpace(directory, StoreFixture.RUNTIME))) {
            spool.append(ByteBuffer.allocate(100));
            spool.seal();
            spool.verifyChecksum();

            spool.slice(99, 1).put((byte) 1);

            assertThatThrownBy(spool::verifyChecksum).hasMessageContaining("fails its checksum");
        }
    }
}
