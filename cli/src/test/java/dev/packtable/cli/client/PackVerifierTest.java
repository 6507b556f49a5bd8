package dev.packtable.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cli.support.CommandException;
import dev.packtable.store.ObjectFormat;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.eclipse.jgit.lib.Constants;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackVerifierTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 7, 19, 20, 21, 1000})
    void acceptsOnlyTheWholePack(int writeBytes) {
        byte[] content = ByteBuffer.allocate(60)
                .put(Constants.PACK_SIGNATURE)
                .putInt(2)
                .putInt(3)
                .array();
        byte[] pack = ByteBuffer.allocate(80)
                .put(content)
                .put(Constants.newMessageDigest().digest(content))
                .array();

        assertThat(verifyPack(pack, writeBytes)).isEqualTo(3);
        for (int index = 0; index < pack.length; index++) {
            byte[] truncated = Arrays.copyOf(pack, index);
            byte[] corrupt = pack.clone();
            corrupt[index]++;
            assertThatThrownBy(() -> verifyPack(truncated, writeBytes)).isInstanceOf(CommandException.class);
            assertThatThrownBy(() -> verifyPack(corrupt, writeBytes)).isInstanceOf(CommandException.class);
        }
    }

    private static int verifyPack(byte[] pack, int writeBytes) {
        PackVerifier verifier = new PackVerifier(ObjectFormat.SHA_1);
        for (int offset = 0; offset < pack.length; offset += writeBytes) {
            verifier.write(pack, offset, Math.min(writeBytes, pack.length - offset));
        }
        return verifier.finishPack();
    }
}
