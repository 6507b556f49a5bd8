package dev.packtable.store.chunk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.Search;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Random access to a value, which stays in its chunks if it is large. Immutable and thread-safe. */
public final class PagedValue {
    /** A value of up to this many chunks is read with one round trip, and held as one array. */
    private static final int MAX_RESIDENT_PART_COUNT = 4;

    private static final int READ_AHEAD_PART_COUNT = 4;

    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private final List<ChunkAddress> parts;
    private final int[] startOffsets;
    private final Function<List<ChunkAddress>, List<byte[]>> partReader;

    private PagedValue(List<ChunkAddress> parts, Function<List<ChunkAddress>, List<byte[]>> partReader) {
        this.parts = parts;
        this.partReader = partReader;
        startOffsets = new int[parts.size() + 1];
        for (int i = 0; i < parts.size(); i++) {
            startOffsets[i + 1] = startOffsets[i] + parts.get(i).size();
        }
    }

    public static PagedValue wrap(byte[] content) {
        return new PagedValue(List.of(new ChunkAddress.Inline(content)), _ -> List.of(content));
    }

    /** Reads the small values, and the last chunk of each large one, in one batch. */
    public static List<PagedValue> openAll(ChunkStore chunks, List<StoredValue> values) {
        List<ByteString> suffixes = chunks.readValues(values.stream()
                .map(value -> value.toBuilder()
                        .clearParts()
                        .addAllParts(value.getPartsList().subList(countPagedParts(value), value.getPartsCount()))
                        .build())
                .toList());
        List<PagedValue> opened = new ArrayList<>();
        for (int i = 0; i < values.size(); i++) {
            StoredValue value = values.get(i);
            List<ChunkAddress> parts =
                    new ArrayList<>(ChunkAddress.listParts(value).subList(0, countPagedParts(value)));
            parts.add(new ChunkAddress.Inline(suffixes.get(i).toByteArray()));
            opened.add(new PagedValue(parts, chunks::readAll));
        }
        return opened;
    }

    /** Opens {@code value} without reading any of it. */
    public static PagedValue openLazily(ChunkStore chunks, StoredValue value) {
        return new PagedValue(ChunkAddress.listParts(value), chunks::readAll);
    }

    /** Returns whether {@link #openAll} leaves chunks of {@code value} unread. */
    public static boolean isLarge(StoredValue value) {
        return value.getPartsCount() > MAX_RESIDENT_PART_COUNT;
    }

    private static int countPagedParts(StoredValue value) {
        return isLarge(value) ? value.getPartsCount() - 1 : 0;
    }

    /** Returns the chunk that holds the byte at {@code offset}. */
    public ChunkAddress getPart(int offset) {
        return parts.get(findPartIndex(offset));
    }

    /** Reads {@code addresses}, which can be of other values too, into the cache in one batch. */
    public void prefetchParts(List<ChunkAddress> addresses) {
        var _ = partReader.apply(addresses);
    }

    /** Returns the whole value, without a copy if it is small. */
    public ByteString readAll() {
        Reader reader = createReader();
        int offset = reader.load(0, getSizeBytes());
        return UnsafeByteOperations.unsafeWrap(reader.getArray(), offset, getSizeBytes());
    }

    private int findPartIndex(int offset) {
        return Search.findFirst(parts.size(), i -> startOffsets[i + 1] > offset);
    }

    public int getSizeBytes() {
        return startOffsets[parts.size()];
    }

    /** Returns the approximate size of this object, without the chunks that only the chunk cache holds. */
    public int getHeapBytes() {
        return parts.stream()
                .mapToInt(part -> part instanceof ChunkAddress.Inline ? part.size() : 160)
                .sum();
    }

    public Reader createReader() {
        return new Reader();
    }

    /** Holds the chunk that it last read. Not thread-safe. */
    public final class Reader {
        private int partIndex = -1;
        private int sequentialMoveCount;
        private int partOffset;
        private byte[] part = {};
        private byte[] array = {};

        private Reader() {}

        /** Reads a little-endian integer. */
        public int readInt(int offset) {
            int index = load(offset, Integer.BYTES);
            return (int) INT_VIEW.get(array, index);
        }

        /** Makes {@link #getArray} hold a range, and returns its index there. It copies only a range that spans chunks. */
        public int load(int offset, int length) {
            moveTo(offset);
            if (offset + length <= partOffset + part.length) {
                array = part;
                return offset - partOffset;
            }
            array = new byte[length];
            for (int copiedBytes = 0; copiedBytes < length; ) {
                int position = offset + copiedBytes;
                moveTo(position);
                int count = Math.min(length - copiedBytes, partOffset + part.length - position);
                System.arraycopy(part, position - partOffset, array, copiedBytes, count);
                copiedBytes += count;
            }
            return 0;
        }

        /** Returns the array of the last {@link #load}. The caller must not modify it. */
        public byte[] getArray() {
            return array;
        }

        private void moveTo(int position) {
            if (position < partOffset || position >= partOffset + part.length) {
                loadPart(findPartIndex(position));
            }
        }

        /** A scan also reads the next chunks, into the cache. */
        private void loadPart(int index) {
            sequentialMoveCount = index == partIndex + 1 ? sequentialMoveCount + 1 : 0;
            int count = sequentialMoveCount % READ_AHEAD_PART_COUNT == 2 ? READ_AHEAD_PART_COUNT : 1;
            part = partReader
                    .apply(parts.subList(index, Math.min(parts.size(), index + count)))
                    .getFirst();
            partIndex = index;
            partOffset = startOffsets[index];
        }
    }
}
