package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.apache.commons.compress.archivers.zip.ZipEncoding;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LongNameTarEntryTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 49, 50, 2_047})
    void writesSameHeaderAsLibraryInBoundedWork(int depth) throws IOException {
        String path = "d/".repeat(depth) + "f";
        CountingEncoding encoding = new CountingEncoding();

        byte[] header = encodeHeader(new LongNameTarEntry(path, TarConstants.LF_SYMLINK), encoding);

        assertThat(header)
                .isEqualTo(encodeHeader(new TarArchiveEntry(path, TarConstants.LF_SYMLINK), new CountingEncoding()));
        assertThat(encoding.encodedBytes).isLessThan(header.length);
    }

    private static byte[] encodeHeader(TarArchiveEntry entry, ZipEncoding encoding) throws IOException {
        byte[] header = new byte[TarConstants.DEFAULT_RCDSIZE];
        entry.setLinkName(entry.getName() + "g");
        entry.setModTime(0);
        entry.writeEntryHeader(header, encoding, false);
        return header;
    }

    private static final class CountingEncoding implements ZipEncoding {
        private int encodedBytes;

        @Override
        public boolean canEncode(String name) {
            return true;
        }

        @Override
        public String decode(byte[] bytes) {
            return new String(bytes, ISO_8859_1);
        }

        @Override
        public ByteBuffer encode(String name) {
            encodedBytes += name.length();
            return ISO_8859_1.encode(name);
        }
    }
}
