package dev.packtable.chaos.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.workload.GeneratedCommit.NewObject;
import dev.packtable.testkit.pack.ObjectId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackInspectorTest {
    private final Random random = new Random(1);
    private final GeneratedCommit base = extendHistory(GeneratedCommit.NONE);
    private final GeneratedCommit tip = extendHistory(base);
    private final List<NewObject> objects = new ArrayList<>(
            tip.streamAncestry().flatMap(commit -> commit.newObjects.stream()).toList());

    @Test
    void completePack() {
        assertThat(inspectObjects()).isEqualTo(Outcome.OK);
    }

    @Test
    void missingBlob() {
        objects.removeFirst();
        assertThat(inspectObjects()).isEqualTo(Outcome.MISSING_OBJECTS);
    }

    @Test
    void excessBlob() {
        objects.add(createBlob());
        assertThat(inspectObjects()).isEqualTo(Outcome.EXCESS_OBJECTS);
    }

    @Test
    void blobWithWrongContent() {
        objects.set(0, createBlob());
        assertThat(inspectObjects()).isEqualTo(Outcome.CORRUPT_OBJECTS);
    }

    @Test
    void repeatedObject() {
        objects.add(objects.getLast());
        assertThat(inspectObjects()).isEqualTo(Outcome.CORRUPT_OBJECTS);
    }

    @Test
    void flippedBit() {
        byte[] pack = Push.encodePack(objects).toByteArray();
        pack[pack.length - 40] ^= 1;
        assertThat(inspectPack(pack, GeneratedCommit.NONE, false)).isEqualTo(Outcome.CORRUPT_OBJECTS);
    }

    @Test
    void thinPackNeedsItsBases() {
        byte[] pack =
                Push.ofCommits(WorkloadState.MAIN, base.id, tip, base).pack().toByteArray();
        assertThat(inspectPack(pack, base, false)).isEqualTo(Outcome.OK);
        assertThat(inspectPack(pack, GeneratedCommit.NONE, false)).isEqualTo(Outcome.CORRUPT_OBJECTS);
    }

    @Test
    void shallowPackWithAncestors() {
        assertThat(inspectPack(Push.encodePack(objects).toByteArray(), GeneratedCommit.NONE, true))
                .isEqualTo(Outcome.EXCESS_OBJECTS);
    }

    @Test
    void tagOfTagNeedsBothTagObjects() {
        String refName = "refs/tags/v1" + AnnotatedTags.SUFFIX.repeat(2);
        Push push = Push.ofRefs(Map.of(), Map.of(refName, tip), List.of());
        List<ObjectId> wants =
                List.of(ObjectId.fromString(push.changes().getFirst().newId()));
        assertThat(PackInspector.inspectPack(push.pack().toByteArray(), wants, GeneratedCommit.NONE, false)
                        .outcome())
                .isEqualTo(Outcome.OK);

        objects.add(new NewObject(AnnotatedTags.listObjects(refName, tip.id).getLast(), null));
        byte[] pack = Push.encodePack(objects).toByteArray();
        assertThat(PackInspector.inspectPack(pack, wants, GeneratedCommit.NONE, false)
                        .detail())
                .startsWith("missing 1 ["
                        + AnnotatedTags.listObjects(refName, tip.id)
                                .getFirst()
                                .id
                                .name());
    }

    private GeneratedCommit extendHistory(GeneratedCommit start) {
        return Stream.iterate(start, parent -> new GeneratedCommit(parent, random))
                .skip(20)
                .findFirst()
                .orElseThrow();
    }

    private static NewObject createBlob() {
        return new NewObject(new RawObject(OBJ_BLOB, new byte[] {1}), null);
    }

    private Outcome inspectObjects() {
        return inspectPack(Push.encodePack(objects).toByteArray(), GeneratedCommit.NONE, false);
    }

    private Outcome inspectPack(byte[] pack, GeneratedCommit have, boolean isShallow) {
        return PackInspector.inspectPack(pack, List.of(ObjectId.fromString(tip.id)), have, isShallow)
                .outcome();
    }
}
