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
import java.util.stream.Stream;

/**
 * The output directory of an export, which it locks. Thread-safe. A copy whose repository no longer has its name is
 * retired: it moves to {@code @retired/TIME/OWNER/NAME.git}, which an import skips. No later export changes
 * it, since a restore can bring back its ID with older refs.
 */
final class ExportDirectory implements Closeable {
    static final String RETIRED = "@retired";

    private static final String LOCK_FILE = "@lock";
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    private final Path root;
    private final FileChannel lockChannel;
    private final Instant startTime = Instant.now();

    private ExportDirectory(Path root, FileChannel lockChannel) {
        this.root = root;
        this.lockChannel = lockChannel;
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

    /** Returns the metadata of the copies that are not retired. */
    Map<RepositoryName, ExportMetadata> scanCopies() throws IOException {
        Map<RepositoryName, ExportMetadata> copies = new LinkedHashMap<>();
        for (Path directory : GitDirectories.findAll(root)) {
            if (directory.startsWith(root.resolve(RETIRED))) {
                continue;
            }
            try {
                Optional<ExportMetadata> metadata = ExportMetadata.read(directory);
                String path = root.relativize(directory).toString();
                if (metadata.isPresent() && path.endsWith(".git")) {
                    copies.put(new RepositoryName(path.replaceFirst("\\.git$", "")), metadata.get());
                }
            } catch (CommandException | InvalidRequestException e) {
                System.err.println(directory + ": warning: left unchanged: " + e.getMessage());
            }
        }
        return copies;
    }

    /** Returns the new path of the copy. */
    Path retireCopy(RepositoryName name) throws IOException {
        // One export can retire several copies of a name.
        Path target = Stream.iterate(startTime, time -> time.plusMillis(1))
                .map(time -> root.resolve(RETIRED, TIME_FORMAT.format(time), name + ".git"))
                .filter(path -> !Files.exists(path))
                .findFirst()
                .orElseThrow();
        moveDirectory(getPath(name), target);
        System.out.println(name + ": moved the earlier copy to " + target);
        return target;
    }

    /** Gives {@code retiredCopy} the path of {@code name}, if that is free. */
    void reinstateCopy(Path retiredCopy, RepositoryName name) throws IOException {
        if (!Files.exists(getPath(name))) {
            moveDirectory(retiredCopy, getPath(name));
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
