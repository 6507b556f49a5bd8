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
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.RocksStore;
import dev.packtable.cluster.storage.StoreReader;
import dev.packtable.table.KeyRange;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataStateTest {
    private static final long GROUP_ID = 1;
    private static final MetadataRead READ_ALL = MetadataRead.newBuilder()
            .addQueries(MetadataRead.Query.newBuilder().setLimit(Integer.MAX_VALUE))
            .build();

    private CacheBudget budget = new CacheBudget(1 << 20, 1);
    private RocksStore store;
    private MetadataState state;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        store = new RocksStore(directory, RocksStore.Workload.METADATA, 32 << 20, () -> {}, _ -> {});
        state = new MetadataState(store, GROUP_ID, budget);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    private static MetadataWrite.Builder createWrite(int id, int valueSize) {
        ByteString name = ByteString.copyFromUtf8("id" + id);
        MetadataWrite.Builder write = MetadataWrite.newBuilder().setIdempotencyId(name);
        write.addChangesBuilder().getPutBuilder().setKey(name).setValue(ByteString.copyFrom(new byte[valueSize]));
        return write;
    }

    private WriteOutcome apply(MetadataWrite.Builder write) {
        return state.apply(state.getSummary().getAppliedIndex() + 1, write.build());
    }

    private void writeCheckpoint() {
        store.write(state.createCheckpoint()).join();
        state.releaseChanges(state.getSummary().getVersion());
    }

    private void reopenState() {
        state.close();
        state = new MetadataState(store, GROUP_ID, budget);
    }

    private List<ByteString> takeSnapshot() {
        writeCheckpoint();
        SnapshotEncoder encoder = new SnapshotEncoder(store, GROUP_ID, 1 << 20);
        boolean hasNext = true;
        while (hasNext) {
            hasNext = encoder.findNextChunk();
        }
        return IntStream.range(0, encoder.getChunkCount())
                .mapToObj(encoder::encodeChunk)
                .toList();
    }

    private void restoreFromSnapshot() {
        List<ByteString> chunks = takeSnapshot();
        SnapshotDecoder decoder =
                new SnapshotDecoder(GROUP_ID, state.getSummary().getAppliedIndex());
        store.write(new StateKeys(GROUP_ID).deleteAll(new Batch(), /* depth= */ 0))
                .join();
        chunks.forEach(chunk -> store.write(decoder.decodeChunk(chunk)).join());
        reopenState();
    }

    @Test
    void emptyRangesBetweenTwoStoredKeysShareOneScan() {
        // The first cells fill the prefetch.
        IntStream.range(0, 40).forEach(id -> apply(createWrite(id, 1)));
        MetadataWrite.Builder write = MetadataWrite.newBuilder();
        write.addChangesBuilder().getPutBuilder().setKey(ByteString.copyFromUtf8("p500/a"));
        apply(write);
        writeCheckpoint();
        AtomicInteger scanCount = new AtomicInteger();
        state.close();
        state = new MetadataState(
                new StoreReader() {
                    @Override
                    public byte[] get(byte[] key) {
                        return store.get(key);
                    }

                    @Override
                    public void scan(byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
                        scanCount.incrementAndGet();
                        store.scan(start, end, visitor);
                    }
                },
                GROUP_ID,
                budget);
        scanCount.set(0);

        for (int member = 100; member < 1000; member++) {
            KeyRange range = KeyRange.ofPrefix(ByteString.copyFromUtf8("p" + member + "/"));
            MetadataRead.Builder read = MetadataRead.newBuilder();
            read.addQueriesBuilder()
                    .setLimit(10)
                    .getRangeBuilder()
                    .setStart(range.start())
                    .setEnd(range.end());
            assertThat(state.read(read.build()).getMatches(0).getCellsCount()).isEqualTo(member == 500 ? 1 : 0);
        }

        assertThat(scanCount)
                .as("the prefetch, and one scan on each side of the key")
                .hasValue(3);
    }

    @Test
    void emptyStateHasOneSnapshotChunk() {
        assertThat(takeSnapshot()).hasSize(1);
    }

    @Test
    void snapshotKeepsCellsAndOutcomes() {
        WriteOutcome first = apply(createWrite(0, 1));
        IntStream.range(1, 30).forEach(id -> apply(createWrite(id, 100_000)));

        MetadataReadResult before = state.read(READ_ALL);
        assertThat(takeSnapshot()).hasSize(3);
        restoreFromSnapshot();
        assertThat(state.read(READ_ALL)).isEqualTo(before);
        assertThat(apply(createWrite(0, 1))).isEqualTo(first);
    }

    @Test
    void retryOlderThanTheKeptOutcomesIsNotApplied() {
        IntStream.rangeClosed(0, RecentOutcomes.MAX_OUTCOME_COUNT).forEach(id -> apply(createWrite(id, 1)));
        restoreFromSnapshot();
        assertThat(apply(createWrite(0, 1)).getKind()).isEqualTo(WriteOutcome.Kind.EXPIRED);
        assertThat(apply(createWrite(-1, 1).setKnownVersion(state.getSummary().getVersion()))
                        .getKind())
                .isEqualTo(WriteOutcome.Kind.APPLIED);
    }

    @Test
    void finishedWritesDoNotExpireOthers() {
        WriteOutcome first = apply(createWrite(-5, 1));
        IntStream.rangeClosed(0, RecentOutcomes.MAX_OUTCOME_COUNT)
                .forEach(id -> apply(
                        createWrite(id, 1).addFinishedIds(createWrite(id - 1, 1).getIdempotencyId())));
        assertThat(apply(createWrite(-5, 1))).isEqualTo(first);
    }

    @Test
    void checkpointDropsFinishedOutcomesAndKeepsTheOthers() {
        WriteOutcome kept = apply(createWrite(1, 1));
        WriteOutcome finished = apply(createWrite(2, 1));
        writeCheckpoint();
        apply(createWrite(3, 1).addFinishedIds(createWrite(2, 1).getIdempotencyId()));
        writeCheckpoint();
        reopenState();
        assertThat(apply(createWrite(1, 1))).isEqualTo(kept);
        assertThat(apply(createWrite(2, 1))).isNotEqualTo(finished);
    }

    private static ByteString drawKey(RandomGenerator random) {
        byte[] key = new byte[random.nextInt(4)];
        for (int index = 0; index < key.length; index++) {
            key[index] = (byte) random.nextInt(-3, 4);
        }
        return ByteString.copyFrom(key);
    }

    private static VersionedRange drawRange(RandomGenerator random, long version) {
        ByteString start = drawKey(random);
        return VersionedRange.newBuilder()
                .setStart(start)
                .setEnd(random.nextInt(3) == 0 ? KeyRange.ofKey(start).end() : drawKey(random))
                .setVersion(
                        random.nextInt(4) == 0 ? 0 : Math.max(0, version - random.nextLong(1L << random.nextInt(11))))
                .build();
    }

    private static boolean isInRange(MetadataCell cell, VersionedRange range) {
        return new KeyRange(range.getStart(), range.getEnd()).contains(cell.getKey());
    }

    /** Checkpoints become durable, and are released, at random later times. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4 << 10, 32 << 10, 1 << 20})
    void partitionsAnswerLikeSortedMaps(int cacheBytes) {
        RandomGenerator random = new SplittableRandom(cacheBytes);
        budget = new CacheBudget(cacheBytes, 1);
        reopenState();
        Map<ByteString, NavigableMap<ByteString, MetadataCell>> models = new HashMap<>();
        Queue<Runnable> checkpointSteps = new ArrayDeque<>();
        for (long version = 1; version < 8000; version++) {
            ByteString partition = ByteString.copyFrom(new byte[random.nextInt(3)]);
            NavigableMap<ByteString, MetadataCell> model =
                    models.computeIfAbsent(partition, _ -> new TreeMap<>(KeyRange.KEY_ORDER));
            MetadataWrite.Builder write = MetadataWrite.newBuilder().setPartition(partition);
            if (random.nextInt(150) == 0) {
                VersionedRange deleted = drawRange(random, version);
                write.addChangesBuilder().setDelete(deleted);
                model.values().removeIf(cell -> isInRange(cell, deleted) && cell.getVersion() <= deleted.getVersion());
            }
            ByteString key = drawKey(random);
            write.addChangesBuilder().getPutBuilder().setKey(key).setValue(key);
            model.put(
                    key,
                    MetadataCell.newBuilder()
                            .setKey(key)
                            .setValue(key)
                            .setVersion(version)
                            .build());
            apply(write);

            if (random.nextInt(20) == 0) {
                Batch batch = state.createCheckpoint();
                long checkpointVersion = version;
                checkpointSteps.add(() -> store.write(batch).join());
                checkpointSteps.add(() -> state.releaseChanges(checkpointVersion));
            }
            if (!checkpointSteps.isEmpty() && random.nextInt(8) == 0) {
                checkpointSteps.remove().run();
            }
            if (checkpointSteps.isEmpty() && random.nextInt(100) == 0) {
                store.writeAndFlush(state.createCheckpoint());
                reopenState();
            }

            VersionedRange range = drawRange(random, version);
            int limit = random.nextInt(1 << random.nextInt(10));
            MetadataRead.Builder read = MetadataRead.newBuilder().setPartition(partition);
            read.addQueriesBuilder().setRange(range).setLimit(limit);
            MetadataReadResult cached = state.tryReadCached(read.build(), 20);
            MetadataReadResult result = state.read(read.build());
            assertThat(cached).isIn(null, result);
            assertThat(result.getMatches(0).getCellsList())
                    .isEqualTo(model.values().stream()
                            .filter(cell -> isInRange(cell, range) && cell.getVersion() > range.getVersion())
                            .limit(limit)
                            .toList());
            assertThat(budget.getUsedBytes()).isBetween(0L, (long) cacheBytes);
        }
        assertThat(state.getSummary().getSizeBytes())
                .isEqualTo(models.values().stream()
                        .flatMap(model -> model.keySet().stream())
                        .mapToLong(key -> 2L * key.size())
                        .sum());
    }

    @Test
    void deletedCellsLeaveNothingInTheStore() {
        IntStream.range(0, 3000).forEach(id -> apply(createWrite(id, 1).clearIdempotencyId()));
        writeCheckpoint();
        MetadataWrite.Builder deleteAll = MetadataWrite.newBuilder();
        deleteAll.addChangesBuilder().getDeleteBuilder().setVersion(Long.MAX_VALUE);
        apply(deleteAll);
        writeCheckpoint();
        List<byte[]> keys = new ArrayList<>();
        store.scan(new byte[] {StateKeys.PREFIX}, new byte[] {StateKeys.PREFIX + 1}, (key, _) -> keys.add(key));
        assertThat(keys).containsExactly(new StateKeys(GROUP_ID).ofSummary());
    }

    /** A poll of a large partition reads what has changed, and its repetition reads nothing. */
    @Test
    void queryOfChangesReadsOnlyThoseFromTheStore() {
        IntStream.range(0, 5000).forEach(id -> apply(createWrite(id, 1).clearIdempotencyId()));
        writeCheckpoint();
        AtomicInteger readCount = new AtomicInteger();
        state = new MetadataState(
                new StoreReader() {
                    @Override
                    public byte[] get(byte[] key) {
                        readCount.incrementAndGet();
                        return store.get(key);
                    }

                    @Override
                    public void scan(byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
                        readCount.incrementAndGet();
                        store.scan(start, end, (key, value) -> {
                            readCount.incrementAndGet();
                            return visitor.test(key, value);
                        });
                    }
                },
                GROUP_ID,
                budget);
        MetadataRead.Builder poll = READ_ALL.toBuilder();
        poll.getQueriesBuilder(0).getRangeBuilder().setVersion(4990);
        poll.addQueriesBuilder().setLimit(1).getRangeBuilder().setStart(ByteString.copyFromUtf8("x"));

        assertThat(state.read(poll.build()).getMatches(0).getCellsList()).hasSize(10);
        assertThat(readCount.getAndSet(0)).isLessThan(100);
        assertThat(state.read(poll.build()).getMatches(0).getCellsList()).hasSize(10);
        assertThat(state.tryReadCached(poll.build(), 10)).isEqualTo(state.read(poll.build()));
        assertThat(state.tryReadCached(poll.build(), 9)).isNull();
        assertThat(readCount).hasValue(0);
    }

    @Test
    void historyHasItsOwnPositionsIncludingThoseWithoutTermIdAndInDroppedTerms() {

        List<HistoryPosition> positions = new ArrayList<>();
        for (int index = 1; index <= TermHistory.MAX_TERM_COUNT + 3; index++) {
            state.apply(index, MetadataWrite.newBuilder().setTermId(index - 1).build());
            positions.add(state.getSummary().getPosition());
            restoreFromSnapshot();
            StateSummary current = state.getSummary();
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
    void snapshotKeepsOldTermsWhichNoWriteChecks() {

        int termCount = TermHistory.MAX_TERM_COUNT + TermHistory.MAX_OLD_TERM_COUNT + 1;
        for (int index = 1; index <= termCount; index++) {
            state.apply(index, MetadataWrite.newBuilder().setTermId(index).build());
        }
        restoreFromSnapshot();
        StateSummary restored = state.getSummary();
        HistoryPosition lost =
                HistoryPosition.newBuilder().setVersion(2).setTermId(-1).build();

        assertThat(restored.hasLost(lost)).isTrue();
        assertThat(restored.hasLost(lost.toBuilder().setTermId(2).build())).isFalse();
        assertThat(restored.hasLost(lost.toBuilder().setVersion(1).build())).isFalse();
        // A replica of release 0.2.0 would apply this write.
        state.apply(termCount + 1, MetadataWrite.newBuilder().setObserved(lost).build());
        assertThat(state.getSummary().isHalted()).isFalse();
    }
}
