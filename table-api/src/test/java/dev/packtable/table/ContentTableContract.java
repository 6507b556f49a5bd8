package dev.packtable.table;

import static dev.packtable.table.CellVerifier.CHECKSUM_ONLY;
import static dev.packtable.table.TestCells.assertRows;
import static dev.packtable.table.TestCells.assertValues;
import static dev.packtable.table.TestCells.createBytes;
import static dev.packtable.table.TestCells.createCells;
import static dev.packtable.table.TestCells.getKeys;
import static dev.packtable.table.TestCells.getRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What every {@link ContentTable} must do. The tests may share one table, since each uses rows of its own. */
public abstract class ContentTableContract {
    private ContentTable table;
    private RandomGenerator random;

    protected abstract ContentTable getTable();

    @BeforeEach
    protected void setUp(TestInfo test) {
        table = getTable();
        random = new SplittableRandom(test.getDisplayName().hashCode());
    }

    @Test
    protected void acceptsEmptyBatches() {
        table.write(List.of());
        table.delete(List.of(), table.getDeletionFence());
        assertThat(table.read(List.of(), CHECKSUM_ONLY)).isEmpty();
        assertBulkValues(List.of());
        assertThat(table.readRows(List.of())).isEmpty();
        assertThat(table.repair(List.of())).isEqualTo(new RepairReport(0, List.of()));
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 1", "10000, 1", "40, 262144", "3, 8388608"})
    protected void readsWhatWasWritten(int cellCount, int valueSize) {
        List<Cell> cells = createCells(random, createBytes(random, 8), cellCount, valueSize);
        table.write(cells);
        assertBulkValues(cells);
        assertValues(table.read(getKeys(cells), CHECKSUM_ONLY), cells);
        assertRows(table.readRows(getRows(cells)), cells);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "200, 100", "20, 262144"})
    protected void readsRanges(int cellCount, int valueSize) {
        List<Cell> cells = createCells(random, cellCount, valueSize);
        table.write(cells);
        List<CellRange> ranges = new ArrayList<>();
        List<byte[]> expected = new ArrayList<>();
        for (Cell cell : cells) {
            int offset = random.nextInt(valueSize);
            for (CellRange range : List.of(
                    TestCells.createRange(cell, offset, 1 + random.nextInt(valueSize - offset)),
                    TestCells.createRange(cell, 0, valueSize))) {
                ranges.add(range);
                expected.add(range.copyFrom(cell.value()));
            }
        }
        assertThat(table.readRanges(ranges)).containsExactlyElementsOf(expected);
    }

    @ParameterizedTest
    @CsvSource({"100", "262144"})
    protected void rangeWithAnotherChecksumOrBeyondTheValueIsLost(int valueSize) {
        Cell cell = createCells(random, 1, valueSize).getFirst();
        table.write(List.of(cell));
        long checksum = TestCells.createRange(cell, valueSize - 10, 10).checksum();
        for (CellRange range : List.of(
                new CellRange(cell.key(), valueSize - 10, 10, checksum + 1),
                new CellRange(cell.key(), valueSize - 10, 11, checksum))) {
            assertThatThrownBy(() -> table.readRanges(List.of(range))).isInstanceOf(DataLossException.class);
        }
    }

    private void assertBulkValues(List<Cell> cells) {
        ExpectedCells receiver = new ExpectedCells(cells);
        receiver.checkAndOverwrite(table.readBulk(getKeys(cells), receiver));
    }

    @Test
    protected void keepsRequestOrderAcrossTheKeySpaceAndWithRepeatedKeys() {
        List<Cell> cells = new ArrayList<>(createCells(random, 300, 10));
        cells.addAll(List.copyOf(cells.subList(0, 20)));
        table.write(cells);
        table.write(cells);
        assertBulkValues(cells);
        assertValues(table.read(getKeys(cells), CHECKSUM_ONLY), cells);
        assertRows(table.readRows(getRows(cells)), cells);
    }

    private List<Cell> createCellsInSameRows(List<Cell> cells) {
        return getRows(cells).stream()
                .map(row -> new Cell(new CellKey(row, createBytes(random, 8)), new byte[1]))
                .toList();
    }

