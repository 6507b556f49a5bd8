package dev.packtable.store.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.chunk.OffHeapChunkCache;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Payload;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.proto.PageRecord;
import dev.packtable.store.proto.SegmentHeader;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.ContentTable;
import dev.packtable.table.DataLossException;
import dev.packtable.table.memory.InMemoryContentTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Selections from a segment of four locator pages, in which every third object is a tree. */
class SegmentTest {
    private static final int OBJECT_COUNT = 4 * LocatorPage.MAX_ROW_COUNT;
    private static final WriteId WRITE_ID = new WriteId(new PoolId(1), 1, 1);

    private final InMemoryContentTable table = new InMemoryContentTable();
    private final ChunkStore chunks = new ChunkStore(
            table,
            new SharedCache(StoreFixture.RUNTIME, 16 << 20),
            new OffHeapChunkCache(0, () -> 0),
            _ -> true,
            StoreFixture.RUNTIME);
    private final Segment segment = writeSegment();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 45, 55, 99, 100})
    void selectsExactlyTheSubset(int selectedPercent) {
        Random random = new Random(selectedPercent);
        assertSelectionIsExact(filterNumbers(_ -> random.nextInt(100) < selectedPercent));
    }

    @Test
    void lostLocatorPageAffectsOnlyItsObjects() {
        table.getValues().remove(((ChunkAddress.Stored) segment.getLocatorPage(OBJECT_COUNT - 1)).key());

        assertSelectionIsExact(filterNumbers(number -> number < OBJECT_COUNT - LocatorPage.MAX_ROW_COUNT));
        assertThatThrownBy(() -> segment.selectEntries(filterNumbers(number -> number < OBJECT_COUNT - 1)))
                .isInstanceOf(DataLossException.class);
    }

    private void assertSelectionIsExact(RoaringBitmap subset) {
        RoaringBitmap selected = new RoaringBitmap();
        for (ChunkSelection selection : segment.selectEntries(subset)) {
            DataChunk chunk = new DataChunk(chunks.read(selection.chunk().data()));
            selection.entries().stream().map(chunk::getNumber).forEach(selected::add);
        }
        assertThat(selected.toArray()).isEqualTo(subset.toArray());
        for (int expectedType : List.of(OBJ_TREE, OBJ_TREE, OBJ_BLOB)) {
            assertThat(segment.filterByType(subset, type -> type == expectedType)
                            .toArray())
                    .isEqualTo(subset.stream()
                            .filter(number -> getType(number) == expectedType)
                            .toArray());
        }
    }

    @Test
    void largeGraphNodeStartsANewPage() {
        assertThat(writeNodes(List.of(createNode(1, 15_000), createNode(2, 255_000)))
                        .getGraphPagesList())
                .hasSize(2)
                .allMatch(SegmentTest::fitsChunk);
    }

    @ParameterizedTest
    @ValueSource(ints = {300_000, ContentTable.MAX_VALUE_BYTES + 1})
    void graphNodeOfAnySizeIsStoredInChunks(int introducedBytes) {
        List<GraphNode> nodes = List.of(createNode(1, 10), createNode(2, introducedBytes), createNode(3, 10));
        table.getValues().clear();

        Segment segment = new Segment(chunks, createEmptyHeaderPointer(), writeNodes(nodes));

        assertThat(table.getValues().values()).allMatch(chunk -> chunk.length <= ChunkStore.MAX_CHUNK_BYTES);
        assertThat(segment.listAllKeys())
                .containsExactlyInAnyOrderElementsOf(table.getValues().keySet());
        for (GraphNode node : nodes) {
            assertThat(GraphPage.parseNode(chunks.readAll(segment.getGraphPage(node.getNumber())), node.getNumber()))
                    .isEqualTo(node);
        }
    }

    private SegmentHeader writeNodes(List<GraphNode> nodes) {
        ChunkWriter chunkWriter = chunks.createWriter(WRITE_ID);
        SegmentHeader header = new SegmentWriter(
                        ObjectFormat.SHA_1,
                        chunkWriter,
                        new ScratchSpace(Path.of("target", "scratch"), StoreFixture.RUNTIME),
                        0,
                        /* clusterVersion= */ 3,
                        ByteString.EMPTY,
                        /* hasDirectory= */ false)
                .finish(nodes);
        chunkWriter.flush();
        return header;
    }

    private static StoredValue createEmptyHeaderPointer() {
        return StoredValue.newBuilder().setWriteId(WRITE_ID.toBytes()).build();
    }

    private static boolean fitsChunk(PageRecord page) {
        return page.getPage().getSize() <= ChunkStore.MAX_CHUNK_BYTES;
    }

    private static GraphNode createNode(int number, int introducedBytes) {
        byte[] introduced = new byte[introducedBytes];
        new Random(number).nextBytes(introduced);
        return GraphNode.newBuilder()
                .setNumber(number)
                .setIntroduced(ByteString.copyFrom(introduced))
                .build();
    }

    private Segment writeSegment() {
        ChunkWriter chunkWriter = chunks.createWriter(WRITE_ID);
        SegmentWriter writer = new SegmentWriter(
                ObjectFormat.SHA_1,
                chunkWriter,
                new ScratchSpace(Path.of("target", "scratch"), StoreFixture.RUNTIME),
                OBJECT_COUNT,
                /* clusterVersion= */ 3,
                ByteString.EMPTY,
                /* hasDirectory= */ false);
        DeltaSource.Entry entry = new DeltaSource.Entry(DeltaSource.NO_BASE, new Payload(ByteBuffer.allocate(100), 0));
        for (int number : IntArrays.shuffle(IntStream.range(0, OBJECT_COUNT).toArray(), new Random(1))) {
            ObjectInfo info = new ObjectInfo(ObjectId.zeroId(), number, 0, DeltaSource.NO_BASE, 0, 0, getType(number));
            writer.addObject(info, false, entry, ObjectId::zeroId);
        }
        SegmentHeader header = writer.finish(List.of());
        StoredValue pointer = chunkWriter.writeValue(header.toByteString());
        chunkWriter.flush();
        return new Segment(chunks, pointer, header);
    }

    private static RoaringBitmap filterNumbers(IntPredicate isSelected) {
        return RoaringBitmap.bitmapOf(
                IntStream.range(0, OBJECT_COUNT).filter(isSelected).toArray());
    }

    private static int getType(int number) {
        return number % 3 == 0 ? OBJ_TREE : OBJ_BLOB;
    }
}
