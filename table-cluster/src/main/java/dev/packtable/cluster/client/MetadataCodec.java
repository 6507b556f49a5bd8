package dev.packtable.cluster.client;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.MetadataCell;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.proto.VersionedRange;
import dev.packtable.cluster.proto.WriteOutcome;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Converts between the types of {@link MetadataTable} and their wire form. */
final class MetadataCodec {
    private MetadataCodec() {}

    static MetadataRead.Builder encodeRead(ByteString partition, List<RangeQuery> queries) {
        MetadataRead.Builder read = MetadataRead.newBuilder().setPartition(partition);
        for (RangeQuery query : queries) {
            read.addQueries(MetadataRead.Query.newBuilder()
                    .setRange(encodeRange(query.range(), query.afterVersion()))
                    .setLimit(query.limit()));
        }
        return read;
    }

    static ReadResult decodeResult(ReadCoalescer.Answer answer, List<RangeQuery> queries) {
        List<List<VersionedCell>> cells = new ArrayList<>(queries.size());
        for (int index = 0; index < queries.size(); index++) {
            long afterVersion = queries.get(index).afterVersion();
            cells.add(answer.matches().get(index).getCellsList().stream()
                    .filter(cell -> cell.getVersion() > afterVersion)
                    .map(cell -> new VersionedCell(cell.getKey(), cell.getValue(), cell.getVersion()))
                    .toList());
        }
        return new ReadResult(answer.version(), cells);
    }

    static MetadataWrite.Builder encodeWrite(
            ByteString partition, List<Condition> conditions, List<Mutation> mutations, List<BatchedWrite> followers) {
        long sizeBytes = streamMutations(mutations, followers)
                .mapToLong(Mutation::getSizeBytes)
                .sum();
        if (sizeBytes > MetadataTable.MAX_WRITE_BYTES) {
            throw new IllegalArgumentException(
                    "write of " + sizeBytes + " bytes exceeds the limit of " + MetadataTable.MAX_WRITE_BYTES);
        }

        MetadataWrite.Builder write = MetadataWrite.newBuilder().setPartition(partition);
        conditions.forEach(condition -> write.addChecks(encodeCondition(condition)));
        mutations.forEach(mutation -> write.addChanges(encodeMutation(mutation)));
        for (BatchedWrite follower : followers) {
            MetadataWrite.Follower.Builder encoded = MetadataWrite.Follower.newBuilder();
            follower.conditions().forEach(condition -> encoded.addChecks(encodeCondition(condition)));
            follower.mutations().forEach(mutation -> encoded.addChanges(encodeMutation(mutation)));
            follower.conflictMutations().forEach(mutation -> encoded.addConflictChanges(encodeMutation(mutation)));
            write.addFollowers(encoded);
        }
        return write;
    }

    static Stream<Mutation> streamMutations(List<Mutation> mutations, List<BatchedWrite> followers) {
        return Stream.concat(
                mutations.stream(),
                followers.stream()
                        .flatMap(follower ->
                                Stream.concat(follower.mutations().stream(), follower.conflictMutations().stream())));
    }

    /** Returns the results of an applied write and of its followers. */
    static List<WriteResult> decodeApplied(WriteOutcome outcome) {
        long version = outcome.getVersion() - outcome.getFollowerConflictsCount();
        List<WriteResult> results = new ArrayList<>();
        results.add(
                outcome.hasCounterValue()
                        ? new WriteResult.Incremented(version, outcome.getCounterValue())
                        : new WriteResult.Applied(version));
        for (int conflictIndex : outcome.getFollowerConflictsList()) {
            version++;
            results.add(conflictIndex < 0 ? new WriteResult.Applied(version) : new WriteResult.Conflict(conflictIndex));
        }
        return results;
    }

    private static MetadataWrite.Check.Builder encodeCondition(Condition condition) {
        MetadataWrite.Check.Builder check = MetadataWrite.Check.newBuilder();
        return switch (condition) {
            case Condition.VersionEquals(ByteString key, long version) ->
                check.setVersionEquals(MetadataCell.newBuilder().setKey(key).setVersion(version));
            case Condition.NoneNewer(KeyRange range, long version) -> check.setNoneNewer(encodeRange(range, version));
            case Condition.SameGeneration(long version) -> check.setSameGeneration(version);
            case Condition.CounterAtMost(ByteString key, long maxValue) ->
                check.setCounterAtMost(
                        MetadataWrite.Counter.newBuilder().setKey(key).setNumber(maxValue));
        };
    }

    private static MetadataWrite.Change.Builder encodeMutation(Mutation mutation) {
        MetadataWrite.Change.Builder change = MetadataWrite.Change.newBuilder();
        return switch (mutation) {
            case Mutation.Put(ByteString key, ByteString value) ->
                change.setPut(MetadataCell.newBuilder().setKey(key).setValue(value));
            case Mutation.PutInOutbox(ByteString key, ByteString value) ->
                change.setPutInOutbox(MetadataCell.newBuilder().setKey(key).setValue(value));
            case Mutation.Increment(ByteString key, long amount) ->
                change.setIncrement(
                        MetadataWrite.Counter.newBuilder().setKey(key).setNumber(amount));
            case Mutation.Delete(KeyRange range, long maxVersion) -> change.setDelete(encodeRange(range, maxVersion));
        };
    }

    private static VersionedRange.Builder encodeRange(KeyRange range, long version) {
        return VersionedRange.newBuilder()
                .setStart(range.start())
                .setEnd(range.end())
                .setVersion(version);
    }
}
