package dev.packtable.cli.transfer;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds the Git directories in a directory tree. */
final class GitDirectories {
    private GitDirectories() {}

    /** Also returns damaged repositories and unreadable directories, so that they fail and are not silently skipped. */
    static SortedSet<Path> findAll(Path root) throws IOException {
        SortedSet<Path> directories = new TreeSet<>();
        Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                if (isGitDirectory(directory)) {
                    directories.add(directory);
                    return FileVisitResult.SKIP_SUBTREE;
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path path, IOException failure) throws IOException {
                if (path.equals(root)) {
                    throw failure;
                }
                if (!(failure instanceof NoSuchFileException)) {
                    directories.add(path);
                }
                return FileVisitResult.CONTINUE;
            }
        });
        return directories;
    }

    /** A group can have subgroups with the names of Git's entries, but no file and no {@code .git} suffix. */
    private static boolean isGitDirectory(Path directory) {
        long entryCount = Stream.of("HEAD", "objects", "refs")
                .filter(name -> Files.exists(directory.resolve(name), LinkOption.NOFOLLOW_LINKS))
                .count();
        boolean hasFile = Stream.of("HEAD", "config", "packed-refs")
                .map(directory::resolve)
                .anyMatch(path -> Files.exists(path, LinkOption.NOFOLLOW_LINKS) && !Files.isDirectory(path));
        return Files.isRegularFile(directory.resolve(ExportMetadata.FILE_NAME))
                || (entryCount >= 2 && (hasFile || directory.toString().endsWith(".git")));
    }
}
