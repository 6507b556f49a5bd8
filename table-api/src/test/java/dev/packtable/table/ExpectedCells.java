package dev.packtable.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Receives a bulk read into arrays that are longer than their values, and accepts only the expected bytes. */
@SuppressWarnings("ByteBufferBackingArray") // A value starts at index 0 of its array.
public final class ExpectedCells implements BulkReceiver {
    private final List<Cell> cells;
    private final Map<CellKey, byte[]> values;
    private final Set<byte[]> allocatedArrays =
            Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));

    public ExpectedCells(List<Cell> cells) {
        this.cells = cells;
        values = cells.stream().collect(Collectors.toMap(Cell::key, Cell::value, (first, _) -> first));
    }

    @Override
    public byte[] allocateArray(int sizeBytes) {
        byte[] array = new byte[sizeBytes + 3];
        allocatedArrays.add(array);
        return array;
    }

    @Override
    public boolean isValid(CellKey key, ByteBuffer value, long checksum) {
        assertThat(checksum).isEqualTo(ValueChecksum.compute(value));
        return value.equals(ByteBuffer.wrap(values.get(key)));
    }

    /** Checks that each value has its own array from this receiver, and then overwrites that array, as its reuse would. */
    public void checkAndOverwrite(List<ByteBuffer> actual) {
        TestCells.assertValues(
                actual.stream()
                        .map(value -> Arrays.copyOf(value.array(), value.limit()))
                        .toList(),
                cells);
        for (ByteBuffer value : actual) {
            assertThat(allocatedArrays.remove(value.array()))
                    .as("the array is from the receiver")
                    .isTrue();
            Arrays.fill(value.array(), (byte) 0);
        }
    }
}