    @Test
    protected void writeReturnsTheOtherCellsOfItsRows() {
        List<Cell> first = createCells(random, createBytes(random, 8), 3000, 1);
        List<Cell> second = createCellsInSameRows(first);
        assertThat(table.writeAndReadRows(first)).hasSameSizeAs(first).allMatch(List::isEmpty);
        assertRows(table.writeAndReadRows(second), first);
        assertRows(table.writeAndReadRows(first), second);
    }

    @Test
    protected void oneOfTwoConcurrentWritersSeesTheOther() {
        for (int round = 0; round < 30; round++) {
            List<Cell> first = createCells(random, 1, 1);
            List<Cell> second = createCellsInSameRows(first);
            CompletableFuture<List<Cell>> seenByFirst = CompletableFuture.supplyAsync(
                    () -> table.writeAndReadRows(first).getFirst());
            List<Cell> seenBySecond = table.writeAndReadRows(second).getFirst();
            assertThat(seenByFirst.join().size() + seenBySecond.size()).isBetween(1, 2);
        }
    }

    @Test
    protected void anyReplicaHasRepairedRows() {
        List<Cell> cells = createCells(random, 30, 1);
        List<Cell> written = cells.subList(0, 20);
        table.write(written);
        table.repair(getKeys(written));
        assertRows(table.readRowsFromAny(getRows(cells)), written);
    }

    @Test
    protected void reportsCellsThatWereNeverWritten() {
        List<Cell> cells = createCells(random, 2, 10);
        table.write(cells.subList(0, 1));
        assertThat(table.readRows(getRows(cells))).extracting(List::size).containsExactly(1, 0);
        assertThat(table.repair(getKeys(cells)).lostKeys())
                .containsExactly(cells.get(1).key());
        assertThatThrownBy(() -> table.read(getKeys(cells), CHECKSUM_ONLY))
                .isInstanceOf(DataLossException.class)
                .hasMessageContaining(cells.get(1).key().toString());
    }

    @Test
    protected void neverReturnsValueThatVerifierRejects() {
        List<Cell> cells = createCells(random, 1, 10);
        table.write(cells);
        assertThatThrownBy(() -> table.read(getKeys(cells), (_, _) -> false)).isInstanceOf(DataLossException.class);
        assertThatThrownBy(
                        () -> assertBulkValues(List.of(new Cell(cells.getFirst().key(), new byte[10]))))
                .isInstanceOf(DataLossException.class);
    }

    @Test
    protected void sortsByRowAndThenByColumnAsUnsignedBytes() {
        ByteString prefix = createBytes(random, 8);
        List<ByteString> parts = Stream.of("", "00", "0000", "00ff", "01", "7f", "80", "ff", "ff00")
                .map(ByteString::fromHex)
                .toList();
        List<Cell> cells = parts.stream()
                .flatMap(row -> parts.stream()
                        .map(column -> new Cell(
                                new CellKey(prefix.concat(row), column),
                                createBytes(random, 4).toByteArray())))
                .toList();
        table.write(cells.reversed());
        assertRows(table.readRows(parts.stream().map(prefix::concat).toList()), cells);
        assertThat(table.scanKeys(KeyRange.ofPrefix(prefix), null, 1000)).isEqualTo(getKeys(cells));
        assertThat(table.scanKeys(KeyRange.ofKey(prefix), cells.get(2).key(), 1000))
                .isEqualTo(getKeys(cells.subList(3, parts.size())));
    }

    @Test
    protected void scansTheWholeTableInPages() {
        List<Cell> cells = createCells(random, 500, 1);
        table.write(cells);
        List<CellKey> scanned = new ArrayList<>();
        List<CellKey> page;
        do {
            page = table.scanKeys(KeyRange.ALL, scanned.isEmpty() ? null : scanned.getLast(), 170);
            assertThat(page).hasSizeLessThanOrEqualTo(170);
            scanned.addAll(page);
        } while (page.size() == 170);
        assertThat(scanned).isSorted().doesNotHaveDuplicates().containsAll(getKeys(cells));
    }

    @Test
    protected void deletesOnlyTheGivenCells() {
        List<Cell> cells = createCells(random, 20, 10);
        table.write(cells);
        Awaitility.await().untilAsserted(() -> {
            table.delete(getKeys(cells.subList(0, 10)), table.getDeletionFence());
            assertRows(table.readRows(getRows(cells)), cells.subList(10, 20));
        });
    }
}
