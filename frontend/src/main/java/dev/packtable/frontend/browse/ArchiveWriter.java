package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.InvalidRequestException;
import java.io.BufferedOutputStream;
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
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.treewalk.TreeWalk;

/** Streams one commit's files as an archive. A submodule is an empty directory. After a failure there is no trailer. */
final class ArchiveWriter {
    /** A few small trees can describe billions of files. */
    private static final int MAX_TAR_ENTRY_COUNT = 2_000_000;
    /** A zip file's directory stays in memory until the end. */
    private static final int MAX_ZIP_ENTRY_COUNT = 200_000;

    private static final int DIRECTORY_MODE = FileMode.TYPE_TREE | 0755;
    private static final int SYMLINK_MODE = FileMode.TYPE_SYMLINK | 0777;
    private static final int BUFFER_BYTES = 64 << 10;
    private static final ObjectLoader NO_CONTENT = new ObjectLoader.SmallObject(OBJ_BLOB, new byte[0]);

    @FunctionalInterface
    private interface EntryWriter {
        void writeEntry(String path, int mode, ObjectLoader content) throws IOException;
    }

    private final StoreObjectReader reader;
    private final ObjectId treeId;
    private final FileTime time;
    private final String pathPrefix;

    ArchiveWriter(StoreObjectReader reader, RevCommit commit, String directoryName) {
        this.reader = reader;
        treeId = commit.getTree();
        time = FileTime.from(Integer.toUnsignedLong(commit.getCommitTime()), TimeUnit.SECONDS);
        pathPrefix = directoryName + "/";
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
        TarArchiveOutputStream tar = new TarArchiveOutputStream(output, UTF_8.name());
        tar.setLongFileMode(TarArchiveOutputStream.LONGFILE_POSIX);
        tar.setBigNumberMode(TarArchiveOutputStream.BIGNUMBER_POSIX);
        walkEntries(MAX_TAR_ENTRY_COUNT, (path, mode, content) -> {
            boolean isSymlink = mode == SYMLINK_MODE;
            TarArchiveEntry entry =
                    isSymlink ? new TarArchiveEntry(path, TarConstants.LF_SYMLINK) : new TarArchiveEntry(path);
            entry.setMode(mode & ~FileMode.TYPE_MASK);
            entry.setModTime(time);
            entry.setLinkName(isSymlink ? new String(content.getCachedBytes(), UTF_8) : "");
            ObjectLoader body = isSymlink ? NO_CONTENT : content;
            entry.setSize(body.getSize());
            tar.putArchiveEntry(entry);
            copyContent(body, tar);
            tar.closeArchiveEntry();
        });
        tar.close();
    }

    private void writeZip(OutputStream output) throws IOException {
        ZipArchiveOutputStream zip = new ZipArchiveOutputStream(output);
        walkEntries(MAX_ZIP_ENTRY_COUNT, (path, mode, content) -> {
            ZipArchiveEntry entry = new ZipArchiveEntry(path);
            entry.setUnixMode(mode);
            entry.setTime(time);
            entry.setSize(content.getSize());
            zip.putArchiveEntry(entry);
            copyContent(content, zip);
            zip.closeArchiveEntry();
        });
        zip.close();
    }

    private void walkEntries(int maxEntryCount, EntryWriter writer) throws IOException {
        writer.writeEntry(pathPrefix, DIRECTORY_MODE, NO_CONTENT);
        TreeWalk walk = new TreeWalk(reader);
        walk.addTree(treeId);
        for (int entryCount = 1; walk.next(); entryCount++) {
            if (entryCount > maxEntryCount) {
                throw new InvalidRequestException(
                        "an archive of this format may have at most " + maxEntryCount + " entries");
            }
            String path = pathPrefix + walk.getPathString();
            FileMode mode = walk.getFileMode();
            if (mode.getObjectType() == OBJ_BLOB) {
                writer.writeEntry(
                        path,
                        mode.getBits() == FileMode.TYPE_SYMLINK ? SYMLINK_MODE : mode.getBits(),
                        reader.open(walk.getObjectId(0)));
            } else {
                writer.writeEntry(path + "/", DIRECTORY_MODE, NO_CONTENT);
            }
            if (walk.isSubtree()) {
                walk.enterSubtree();
            }
        }
    }

    private static void copyContent(ObjectLoader content, OutputStream output) throws IOException {
        try (InputStream input = content.openStream()) {
            input.transferTo(output);
        }
    }
}
