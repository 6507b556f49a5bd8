package dev.packtable.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A locked backup directory and its snapshots. The locks are byte ranges of the format file, so the kernel releases them
 * when a command dies.
 */
final class BackupDirectory implements Closeable {
    private static final String FORMAT_FILE = "format";
    private static final String FORMAT = "packtable-backup 1\n";
    static final int ID_DIGEST_LENGTH = 16;
    private static final String SNAPSHOT_ID_SYNTAX = "[0-9]{6,18}-[0-9a-f]{" + ID_DIGEST_LENGTH + "}";

    /** Held exclusively by whoever adds or deletes files. */
    private static final long WRITE_LOCK_OFFSET = 1 << 10;

    /** Shared by readers, and held exclusively by whoever deletes files. */
    private static final long READ_LOCK_OFFSET = WRITE_LOCK_OFFSET + 1;

    enum Access {
        READ,
        CREATE,
        PRUNE
    }

    private final Path root;
    private final FileChannel formatChannel;
    private final DataFiles dataFiles;

    private BackupDirectory(Path root, FileChannel formatChannel) {
        this.root = root;
        this.formatChannel = formatChannel;
        this.dataFiles = new DataFiles(root, root.resolve("tmp"));
    }

    /** Waits for the commands that conflict with {@code access}. */
    static BackupDirectory open(Path root, Access access) throws IOException {
        if (access == Access.CREATE) {
            PrivateFiles.createDirectories(root);
        }
        List<String> names = listFileNames(root);
        if (!names.contains(FORMAT_FILE)
                && !(access == Access.CREATE && names.stream().allMatch("lost+found"::equals))) {
            throw new CommandException(
                    root + " is not a backup directory" + (access == Access.CREATE ? ", and is not empty" : ""));
        }
        Path formatFile = root.resolve(FORMAT_FILE);
        BackupDirectory directory = new BackupDirectory(
                root,
                access == Access.READ
                        ? FileChannel.open(formatFile)
                        : FileChannel.open(formatFile, CREATE, READ, WRITE, SYNC));
        try {
            directory.prepareAccess(access);
            return directory;
        } catch (IOException | RuntimeException e) {
            directory.close();
            throw e;
        }
    }

    static List<String> listFileNames(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> directory.relativize(path).toString()).toList();
        }
    }

    DataFiles getDataFiles() {
        return dataFiles;
    }

    /** Returns the IDs in the order of their creation, which does not depend on a clock. */
    List<String> listSnapshotIds() throws IOException {
        // A sync tool may not copy an empty directory.
        List<String> names =
                Files.notExists(getSnapshotDirectory()) ? List.of() : listFileNames(getSnapshotDirectory());
        return names.stream()
                .filter(name -> name.matches(SNAPSHOT_ID_SYNTAX))
                .sorted(Comparator.comparingLong(BackupDirectory::parseSequence))
                .toList();
    }

    List<String> listSnapshotIdsOrThrow() throws IOException {
        List<String> ids = listSnapshotIds();
        if (ids.isEmpty()) {
            throw new CommandException(root + " has no snapshot");
        }
        return ids;
    }

    Snapshot readSnapshot(String id) throws IOException {
        Path file = getSnapshotDirectory().resolve(id);
        if (!id.matches(SNAPSHOT_ID_SYNTAX) || Files.notExists(file)) {
            throw new CommandException(root + " has no snapshot '" + id + "'; see 'packtable backup list'");
        }
        if (!id.equals(computeId(parseSequence(id), file))) {
            throw new DamagedBackupException(file, "does not match its SHA-256");
        }
        return Snapshot.read(file);
    }

    /** Publishes {@code snapshot}, whose files must be durable, and returns its ID. */
    String addSnapshot(Snapshot snapshot) throws IOException {
        List<String> ids = listSnapshotIds();
        Path temporaryFile = Files.createTempFile(dataFiles.temporaryDirectory(), null, null);
        try (Writer writer = Files.newBufferedWriter(temporaryFile, ISO_8859_1)) {
            snapshot.writeTo(writer);
        }
        PrivateFiles.syncPath(temporaryFile);
        String id = computeId(ids.isEmpty() ? 1 : parseSequence(ids.getLast()) + 1, temporaryFile);
        Files.move(temporaryFile, getSnapshotDirectory().resolve(id), StandardCopyOption.ATOMIC_MOVE);
        PrivateFiles.syncPath(getSnapshotDirectory());
        return id;
    }

    /** The deletions are durable on return, so the snapshots' files can follow. */
    void deleteSnapshots(List<String> ids) throws IOException {
        for (String id : ids) {
            Files.delete(getSnapshotDirectory().resolve(id));
        }
        PrivateFiles.syncPath(getSnapshotDirectory());
    }

    @Override
    public void close() throws IOException {
        formatChannel.close();
    }

    private void prepareAccess(Access access) throws IOException {
        // A prune takes this lock first, so that it delays no backup while it waits for a long restore.
        if (access != Access.CREATE) {
            acquireLock(READ_LOCK_OFFSET, access == Access.READ);
        }
        if (access != Access.READ) {
            acquireLock(WRITE_LOCK_OFFSET, /* isShared= */ false);
        }
        if (access == Access.CREATE
                && formatChannel.size() == 0
                && listSnapshotIds().isEmpty()) {
            formatChannel.write(ByteBuffer.wrap(FORMAT.getBytes(ISO_8859_1)), 0);
        }
        // Closing any other descriptor of the file would release the locks.
        String format = new String(Channels.newInputStream(formatChannel).readNBytes(2 * FORMAT.length()), ISO_8859_1);
        if (!format.equals(FORMAT)) {
            throw new CommandException(root.resolve(FORMAT_FILE) + " is damaged or from a later release; expected '"
                    + FORMAT.strip() + "'");
        }
        if (access != Access.READ) {
            for (Path directory :
                    List.of(root.resolve("data"), getSnapshotDirectory(), dataFiles.temporaryDirectory())) {
                PrivateFiles.createDirectories(directory);
            }
            PrivateFiles.syncPath(root);
        }
    }

    private void acquireLock(long offset, boolean isShared) throws IOException {
        if (formatChannel.tryLock(offset, 1, isShared) == null) {
            System.err.println("waiting for another command that uses " + root);
            formatChannel.lock(offset, 1, isShared);
        }
    }

    private Path getSnapshotDirectory() {
        return root.resolve("snapshots");
    }

    private static String computeId(long sequence, Path file) throws IOException {
        return String.format(
                Locale.ROOT,
                "%06d-%s",
                sequence,
                DataFiles.computeDigest(file, Files.size(file)).substring(0, ID_DIGEST_LENGTH));
    }

    private static long parseSequence(String id) {
        return Long.parseLong(id.substring(0, id.indexOf('-')));
    }
}
