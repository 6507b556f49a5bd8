package dev.packtable.store.support;

import com.google.protobuf.ByteString;
import dev.packtable.table.KeyRange;
import java.util.List;
import java.util.stream.IntStream;

/** One of the {@code count} parts of a sweep, which front ends claim separately. */
public record SweepSlice(int index, int count) {
    public static final SweepSlice ALL = new SweepSlice(0, 1);

    /** Returns this slice's rows of a table whose first bytes are uniformly distributed. */
    public KeyRange getRows() {
        return new KeyRange(getBound(index), getBound(index + 1));
    }

    /** Returns this slice's share of {@code items}. */
    public <T> List<T> selectFrom(List<T> items) {
        return IntStream.range(0, items.size())
                .filter(i -> i % count == index)
                .mapToObj(items::get)
                .toList();
    }

    private ByteString getBound(int sliceIndex) {
        return sliceIndex % count == 0
                ? ByteString.EMPTY
                : ByteString.copyFrom(new byte[] {(byte) (256 * sliceIndex / count)});
    }
}
