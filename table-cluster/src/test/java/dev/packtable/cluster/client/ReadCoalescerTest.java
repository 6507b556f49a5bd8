package dev.packtable.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.MetadataCell;
import dev.packtable.cluster.proto.MetadataReadResult;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.KeyRange;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.VersionedCell;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReadCoalescerTest {
    private static final ByteString PARTITION = ByteString.copyFromUtf8("partition");
    private static final RangeQuery ALL_CELLS = RangeQuery.ofRange(KeyRange.ALL);

    private static final class ImmediateScheduler implements Scheduler {
        @Override
        public long getNanoTime() {
            return 0;
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            return Timer.NONE;
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }
    }

    private record Call(List<RangeQuery> queries, CompletableFuture<MetadataReadResult> result) {
        /** Answers as a partition whose cells have the versions from 1 to {@code version}. */
        void answer(long version) {
            MetadataReadResult.Builder answer = MetadataReadResult.newBuilder().setVersion(version);
            for (RangeQuery query : queries) {
                answer.addMatchesBuilder()
                        .addAllCells(LongStream.rangeClosed(query.afterVersion() + 1, version)
                                .limit(query.limit())
                                .mapToObj(cellVersion -> MetadataCell.newBuilder()
                                        .setVersion(cellVersion)
                                        .build())
                                .toList());
            }
            result.complete(answer.build());
        }
    }

    private final List<Call> calls = new ArrayList<>();
    private final ReadCoalescer coalescer = new ReadCoalescer((_, queries, _) -> {
        calls.add(new Call(queries, new CompletableFuture<>()));
        return calls.getLast().result();
    });

    ReadCoalescerTest() {
        for (int count = 0; count < 3; count++) {
            var _ = read(ALL_CELLS);
        }
    }

    private CompletableFuture<ReadResult> read(RangeQuery query) {
        return coalescer
                .read(PARTITION, List.of(query), new Deadline(new ImmediateScheduler(), Duration.ofSeconds(1)))
                .thenApply(answer -> MetadataCodec.decodeResult(answer, List.of(query)));
    }

    private static List<Long> listVersions(CompletableFuture<ReadResult> read) {
        return read.resultNow().cells().getFirst().stream()
                .map(VersionedCell::version)
                .toList();
    }

    @Test
    void readDoesNotJoinACallThatStartedBeforeIt() {
        CompletableFuture<ReadResult> read = read(ALL_CELLS);
        List.copyOf(calls).forEach(call -> call.answer(1));
        assertThat(read).isNotDone();
        calls.get(3).answer(2);
        assertThat(listVersions(read)).containsExactly(1L, 2L);
    }

    @Test
    void waitingReadsOfChangesShareTheOldestQueryUnlessALimitCouldHideCells() {
        CompletableFuture<ReadResult> newer = read(RangeQuery.ofChanges(KeyRange.ALL, 3));
        CompletableFuture<ReadResult> older = read(RangeQuery.ofChanges(KeyRange.ALL, 2));
        CompletableFuture<ReadResult> olderLimited = read(new RangeQuery(KeyRange.ALL, 1, 1));
        CompletableFuture<ReadResult> newerLimited = read(new RangeQuery(KeyRange.ALL, 2, 1));
        calls.getFirst().answer(3);
        assertThat(calls.get(3).queries()).hasSize(3);
        calls.get(3).answer(4);
        assertThat(listVersions(newer)).containsExactly(4L);
        assertThat(listVersions(older)).containsExactly(3L, 4L);
        assertThat(listVersions(olderLimited)).containsExactly(2L);
        assertThat(listVersions(newerLimited)).containsExactly(3L);
    }

    @Test
    void readThatIsTooLargeFailsAlone() {
        CompletableFuture<ReadResult> large = read(ALL_CELLS);
        CompletableFuture<ReadResult> small = read(new RangeQuery(KeyRange.ALL, 0, 1));
        calls.getFirst().answer(2);
        calls.get(3).result().completeExceptionally(new IllegalArgumentException("too large"));
        calls.get(4).result().completeExceptionally(new IllegalArgumentException("too large"));
        calls.get(5).answer(2);
        assertThat(large.exceptionNow()).hasMessage("too large");
        assertThat(listVersions(small)).containsExactly(1L);
    }

    @Test
    void largeAnswersLeaveOneCallInFlight() {
        CompletableFuture<ReadResult> read = read(ALL_CELLS);
        calls.get(0).answer(1000);
        calls.get(1).answer(1000);
        assertThat(calls).hasSize(3);
        calls.get(2).answer(1000);
        calls.get(3).answer(1000);
        assertThat(listVersions(read)).hasSize(1000);
    }
}
