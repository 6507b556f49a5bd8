package dev.packtable.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.packtable.bench.host.GitServer;
import dev.packtable.bench.host.StockGitHost;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Subprocess;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Fetches a sample pack, runs {@code git index-pack --strict} on it, and compares its object IDs with the model's. */
public record PackVerifier(Subprocess stockGit, Path scratchDirectory) {
    public static final List<RequestKind> KINDS = Stream.of(RequestKind.values())
            .filter(kind -> kind.isClone() || kind == RequestKind.FETCH)
            .toList();

    public void verifyPack(RequestKind kind, HostedRepository repository, GitServer server) throws IOException {
        Path gitDirectory = Files.createTempDirectory(scratchDirectory, "sample");
        Subprocess git = stockGit.withArguments("-C", gitDirectory);
        git.run("init", "--quiet", "--bare");
        Path packFile = gitDirectory.resolve("objects/pack/pack-sample.pack");
        ByteArrayOutputStream thinPack = new ByteArrayOutputStream();
        HostedRepository.SavedPack sample;
        try (OutputStream output = kind == RequestKind.FETCH ? thinPack : Files.newOutputStream(packFile)) {
            sample = repository.savePack(kind, server, Channels.newChannel(output));
        }
        String ignored =
                StockGitHost.LEGACY_DEFECTS.stream().map(id -> id + "=ignore").collect(Collectors.joining(","));
        // Unlike --strict, --fsck-objects does not require the blobs that a filter omitted.
        Subprocess indexPack = git.withArguments(
                "index-pack", (kind == RequestKind.BLOBLESS ? "--fsck-objects=" : "--strict=") + ignored);
        if (kind == RequestKind.FETCH) {
            // The client has exactly the history of its haves, so a delta base outside of it is an error.
            Files.writeString(
                    gitDirectory.resolve("objects/info/alternates"),
                    repository.getBase().gitDirectory().resolve("objects") + "\n");
            if (sample.haveIndex() > 0) {
                ByteArrayOutputStream history = new ByteArrayOutputStream();
                repository.saveCommits(server, sample.haveIndex(), Channels.newChannel(history));
                indexPack.withArguments("--stdin", "--fix-thin").runWithInput(history.toByteArray());
            }
            indexPack.withArguments("--stdin", "--fix-thin", packFile).runWithInput(thinPack.toByteArray());
        } else {
            Files.writeString(
                    gitDirectory.resolve("shallow"),
                    kind == RequestKind.DEPTH_ONE ? sample.tip().name() + "\n" : "");
            indexPack.run(packFile);
        }
        ObjectSet received = summarizeFirstObjects(
                git,
                packFile.resolveSibling("pack-sample.idx"),
                sample.expected().count());
        WrongAnswerException.checkEqual(
                kind.getLabel() + " of " + repository.getName() + " from " + server.getName(),
                sample.expected(),
                received);
        Directories.deleteRecursively(gitDirectory);
    }

    /** Leaves out the bases that index-pack appends to a thin pack. The count was checked against the pack header. */
    private static ObjectSet summarizeFirstObjects(Subprocess git, Path indexFile, int objectCount) throws IOException {
        // Each line has an offset, an ID and a CRC.
        return new String(git.withArguments("show-index").runWithInput(Files.readAllBytes(indexFile)), US_ASCII)
                .lines()
                .map(line -> line.split(" ", 3))
                .map(fields -> Map.entry(Long.parseLong(fields[0]), ObjectSet.of(ObjectId.fromString(fields[1]))))
                .sorted(Map.Entry.comparingByKey())
                .limit(objectCount)
                .map(Map.Entry::getValue)
                .reduce(ObjectSet.EMPTY, ObjectSet::plus);
    }
}
