package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.GitObject;
import dev.packtable.store.InvalidRequestException;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.util.RawParseUtils;
import org.jspecify.annotations.Nullable;

/** Streams one commit's files as an archive. A submodule is an empty directory. After a failure there is no trailer. */
final class ArchiveWriter {
    /** A few small trees can describe billions of files. */
    private static final int MAX_ENTRY_COUNT = 2_000_000;
    /** What each entry of a zip file keeps on the heap until the central directory is written, besides its path. */
    private static final int ZIP_ENTRY_BYTES = 512;

    private static final int DIRECTORY_MODE = FileMode.TYPE_TREE | 0755;
    private static final int SYMLINK_MODE = FileMode.TYPE_SYMLINK | 0777;
    private static final int BUFFER_BYTES = 64 << 10;
    /** Linux's PATH_MAX. The tar encoder takes time quadratic in the length of a path or link target. */
    private static final int MAX_PATH_BYTES = 4_096;

    @FunctionalInterface
    private interface EntryWriter {
        void writeEntry(String path, int mode, @Nullable GitObject content) throws IOException;
    }

    private final StoreObjectReader reader;
    private final ObjectId treeId;
    private final FileTime time;
    private final String directoryName;

    ArchiveWriter(StoreObjectReader reader, RevCommit commit, String directoryName) {
        this.reader = reader;
        treeId = commit.getTree();
        time = FileTime.from(Integer.toUnsignedLong(commit.getCommitTime()), TimeUnit.SECONDS);
        this.directoryName = directoryName;
    }

    /** Closes {@code output} on success. */
    void writeArchive(ArchiveFormat format, OutputStream output) throws IOException {
        switch (format) {
            case TAR -> writeTar(output);
            case TAR_GZIP ->
                writeTar(new BufferedOutputStream(new GZIPOutputStream(output, BUFFER_BYTES), BUFFER_BYTES));
            case ZIP -> writeZip(output);
        }
    }

    private void writeTar(OutputStream output) throws IOException {
        // A pax header would re-encode a long name as UTF-8. The GNU extension keeps its bytes.
        TarArchiveOutputStream tar = new TarArchiveOutputStream(output, ISO_8859_1.name());
        tar.setLongFileMode(TarArchiveOutputStream.LONGFILE_GNU);
        tar.setBigNumberMode(TarArchiveOutputStream.BIGNUMBER_POSIX);
        walkEntries((path, mode, content) -> {
            boolean isSymlink = mode == SYMLINK_MODE;
            TarArchiveEntry entry =
                    isSymlink ? new TarArchiveEntry(path, TarConstants.LF_SYMLINK) : new TarArchiveEntry(path);
            entry.setMode(mode & ~FileMode.TYPE_MASK);
            entry.setModTime(time);
            entry.setLinkName(isSymlink ? readLinkTarget(requireNonNull(content)) : "");
            GitObject body = isSymlink ? null : content;
            entry.setSize(body == null ? 0 : body.getSize());
            tar.putArchiveEntry(entry);
            copyContent(body, tar);
            tar.closeArchiveEntry();
        });
        tar.close();
    }

    private void writeZip(OutputStream output) throws IOException {
        ZipArchiveOutputStream zip = new ZipArchiveOutputStream(output);
        walkEntries((path, mode, content) -> {
            reader.reserveMemory(ZIP_ENTRY_BYTES + path.length());
            ZipArchiveEntry entry = new ZipArchiveEntry(RawParseUtils.decode(path.getBytes(ISO_8859_1)));
            entry.setUnixMode(mode);
            entry.setTime(time);
            entry.setSize(content == null ? 0 : content.getSize());
            zip.putArchiveEntry(entry);
            copyContent(content, zip);
            zip.closeArchiveEntry();
        });
        zip.close();
    }

    private void walkEntries(EntryWriter writer) throws IOException {
        BatchedTreeWalk walk = new BatchedTreeWalk(reader, directoryName, treeId);
        int entryCount = 0;
        for (var entry = walk.readNextEntry(); entry != null; entry = walk.readNextEntry()) {
            if (++entryCount > MAX_ENTRY_COUNT) {
                throw new InvalidRequestException("an archive may have at most " + MAX_ENTRY_COUNT + " entries");
            }
            if (entry.path().length() > MAX_PATH_BYTES) {
                throw new InvalidRequestException("a path in an archive exceeds " + MAX_PATH_BYTES + " bytes");
            }
            int mode = entry.mode().getBits();
            if (entry.mode().getObjectType() == OBJ_BLOB) {
                writer.writeEntry(entry.path(), mode == FileMode.TYPE_SYMLINK ? SYMLINK_MODE : mode, entry.object());
            } else {
                writer.writeEntry(entry.path() + "/", DIRECTORY_MODE, null);
            }
        }
    }

    private static String readLinkTarget(GitObject link) throws IOException {
        if (link.getSize() > MAX_PATH_BYTES) {
            throw new InvalidRequestException("a symbolic link's target exceeds " + MAX_PATH_BYTES + " bytes");
        }
        ByteArrayOutputStream target = new ByteArrayOutputStream();
        copyContent(link, target);
        return target.toString(ISO_8859_1);
    }

    private static void copyContent(@Nullable GitObject content, OutputStream output) throws IOException {
        if (content != null) {
            try (InputStream input = content.openStream()) {
                input.transferTo(output);
            }
        }
    }
}
