package dev.packtable.chaos.workload;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import dev.packtable.testkit.pack.PackEntry;
import dev.packtable.testkit.pack.PackOutput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.TreeFormatter;

/**
 * One push of one ref.
 *
 * @param parentIds the parent of each commit in {@code pack}
 * @param baseId the commit that {@code pack} builds on, or the zero ID
 */
record Push(RefChange change, Map<String, String> parentIds, String baseId, ByteArrayOutputStream pack) {
    /** Creates a push whose thin pack has the commits from {@code tip} back to its ancestor {@code base}, exclusive. */
    static Push ofCommits(String refName, String oldId, GeneratedCommit tip, GeneratedCommit base) {
        List<GeneratedCommit> commits =
                tip.streamAncestry().takeWhile(commit -> commit != base).toList();
        return new Push(
                new RefChange(refName, oldId, tip.id),
                commits.stream().collect(Collectors.toMap(commit -> commit.id, commit -> commit.parent.id)),
                base.id,
                encodePack(commits.stream()
                        .flatMap(commit -> commit.newObjects.stream())
                        .toList()));
    }

    static Push ofDeletion(String refName, String oldId) {
        return new Push(
                new RefChange(refName, oldId, RefChange.ZERO_ID),
                Map.of(),
                RefChange.ZERO_ID,
                new ByteArrayOutputStream());
    }

    /** Creates the push of a root commit with {@code blobCount} incompressible blobs to a new ref. */
    static Push ofBlobs(String refName, int blobCount, int blobBytes, RandomGenerator random) {
        List<RawObject> objects = new ArrayList<>();
        TreeFormatter entries = new TreeFormatter();
        for (int index = 0; index < blobCount; index++) {
            objects.add(new RawObject(OBJ_BLOB, GeneratedCommit.generateBinary(blobBytes, random)));
            entries.append(HexFormat.of().toHexDigits(index), FileMode.REGULAR_FILE, objects.getLast().id);
        }
        objects.add(new RawObject(OBJ_TREE, entries.toByteArray()));
        objects.add(GeneratedCommit.encodeCommit(objects.getLast(), GeneratedCommit.NONE));
        String commitId = objects.getLast().id.name();
        return new Push(
                new RefChange(refName, RefChange.ZERO_ID, commitId),
                Map.of(commitId, RefChange.ZERO_ID),
                RefChange.ZERO_ID,
                encodePack(objects.stream()
                        .map(object -> new GeneratedCommit.NewObject(object, null))
                        .toList()));
    }

    Request.UpdateRefs toRequest(String repository) {
        return new Request.UpdateRefs(
                repository, List.of(change), parentIds, baseId, WorkloadState.allowsForcePush(repository));
    }

    static ByteArrayOutputStream encodePack(List<GeneratedCommit.NewObject> objects) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            PackOutput output = new PackOutput(bytes, objects.size());
            for (GeneratedCommit.NewObject newObject : objects) {
                RawObject object = newObject.object();
                RawObject base = newObject.base();
                PackEntry entry = base == null
                        ? PackEntry.encodeWhole(object.type, object.content)
                        : PackEntry.encodeAgainst(object.type, object.content, base.content);
                if (base != null && entry.isDelta()) {
                    output.writeRefDelta(entry, base.id);
                } else {
                    output.writeWhole(entry);
                }
            }
            output.writeTrailer();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes;
    }
}
