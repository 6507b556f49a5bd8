package dev.packtable.frontend.browse;

import java.io.IOException;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipEncoding;

/**
 * A tar entry whose header takes constant time. The header has only the start of a long name, which the library would find by
 * encoding each longer prefix. Names are byte strings.
 */
final class LongNameTarEntry extends TarArchiveEntry {
    LongNameTarEntry(String path, byte typeFlag) {
        super(path, typeFlag);
    }

    @Override
    public void writeEntryHeader(byte[] header, ZipEncoding encoding, boolean isStarMode) throws IOException {
        String path = getName();
        String linkTarget = getLinkName();
        setName(truncateName(path));
        setLinkName(truncateName(linkTarget));
        super.writeEntryHeader(header, encoding, isStarMode);
        setName(path);
        setLinkName(linkTarget);
    }

    private static String truncateName(String name) {
        return name.substring(0, Math.min(name.length(), NAMELEN));
    }
}
