package dev.packtable.bench.workload;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.bench.history.SourceText;
import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.pack.PackEntry;
import dev.packtable.testkit.pack.PackOutput;
import dev.packtable.testkit.pack.TreeEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A client that pushes commits of 1 to 10 new random files to a branch of its own. Not thread-safe. */
public final class RandomFileWriter {
    private static final int MAX_FILES_PER_COMMIT = 10;

    private final WriterAccess access;
    private final OwnedRef ref;
    private final int fileBytes;
    private final RandomGenerator random = new SplittableRandom();
    private ObjectSet acknowledgedObjects = ObjectSet.EMPTY;
    private ObjectSet preparedObjects = ObjectSet.EMPTY;

    public RandomFileWriter(WriterAccess access, int fileBytes) {
        this.access = access;
        this.fileBytes = fileBytes;
        ref = new OwnedRef(access, "work", ObjectId.zeroId());
    }

    public String getToken() {
        return access.token();
    }

    /** Prepares the next commit, unless the last one is not known to be pushed. */
    public void prepareCommit() throws IOException {
        if (ref.hasPendingUpdate()) {
            return;
        }
        List<PackEntry> entries = new ArrayList<>();
        ByteArrayOutputStream tree = new ByteArrayOutputStream();
        for (int fileCount = 1 + random.nextInt(MAX_FILES_PER_COMMIT); entries.size() < fileCount; ) {
            byte[] content = new byte[fileBytes];
            random.nextBytes(content);
            PackEntry blob = PackEntry.encodeUncompressed(OBJ_BLOB, content);
            TreeEntry.append(tree, TreeEntry.FILE_MODE, "file-" + entries.size(), blob.id());
            entries.add(blob);
        }
        entries.addFirst(PackEntry.encodeUncompressed(OBJ_TREE, tree.toByteArray()));
        ObjectId parent = ref.getAcknowledgedId();
        byte[] commit = SourceText.formatCommit(
                random,
                entries.getFirst().id(),
                parent.equals(ObjectId.zeroId()) ? List.of() : List.of(parent),
                Instant.now().getEpochSecond());
        entries.addFirst(PackEntry.encodeWhole(OBJ_COMMIT, commit));
        entries.forEach(entry -> preparedObjects = preparedObjects.plus(ObjectSet.of(entry.id())));
        ref.prepareUpdate(entries.getFirst().id(), PackOutput.encodePack(entries));
    }

    /** Pushes the prepared commit, and returns the size of its pack. */
    public int sendPush(GitClient client) throws IOException {
        int packBytes = ref.sendUpdate(client);
        acknowledgedObjects = preparedObjects;
        return packBytes;
    }

    /** Checks that the branch has the last acknowledged push, and fetches its whole history. */
    public void verifyBranch(GitClient client) throws IOException {
        ObjectId tip = ref.findAdvertisedId(client.listRefs(ref.getName()));
        if (!tip.equals(ObjectId.zeroId())) {
            ObjectSet expected = tip.equals(ref.getAcknowledgedId()) ? acknowledgedObjects : preparedObjects;
            new FetchPlan(List.of(tip), List.of(), List.of(), expected).fetchPack(client, ref.getName(), null);
        }
    }
}
