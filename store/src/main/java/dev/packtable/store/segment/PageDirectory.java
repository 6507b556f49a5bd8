package dev.packtable.store.segment;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.proto.PageRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** The pages of a sequence that is sorted by object number, and the first number of each. */
record PageDirectory(int[] firstNumbers, List<ChunkAddress> pages) {
    PageDirectory(ByteString writeId, List<PageRecord> records) {
        this(
                records.stream().mapToInt(PageRecord::getFirstNumber).toArray(),
                records.stream()
                        .map(record -> ChunkAddress.of(writeId, record.getPage()))
                        .toList());
    }

    List<ChunkAddress> getPages(int[] indexes) {
        return Arrays.stream(indexes).mapToObj(pages::get).toList();
    }

    int findPage(int number) {
        int index = Arrays.binarySearch(firstNumbers, number);
        return index >= 0 ? index : -index - 2;
    }

    /** Returns the indexes of the pages that hold {@code numbers}, in order. */
    int[] findPages(RoaringBitmap numbers) {
        IntArrayList indexes = new IntArrayList();
        for (long next = numbers.nextValue(0); next >= 0; ) {
            int index = findPage((int) next);
            indexes.add(index);
            next = index + 1 < firstNumbers.length ? numbers.nextValue(firstNumbers[index + 1]) : -1;
        }
        return indexes.toIntArray();
    }
}
