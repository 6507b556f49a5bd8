package dev.packtable.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates content cells with random rows. */
public final class TestCells {
    private TestCells() {}

    public static ByteString createBytes(RandomGenerator random, int size) {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    public static List<Cell> createCells(RandomGenerator random, int count, int valueSize) {
        return createCells(random, ByteString.EMPTY, count, valueSize);
    }

    public static List<Cell> createCells(RandomGenerator random, ByteString rowPrefix, int count, int valueSize) {
        return Stream.generate(() -> new Cell(
                        new CellKey(rowPrefix.concat(createBytes(random, 28)), createBytes(random, 8)),
                        createBytes(random, valueSize).toByteArray()))
                .limit(count)
                .toList();
    }

    public static CellRange createRange(Cell cell, int offset, int size) {
        return new CellRange(
                cell.key(), offset, size, ValueChecksum.compute(ByteBuffer.wrap(cell.value(), offset, size)));
    }

    public static List<CellKey> getKeys(List<Cell> cells) {
        return cells.stream().map(Cell::key).toList();
    }

    public static List<ByteString> getRows(List<Cell> cells) {
        return cells.stream().map(cell -> cell.key().row()).toList();
    }

    public static void assertValues(List<byte[]> actual, List<Cell> expected) {
        assertThat(actual).hasSameSizeAs(expected);
        assertThat(IntStream.range(0, expected.size())
                        .filter(index -> !Arrays.equals(
                                actual.get(index), expected.get(index).value())))
                .as("indexes of wrong values")
                .isEmpty();
    }

    /** Checks that the rows together hold exactly {@code expected}, in order. */
    public static void assertRows(List<List<Cell>> rows, List<Cell> expected) {
        List<Cell> actual = rows.stream().flatMap(List::stream).toList();
        assertThat(actual.size()).as("cell count").isEqualTo(expected.size());
        assertThat(getKeys(actual)).isEqualTo(getKeys(expected));
        assertValues(actual.stream().map(Cell::value).toList(), expected);
    }
}
