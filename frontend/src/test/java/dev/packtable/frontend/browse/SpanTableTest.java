package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.GitObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.eclipse.jgit.lib.Constants;
import org.junit.jupiter.api.Test;

final class SpanTableTest {
    private final SpanTable table = new SpanTable();

    private record Blob(String text) implements GitObject {
        @Override
        public int getType() {
            return Constants.OBJ_BLOB;
        }

        @Override
        public long getSize() {
            return text.length();
        }

        @Override
        public InputStream openStream() {
            return new ByteArrayInputStream(text.getBytes(ISO_8859_1));
        }
    }

    @Test
    void countsCommonLinesOfAlternatingFiles() throws IOException {
        SimilaritySignature first = computeSignature("one\ntwo\ntwo\nend");
        SimilaritySignature second = computeSignature("two\nthree\nend");
        SimilaritySignature third = computeSignature("one\n");

        assertThat(table.countCommonBytes(first, second)).isEqualTo(7);
        assertThat(table.countCommonBytes(first, third)).isEqualTo(4);
        assertThat(table.countCommonBytes(second, third)).isZero();
        assertThat(table.countCommonBytes(first, first)).isEqualTo(15);
    }

    @Test
    void ignoresOnlyTheCrOfCrlfAtTheEndOfABuffer() throws IOException {
        for (int prefixLength = 8_187; prefixLength <= 8_193; prefixLength++) {
            String prefix = "x".repeat(prefixLength);
            String expected = prefix + "\r\ny\r";
            SimilaritySignature binary = table.computeSignature(new Blob(expected), /* isBinary= */ true);

            assertThat(table.countCommonBytes(computeSignature(prefix + "\r\r\ny\r"), binary))
                    .isEqualTo(expected.length());
        }
    }

    private SimilaritySignature computeSignature(String text) throws IOException {
        return table.computeSignature(new Blob(text), /* isBinary= */ false);
    }
}
