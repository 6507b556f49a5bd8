package dev.packtable.bench.workload;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.packtable.bench.host.GitServer;
import dev.packtable.testkit.client.RefUpdate;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The imported history that all members of a pool share.
 *
 * @param defaultBranch the full name of the ref that HEAD points to
 * @param expectedObjects computed in the background, since a walk of 8 million objects takes minutes
 * @param recentCommits the default branch's newest commits, tip first
 */
public record BaseHistory(
        Path gitDirectory,
        Map<String, ObjectId> refs,
        String defaultBranch,
        List<ObjectId> recentCommits,
        CompletableFuture<ExpectedObjects> expectedObjects,
        Snapshot snapshot) {
    /** The number of haves in the first round of stock git's negotiation. */
    static final int HAVE_COUNT = 16;

    /** What each kind of clone receives, according to stock git. */
    public record ExpectedObjects(ObjectSet full, ObjectSet blobless, ObjectSet singleBranch, ObjectSet depthOne) {}

    /** Loads a bare repository of one pack, and caches in it the object sets that take a full walk to compute. */
    public static BaseHistory loadHistory(Subprocess stockGit, Path gitDirectory) throws IOException {
        Subprocess git = stockGit.withArguments("--git-dir", gitDirectory);
        CompletableFuture<ExpectedObjects> expected = CompletableFuture.supplyAsync(
                () -> loadExpectedObjects(git, gitDirectory.resolve("expected-objects-v1.json")),
                Thread::startVirtualThread);
        List<ObjectId> recentCommits = git.run("rev-list", "-" + HAVE_COUNT, "HEAD")
                .lines()
                .map(ObjectId::fromString)
                .toList();
        return new BaseHistory(
                gitDirectory,
                readRefs(git),
                git.run("symbolic-ref", "HEAD").strip(),
                recentCommits,
                expected,
                Snapshot.loadSnapshot(git, recentCommits.getFirst()));
    }

    public static Map<String, ObjectId> readRefs(Subprocess git) throws IOException {
        return git.run("for-each-ref", "--format=%(refname) %(objectname)")
                .lines()
                .map(line -> line.split(" ", 2))
                .collect(Collectors.toMap(fields -> fields[0], fields -> ObjectId.fromString(fields[1])));
    }

    public ExpectedObjects awaitExpectedObjects() {
        return expectedObjects.join();
    }

    public long readObjectCount() throws IOException {
        try (InputStream pack = Files.newInputStream(findPackFile())) {
            return ByteBuffer.wrap(pack.readNBytes(12)).getInt(8);
        }
    }

    private Path findPackFile() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(gitDirectory.resolve("objects/pack"), "*.pack")) {
            return files.iterator().next();
        }
    }

    public ObjectId getTip() {
        return recentCommits.getFirst();
    }

    /** Sends the whole history to an empty repository: the request of {@code git push --mirror}, already packed. */
    public void pushAllRefs(GitServer server, String repository) throws IOException {
        List<RefUpdate> updates = refs.entrySet().stream()
                .map(ref -> new RefUpdate(ref.getKey(), ObjectId.zeroId(), ref.getValue()))
                .toList();
        server.pushPackFile(repository, updates, findPackFile());
    }

    private static ExpectedObjects loadExpectedObjects(Subprocess git, Path cacheFile) {
        ObjectMapper json = new ObjectMapper();
        try {
            if (!Files.exists(cacheFile)) {
                Files.write(cacheFile, json.writeValueAsBytes(listExpectedObjects(git)));
            }
            return json.readValue(cacheFile.toFile(), ExpectedObjects.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ExpectedObjects listExpectedObjects(Subprocess git) throws IOException {
        Subprocess listTags = git.withArguments("for-each-ref", "--format=%(objectname)", "refs/tags");
        List<String> arguments = List.of(
                "--all",
                "--all\n--filter=blob:none",
                "HEAD\n" + listTags.run("--merged=HEAD"),
                "--no-walk\nHEAD\n" + listTags.run("--points-at=HEAD"));
        ObjectSet[] sets = new ObjectSet[arguments.size()];
        Parallel.forEachIndex(
                sets.length,
                sets.length,
                i -> sets[i] =
                        ObjectSet.listObjects(git, arguments.get(i).lines().toArray()));
        return new ExpectedObjects(sets[0], sets[1], sets[2], sets[3]);
    }
}
