package dev.packtable.store.pack;

import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.ObjectId;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.SimilaritySketch;
import dev.packtable.store.segment.ObjectInfo;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeltaBaseIndexTest {
    private static final int NONE = -1;

    private final DeltaBaseIndex index = new DeltaBaseIndex(100);

    @Test
    void emptyIndexAndUnrelatedContentGiveNoBase() {
        assertThat(findBase(createContent(1, 1000))).isEqualTo(NONE);
        addBase(0, OBJ_BLOB, createContent(2, 1000), 0);
        assertThat(findBase(createContent(1, 1000))).isEqualTo(NONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 5000, 300_000})
    void findsTheVersionWithTheSmallestEdit(int size) {
        byte[] content = createContent(0, size);
        addBase(0, OBJ_BLOB, overwritePrefix(content, size / 2), 0);
        addBase(1, OBJ_BLOB, overwritePrefix(content, size / 20), 0);
        addBase(2, OBJ_BLOB, overwritePrefix(content, size / 3), 0);

        assertThat(findBase(content)).isEqualTo(1);
    }

    @Test
    void baseHasTheSameTypeAndAShortChain() {
        byte[] content = createContent(0, 1000);
        addBase(0, OBJ_TREE, content, 0);
        addBase(1, OBJ_BLOB, content, DeltaBaseIndex.MAX_DEPTH);
        assertThat(findBase(content)).isEqualTo(NONE);

        addBase(2, OBJ_BLOB, content, 1);
        addBase(3, OBJ_BLOB, content, 20);
        assertThat(findBase(content)).isEqualTo(2);
    }

    @Test
    void keepsTheLatestBasesUpToItsCapacity() {
        for (int number = 0; number < 250; number++) {
            addBase(number, OBJ_BLOB, createContent(number, 500), 0);
        }
        for (int number = 0; number < 250; number++) {
            assertThat(findBase(createContent(number, 520))).isEqualTo(number < 150 ? NONE : number);
        }
    }

    private void addBase(int number, int type, byte[] content, int depth) {
        index.addBase(new DeltaBaseIndex.Base(
                createInfo(number, type, content), new SimilaritySketch(ByteBuffer.wrap(content)), depth));
    }

    private int findBase(byte[] content) {
        DeltaBaseIndex.Base base =
                index.findBase(createInfo(NONE, OBJ_BLOB, content), new SimilaritySketch(ByteBuffer.wrap(content)));
        return base == null ? NONE : base.object().number();
    }

    private static ObjectInfo createInfo(int number, int type, byte[] content) {
        return new ObjectInfo(ObjectId.zeroId(), number, content.length, DeltaSource.NO_BASE, 0, 0, type);
    }

    private static byte[] overwritePrefix(byte[] content, int length) {
        byte[] copy = Arrays.copyOf(content, content.length);
        System.arraycopy(createContent(length, length), 0, copy, 0, length);
        return copy;
    }

    private static byte[] createContent(int seed, int size) {
        byte[] content = new byte[size];
        new Random(seed).nextBytes(content);
        return content;
    }
}
