package dev.packtable.cluster.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.MetadataReadResult;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.KeyRange;
import dev.packtable.table.RangeQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds a client's reads in flight to each partition. The reads that wait share the next call, which starts after they have all
 * arrived, and which has each range once. A slow group therefore gets fewer calls, and sends a change once for all who lack it.
 * Confined to the scheduler of the deadlines. See journal/metadata-overload.md.
 */
final class ReadCoalescer {
    private static final int MAX_CALLS_PER_PARTITION = 3;

    /** After an answer with more cells, one call runs at a time, since concurrent ones would mostly repeat each other's changes. */
    private static final int MAX_SMALL_ANSWER_CELLS = 128;

    /** A call takes no further read that would make it exceed this many distinct queries. */
    private static final int MAX_SHARED_QUERY_COUNT = 96;

    interface Sender {
        CompletableFuture<MetadataReadResult> send(ByteString partition, List<RangeQuery> queries, Deadline deadline);
    }

    /** {@code matches} has an element for each of the read's queries. Those may include cells that are too old for it. */
    record Answer(long version, List<MetadataReadResult.Matches> matches) {}

    /** Queries with one key are all answered by the one with the lowest version. */
    private record QueryKey(KeyRange range, int limit, long afterVersion) {
        static QueryKey of(RangeQuery query) {
            boolean isTruncatable =
                    query.limit() != Integer.MAX_VALUE && !query.range().isSingleKey();
            return new QueryKey(query.range(), query.limit(), isTruncatable ? query.afterVersion() : 0);
        }
    }

    private static final class Read {
        final List<RangeQuery> queries;
        final Deadline deadline;
        final CompletableFuture<Answer> result = new CompletableFuture<>();
        Scheduler.Timer timer = Scheduler.Timer.NONE;
        boolean needsOwnCall;

        Read(List<RangeQuery> queries, Deadline deadline) {
            this.queries = queries;
            this.deadline = deadline;
        }
    }

    private final Sender sender;
    private final Map<ByteString, PartitionReads> readsByPartition = new HashMap<>();

    ReadCoalescer(Sender sender) {
        this.sender = sender;
    }

    CompletableFuture<Answer> read(ByteString partition, List<RangeQuery> queries, Deadline deadline) {
        Read read = new Read(queries, deadline);
        readsByPartition.computeIfAbsent(partition, PartitionReads::new).add(read);
        return read.result;
    }

    private final class PartitionReads {
        private final ByteString partition;
        private final SequencedSet<Read> waitingReads = new LinkedHashSet<>();
        private final List<Deadline> runningCalls = new ArrayList<>(MAX_CALLS_PER_PARTITION);

        private int maxCallCount = MAX_CALLS_PER_PARTITION;

        PartitionReads(ByteString partition) {
            this.partition = partition;
        }

        void add(Read read) {
            if (runningCalls.size() < maxCallCount) {
                startCall(List.of(read), read.queries, Map.of());
                return;
            }
            waitingReads.add(read);
            read.timer = read.deadline.getScheduler().schedule(read.deadline.getCallTimeout(), () -> {
                waitingReads.remove(read);
                read.result.completeExceptionally(runningCalls.getFirst().createPendingFailure());
            });
        }

        private void startSharedCall() {
            List<Read> reads = new ArrayList<>(List.of(waitingReads.removeFirst()));
            Map<QueryKey, RangeQuery> merged = new LinkedHashMap<>();
            mergeQueries(reads.getFirst(), merged);
            while (!reads.getFirst().needsOwnCall
                    && !waitingReads.isEmpty()
                    && merged.size() + waitingReads.getFirst().queries.size() <= MAX_SHARED_QUERY_COUNT) {
                reads.add(waitingReads.removeFirst());
                mergeQueries(reads.getLast(), merged);
            }
            Map<QueryKey, Integer> indexes = new HashMap<>();
            merged.keySet().forEach(key -> indexes.put(key, indexes.size()));
            startCall(reads, List.copyOf(merged.values()), indexes);
        }

        private static void mergeQueries(Read read, Map<QueryKey, RangeQuery> merged) {
            for (RangeQuery query : read.queries) {
                merged.merge(
                        QueryKey.of(query),
                        query,
                        (first, second) -> first.afterVersion() <= second.afterVersion() ? first : second);
            }
        }

        /** {@code indexes} locates each key in {@code queries}. It is empty if those are a single read's own. */
        private void startCall(List<Read> reads, List<RangeQuery> queries, Map<QueryKey, Integer> indexes) {
            Deadline deadline = reads.getLast().deadline;
            runningCalls.add(deadline);
            deadline.getScheduler()
                    .onCompletion(
                            Done.asFuture().thenCompose(_ -> sender.send(partition, queries, deadline)),
                            result -> {
                                int cellCount = result.getMatchesList().stream()
                                        .mapToInt(MetadataReadResult.Matches::getCellsCount)
                                        .sum();
                                maxCallCount = cellCount > MAX_SMALL_ANSWER_CELLS ? 1 : MAX_CALLS_PER_PARTITION;
                                finishCall(deadline);
                                reads.forEach(read -> answerRead(read, result, indexes));
                            },
                            failure -> {
                                handleFailure(reads, failure);
                                finishCall(deadline);
                            });
        }

        private static void answerRead(Read read, MetadataReadResult result, Map<QueryKey, Integer> indexes) {
            read.timer.cancel();
            List<MetadataReadResult.Matches> matches = indexes.isEmpty()
                    ? result.getMatchesList()
                    : read.queries.stream()
                            .map(query -> result.getMatches(requireNonNull(indexes.get(QueryKey.of(query)))))
                            .toList();
            read.result.complete(new Answer(result.getVersion(), matches));
        }

        /** One read that is too large must not fail the others. */
        private void handleFailure(List<Read> reads, Throwable failure) {
            for (Read read : reads.reversed()) {
                if (reads.size() > 1 && failure instanceof IllegalArgumentException && !read.result.isDone()) {
                    read.needsOwnCall = true;
                    waitingReads.addFirst(read);
                } else {
                    read.timer.cancel();
                    read.result.completeExceptionally(failure);
                }
            }
        }

        private void finishCall(Deadline deadline) {
            runningCalls.remove(deadline);
            while (!waitingReads.isEmpty() && runningCalls.size() < maxCallCount) {
                startSharedCall();
            }
            if (runningCalls.isEmpty()) {
                readsByPartition.remove(partition);
            }
        }
    }
}
