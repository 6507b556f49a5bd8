package dev.packtable.bench.workload;

import dev.packtable.bench.host.GitServer;
import dev.packtable.bench.host.StockGitHost;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Subprocess;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.eclipse.jgit.internal.storage.file.PackIndex;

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
                packFile.resolveSibling("pack-sample.idx"), sample.expected().count());
        WrongAnswerException.checkEqual(
                kind.getLabel() + " of " + repository.getName() + " from " + server.getName(),
                sample.expected(),
                received);
        Directories.deleteRecursively(gitDirectory);
    }

    /** Leaves out the bases that index-pack appends to a thin pack. The count was checked against the pack header. */
    private static ObjectSet summarizeFirstObjects(Path indexFile, int objectCount) throws IOException {
        PackIndex index = PackIndex.open(indexFile.toFile());
        long lastOffset = StreamSupport.stream(index.spliterator(), false)
                .mapToLong(PackIndex.MutableEntry::getOffset)
                .sorted()
                .toArray()[objectCount - 1];
        return StreamSupport.stream(index.spliterator(), false)
                .filter(entry -> entry.getOffset() <= lastOffset)
                .map(entry -> ObjectSet.of(entry.toObjectId()))
                .reduce(ObjectSet.EMPTY, ObjectSet::plus);
    }
}
