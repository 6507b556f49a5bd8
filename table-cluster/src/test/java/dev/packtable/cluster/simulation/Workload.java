package dev.packtable.cluster.simulation;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.Condition;
import dev.packtable.table.ExpectedCells;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.TestCells;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Clients that use both kinds of table without pause, and check each answer against named invariants. */
final class Workload {
    private static final int CLIENT_COUNT = 3;
    private static final ByteString PARTITION = ByteString.copyFromUtf8("counter");

    /** A value of the counter cell. Each write increments {@code count} on the condition that the cell is unchanged. */
    private record Increment(int count, long writeId) {
        static Increment decode(Optional<VersionedCell> cell) {
            return cell.map(present -> present.value().asReadOnlyByteBuffer())
                    .map(buffer -> new Increment(buffer.getInt(), buffer.getLong()))
                    .orElse(new Increment(0, 0));
        }

        ByteString encode() {
            return ByteString.copyFrom(
                    ByteBuffer.allocate(12).putInt(count).putLong(writeId).array());
        }
    }

    final List<Cell> acknowledgedCells = new ArrayList<>();
    private final Simulation simulation;
    private final Map<Integer, Increment> committedIncrements = new HashMap<>();
    private final Set<Increment> rejectedIncrements = new HashSet<>();
    private final List<SimulatedClient> clients = new ArrayList<>();
    private int highestCount;
    private int runningCount;
    private boolean stopping;

    Workload(SimulatedCluster cluster) {
        simulation = cluster.simulation;
        acknowledgedCells.addAll(cluster.client.writeNewCells(4));
        for (int index = 0; index < CLIENT_COUNT; index++) {
            SimulatedClient client = new SimulatedClient(cluster, getClientIds().get(index));
            clients.add(client);
            runningCount += 2;
            repeat(client, this::incrementCounter);
            repeat(client, this::useContent);
        }
    }

