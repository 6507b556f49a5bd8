package dev.packtable.store.segment;

import static dev.packtable.store.chunk.ChunkStore.MAX_CHUNK_BYTES;
import static dev.packtable.store.format.DeltaSource.NO_BASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.chunk.OffHeapChunkCache;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Payload;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.proto.SegmentHeader;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.DataLossException;
import dev.packtable.table.memory.InMemoryContentTable;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/**
 * The chunk parsers return exactly what was written, for any layout of entries, and a corrupt chunk never reaches them.
 * They validate nothing themselves, because {@link ChunkStore} checks each chunk's SHA-256 first. {@link
 * #fuzzerTestOneInput} is a Jazzer target; the test runs it on seeded random inputs.
 */
public final class ChunkFuzzTest {
    private static final ScratchSpace SCRATCH = new ScratchSpace(Path.of("target", "scratch"), StoreFixture.RUNTIME);
    private static final int RUN_BYTES = 8;
    private static final int MAX_RUN_COUNT = 16;
    private static final byte[] RANDOM_BYTES = new byte[3 * MAX_CHUNK_BYTES];

    /** A payload's size is within 128 bytes of one of these boundaries of the format. */
    private static final int[] PAYLOAD_SIZES = {0, 64 << 10, MAX_CHUNK_BYTES / 2, MAX_CHUNK_BYTES, 2 * MAX_CHUNK_BYTES};

    static {
        new Random(1).nextBytes(RANDOM_BYTES);
    }

    private record TestObject(ObjectInfo info, DeltaSource.Entry entry) {
        GraphNode createNode() {
            return GraphNode.newBuilder().setNumber(info.number()).build();
        }
    }

    /** Each 8 bytes of the input describe a run of similar objects. The first 4 also select the bit to corrupt. */
    public static void fuzzerTestOneInput(byte[] data) {
        if (data.length < RUN_BYTES) {
            return;
        }
        List<TestObject> objects = decodeObjects(ByteBuffer.wrap(data));
        InMemoryContentTable table = new InMemoryContentTable();
        StoredValue pointer = writeSegment(table, objects);
        assertThat(table.getValues().values()).allMatch(chunk -> chunk.length <= MAX_CHUNK_BYTES);
        assertSegmentHolds(table, pointer, objects);

        flipStoredBit(table, new Random(ByteBuffer.wrap(data).getInt()));
        assertThatThrownBy(() -> assertSegmentHolds(table, pointer, objects)).isInstanceOf(DataLossException.class);
    }

    @Test
    void randomSegmentRoundTripsAndCorruptionIsDetected() {
        Random random = new Random(1);
        for (int i = 0; i < 60; i++) {
            byte[] data = new byte[RUN_BYTES * (1 + random.nextInt(MAX_RUN_COUNT))];
            random.nextBytes(data);
            fuzzerTestOneInput(data);
        }
    }

    private static List<TestObject> decodeObjects(ByteBuffer input) {
        List<TestObject> objects = new ArrayList<>();
        RoaringBitmap usedNumbers = new RoaringBitmap();
        for (int run = 0; run < MAX_RUN_COUNT && input.remaining() >= RUN_BYTES; run++) {
            int number = input.getChar();
            int type = 1 + (input.get() & 3);
            int baseDistance = input.get() / 16;
            int sizeIndex = Math.max(0, input.get() % PAYLOAD_SIZES.length);
            int size = Math.max(1, PAYLOAD_SIZES[sizeIndex] + input.get());
            // Mostly a few objects, and sometimes more than a chunk or a locator page holds.
            int count = 1 + (1 << 17) / (15 + input.getChar() % 4096);
            for (int i = 0; i < (sizeIndex == 0 ? count : 1); i++) {
                while (!usedNumbers.checkedAdd(number)) {
                    number++;
                }
                int base = baseDistance == 0 ? NO_BASE : Math.max(NO_BASE, number - baseDistance);
                objects.add(new TestObject(
                        new ObjectInfo(
                                ObjectFormat.SHA_1.readId(RANDOM_BYTES, number),
                                number,
                                size,
                                base,
                                run,
                                i % 100,
                                type),
                        new DeltaSource.Entry(base, new Payload(ByteBuffer.wrap(RANDOM_BYTES, number, size), size))));
            }
        }
        return objects;
    }

    private static StoredValue writeSegment(InMemoryContentTable table, List<TestObject> objects) {
        ChunkWriter chunkWriter = createChunkStore(table).createWriter(new WriteId(new PoolId(1), 1, 1));
        SegmentWriter writer = new SegmentWriter(
                ObjectFormat.SHA_1,
                chunkWriter,
                SCRATCH,
                objects.size(),
                /* clusterVersion= */ 3,
                ByteString.EMPTY,
                /* hasDirectory= */ false);
        objects.forEach(object -> writer.addObject(object.info(), false, object.entry(), ObjectId::zeroId));
        SegmentHeader header = writer.finish(objects.stream()
                .map(TestObject::createNode)
                .sorted(Comparator.comparingInt(GraphNode::getNumber))
                .toList());
        StoredValue pointer = chunkWriter.writeValue(header.toByteString());
        chunkWriter.flush();
        return pointer;
    }

    /** Reads every chunk of the segment, with an empty cache. */
    private static void assertSegmentHolds(InMemoryContentTable table, StoredValue pointer, List<TestObject> objects) {
        ChunkStore chunks = createChunkStore(table);
        Segment segment =
                new Segment(chunks, pointer, Codecs.parseRecord(SegmentHeader.parser(), chunks.readValue(pointer)));
        assertThat(segment.getNumbers().getCardinality()).isEqualTo(objects.size());
        for (TestObject expected : objects) {
            int number = expected.info().number();
            assertThat(readObject(chunks, segment.locate(number))).isEqualTo(expected);
            assertThat(GraphPage.parseNode(chunks.readAll(segment.getGraphPage(number)), number))
                    .isEqualTo(expected.createNode());
        }
    }

    private static TestObject readObject(ChunkStore chunks, ObjectLocation location) {
        int entry = location.entry();
        DataChunk chunk = new DataChunk(chunks.read(location.chunk().data()));
        ObjectInfo info = ObjectInfo.parse(chunks.read(location.chunk().index()), entry, ObjectFormat.SHA_1);
        assertThat(chunk.getNumber(entry)).isEqualTo(info.number());
        assertThat(location.type()).isEqualTo(info.type());
        // DataChunk.findExternalBase requires that every local base precedes its delta.
        assertThat(chunk.getLocalBase(entry)).isLessThan(entry);
        Payload payload = location.chunk().readPayload(chunk, entry, chunks, SCRATCH);
        return new TestObject(info, new DeltaSource.Entry(chunk.getBaseNumber(entry), payload));
    }

    private static void flipStoredBit(InMemoryContentTable table, Random random) {
        List<byte[]> chunks = List.copyOf(table.getValues().values());
        byte[] chunk = chunks.get(random.nextInt(chunks.size()));
        chunk[random.nextInt(chunk.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }

    private static ChunkStore createChunkStore(InMemoryContentTable table) {
        return new ChunkStore(
                table,
                new SharedCache(StoreFixture.RUNTIME, 32 << 20),
                new OffHeapChunkCache(0, () -> 0),
                _ -> true,
                StoreFixture.RUNTIME);
    }
}
