package dev.packtable.table;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** What every {@link MetadataTable} must do. The tests may share one table, since each uses a partition of its own. */
public abstract class MetadataTableContract {
    private MetadataTable table;
    private ByteString partition;

    protected abstract MetadataTable getTable();

    @BeforeEach
    protected void setUp(TestInfo test) {
        table = getTable();
        partition = copyFromUtf8(test.getDisplayName());
    }

    private static Mutation put(String key, String value) {
        return new Mutation.Put(copyFromUtf8(key), copyFromUtf8(value));
    }

    private long applyMutations(Mutation... mutations) {
        return ((WriteResult.Applied) table.write(partition, List.of(), List.of(mutations))).version();
    }

    private List<String> readCells(RangeQuery query) {
        return table.read(partition, List.of(query)).cells().getFirst().stream()
                .map(cell -> cell.key().toStringUtf8() + "=" + cell.value().toStringUtf8())
                .toList();
    }

    private List<String> readAllCells() {
        return readCells(RangeQuery.ofRange(KeyRange.ALL));
    }

    @Test
    protected void versionsExceedAllThatWereReturnedBefore() {
        long emptyVersion = table.read(partition, List.of()).version();
        long firstVersion = applyMutations(put("a", "1"));
        long secondVersion = applyMutations(put("b", "2"));
        assertThat(firstVersion).isPositive().isGreaterThan(emptyVersion).isLessThan(secondVersion);
        assertThat(table.read(partition, List.of()).version()).isGreaterThanOrEqualTo(secondVersion);
        assertThat(table.readCell(partition, copyFromUtf8("a")))
                .contains(new VersionedCell(copyFromUtf8("a"), copyFromUtf8("1"), firstVersion));
    }

    @Test
    protected void eachFollowerOfABatchHasItsOwnConditionsAndVersion() {
        BatchedWrite creation = new BatchedWrite(
                List.of(Condition.requireAbsent(copyFromUtf8("c")), Condition.requireAbsent(copyFromUtf8("b"))),
                List.of(put("b", "1")),
                List.of(put("conflict", "b")));
        BatchedWrite last = new BatchedWrite(
                List.of(),
                List.of(put("c", "1"), new Mutation.PutInOutbox(partition, copyFromUtf8("mark"))),
                List.of(put("conflict", "c")));

        List<WriteResult> results =
                table.writeBatch(partition, List.of(), List.of(put("a", "1")), List.of(creation, creation, last));

        assertThat(readAllCells()).containsExactly("a=1", "b=1", "c=1", "conflict=b");
        List<Long> versions = Stream.of("a", "b", "conflict", "c")
                .map(key -> table.readCell(partition, copyFromUtf8(key))
                        .orElseThrow()
                        .version())
                .toList();
        assertThat(versions).isSorted().doesNotHaveDuplicates();
        assertThat(results)
                .containsExactly(
                        new WriteResult.Applied(versions.get(0)),
                        new WriteResult.Applied(versions.get(1)),
                        new WriteResult.Conflict(1),
                        new WriteResult.Applied(versions.get(3)));
        assertThat(listOutboxesWithKey(partition)).hasSize(1);
        assertThat(table.read(partition, List.of()).version()).isGreaterThanOrEqualTo(versions.getLast());
        assertThat(applyMutations(put("d", "1"))).isGreaterThan(versions.getLast());
    }

    @Test
    protected void conflictOfTheFirstWriteSkipsItsFollowers() {
        BatchedWrite follower = new BatchedWrite(List.of(), List.of(put("b", "1")), List.of(put("c", "1")));

        assertThat(table.writeBatch(
                        partition,
                        List.of(new Condition.VersionEquals(copyFromUtf8("a"), 1)),
                        List.of(put("a", "1")),
                        List.of(follower)))
                .containsExactly(new WriteResult.Conflict(0));
        assertThat(readAllCells()).isEmpty();
    }

    @Test
    protected void incrementReturnsTheNewValueUntilTheBoundIsExceeded() {
        ByteString key = copyFromUtf8("counter");
        List<Condition> bound = List.of(new Condition.CounterAtMost(key, 10));
        List<Mutation> increment = List.of(new Mutation.Increment(key, 5));
        assertThat(table.write(partition, bound, increment)).isEqualTo(new WriteResult.Conflict(0));

        assertThat(Stream.of(List.<Condition>of(), bound, bound)
                        .map(conditions -> ((WriteResult.Incremented) table.write(partition, conditions, increment))
                                .counterValue()))
                .containsExactly(5L, 10L, 15L);
        assertThat(table.write(partition, bound, increment)).isEqualTo(new WriteResult.Conflict(0));
        assertThat(table.readCell(partition, key).orElseThrow().value()).isEqualTo(Counters.encodeValue(15));
    }

    @Test
    protected void partitionsAreSeparate() {
        applyMutations(put("a", "1"));
        for (int index = 0; index < 100; index++) {
            assertThat(table.readCell(partition.concat(copyFromUtf8("/" + index)), copyFromUtf8("a")))
                    .isEmpty();
        }
    }

