package dev.packtable.cli.transfer;

import static java.util.Objects.requireNonNull;

import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.PrivateFiles;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RepositoryName;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The output directory of an export, which it locks. Thread-safe. A copy whose repository no longer has its name is
 * retired: it moves to {@code @retired/TIME/OWNER/NAME.git}, which an import skips. Nothing is ever deleted.
 */
final class ExportDirectory implements Closeable {
    static final String RETIRED = "@retired";

    private static final String LOCK_FILE = "@lock";
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    private final Path root;
    private final FileChannel lockChannel;
    private final Path retiredRoot;
    private final Map<String, Path> retiredCopyById = new ConcurrentHashMap<>();

    private ExportDirectory(Path root, FileChannel lockChannel) {
        this.root = root;
        this.lockChannel = lockChannel;
        this.retiredRoot = root.resolve(RETIRED, TIME_FORMAT.format(Instant.now()));
    }

    static ExportDirectory open(Path root) throws IOException {
        FileChannel channel = FileChannel.open(
                PrivateFiles.createDirectories(root).resolve(LOCK_FILE),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new CommandException("another export is writing to " + root);
        }
        return new ExportDirectory(root, channel);
    }

    Path getPath(RepositoryName name) {
        return root.resolve(name + ".git");
    }

    /** Returns the metadata of the copies that are not retired, and indexes the others for {@link #reinstateCopy}. */
    Map<RepositoryName, ExportMetadata> scanCopies() throws IOException {
        Map<RepositoryName, ExportMetadata> copies = new LinkedHashMap<>();
        for (Path directory : GitDirectories.findAll(root)) {
            try {
                Optional<ExportMetadata> metadata = ExportMetadata.read(directory);
                String path = root.relativize(directory).toString();
                if (directory.startsWith(root.resolve(RETIRED))) {
                    metadata.flatMap(ExportMetadata::findId).ifPresent(id -> retiredCopyById.put(id, directory));
                } else if (metadata.isPresent() && path.endsWith(".git")) {
                    copies.put(new RepositoryName(path.replaceFirst("\\.git$", "")), metadata.get());
                }
            } catch (CommandException | InvalidRequestException e) {
                System.err.println(directory + ": warning: left unchanged: " + e.getMessage());
            }
        }
        return copies;
    }

    void retireCopy(RepositoryName name, ExportMetadata metadata) throws IOException {
        Path target = retiredRoot.resolve(name + ".git");
        moveDirectory(getPath(name), target);
        metadata.findId().ifPresent(id -> retiredCopyById.put(id, target));
        System.out.println(name + ": moved the earlier copy to " + target);
    }

    /** Gives the retired copy of repository {@code id}, if there is one, the path of {@code name}. */
    void reinstateCopy(String id, RepositoryName name) throws IOException {
        Path copy = retiredCopyById.remove(id);
        if (copy != null && !Files.exists(getPath(name))) {
            moveDirectory(copy, getPath(name));
        }
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    private static void moveDirectory(Path source, Path target) throws IOException {
        Path parent = PrivateFiles.createDirectories(requireNonNull(target.getParent()));
        Files.move(source, target);
        PrivateFiles.syncPath(parent);
    }
}
