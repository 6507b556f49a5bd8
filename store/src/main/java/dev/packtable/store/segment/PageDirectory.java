package dev.packtable.store.segment;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.proto.PageRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The pages of a sequence that is sorted by object number, and the first number of each.
 *
 * @param continuations by the index of a page that exceeds a chunk, its chunks after the first
 */
record PageDirectory(int[] firstNumbers, List<ChunkAddress> pages, Map<Integer, List<ChunkAddress>> continuations) {
    PageDirectory(ByteString writeId, List<PageRecord> records) {
        this(
                records.stream().mapToInt(PageRecord::getFirstNumber).toArray(),
                records.stream()
                        .map(record -> ChunkAddress.of(writeId, record.getPage()))
                        .toList(),
                IntStream.range(0, records.size())
                        .filter(index -> records.get(index).getContinuationsCount() > 0)
                        .boxed()
                        .collect(Collectors.toUnmodifiableMap(
                                index -> index,
                                index -> records.get(index).getContinuationsList().stream()
                                        .map(part -> ChunkAddress.of(writeId, part))
                                        .toList())));
    }

    /** Returns the chunks whose concatenation is the page at {@code index}. */
    List<ChunkAddress> listParts(int index) {
        List<ChunkAddress> rest = continuations.get(index);
        return rest == null
                ? List.of(pages.get(index))
                : Stream.concat(Stream.of(pages.get(index)), rest.stream()).toList();
    }

    List<ChunkAddress> listChunks() {
        return IntStream.range(0, pages.size())
                .mapToObj(this::listParts)
                .flatMap(List::stream)
                .toList();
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
