package dev.packtable.store.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.Codecs;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactionPolicyTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "too few small pushes, 10000000, 50000, true, 31, 1000, 0",
        "enough small pushes, 10000000, 50000, true, 32, 1000, 32",
        "pushes of 64 KiB, 1000000, 5000, true, 2, 32768, 0",
        "pushes of over 64 KiB, 1000000, 5000, true, 2, 32769, 2",
        "a small fraction of the pool, 10000000, 50000, true, 2, 32769, 0",
        "a single push, 1000000, 5000, true, 1, 100000, 0",
        "growth of under a quarter, 1000000, 5000, true, 2, 124999, 2",
        "growth of a quarter, 1000000, 499998, true, 2, 125000, 3",
        "too many objects for a search, 1000000, 499999, true, 2, 125000, 2",
        "an import with deltas, 1024000, 1000, false, 32, 1000, 32",
        "an import without deltas, 1024001, 1000, false, 32, 1000, 33",
        "large objects after a search, 1024001, 1000, true, 32, 1000, 32"
    })
    void selectsTheNewestSegments(
            String description,
            long oldestBytes,
            int oldestObjectCount,
            boolean isOldestCompacted,
            int pushCount,
            long pushBytes,
            int expectedCount) {
        List<SegmentEntry> segments =
                new ArrayList<>(List.of(createSegment(1, oldestBytes, oldestObjectCount, isOldestCompacted)));
        for (int i = 0; i < pushCount; i++) {
            segments.add(createSegment(2 + i, pushBytes, 1, false));
        }

        assertThat(CompactionPolicy.selectDue(StoreFixture.RUNTIME, segments, _ -> true, Integer.MAX_VALUE))
                .as(description)
                .isEqualTo(segments.subList(segments.size() - expectedCount, segments.size()));
        assertThat(CompactionPolicy.selectDue(
                        StoreFixture.RUNTIME, segments, segment -> segment.getMinRank() > 1, Integer.MAX_VALUE))
                .doesNotContain(segments.getFirst());
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a search of 2 MiB, 10000000, 2097152, 1000, false",
        "a search of over 2 MiB, 10000000, 2097153, 1000, true",
        "too many objects for a search, 10000000, 2097153, 500001, false",
        "a copy of 32 MiB, 2000000000, 33554432, 1000, false",
        "a copy of over 32 MiB, 2000000000, 33554433, 1000, true"
    })
    void classifiesLongCompactionsAsMajor(
            String description, long oldestBytes, long inputBytes, int inputObjectCount, boolean expected) {
        SegmentEntry input = createSegment(2, inputBytes, inputObjectCount, false);
        List<SegmentEntry> segments = List.of(createSegment(1, oldestBytes, 1000, true), input);

        assertThat(CompactionPolicy.isMajor(StoreFixture.RUNTIME, List.of(input), segments))
                .as(description)
                .isEqualTo(expected);
    }

    @Test
    void selectsTheLongestRunBesideRunningCompactions() {
        List<SegmentEntry> segments = new ArrayList<>(List.of(createSegment(1, 100_000_000, 600_000, true)));
        for (int rank = 2; rank <= 120; rank++) {
            segments.add(createSegment(rank, 1000, 1, false));
        }

        assertThat(CompactionPolicy.selectDue(
                        StoreFixture.RUNTIME,
                        segments,
                        segment -> segment.getMinRank() <= 50 || segment.getMinRank() > 80,
                        Integer.MAX_VALUE))
                .isEqualTo(segments.subList(1, 50));
        assertThat(CompactionPolicy.selectDue(
                        StoreFixture.RUNTIME, segments, segment -> segment.getMinRank() > 80, Integer.MAX_VALUE))
                .isEqualTo(segments.subList(80, 120));
    }

    private static SegmentEntry createSegment(int rank, long bytes, int objectCount, boolean isCompacted) {
        ByteString key = Codecs.encodeLongs(rank);
        return new SegmentEntry(
                key,
                rank,
                SegmentRecord.newBuilder()
                        .setHeader(StoredValue.newBuilder().setWriteId(key))
                        .setMinRank(isCompacted ? rank : 0)
                        .setStoredBytes(bytes)
                        .setObjectCount(objectCount)
                        .build());
    }
}
