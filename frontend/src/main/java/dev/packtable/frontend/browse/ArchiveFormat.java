package dev.packtable.frontend.browse;

import dev.packtable.store.InvalidRequestException;
import java.util.Arrays;

/** The file formats of an archive. */
public enum ArchiveFormat {
    TAR("tar", "application/x-tar"),
    TAR_GZIP("tar.gz", "application/gzip"),
    ZIP("zip", "application/zip");

    private final String extension;
    private final String mediaType;

    ArchiveFormat(String extension, String mediaType) {
        this.extension = extension;
        this.mediaType = mediaType;
    }

    public static ArchiveFormat fromExtension(String extension) {
        return Arrays.stream(values())
                .filter(format -> format.extension.equals(extension))
                .findFirst()
                .orElseThrow(() -> new InvalidRequestException("format must be tar, tar.gz or zip"));
    }

    public String getMediaType() {
        return mediaType;
    }
}
