package dev.packtable.store.refs;

import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RawRef;
import dev.packtable.store.Ref;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.proto.RefSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefLayerWriterTest {
    private final Random random = new Random(1);
    private StoreServices services;
    private ObjectLoader loader;

    @BeforeEach
    void openPool(@TempDir Path directory) {
        StoreFixture fixture = new StoreFixture(directory);
        services = fixture.createServices();
        loader = services.readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool()).loader();
    }

    @Test
    void mergeOfOnlyDeletionsIsTheEmptyLayer() {
        RefSnapshot snapshot = writeMerged(List.of(
                RefLayer.create(List.of(RefEntry.ofDeletion("refs/heads/a")).iterator())));

        assertThat(loader.readValue(snapshot.getLayers(0))).isEqualTo(RefSet.encodeLayer(Stream.empty()));
        assertThat(snapshot.getLayerIndexesList()).isEmpty();
    }

    /** The bytes must equal those of a rebuild, which finds a lost layer by its digest. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100, 3000})
    void mergedLayerEqualsASortedMap(int rowsPerLayer) throws IOException {
        NavigableMap<String, RefEntry> expected = new TreeMap<>();
        List<RefLayer> layers = new ArrayList<>();
        List<String> probedNames = new ArrayList<>(List.of("", "refs/", "refs/tags/", "refs/tags/z"));
        while (layers.size() < 5) {
            NavigableMap<String, RefEntry> entries = new TreeMap<>();
            while (entries.size() < rowsPerLayer) {
                int index = random.nextInt(3 * rowsPerLayer);
                String name = "refs/tags/" + index + "é".repeat(index % 600);
                entries.put(name, random.nextInt(5) == 0 ? RefEntry.ofDeletion(name) : createRef(name));
            }
            layers.addFirst(RefLayer.create(entries.values().iterator()));
            expected.putAll(entries);
        }
        probedNames.addAll(expected.keySet());
        expected.values().removeIf(RefEntry::isDeletion);

        RefSnapshot snapshot = writeMerged(layers);

        assertThat(snapshot.getLayerIndexesCount()).isEqualTo(rowsPerLayer == 3000 ? 1 : 0);
        assertThat(loader.readValue(snapshot.getLayers(0))).isEqualTo(RefSet.encodeLayer(expected.values().stream()));
        for (RefSnapshot stored :
                List.of(snapshot, snapshot.toBuilder().clearLayerIndexes().build())) {
            RefSet refs = new RefSet(RefLayer.readAll(loader, stored));
            for (String name : probedNames) {
                assertThat(refs.find(name)).isEqualTo(Optional.ofNullable(expected.get(name)));
                assertThat(refs.list("", name).findFirst().map(RefEntry::name))
                        .isEqualTo(Optional.ofNullable(expected.higherKey(name)));
            }
            for (String prefix : List.of("", "refs/heads/", "refs/tags/1", "refs/tags/9", "refs/z")) {
                assertThat(scanRefs(refs, prefix))
                        .isEqualTo(expected.subMap(prefix, prefix + Character.MAX_VALUE).values().stream()
                                .map(RefEntry::toRef)
                                .toList());
            }
        }
    }

    @Test
    void malformedIndexIsRefused() {
        ChunkWriter writer = services.createChunkWriter(loader.getSnapshot());
        RefSnapshot snapshot = RefSnapshot.newBuilder()
                .addLayers(writer.writeValue(RefSet.encodeLayer(Stream.of(createRef("refs/tags/a")))))
                .addLayerIndexes(writer.writeValue(ByteString.fromHex("0a7f")))
                .build();
        writer.flush();

        assertThatThrownBy(() -> RefLayer.readAll(loader, snapshot)).hasMessageContaining("malformed");
    }

    private static List<Ref> scanRefs(RefSet refs, String prefix) throws IOException {
        List<Ref> scanned = new ArrayList<>();
        refs.scan(prefix, ref -> {
            int peeledIdOffset = ref.getPeeledIdOffset();
            return scanned.add(new Ref(
                    ref.getName(),
                    ObjectFormat.SHA_1.readId(ref.getArray(), ref.getIdOffset()),
                    peeledIdOffset == RawRef.NO_PEELED_ID
                            ? null
                            : ObjectFormat.SHA_1.readId(ref.getArray(), peeledIdOffset)));
        });
        return scanned;
    }

    private RefSnapshot writeMerged(List<RefLayer> layers) {
        ChunkWriter writer = services.createChunkWriter(loader.getSnapshot());
        RefSnapshot snapshot = RefLayerWriter.writeMerged(services, writer, layers, layers.size())
                .replaceLayers(RefSnapshot.getDefaultInstance(), 0, 0)
                .build();
        writer.flush();
        return snapshot;
    }

    /** The numbers have varints of every length, and 0, which is omitted. */
    private RefEntry createRef(String name) {
        RefRecord.Builder record = RefRecord.newBuilder()
                .setId(createId())
                .setNumber(random.nextInt(Integer.MAX_VALUE) >> random.nextInt(32))
                .setType(OBJ_COMMIT);
        if (random.nextBoolean()) {
            record.setType(OBJ_TAG).setPeeledId(createId()).setPeeledNumber(random.nextInt(3) * 1000);
        }
        return new RefEntry(name, record.build());
    }

    private ByteString createId() {
        byte[] id = new byte[OBJECT_ID_LENGTH];
        random.nextBytes(id);
        return ByteString.copyFrom(id);
    }
}
