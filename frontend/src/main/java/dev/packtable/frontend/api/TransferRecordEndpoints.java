package dev.packtable.frontend.api;

import static dev.packtable.frontend.access.TransferFence.PARTITION;

import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.packtable.frontend.access.TransferFence;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The JSON records that import, backup and restore keep in a cluster. They are outside every pool, because they must
 * outlive the repositories that they describe. Each call needs admin permission on {@code *}.
 */
record TransferRecordEndpoints(MetadataTable table) {
    private static final int MAX_VALUE_BYTES = 128 << 10;

    record RecordJson(
            String key, long version, @JsonRawValue String value) {
        static RecordJson from(VersionedCell cell) {
            return new RecordJson(
                    cell.key().toStringUtf8(), cell.version(), cell.value().toStringUtf8());
        }
    }

    /** {@code version} is that of the record to replace, or 0 if there must be none. */
    record Replacement(@Nullable Long version, @Nullable ObjectNode value) {}

    void listRecords(ApiCall call) throws IOException {
        call.grant().requireClusterAdmin();
        RangeQuery query = new RangeQuery(
                KeyRange.ALL.startAfter(ByteString.copyFromUtf8(call.getPagePosition())), 0, call.getPageSize() + 1);
        Stream<RecordJson> records = table.read(PARTITION, List.of(query)).cells().getFirst().stream()
                .map(RecordJson::from);
        call.sendJson(Page.collect(records, call.getPageSize(), RecordJson::key).toJson("records", record -> record));
    }

    void getRecord(ApiCall call) throws IOException {
        call.grant().requireClusterAdmin();
        call.sendJson(table.readCell(PARTITION, parseKey(call))
                .map(RecordJson::from)
                .orElseThrow(() -> new ProblemException(Problem.NOT_FOUND, "transfer record not found")));
    }

    void replaceRecord(ApiCall call) throws IOException {
        call.grant().requireClusterAdmin();
        ByteString key = parseKey(call);
        Replacement replacement = call.readBody(Replacement.class);
        long version = Json.requireField(replacement.version(), "version");
        ByteString value = ByteString.copyFromUtf8(
                Json.requireField(replacement.value(), "value").toString());
        if (version < 0 || value.size() > MAX_VALUE_BYTES) {
            throw new InvalidRequestException(
                    "version must not be negative, and value may have at most " + MAX_VALUE_BYTES + " bytes");
        }
        WriteResult result = table.write(
                PARTITION, List.of(new Condition.VersionEquals(key, version)), List.of(new Mutation.Put(key, value)));
        if (!(result instanceof WriteResult.Applied applied)) {
            throw TransferFence.createConflict(version);
        }
        call.sendJson(new RecordJson(key.toStringUtf8(), applied.version(), value.toStringUtf8()));
    }

    private static ByteString parseKey(ApiCall call) {
        String key = call.exchange().getPathParameter("key");
        if (!key.matches(TransferFence.KEY_SYNTAX)) {
            throw new InvalidRequestException("key must have 1 to 100 lower-case letters, digits or '-'");
        }
        return ByteString.copyFromUtf8(key);
    }
}
