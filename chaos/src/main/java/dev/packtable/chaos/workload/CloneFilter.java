package dev.packtable.chaos.workload;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.pack.ObjectId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A filter of {@code git clone}, and the objects of {@link GeneratedCommit}s that pass it. */
enum CloneFilter {
    NONE("--no-filter"),
    NO_BLOBS("--filter=blob:none"),
    SMALL_BLOBS("--filter=blob:limit=" + GeneratedCommit.MIN_LARGE_BLOB_BYTES),
    NO_TREES("--filter=tree:0"),
    ROOT_TREES("--filter=tree:1");

    final String option;

    CloneFilter(String option) {
        this.option = option;
    }

    /** Returns the outcome of a clone of {@code tipsByRef} that received {@code receivedIds}. */
    Response checkObjects(Map<String, GeneratedCommit> tipsByRef, Set<ObjectId> receivedIds) {
        Set<ObjectId> expectedIds = GeneratedCommit.listRange(tipsByRef.values(), List.of()).stream()
                .flatMap(commit -> commit.newObjects.stream()
                        .map(GeneratedCommit.NewObject::object)
                        .filter(object -> includesObject(commit, object)))
                .map(object -> object.id)
                .collect(Collectors.toCollection(HashSet::new));
        tipsByRef.forEach(
                (refName, tip) -> AnnotatedTags.listObjects(refName, tip.id).forEach(tag -> expectedIds.add(tag.id)));
        return PackInspector.classifyDifference(
                expectedIds.stream().filter(id -> !receivedIds.contains(id)).toList(),
                receivedIds.stream().filter(id -> !expectedIds.contains(id)).toList());
    }

    private boolean includesObject(GeneratedCommit commit, RawObject object) {
        return switch (this) {
            case NONE -> true;
            case NO_BLOBS -> object.type != OBJ_BLOB;
            case SMALL_BLOBS -> object.content.length < GeneratedCommit.MIN_LARGE_BLOB_BYTES;
            case NO_TREES -> object.type == OBJ_COMMIT;
            case ROOT_TREES -> object.type == OBJ_COMMIT || object.id.equals(commit.tree.object.id);
        };
    }
}
