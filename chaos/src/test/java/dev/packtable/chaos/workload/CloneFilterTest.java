package dev.packtable.chaos.workload;

import static dev.packtable.chaos.workload.WorkloadState.MAIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.chaos.record.Outcome;
import dev.packtable.testkit.pack.ObjectId;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CloneFilterTest {
    private final Random random = new Random(1);
    private final GeneratedCommit root = new GeneratedCommit(GeneratedCommit.NONE, random);
    private final GeneratedCommit tip = new GeneratedCommit(root, random);
    private final Set<ObjectId> commitIds = Set.of(ObjectId.fromString(root.id), ObjectId.fromString(tip.id));

    @Test
    void acceptsExactlyTheFilteredObjects() {
        assertThat(CloneFilter.NO_TREES
                        .checkObjects(Map.of(MAIN, tip), commitIds)
                        .outcome())
                .isEqualTo(Outcome.OK);
    }

    @Test
    void rejectsBloblessCloneWithoutTrees() {
        assertThat(CloneFilter.NO_BLOBS
                        .checkObjects(Map.of(MAIN, tip), commitIds)
                        .outcome())
                .isEqualTo(Outcome.MISSING_OBJECTS);
    }

    @Test
    void rejectsCloneWithoutTagObject() {
        Map<String, GeneratedCommit> tags = Map.of("refs/tags/v1" + AnnotatedTags.SUFFIX, tip);
        assertThat(CloneFilter.NO_TREES.checkObjects(tags, commitIds).outcome()).isEqualTo(Outcome.MISSING_OBJECTS);
    }

    @Test
    void rejectsUnreachableCommit() {
        assertThat(CloneFilter.NO_TREES
                        .checkObjects(Map.of(MAIN, root), commitIds)
                        .outcome())
                .isEqualTo(Outcome.EXCESS_OBJECTS);
    }
}
