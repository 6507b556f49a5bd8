package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.proto.RefLogRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.StorageTime;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds latency and every failure that the contract of {@link MetadataTable} allows to {@code storage}. */
record SimulatedMetadataTable(
        MetadataTable storage,
        Scheduler scheduler,
        FaultInjector faults,
        HeldWrites heldWrites,
        WriteListener listener,
        Function<String, Operation> operationsByLabel,
        Function<StoredValue, ByteString> valueReader)
        implements MetadataTable {
    interface WriteListener {
        void onWrite(ByteString partition, List<ByteString> keys, @Nullable Operation writer);
    }

    @Override
    public ReadResult read(ByteString partition, List<RangeQuery> queries) {
        String callSite = describeCall(
                "read",
                partition,
                queries.stream().map(query -> query.range().start()).toList());
        faults.simulateRequest(callSite);
        ReadResult result = storage.read(partition, queries);
        scheduler.recordEvent(() -> callSite + " in " + formatPartition(partition) + " at version " + result.version());
        return faults.simulateResponse(result);
    }

    @Override
    public WriteResult write(ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
        SimulatedThread writer = scheduler.getRunningThread();
        return sendWrite(
                partition,
                conditions,
                mutations,
                () -> applyWrite(partition, conditions, mutations, writer, writer.operation));
    }

    /** No other thread runs between the writes, and the invariants are checked after each. */
    @Override
    public List<WriteResult> writeBatch(
            ByteString partition, List<Condition> conditions, List<Mutation> mutations, List<BatchedWrite> followers) {
        checkInvariant(storage.isEnabled(ClusterVersion.V4), "a batch was sent before cluster version 4");
        SimulatedThread writer = scheduler.getRunningThread();
        return sendWrite(
                partition,
                Stream.concat(
                                conditions.stream(),
                                followers.stream().flatMap(follower -> follower.conditions().stream()))
                        .toList(),
                Stream.concat(mutations.stream(), followers.stream().flatMap(follower -> follower.mutations().stream()))
                        .toList(),
                () -> {
                    List<WriteResult> results =
                            new ArrayList<>(List.of(applyWrite(partition, conditions, mutations, writer, null)));
                    for (BatchedWrite follower : results.getFirst().isApplied() ? followers : List.<BatchedWrite>of()) {
                        results.add(applyWrite(
                                partition, follower.conditions(), follower.mutations(), writer, findPush(follower)));
                        if (!results.getLast().isApplied()) {
                            var _ = applyWrite(partition, List.of(), follower.conflictMutations(), writer, null);
                        }
                    }
                    return results;
                });
    }

    /** The subject of a push's ref log record is the label of its operation. */
    private Operation findPush(BatchedWrite write) {
        return operationsByLabel.apply(write.mutations().stream()
                .flatMap(
                        mutation -> mutation instanceof Mutation.Put put ? findLogRecord(put).stream() : Stream.empty())
                .findFirst()
                .orElseThrow()
                .getSubject());
    }

    private Optional<RefLogRecord> findLogRecord(Mutation.Put put) {
        if (put.key().startsWith(PoolCell.LARGE_REF_LOG.getKey())) {
            return Optional.of(Codecs.parseRecord(
                    RefLogRecord.parser(), valueReader.apply(Codecs.parseRecord(StoredValue.parser(), put.value()))));
        }
        return put.key().startsWith(PoolCell.REF_LOG.getKey())
                ? Optional.of(Codecs.parseRecord(RefLogRecord.parser(), put.value()))
                : Optional.empty();
    }

    private WriteResult applyWrite(
            ByteString partition,
            List<Condition> conditions,
            List<Mutation> mutations,
            SimulatedThread writer,
            @Nullable Operation operation) {
        List<ByteString> keys = listFirstKeys(mutations);
        WriteResult result = storage.write(partition, conditions, mutations);
        scheduler.recordEvent(() -> describeCall("write", partition, keys) + " in " + formatPartition(partition)
                + " by t" + writer.id + ": " + result);
        if (result.isApplied()) {
            listener.onWrite(partition, keys, operation);
        }
        return result;
    }

    private static List<ByteString> listFirstKeys(List<Mutation> mutations) {
        return mutations.stream()
                .flatMap(mutation -> findFirstKey(mutation).stream())
                .toList();
    }

    private <T> T sendWrite(
            ByteString partition, List<Condition> conditions, List<Mutation> mutations, Supplier<T> write) {
        String callSite = describeCall("write", partition, listFirstKeys(mutations));
        faults.simulateRequest(callSite);
        if (faults.shouldInject(Fault.HELD_WRITE, callSite)) {
            return heldWrites.holdWrite(partition, conditions, write, faults.nextPause());
        }
        heldWrites.releaseConflicting(partition, mutations);
        if (faults.shouldInject(Fault.UNKNOWN_OUTCOME_APPLIED)) {
            var _ = write.get();
        } else if (faults.shouldInject(Fault.UNKNOWN_OUTCOME_DELAYED)) {
            faults.deliverLater(() -> {
                var _ = write.get();
            });
        } else if (!faults.shouldInject(Fault.UNKNOWN_OUTCOME_LOST)) {
            return faults.simulateResponse(write.get());
        }
        throw new UnknownOutcomeException("injected timeout of " + callSite, null);
    }

    @Override
    public StorageTime readTime() {
        faults.simulateRequest("read time");
        return faults.simulateResponse(estimateTime());
    }

    @Override
    public StorageTime estimateTime() {
        return StorageTime.ofExact(
                SimulatedRuntime.START_EPOCH_MILLIS + TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNanos()));
    }

    @Override
    public int getClusterVersion() {
        return storage.getClusterVersion();
    }

    @Override
    public int getTabletCount() {
        return storage.getTabletCount();
    }

    @Override
    public int getTabletIndex(ByteString partition) {
        return storage.getTabletIndex(partition);
    }

    static Optional<PoolId> parsePoolId(ByteString partition) {
        return partition.size() == Long.BYTES
                ? Optional.of(new PoolId(partition.asReadOnlyByteBuffer().getLong()))
                : Optional.empty();
    }

    /** Names a call by the kinds of pool cells that it starts at, or else by the kind of its partition. */
    private static String describeCall(String method, ByteString partition, List<ByteString> keys) {
        StringBuilder description = new StringBuilder(method).append(' ');
        if (parsePoolId(partition).isEmpty()) {
            return description.append(partition.toStringUtf8().split("/", 2)[0]).toString();
        }
        for (ByteString key : keys) {
            String kind = key.isEmpty() ? "*" : Character.toString(key.byteAt(0));
            if (description.indexOf(kind, method.length()) < 0) {
                description.append(kind);
            }
        }
        return description.toString();
    }

    private static String formatPartition(ByteString partition) {
        return parsePoolId(partition).map(PoolId::toString).orElseGet(partition::toStringUtf8);
    }

    private static Optional<ByteString> findFirstKey(Mutation mutation) {
        return switch (mutation) {
            case Mutation.Put put -> Optional.of(put.key());
            case Mutation.Increment increment -> Optional.of(increment.key());
            case Mutation.PutInOutbox _ -> Optional.empty();
            case Mutation.Delete delete -> Optional.of(delete.range().start());
        };
    }
}