    @Test
    protected void outboxCellCommitsWithItsWrite() {
        List<Mutation> mutations = List.of(put("a", "1"), new Mutation.PutInOutbox(partition, copyFromUtf8("mark")));
        table.write(partition, List.of(new Condition.VersionEquals(copyFromUtf8("a"), 1)), mutations);
        assertThat(listOutboxesWithKey(partition)).isEmpty();

        long version = applyMutations(mutations.toArray(Mutation[]::new));
        assertThat(readAllCells()).containsExactly("a=1");
        applyMutations(Mutation.deleteRange(KeyRange.ALL));

        assertThat(listOutboxesWithKey(partition)).hasSize(1);
        ByteString outbox = listOutboxesWithKey(partition).getFirst();
        assertThat(table.readCell(outbox, partition))
                .contains(new VersionedCell(partition, copyFromUtf8("mark"), version));
        table.write(outbox, List.of(), List.of(Mutation.deleteKey(partition)));
        assertThat(listOutboxesWithKey(partition)).isEmpty();
    }

    private List<ByteString> listOutboxesWithKey(ByteString key) {
        return IntStream.range(0, table.getTabletCount())
                .mapToObj(Outbox::getPartition)
                .filter(outbox -> table.readCell(outbox, key).isPresent())
                .toList();
    }

    @Test
    protected void queriesFilterByRangeVersionAndLimit() {
        long version = applyMutations(put("a", "1"), put("b", "1"), put("c", "1"), put("é", "1"));
        applyMutations(put("d", "2"), put("b", "2"));
        assertThat(readAllCells()).containsExactly("a=1", "b=2", "c=1", "d=2", "é=1");
        assertThat(readCells(RangeQuery.ofRange(new KeyRange(copyFromUtf8("b"), copyFromUtf8("d")))))
                .containsExactly("b=2", "c=1");
        assertThat(readCells(RangeQuery.ofChanges(KeyRange.ALL, version))).containsExactly("b=2", "d=2");
        assertThat(readCells(new RangeQuery(KeyRange.ALL, version, 1))).containsExactly("b=2");
    }

    @Test
    protected void appliesMutationsInOrder() {
        applyMutations(put("a", "1"), Mutation.deleteRange(KeyRange.ALL), put("b", "1"), put("b", "2"));
        assertThat(readAllCells()).containsExactly("b=2");
    }

    @Test
    protected void deleteKeepsCellsAboveMaxVersion() {
        long version = applyMutations(put("a", "1"), put("b", "1"));
        applyMutations(put("b", "2"));
        applyMutations(new Mutation.Delete(KeyRange.ALL, version));
        assertThat(readAllCells()).containsExactly("b=2");
    }

    @Test
    protected void conflictNamesFirstFailedConditionAndChangesNothing() {
        long version = applyMutations(put("a", "1"));
        List<Condition> satisfied = List.of(
                new Condition.VersionEquals(copyFromUtf8("a"), version),
                Condition.requireAbsent(copyFromUtf8("b")),
                new Condition.NoneNewer(KeyRange.ALL, version),
                new Condition.SameGeneration(version));
        for (Condition failing : List.of(
                Condition.requireAbsent(copyFromUtf8("a")),
                new Condition.VersionEquals(copyFromUtf8("b"), version),
                new Condition.NoneNewer(KeyRange.ALL, version - 1),
                new Condition.SameGeneration(version + MetadataTable.VERSIONS_PER_GENERATION))) {
            List<Condition> conditions = Stream.concat(satisfied.stream(), Stream.of(failing, failing))
                    .toList();
            assertThat(table.write(partition, conditions, List.of(put("a", "2"))))
                    .isEqualTo(new WriteResult.Conflict(4));
        }
        assertThat(readAllCells()).containsExactly("a=1");
        assertThat(table.write(partition, satisfied, List.of(put("a", "2"))).isApplied())
                .isTrue();
    }

    @Test
    protected void exactlyOneOfRacingWritesWins() {
        AtomicInteger appliedCount = new AtomicInteger();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < 200; index++) {
                String key = "key" + index / 8;
                threads.execute(() -> {
                    if (table.write(
                                    partition,
                                    List.of(Condition.requireAbsent(copyFromUtf8(key))),
                                    List.of(put(key, "")))
                            .isApplied()) {
                        appliedCount.incrementAndGet();
                    }
                });
            }
        }
        assertThat(appliedCount).hasValue(25);
    }

    @Test
    protected void readsPartitionOfManyMegabytes() {
        ByteString value = TestCells.createBytes(new SplittableRandom(1), MetadataTable.MAX_WRITE_BYTES - 100);
        for (int index = 0; index < 12; index++) {
            applyMutations(new Mutation.Put(copyFromUtf8("key" + index), value));
        }
        assertThat(table.read(partition, List.of(RangeQuery.ofRange(KeyRange.ALL)))
                        .cells()
                        .getFirst())
                .hasSize(12)
                .allMatch(cell -> cell.value().equals(value));
    }
}
