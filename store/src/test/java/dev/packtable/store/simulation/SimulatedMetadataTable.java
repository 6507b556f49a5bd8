package dev.packtable.store.simulation;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.WriteResult;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds latency and every failure that the contract of {@link MetadataTable} allows to {@code storage}. */
record SimulatedMetadataTable(
        MetadataTable storage, Scheduler scheduler, FaultInjector faults, HeldWrites heldWrites, WriteListener listener)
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
        List<ByteString> keys = mutations.stream()
                .flatMap(mutation -> findFirstKey(mutation).stream())
                .toList();
        String callSite = describeCall("write", partition, keys);
        SimulatedThread writer = scheduler.getRunningThread();
        Supplier<WriteResult> write = () -> {
            WriteResult result = storage.write(partition, conditions, mutations);
            scheduler.recordEvent(
                    () -> callSite + " in " + formatPartition(partition) + " by t" + writer.id + ": " + result);
            if (result.isApplied()) {
                listener.onWrite(partition, keys, writer.operation);
            }
            return result;
        };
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
    public int getClusterVersion() {
        return storage.getClusterVersion();
    }

    @Override
    public int getTabletCount() {
        return storage.getTabletCount();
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
            case Mutation.PutInOutbox _ -> Optional.empty();
            case Mutation.Delete delete -> Optional.of(delete.range().start());
        };
    }
}
