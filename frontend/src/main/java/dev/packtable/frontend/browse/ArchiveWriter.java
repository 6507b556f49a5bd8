package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestMemory;
import dev.packtable.store.TreeEntry;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.eclipse.jgit.attributes.Attributes;
import org.eclipse.jgit.lib.FileMode;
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
    private static final int BATCH_SIZE = 512;
    /** Linux's PATH_MAX. */
    private static final int MAX_PATH_BYTES = 4_096;

    @FunctionalInterface
    private interface EntryWriter {
        void writeEntry(String path, int mode, ExportedFile content) throws IOException;
    }

    private final StoreObjectReader reader;
    private final ObjectId treeId;
    private final FileTime time;
    private final String directoryName;
    private final CommitFormat commitFormat;
    private final AttributeStack attributeStack;

    /** The path, with its slash, of the last directory that has {@code export-ignore}. */
    private @Nullable String ignoredPrefix;

    /** Like git, the writer adds a directory only once it meets a file below it. */
    private final Deque<String> unwrittenDirectories = new ArrayDeque<>();

    ArchiveWriter(StoreObjectReader reader, Commit commit, CommitFormat commitFormat, String directoryName) {
        this.commitFormat = commitFormat;
        attributeStack = new AttributeStack(reader);
        this.reader = reader;
        treeId = commit.getTreeId();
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
            TarArchiveEntry entry = new LongNameTarEntry(
                    path,
                    switch (mode) {
                        case SYMLINK_MODE -> TarConstants.LF_SYMLINK;
                        case DIRECTORY_MODE -> TarConstants.LF_DIR;
                        default -> TarConstants.LF_NORMAL;
                    });
            entry.setMode(mode & ~FileMode.TYPE_MASK);
            entry.setModTime(time);
            entry.setLinkName(isSymlink ? readLinkTarget(content) : "");
            ExportedFile body = isSymlink ? ExportedFile.EMPTY : content;
            entry.setSize(body.sizeBytes());
            tar.putArchiveEntry(entry);
            body.writer().writeTo(tar);
            tar.closeArchiveEntry();
        });
        tar.close();
    }

    private void writeZip(OutputStream output) throws IOException {
        ZipArchiveOutputStream zip = new ZipArchiveOutputStream(output);
        walkEntries((path, mode, content) -> {
            RequestMemory.reserveMemory(ZIP_ENTRY_BYTES + path.length());
            ZipArchiveEntry entry = new ZipArchiveEntry(RawParseUtils.decode(path.getBytes(ISO_8859_1)));
            entry.setUnixMode(mode);
            entry.setTime(time);
            entry.setSize(content.sizeBytes());
            zip.putArchiveEntry(entry);
            content.writer().writeTo(zip);
            zip.closeArchiveEntry();
        });
        zip.close();
    }

    private void walkEntries(EntryWriter writer) throws IOException {
        Iterator<PathChange> paths = new TreeReader(reader).compareTrees(TreeEntry.ABSENT, TreeEntry.ofTree(treeId));
        for (int entryCount = 0; paths.hasNext(); ) {
            List<PathChange> batch = new ArrayList<>();
            while (batch.size() < BATCH_SIZE && paths.hasNext()) {
                batch.add(paths.next());
                if (++entryCount > MAX_ENTRY_COUNT) {
                    throw new InvalidRequestException("an archive may have at most " + MAX_ENTRY_COUNT + " entries");
                }
                if (directoryName.length() + batch.getLast().newPath().length() >= MAX_PATH_BYTES) {
                    throw new InvalidRequestException("a path in an archive exceeds " + MAX_PATH_BYTES + " bytes");
                }
            }
            reader.prefetchObjects(batch.stream()
                    .map(PathChange::newEntry)
                    .filter(TreeEntry::isBlob)
                    .map(TreeEntry::id));
            for (PathChange addition : batch) {
                if (ignoredPrefix == null || !addition.newPath().startsWith(ignoredPrefix)) {
                    exportEntry(addition.newPath(), addition.newEntry(), writer);
                }
            }
        }
    }

    private void exportEntry(String path, TreeEntry entry, EntryWriter writer) throws IOException {
        Attributes attributes = attributeStack.getAttributes(path, !entry.isBlob());
        String archivePath = path.isEmpty() ? directoryName : directoryName + "/" + path;
        while (!unwrittenDirectories.isEmpty() && !archivePath.startsWith(unwrittenDirectories.getLast())) {
            unwrittenDirectories.removeLast();
        }
        while (!entry.isTree() && !unwrittenDirectories.isEmpty()) {
            writer.writeEntry(unwrittenDirectories.remove(), DIRECTORY_MODE, ExportedFile.EMPTY);
        }
        if (attributes.isSet("export-ignore")) {
            ignoredPrefix = path + "/";
        } else if (entry.isRegularFile()) {
            ExportedFile file = ExportedFile.of(reader.getObject(entry.id()));
            writer.writeEntry(
                    archivePath, entry.mode(), file.applyAttributes(attributes, entry.id(), commitFormat, reader));
        } else if (entry.isBlob()) {
            writer.writeEntry(archivePath, SYMLINK_MODE, ExportedFile.of(reader.getObject(entry.id())));
        } else {
            attributeStack.enterDirectory(path, entry);
            if (entry.isTree() && !path.isEmpty()) {
                unwrittenDirectories.add(archivePath + "/");
            } else {
                writer.writeEntry(archivePath + "/", DIRECTORY_MODE, ExportedFile.EMPTY);
            }
        }
    }

    private static String readLinkTarget(ExportedFile link) throws IOException {
        if (link.sizeBytes() > MAX_PATH_BYTES) {
            throw new InvalidRequestException("a symbolic link's target exceeds " + MAX_PATH_BYTES + " bytes");
        }
        return link.readByteString();
    }
}
