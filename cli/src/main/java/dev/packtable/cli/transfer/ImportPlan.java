package dev.packtable.cli.transfer;

import static java.util.Objects.requireNonNull;

import dev.packtable.cli.support.CommandException;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The repositories under a directory, and the pools that they form.
 *
 * @param parentByFork for each repository but the first of its pool, that first repository
 */
record ImportPlan(Map<RepositoryName, Path> directoryByName, Map<RepositoryName, RepositoryName> parentByFork) {
    /** Git's own limit on a chain of alternates. */
    private static final int MAX_ALTERNATE_DEPTH = 6;

    /** Scans {@code root} for OWNER/NAME[.git] and, if {@code defaultOwner} is not null, for NAME[.git]. */
    static ImportPlan scan(Path root, @Nullable String defaultOwner) throws IOException {
        Map<RepositoryName, Path> directoryByName = new LinkedHashMap<>();
        Map<String, List<RepositoryName>> membersByPool = new HashMap<>();
        for (Path directory : findRepositories(root)) {
            RepositoryName name = deriveName(root, directory, defaultOwner);
            Path duplicate = directoryByName.put(name, directory);
            if (duplicate != null) {
                throw new CommandException(duplicate + " and " + directory + " would both be imported as " + name);
            }
            Path objects =
                    directory.resolve("objects").toFile().getCanonicalFile().toPath();
            Path sharedObjects = followAlternates(objects);
            String poolKey = ExportMetadata.read(directory)
                    .map(ExportMetadata::getPoolId)
                    .orElse(sharedObjects.toString());
            List<RepositoryName> members = membersByPool.computeIfAbsent(poolKey, _ -> new ArrayList<>());
            // The repository that owns the shared objects is the upstream, so it goes first.
            members.add(poolKey.equals(objects.toString()) ? 0 : members.size(), name);
        }
        Map<RepositoryName, RepositoryName> parentByFork = new LinkedHashMap<>();
        membersByPool
                .values()
                .forEach(members ->
                        members.stream().skip(1).forEach(fork -> parentByFork.put(fork, members.getFirst())));
        return new ImportPlan(directoryByName, parentByFork);
    }

    List<RepositoryName> listUpstreams() {
        return directoryByName.keySet().stream()
                .filter(name -> !parentByFork.containsKey(name))
                .toList();
    }

    Path getDirectory(RepositoryName name) {
        return requireNonNull(directoryByName.get(name));
    }

    private static Set<Path> findRepositories(Path root) throws IOException {
        Set<Path> repositories = new TreeSet<>();
        Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                if (isGitDirectory(directory)) {
                    repositories.add(directory);
                    return FileVisitResult.SKIP_SUBTREE;
                }
                return FileVisitResult.CONTINUE;
            }
        });
        if (repositories.isEmpty() || repositories.contains(root)) {
            throw new CommandException(
                    root + " must be a directory that contains bare repositories, as OWNER/NAME.git");
        }
        return repositories;
    }

    /** Accepts a damaged repository too, so that its import fails and is not silently skipped. */
    private static boolean isGitDirectory(Path directory) {
        return Stream.of("HEAD", "objects", "refs")
                        .filter(name -> Files.exists(directory.resolve(name), LinkOption.NOFOLLOW_LINKS))
                        .count()
                >= 2;
    }

    private static RepositoryName deriveName(Path root, Path directory, @Nullable String defaultOwner) {
        String name = root.relativize(directory).toString().replaceFirst("/?\\.git$", "");
        boolean hasOwner = name.contains("/");
        if (!hasOwner && defaultOwner == null) {
            throw new CommandException(directory + " is not in an OWNER directory; pass --owner");
        }
        try {
            return new RepositoryName(hasOwner ? name : defaultOwner + "/" + name);
        } catch (InvalidRequestException e) {
            throw new CommandException(directory + ": " + e.getMessage(), e);
        }
    }

    /** Returns the object directory at the end of the chain of first alternates. */
    private static Path followAlternates(Path objects) throws IOException {
        Path current = objects;
        for (int depth = 0; depth < MAX_ALTERNATE_DEPTH; depth++) {
            Path file = current.resolve("info", "alternates");
            List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
            Optional<Path> alternate = lines.stream()
                    .filter(line -> !line.isBlank())
                    .map(current::resolve)
                    .filter(Files::isDirectory)
                    .findFirst();
            if (alternate.isEmpty()) {
                break;
            }
            current = alternate.get().toRealPath();
        }
        return current;
    }
}
