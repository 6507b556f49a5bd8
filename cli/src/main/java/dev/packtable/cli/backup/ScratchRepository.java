package dev.packtable.cli.backup;

import dev.packtable.cli.client.Git;
import dev.packtable.cli.support.CommandException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** A temporary Git repository without refs, into which git indexes the packs of one pool. Thread-safe. */
final class ScratchRepository implements Closeable {
    private final DataFiles files;
    private final Git git;

    /** The packs so far. If {@link #failure} is set, the last one caused it. */
    private final List<DataFile> loadedPacks = new ArrayList<>();

    private @Nullable CommandException failure;
    private boolean isInitialized;

    ScratchRepository(DataFiles files, Path scratchDirectory) throws IOException {
        this.files = files;
        this.git = new Git(Files.createTempDirectory(scratchDirectory, null));
    }

    /** Returns the repository with the objects of exactly the packs of {@code manifest}. It indexes only what the last call's lacked. */
    synchronized Git loadPacks(PoolManifest manifest) throws IOException, InterruptedException {
        List<DataFile> packs = manifest.packs();
        if (!isInitialized || !isPrefixOf(packs)) {
            FileUtils.cleanDirectory(git.gitDirectory().toFile());
            git.initBareRepository(manifest.getObjectFormat());
            loadedPacks.clear();
            failure = null;
            isInitialized = true;
        }
        while (failure == null && loadedPacks.size() < packs.size()) {
            DataFile pack = packs.get(loadedPacks.size());
            try {
                git.indexPack(files.verifyDigest(pack));
            } catch (CommandException e) {
                failure = e;
            }
            loadedPacks.add(pack);
        }
        if (failure != null) {
            throw failure;
        }
        return git;
    }

    /** Returns whether loading {@code packs} keeps the objects that are here. */
    synchronized boolean isPrefixOf(List<DataFile> packs) {
        return packs.size() >= loadedPacks.size()
                && packs.subList(0, loadedPacks.size()).equals(loadedPacks);
    }

    @Override
    public void close() throws IOException {
        FileUtils.deleteDirectory(git.gitDirectory().toFile());
    }
}
