package dev.packtable.store.refs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import com.google.protobuf.ByteString;
import dev.packtable.store.proto.RefRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class RefLayerTest {
    private static final List<String> NAMES = List.of(
            "refs/heads/a",
            "refs/heads/a-b",
            "refs/heads/a/b",
            "refs/heads/a0",
            "refs/heads/é",
            "refs/pull/1",
            "refs/tags/a",
            "refs/tags/b");

    @Test
    void emptyLayerFindsNothing() {
        RefLayer layer = createLayer(List.of());
        assertThat(layer.getSize()).isZero();
        assertThat(layer.createCursor().seek("refs/heads/a")).isZero();
        assertThat(layer.find("refs/heads/a")).isNull();
    }

    @Test
    void storedLayerHasEachEntryAndDeletion() {
        List<RefEntry> entries = List.of(
                createCommitRef("refs/heads/a", 0),
                RefEntry.ofDeletion("refs/heads/c"),
                createCommitRef("refs/heads/é", 2));
        RefLayer layer = createLayer(entries);
        assertThat(entries)
                .allSatisfy(entry -> assertThat(layer.find(entry.name())).isEqualTo(entry));
        assertThat(layer.find("refs/heads/")).isNull();
        assertThat(Stream.of("", "refs/heads/b", "refs/heads/c", "refs/heads/z", "refs/tags/")
                        .map(layer.createCursor()::seek))
                .containsExactly(0, 1, 1, 2, 3);
    }

    @Test
    void onlyCurrentAnnotatedTagsAreFoundByTarget() {
        RefEntry currentTag = createTagRef("refs/tags/current", 7);
        RefLayer older = createLayer(List.of(
                createTagRef("refs/pull/1", 7),
                currentTag,
                createTagRef("refs/tags/deleted", 7),
                createCommitRef("refs/tags/lightweight", 7),
                createTagRef("refs/tags/moved", 7)));
        RefLayer newer =
                createLayer(List.of(RefEntry.ofDeletion("refs/tags/deleted"), createTagRef("refs/tags/moved", 8)));
        assertThat(new RefSet(List.of(newer, older)).findTags(RoaringBitmap.bitmapOf(7)))
                .containsExactly(currentTag);
    }

    @Test
    void stackOfLayersEqualsASortedMap() {
        Random random = new Random(1);
        SortedMap<String, RefEntry> expected = new TreeMap<>();
        List<RefLayer> layers = new ArrayList<>();
        while (layers.size() < 40) {
            List<RefEntry> entries = NAMES.stream()
                    .filter(_ -> random.nextInt(3) == 0)
                    .map(name ->
                            random.nextInt(3) == 0 ? RefEntry.ofDeletion(name) : createCommitRef(name, layers.size()))
                    .toList();
            entries.forEach(entry -> expected.compute(entry.name(), (_, _) -> entry.isDeletion() ? null : entry));
            layers.addFirst(createLayer(entries));
            RefSet refs = new RefSet(layers);
            assertThat(refs.listAll()).containsExactlyElementsOf(expected.values());
            for (String name : NAMES) {
                assertThat(refs.find(name)).isEqualTo(Optional.ofNullable(expected.get(name)));
                for (String prefix : List.of("", "refs/heads/a", "refs/tags/")) {
                    assertThat(refs.list(prefix, name))
                            .containsExactlyElementsOf(expected.values().stream()
                                    .filter(entry -> entry.name().startsWith(prefix)
                                            && entry.name().compareTo(name) > 0)
                                    .toList());
                }
            }
        }
    }

    private static RefLayer createLayer(List<RefEntry> entries) {
        return new RefLayer(RefLayer.create(entries.iterator()).getBytes().toByteArray());
    }

    private static RefEntry createCommitRef(String name, int number) {
        return new RefEntry(name, startRecord(OBJ_COMMIT).setNumber(number).build());
    }

    private static RefEntry createTagRef(String name, int peeledNumber) {
        return new RefEntry(
                name, startRecord(OBJ_TAG).setPeeledNumber(peeledNumber).build());
    }

    private static RefRecord.Builder startRecord(int type) {
        return RefRecord.newBuilder()
                .setId(ByteString.copyFrom(new byte[OBJECT_ID_LENGTH]))
                .setType(type);
    }
}
