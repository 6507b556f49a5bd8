package dev.packtable.cluster.client;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.MetadataCell;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.MetadataReadResult;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.proto.VersionedRange;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.VersionedCell;
import java.util.ArrayList;
import java.util.List;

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

    static ReadResult decodeResult(MetadataReadResult result) {
        List<List<VersionedCell>> cells = new ArrayList<>(result.getMatchesCount());
        for (MetadataReadResult.Matches matches : result.getMatchesList()) {
            cells.add(matches.getCellsList().stream()
                    .map(cell -> new VersionedCell(cell.getKey(), cell.getValue(), cell.getVersion()))
                    .toList());
        }
        return new ReadResult(result.getVersion(), cells);
    }

    static MetadataWrite.Builder encodeWrite(
            ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
        checkSize(mutations);
        MetadataWrite.Builder write = MetadataWrite.newBuilder().setPartition(partition);
        for (Condition condition : conditions) {
            MetadataWrite.Check.Builder check = MetadataWrite.Check.newBuilder();
            write.addChecks(
                    switch (condition) {
                        case Condition.VersionEquals(ByteString key, long version) ->
                            check.setVersionEquals(
                                    MetadataCell.newBuilder().setKey(key).setVersion(version));
                        case Condition.NoneNewer(KeyRange range, long version) ->
                            check.setNoneNewer(encodeRange(range, version));
                        case Condition.SameGeneration(long version) -> check.setSameGeneration(version);
                    });
        }
        for (Mutation mutation : mutations) {
            MetadataWrite.Change.Builder change = MetadataWrite.Change.newBuilder();
            write.addChanges(
                    switch (mutation) {
                        case Mutation.Put(ByteString key, ByteString value) ->
                            change.setPut(MetadataCell.newBuilder().setKey(key).setValue(value));
                        case Mutation.PutInOutbox(ByteString key, ByteString value) ->
                            change.setPutInOutbox(
                                    MetadataCell.newBuilder().setKey(key).setValue(value));
                        case Mutation.Delete(KeyRange range, long maxVersion) ->
                            change.setDelete(encodeRange(range, maxVersion));
                    });
        }
        return write;
    }

    private static void checkSize(List<Mutation> mutations) {
        long sizeBytes = 0;
        for (Mutation mutation : mutations) {
            sizeBytes += switch (mutation) {
                case Mutation.Put put -> put.key().size() + put.value().size();
                case Mutation.PutInOutbox put -> put.key().size() + put.value().size();
                case Mutation.Delete delete -> delete.range().start().size();
            };
        }
        if (sizeBytes > MetadataTable.MAX_WRITE_BYTES) {
            throw new IllegalArgumentException(
                    "write of " + sizeBytes + " bytes exceeds the limit of " + MetadataTable.MAX_WRITE_BYTES);
        }
    }

    private static VersionedRange.Builder encodeRange(KeyRange range, long version) {
        return VersionedRange.newBuilder()
                .setStart(range.start())
                .setEnd(range.end())
                .setVersion(version);
    }
}
