package dev.packtable.store.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.proto.ControlRecord;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.table.VersionedCell;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestTest {
    private static final VersionedCell CONTROL = createControlCell(1, Manifest.FORMAT_VERSION, 0);

    @Test
    void pushedSegmentsAreRankedByCellVersion() {
        Manifest manifest = Manifest.EMPTY.advance(
                9, CONTROL, List.of(createPushedCell(7), createPushedCell(2), createPushedCell(5)));
        assertThat(manifest.getVersion()).isEqualTo(9);
        assertThat(manifest.getSegments()).extracting(SegmentEntry::getMinRank).containsExactly(2L, 5L, 7L);
    }

    @Test
    void compactedSegmentReplacesExactlyItsRanks() {
        Manifest before = Manifest.EMPTY.advance(
                5,
                CONTROL,
                LongStream.rangeClosed(2, 5)
                        .mapToObj(ManifestTest::createPushedCell)
                        .toList());
        Manifest after = before.advance(
                6,
                CONTROL,
                List.of(createCell(6, createRecord(30, 41, 4).setMinRank(3).setMaxRank(4))));
        assertThat(after.getSegments()).extracting(SegmentEntry::version).containsExactly(2L, 6L, 5L);
        assertThat(after.getDenseSegments()).extracting(SegmentEntry::version).containsExactly(2L, 5L);
        assertThat(before.getSegments()).hasSize(4);
    }

    @Test
    void denseSegmentsSortByNumberAndSparseOnesNewestFirst() {
        Manifest manifest = Manifest.EMPTY.advance(
                5,
                CONTROL,
                List.of(
                        createCell(2, createRecord(50, 59, 10)),
                        createCell(3, createRecord(0, 9, 10)),
                        createCell(4, createRecord(20, 29, 9)),
                        createCell(5, createRecord(0, 0, 1).setIsSuperseding(true))));
        assertThat(manifest.getDenseSegments())
                .extracting(SegmentEntry::version)
                .containsExactly(3L, 2L);
        assertThat(manifest.getSparseSegments())
                .extracting(SegmentEntry::version)
                .containsExactly(5L, 4L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void readerOfNewCellsOnlyGetsTheLiveSegments(int seed) {
        Random random = new Random(seed);
        List<VersionedCell> liveCells = new ArrayList<>();
        Manifest manifest = Manifest.EMPTY;
        for (long version = 2; version < 300; version++) {
            if (liveCells.isEmpty() || random.nextInt(4) > 0) {
                liveCells.add(createPushedCell(version));
            } else {
                int start = random.nextInt(liveCells.size());
                List<VersionedCell> inputs = liveCells.subList(start, random.nextInt(start, liveCells.size()) + 1);
                SegmentRecord.Builder output = createRecord(0, 5000, 2)
                        .setMinRank(SegmentEntry.parse(inputs.getFirst()).getMinRank())
                        .setMaxRank(SegmentEntry.parse(inputs.getLast()).getMaxRank());
                inputs.clear();
                inputs.add(createCell(version, output));
            }
            if (random.nextInt(8) == 0) {
                long knownVersion = manifest.getVersion();
                manifest = manifest.advance(
                        version,
                        CONTROL,
                        liveCells.stream()
                                .filter(cell -> cell.version() > knownVersion)
                                .toList());
                assertThat(manifest.getSegments())
                        .isEqualTo(liveCells.stream().map(SegmentEntry::parse).toList());
                assertThat(Stream.concat(manifest.getDenseSegments().stream(), manifest.getSparseSegments().stream()))
                        .containsExactlyInAnyOrderElementsOf(manifest.getSegments());
            }
        }
    }

    @Test
    void newControlCellReplacesTheRecord() {
        Manifest manifest = Manifest.EMPTY
                .advance(1, CONTROL, List.of())
                .advance(9, createControlCell(8, Manifest.FORMAT_VERSION, 4), List.of());
        assertThat(manifest.getControlVersion()).isEqualTo(8);
        assertThat(manifest.getControl().getWriteFloor()).isEqualTo(4);
    }

    @Test
    void unknownFormatVersionIsRefused() {
        assertThatThrownBy(() -> Manifest.EMPTY.advance(1, createControlCell(1, 99, 0), List.of()))
                .hasMessageContaining("format version 99");
    }

    private static VersionedCell createControlCell(long version, int formatVersion, long writeFloor) {
        ControlRecord control = ControlRecord.newBuilder()
                .setFormatVersion(formatVersion)
                .setWriteFloor(writeFloor)
                .build();
        return new VersionedCell(PoolCell.CONTROL.getKey(), control.toByteString(), version);
    }

    private static VersionedCell createPushedCell(long version) {
        return createCell(version, createRecord(10 * (int) version, 10 * (int) version + 1, 2));
    }

    private static SegmentRecord.Builder createRecord(int minNumber, int maxNumber, int objectCount) {
        return SegmentRecord.newBuilder()
                .setMinNumber(minNumber)
                .setMaxNumber(maxNumber)
                .setObjectCount(objectCount);
    }

    private static VersionedCell createCell(long version, SegmentRecord.Builder record) {
        record.setHeader(StoredValue.newBuilder().setWriteId(new WriteId(new PoolId(1), 1, version).toBytes()));
        return new VersionedCell(
                PoolCell.PUSHED_SEGMENT.getKey(version), record.build().toByteString(), version);
    }
}