    static List<String> getClientIds() {
        return IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index -> "client-" + index)
                .toList();
    }

    int getHighestCount() {
        return highestCount;
    }

    void stop() {
        stopping = true;
        simulation.runUntil("EveryCallEnds", () -> runningCount == 0);
    }

    private void repeat(SimulatedClient client, Function<SimulatedClient, CompletableFuture<Void>> operation) {
        if (stopping) {
            runningCount--;
            return;
        }
        Runnable next = () -> client.process.schedule(
                Duration.ofMillis(simulation.random.nextInt(300)), () -> repeat(client, operation));
        runOperation(client, operation.apply(client), next);
    }

    private static void runOperation(SimulatedClient client, CompletableFuture<?> operation, Runnable next) {
        client.process.onCompletion(operation, _ -> next.run(), failure -> {
            if (!(failure instanceof UnavailableException || failure instanceof UnknownOutcomeException)) {
                throw new AssertionError(failure);
            }
            next.run();
        });
    }

    CompletableFuture<Void> incrementCounter(SimulatedClient client) {
        return readCounter(client).thenCompose(result -> {
            Increment current = Increment.decode(result.findFirst(0));
            Increment next = new Increment(current.count() + 1, simulation.random.nextLong());
            Condition unchanged = new Condition.VersionEquals(
                    SimulatedClient.KEY,
                    result.findFirst(0).map(VersionedCell::version).orElse(0L));
            return client.metadata
                    .write(
                            client.process,
                            PARTITION,
                            List.of(unchanged),
                            List.of(new Mutation.Put(SimulatedClient.KEY, next.encode())))
                    .handle((outcome, failure) -> {
                        if (outcome != null && outcome.isApplied()) {
                            recordCommitted(next);
                            startReadAfterWrite();
                        } else if (outcome != null || !(Futures.unwrap(failure) instanceof UnknownOutcomeException)) {
                            check(
                                    "OnlyDocumentedFailures",
                                    outcome != null || Futures.unwrap(failure) instanceof UnavailableException);
                            rejectedIncrements.add(next);
                            check("RejectedWriteHasNoEffect", !next.equals(committedIncrements.get(next.count())));
                        }
                        return null;
                    });
        });
    }

    private CompletableFuture<ReadResult> readCounter(SimulatedClient client) {
        int minimumCount = highestCount;
        return client.metadata
                .read(client.process, PARTITION, List.of(RangeQuery.ofKey(SimulatedClient.KEY)))
                .thenApply(result -> {
                    Increment current = Increment.decode(result.findFirst(0));
                    check("NoStaleMetadataRead", current.count() >= minimumCount);
                    recordCommitted(current);
                    return result;
                });
    }

    /** Right after an acknowledgement, a follower is the likeliest to lack the write. */
    private void startReadAfterWrite() {
        SimulatedClient reader = simulation.pickRandom(clients);
        runningCount++;
        runOperation(reader, readCounter(reader), () -> runningCount--);
    }

    private void recordCommitted(Increment increment) {
        check(
                "OneWinnerPerCompareAndSwap",
                committedIncrements
                        .computeIfAbsent(increment.count(), _ -> increment)
                        .equals(increment));
        check("RejectedWriteHasNoEffect", !rejectedIncrements.contains(increment));
        highestCount = Math.max(highestCount, increment.count());
    }

    private CompletableFuture<Void> useContent(SimulatedClient client) {
        int choice = simulation.random.nextInt(10);
        if (choice < 4) {
            List<Cell> cells = TestCells.createCells(simulation.random, 2, 8);
            return client.content.write(client.process, cells).thenRun(() -> acknowledgedCells.addAll(cells));
        }
        // Recent cells are the likeliest to be on two replicas only.
        List<Cell> cells = new ArrayList<>(
                acknowledgedCells.subList(Math.max(0, acknowledgedCells.size() - 12), acknowledgedCells.size()));
        cells.add(simulation.pickRandom(acknowledgedCells));
        if (choice < 8) {
            return client.content
                    .readRows(client.process, TestCells.getRows(cells))
                    .thenAccept(rows -> checkValues(
                            "QuorumReadSeesAcknowledgedWrites",
                            rows.stream().flatMap(List::stream).map(Cell::value).toList(),
                            cells));
        }
        if (choice < 9) {
            CellKey key = simulation.pickRandom(cells).key();
            return client.content
                    .scanKeys(client.process, new KeyRange(key.row(), ByteString.EMPTY), null, 3)
                    .thenAccept(keys -> check("QuorumReadSeesAcknowledgedWrites", keys.contains(key)));
        }
        if (simulation.random.nextBoolean()) {
            ExpectedCells receiver = new ExpectedCells(cells);
            return client.content
                    .readBulk(client.process, TestCells.getKeys(cells), receiver)
                    .thenAccept(receiver::checkAndOverwrite);
        }
        if (cells.getLast().value()[0] % 2 == 0) {
            return client.content
                    .readRanges(
                            client.process,
                            cells.stream()
                                    .map(cell -> TestCells.createRange(cell, 3, 5))
                                    .toList())
                    .thenAccept(ranges -> checkValues(
                            "NoWrongValue",
                            ranges,
                            cells.stream()
                                    .map(cell -> new Cell(cell.key(), Arrays.copyOfRange(cell.value(), 3, 8)))
                                    .toList()));
        }
        return client.content
                .read(client.process, TestCells.getKeys(cells), CellVerifier.CHECKSUM_ONLY)
                .thenAccept(values -> checkValues("NoWrongValue", values, cells));
    }

    private static void checkValues(String invariant, List<byte[]> actual, List<Cell> expected) {
        check(
                invariant,
                Arrays.deepEquals(
                        actual.toArray(), expected.stream().map(Cell::value).toArray()));
    }

    private static void check(String invariant, boolean holds) {
        if (!holds) {
            throw new AssertionError(invariant + " is violated");
        }
    }
}
