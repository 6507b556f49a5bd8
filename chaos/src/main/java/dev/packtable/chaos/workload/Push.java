package dev.packtable.chaos.workload;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import dev.packtable.testkit.pack.PackEntry;
import dev.packtable.testkit.pack.PackOutput;
import dev.packtable.testkit.pack.TreeEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An atomic push of one or more refs.
 *
 * @param parentIds the parents of each commit in {@code pack}, and the target of each tag in it
 * @param baseIds the commits that {@code changes} and {@code pack} refer to, and that are not in {@code pack}
 */
record Push(
        List<RefChange> changes, Map<String, List<String>> parentIds, Set<String> baseIds, ByteArrayOutputStream pack) {
    /** Creates a push whose thin pack has the commits that {@code tip} reaches and {@code base} does not. */
    static Push ofCommits(String refName, String oldId, GeneratedCommit tip, GeneratedCommit base) {
        return ofRefs(Map.of(refName, oldId), Map.of(refName, tip), List.of(base));
    }

    /** Creates a push of {@code tipsByRef}, with a thin pack of the commits that they reach and {@code bases} do not. */
    static Push ofRefs(
            Map<String, String> oldRefs, Map<String, GeneratedCommit> tipsByRef, Collection<GeneratedCommit> bases) {
        List<GeneratedCommit> commits = GeneratedCommit.listRange(tipsByRef.values(), bases);
        List<RawObject> tags = tipsByRef.entrySet().stream()
                .flatMap(ref -> AnnotatedTags.listObjects(ref.getKey(), ref.getValue().id).stream())
                .toList();
        Map<String, List<String>> parentIds = new HashMap<>();
        commits.forEach(commit -> parentIds.put(commit.id, commit.listParentIds()));
        tags.forEach(tag -> parentIds.put(
                tag.id.name(), List.of(tag.listReferences(false).getFirst().name())));
        List<RefChange> changes = tipsByRef.entrySet().stream()
                .map(ref -> new RefChange(
                        ref.getKey(),
                        oldRefs.getOrDefault(ref.getKey(), RefChange.ZERO_ID),
                        AnnotatedTags.computeRefId(ref.getKey(), ref.getValue().id)))
                .toList();
        Set<String> baseIds = Stream.concat(
                        changes.stream().map(RefChange::newId),
                        parentIds.values().stream().flatMap(List::stream))
                .filter(id -> !parentIds.containsKey(id))
                .collect(Collectors.toSet());
        return new Push(
                changes,
                parentIds,
                baseIds,
                encodePack(Stream.concat(
                                commits.stream().flatMap(commit -> commit.newObjects.stream()),
                                tags.stream().map(tag -> new GeneratedCommit.NewObject(tag, null)))
                        .toList()));
    }

    static Push ofDeletion(String refName, String oldId) {
        return ofDeletions(Map.of(refName, oldId));
    }

    static Push ofDeletions(Map<String, String> oldRefs) {
        return new Push(
                oldRefs.entrySet().stream()
                        .map(ref -> new RefChange(ref.getKey(), ref.getValue(), RefChange.ZERO_ID))
                        .toList(),
                Map.of(),
                Set.of(),
                new ByteArrayOutputStream());
    }

    /** Creates the push of a root commit with {@code blobCount} incompressible blobs to a new ref. */
    static Push ofBlobs(String refName, int blobCount, int blobBytes, RandomGenerator random) {
        List<RawObject> objects = new ArrayList<>();
        ByteArrayOutputStream entries = new ByteArrayOutputStream();
        for (int index = 0; index < blobCount; index++) {
            objects.add(new RawObject(OBJ_BLOB, GeneratedCommit.generateBinary(blobBytes, random)));
            TreeEntry.append(entries, TreeEntry.FILE_MODE, HexFormat.of().toHexDigits(index), objects.getLast().id);
        }
        objects.add(new RawObject(OBJ_TREE, entries.toByteArray()));
        objects.add(GeneratedCommit.encodeCommit(objects.getLast(), List.of(), GeneratedCommit.NONE.time));
        String commitId = objects.getLast().id.name();
        return new Push(
                List.of(new RefChange(refName, RefChange.ZERO_ID, commitId)),
                Map.of(commitId, List.of()),
                Set.of(),
                encodePack(objects.stream()
                        .map(object -> new GeneratedCommit.NewObject(object, null))
                        .toList()));
    }

    Request.UpdateRefs toRequest(String repository) {
        return new Request.UpdateRefs(
                repository, changes, parentIds, baseIds, WorkloadState.allowsForcePush(repository));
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
