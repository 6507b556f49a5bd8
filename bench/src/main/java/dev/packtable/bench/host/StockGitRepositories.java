package dev.packtable.bench.host;

import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * The peer's repositories on disk, laid out as large hosts do. The members of a fork network borrow objects from one
 * pool repository through alternates. The pool has every member's refs, one bitmapped pack and a delta island per
 * member. The imported history is the core island, so a clone of any member copies it verbatim.
 */
record StockGitRepositories(Subprocess stockGit, Path root) {
    private static final String ALTERNATES = "objects/info/alternates";

    /**
     * Git picks one bitmap per 5,000 commits. Preferring every fork's tips would leave the imported history's tip
     * without one, so only it and the most popular members are preferred.
     */
    private static final int BITMAPPED_MEMBER_COUNT = 50;

    Path getGitDirectory(String name) {
        return root.resolve(name + ".git");
    }

    void createRepository(String name, String defaultRefName) throws IOException {
        initializeDirectory(getGitDirectory(name), "ref: " + defaultRefName + "\n");
    }

    void copyRepository(Path source, String name) throws IOException {
        Path copy = getGitDirectory(name);
        Files.copy(source.resolve("packed-refs"), copy.resolve("packed-refs"));
        try (DirectoryStream<Path> files = Files.newDirectoryStream(source.resolve("objects/pack"), "pack-*")) {
            for (Path file : files) {
                Files.createLink(copy.resolve("objects/pack").resolve(file.getFileName()), file);
            }
        }
    }

    synchronized void forkRepository(String parentName, String name) throws IOException {
        Path parent = getGitDirectory(parentName);
        Path fork = getGitDirectory(name);
        runGit(parent, "pack-refs", "--all");
        if (!Files.exists(parent.resolve(ALTERNATES))) {
            Path pool = getPoolDirectory(parentName);
            initializeDirectory(pool, "ref: refs/heads/main\n");
            Directories.deleteRecursively(pool.resolve("objects"));
            Files.move(parent.resolve("objects"), pool.resolve("objects"));
            linkToPool(parent, pool);
            Files.writeString(pool.resolve("core-refs"), formatPoolRefs(parent, 0, "refs"));
        }
        initializeDirectory(fork, Files.readString(parent.resolve("HEAD")));
        Files.copy(parent.resolve(ALTERNATES), fork.resolve(ALTERNATES));
        Files.copy(parent.resolve("packed-refs"), fork.resolve("packed-refs"));
    }

    void writeBitmaps(String name) throws IOException {
        runGit(getGitDirectory(name), "multi-pack-index", "write", "--bitmap");
    }

    /** Must not run concurrently with requests to {@code members}. */
    void repackFully(List<String> members) throws IOException {
        Path pool = getPoolDirectory(members.getFirst());
        Path repacked = Files.exists(pool) ? pool : getGitDirectory(members.getFirst());
        Parallel.forEach(members, member -> runGit(getGitDirectory(member), "pack-refs", "--all"));
        if (Files.exists(pool)) {
            moveObjectsToPool(members, pool);
        }
        runGit(repacked, "repack", "-a", "-d", "--delta-islands", "--write-bitmap-index");
        runGit(repacked, "commit-graph", "write", "--reachable", "--split=replace");
    }

    private void moveObjectsToPool(List<String> members, Path pool) throws IOException {
        String[] refs = new String[members.size()];
        Parallel.forEachIndex(Parallel.DEFAULT_THREAD_COUNT, members.size(), index -> {
            Path member = getGitDirectory(members.get(index));
            refs[index] = formatPoolRefs(member, index + 1, "refs/heads");
            try (DirectoryStream<Path> files = Files.newDirectoryStream(member.resolve("objects/pack"), "pack-*")) {
                for (Path file : files) {
                    Files.move(
                            file,
                            pool.resolve("objects/pack").resolve(file.getFileName()),
                            StandardCopyOption.REPLACE_EXISTING);
                }
            }
            linkToPool(member, pool);
        });
        Files.writeString(
                pool.resolve("packed-refs"), Files.readString(pool.resolve("core-refs")) + String.join("", refs));
        for (int island = 0; island <= BITMAPPED_MEMBER_COUNT; island++) {
            runGit(pool, "config", "--add", "pack.preferBitmapTips", "refs/virtual/" + island + "/");
        }
        // Without this index, the repack would search thousands of packs for each object.
        runGit(pool, "multi-pack-index", "write");
    }

    private String formatPoolRefs(Path member, int islandIndex, String prefix) throws IOException {
        return runGit(
                member,
                "for-each-ref",
                "--format=%(objectname) refs/virtual/" + islandIndex + "/%(refname:lstrip=1)",
                prefix);
    }

    private Path getPoolDirectory(String upstreamName) {
        return root.resolve(upstreamName + ".pool");
    }

    private String runGit(Path gitDirectory, Object... arguments) throws IOException {
        return stockGit.withArguments("--git-dir", gitDirectory).run(arguments);
    }

    private static void linkToPool(Path member, Path pool) throws IOException {
        Directories.deleteRecursively(member.resolve("objects"));
        initializeDirectory(member, Files.readString(member.resolve("HEAD")));
        Files.writeString(member.resolve(ALTERNATES), pool.resolve("objects") + "\n");
    }

    private static void initializeDirectory(Path gitDirectory, String head) throws IOException {
        for (String subdirectory : List.of("objects/pack", "objects/info", "refs/heads")) {
            Files.createDirectories(gitDirectory.resolve(subdirectory));
        }
        Files.writeString(gitDirectory.resolve("config"), "[core]\n\trepositoryformatversion = 0\n\tbare = true\n");
        Files.writeString(gitDirectory.resolve("HEAD"), head);
    }
}
