package dev.packtable.store.refs;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.chunk.PagedValue;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefLayerIndex;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.table.ClusterVersion;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges ref layers into a stored one. Not thread-safe. It holds one chunk, and the row table in scratch space. */
final class RefLayerWriter {
    private static final int LAYER_SIZE_RATIO = 2;
    private static final int ROW_BYTES = RefLayer.COLUMN_COUNT * Integer.BYTES;
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    private final ChunkWriter writer;
    private final StoredValue.Builder value;
    private final ByteBuffer chunk;
    private final ByteBuffer table;
    private final RefLayerIndex.Builder index = RefLayerIndex.newBuilder();
    private ByteString lastName = ByteString.EMPTY;
    private int indexedChunkCount;
    private int sizeBytes;
    private int rowCount;

    private RefLayerWriter(ScratchSpace scratch, ChunkWriter writer, List<RefLayer> inputs) {
        this.writer = writer;
        value = writer.writeValue(ByteString.EMPTY).toBuilder();
        chunk = ByteBuffer.allocate(Math.min(
                writer.getRuntime().getThreshold(Threshold.CHUNK_BYTES),
                inputs.stream().mapToInt(RefLayer::getSizeBytes).sum()));
        table = scratch.allocateBytes(
                        inputs.stream().mapToInt(RefLayer::getSize).sum() * ROW_BYTES + TRAILER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    /**
     * Returns how many of {@code layers}, the newest first, are due for a merge: the first, and each next one that has at most
     * twice the rows of those before it and at most {@code maxAbsorbedRowCount}.
     */
    static int countMergedLayers(List<RefLayer> layers, int maxAbsorbedRowCount) {
        int layerCount = 1;
        long rowCount = layers.getFirst().getSize();
        while (layerCount < layers.size()
                && layers.get(layerCount).getSize() <= Math.min(LAYER_SIZE_RATIO * rowCount, maxAbsorbedRowCount)) {
            rowCount += layers.get(layerCount++).getSize();
        }
        return layerCount;
    }

    /** Stores the first {@code mergedCount} of {@code layers} as one. It keeps deletions only if an older layer remains. */
    static MergedLayer writeMerged(StoreServices services, ChunkWriter writer, List<RefLayer> layers, int mergedCount) {
        List<RefLayer> inputs = layers.subList(0, mergedCount);
        RefLayerWriter output = new RefLayerWriter(services.scratch(), writer, inputs);
        for (MergingCursor rows = new MergingCursor(inputs, "", ""); rows.advance(); ) {
            if (mergedCount < layers.size() || !rows.getRow().isDeletion()) {
                output.addRow(rows.getRow());
            }
        }
        StoredValue layer = output.finishLayer();
        boolean isIndexed = PagedValue.isLarge(layer) && services.metadata().isEnabled(ClusterVersion.V4);
        return new MergedLayer(layer, isIndexed ? output.writeIndex() : null);
    }

    private void addRow(RefLayer.Cursor row) {
        if (indexedChunkCount <= value.getPartsCount()) {
            indexedChunkCount = value.getPartsCount() + 1;
            index.addNames(Codecs.encodeRefName(row.getName()))
                    .addRows(rowCount)
                    .addOffsets(sizeBytes);
        }
        lastName = UnsafeByteOperations.unsafeWrap(row.getArray(), row.getNameOffset(), row.getNameLength());
        table.putInt(sizeBytes).putInt(row.getNameLength()).putInt(row.getPeeledNumber());
        rowCount++;
        appendBytes(ByteBuffer.wrap(row.getArray(), row.getNameOffset(), row.getRowLength()));
    }

    private StoredValue finishLayer() {
        appendBytes(table.putInt(rowCount)
                .putInt(rowCount == 0 ? 0 : RefLayer.COLUMN_COUNT)
                .flip());
        if (chunk.position() > 0) {
            writeChunk();
        }
        return value.build();
    }

    private StoredValue writeIndex() {
        return writer.writeValue(
                index.setLastName(lastName).setRowCount(rowCount).build().toByteString());
    }

    private void appendBytes(ByteBuffer source) {
        sizeBytes += source.remaining();
        while (source.hasRemaining()) {
            int count = Math.min(source.remaining(), chunk.remaining());
            source.get(chunk.array(), chunk.arrayOffset() + chunk.position(), count);
            if (!chunk.position(chunk.position() + count).hasRemaining()) {
                writeChunk();
            }
        }
    }

    private void writeChunk() {
        value.addParts(writer.write(Arrays.copyOf(chunk.array(), chunk.position())));
        chunk.clear();
    }

    /** A stored layer, and its index if it is large. */
    record MergedLayer(StoredValue layer, @Nullable StoredValue index) {
        /** Returns {@code snapshot} with this layer instead of those from {@code start} to before {@code end}. */
        RefSnapshot.Builder replaceLayers(RefSnapshot snapshot, int start, int end) {
            List<StoredValue> layers = new ArrayList<>(snapshot.getLayersList());
            layers.subList(start, end).clear();
            RefSnapshot.Builder result = snapshot.toBuilder().clearLayers().clearLayerIndexes();
            layers.forEach(kept -> RefLayer.findIndex(snapshot, kept).ifPresent(result::addLayerIndexes));
            if (index != null) {
                result.addLayerIndexes(index);
            }
            layers.add(start, layer);
            return result.addAllLayers(layers);
        }
    }
}
