package dev.packtable.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.HistoryPosition;
import dev.packtable.cluster.proto.MetadataCell;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.MetadataReadResult;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.proto.VersionedRange;
import dev.packtable.cluster.proto.WriteOutcome;
import dev.packtable.table.KeyRange;
import dev.packtable.table.TestCells;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class MetadataStateTest {
    private MetadataState state = new MetadataState();

    private static MetadataWrite.Builder createWrite(int id, int valueSize) {
        ByteString name = ByteString.copyFromUtf8("id" + id);
        MetadataWrite.Builder write = MetadataWrite.newBuilder().setIdempotencyId(name);
        write.addChangesBuilder().getPutBuilder().setKey(name).setValue(ByteString.copyFrom(new byte[valueSize]));
        return write;
    }

    private WriteOutcome apply(MetadataWrite.Builder write) {
        return state.apply(state.getAppliedIndex() + 1, write.build());
    }

    private void restoreFromSnapshot() throws IOException {
        state = MetadataState.restore(state.getAppliedIndex(), state.takeSnapshot());
    }

    @Test
    void emptyStateHasOneSnapshotChunk() {
        assertThat(state.takeSnapshot()).hasSize(1);
    }

    @Test
    void snapshotKeepsCellsAndOutcomes() throws IOException {
        WriteOutcome first = apply(createWrite(0, 1));
        IntStream.range(1, 30).forEach(id -> apply(createWrite(id, 100_000)));
        MetadataRead readAll = MetadataRead.newBuilder()
                .addQueries(MetadataRead.Query.newBuilder().setLimit(100))
                .build();
        MetadataReadResult before = state.read(readAll);
        assertThat(state.takeSnapshot()).hasSize(3);
        restoreFromSnapshot();
        assertThat(state.read(readAll)).isEqualTo(before);
        assertThat(apply(createWrite(0, 1))).isEqualTo(first);
    }

    @Test
    void retryOlderThanTheKeptOutcomesIsNotApplied() throws IOException {
        IntStream.rangeClosed(0, MetadataState.MAX_OUTCOME_COUNT).forEach(id -> apply(createWrite(id, 1)));
        restoreFromSnapshot();
        assertThat(apply(createWrite(0, 1)).getKind()).isEqualTo(WriteOutcome.Kind.EXPIRED);
        assertThat(apply(createWrite(-1, 1).setKnownVersion(state.getVersion())).getKind())
                .isEqualTo(WriteOutcome.Kind.APPLIED);
    }

    @Test
    void finishedWritesDoNotExpireOthers() {
        WriteOutcome first = apply(createWrite(-5, 1));
        IntStream.rangeClosed(0, MetadataState.MAX_OUTCOME_COUNT)
                .forEach(id -> apply(
                        createWrite(id, 1).addFinishedIds(createWrite(id - 1, 1).getIdempotencyId())));
        assertThat(apply(createWrite(-5, 1))).isEqualTo(first);
    }

    @Property(tries = 100, seed = "1")
    void partitionAnswersLikeSortedMap(@ForAll long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        Partition partition = new Partition();
        NavigableMap<ByteString, MetadataCell> model = new TreeMap<>(KeyRange.KEY_ORDER);
        for (long version = 1; version < 300; version++) {
            ByteString key = TestCells.createBytes(random, 1);
            partition.put(key, key, version);
            model.put(
                    key,
                    MetadataCell.newBuilder()
                            .setKey(key)
                            .setValue(key)
                            .setVersion(version)
                            .build());
            KeyRange keys = new KeyRange(
                    TestCells.createBytes(random, random.nextInt(2)), TestCells.createBytes(random, random.nextInt(2)));
            VersionedRange range = VersionedRange.newBuilder()
                    .setStart(keys.start())
                    .setEnd(keys.end())
                    .setVersion(random.nextLong(version + 1))
                    .build();
            if (random.nextInt(30) == 0) {
                partition.delete(range);
                model.values()
                        .removeIf(cell -> keys.contains(cell.getKey()) && cell.getVersion() <= range.getVersion());
            }
            int limit = random.nextInt(200);
            assertThat(partition.findNewer(range, limit))
                    .isEqualTo(model.values().stream()
                            .filter(cell -> keys.contains(cell.getKey()) && cell.getVersion() > range.getVersion())
                            .limit(limit)
                            .toList());
            assertThat(partition.getSizeBytes()).isEqualTo(2L * model.size());
        }
    }

    @Test
    void historyHasItsOwnPositionsIncludingThoseWithoutTermIdAndInDroppedTerms() throws Exception {
        MetadataState current = new MetadataState();
        List<HistoryPosition> positions = new ArrayList<>();
        for (int index = 1; index <= TermHistory.MAX_TERM_COUNT + 3; index++) {
            current.apply(index, MetadataWrite.newBuilder().setTermId(index - 1).build());
            positions.add(current.getPosition());
            current = MetadataState.restore(index, current.takeSnapshot());
            assertThat(positions).noneMatch(current::hasLost);
            assertThat(current.hasLost(
                            current.getPosition().toBuilder().setTermId(-1).build()))
                    .isTrue();
            assertThat(current.hasLost(current.getPosition().toBuilder()
                            .setVersion(index + 1)
                            .build()))
                    .isTrue();
        }
    }

    @Test
    void snapshotKeepsOldTermsWhichNoWriteChecks() throws Exception {
        MetadataState original = new MetadataState();
        int termCount = TermHistory.MAX_TERM_COUNT + TermHistory.MAX_OLD_TERM_COUNT + 1;
        for (int index = 1; index <= termCount; index++) {
            original.apply(index, MetadataWrite.newBuilder().setTermId(index).build());
        }
        MetadataState restored = MetadataState.restore(termCount, original.takeSnapshot());
        HistoryPosition lost =
                HistoryPosition.newBuilder().setVersion(2).setTermId(-1).build();

        assertThat(restored.hasLost(lost)).isTrue();
        assertThat(restored.hasLost(lost.toBuilder().setTermId(2).build())).isFalse();
        assertThat(restored.hasLost(lost.toBuilder().setVersion(1).build())).isFalse();
        // A replica of release 0.2.0 would apply this write.
        restored.apply(
                termCount + 1, MetadataWrite.newBuilder().setObserved(lost).build());
        assertThat(restored.isHalted()).isFalse();
    }
}
