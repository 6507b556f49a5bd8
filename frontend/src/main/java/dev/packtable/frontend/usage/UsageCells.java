package dev.packtable.frontend.usage;

import com.google.protobuf.ByteString;
import dev.packtable.frontend.admission.RateLimits.Scope;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.VersionedCell;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** The keys of the usage partition, and the encoding of its values: JSON in zlib. See docs/storage-format.md. */
final class UsageCells {
    static final ByteString PARTITION = ByteString.copyFromUtf8("usage");
    static final ByteString LIMIT_COUNT = ByteString.copyFromUtf8("limit-count");
    static final ByteString TOTAL_DEMAND = ByteString.copyFromUtf8("total-demand");
    static final KeyRange LIMITS = KeyRange.ofPrefix(ByteString.copyFromUtf8("limit/"));
    static final KeyRange DEMANDS = KeyRange.ofPrefix(getDemandKey(""));
    static final KeyRange REPORTS = KeyRange.ofPrefix(getReportKey(""));

    private UsageCells() {}

    static ByteString getLimitKey(Scope scope, String key) {
        return ByteString.copyFromUtf8("limit/" + scope.name().toLowerCase(Locale.ROOT) + "/" + key);
    }

    static ByteString getDemandKey(String instanceId) {
        return ByteString.copyFromUtf8("demand/" + instanceId);
    }

    static ByteString getReportKey(String instanceId) {
        return ByteString.copyFromUtf8("report/" + instanceId);
    }

    /** An older front end would neither report its usage nor apply a limit. */
    static void requireEnabled(MetadataTable table) {
        if (!table.isEnabled(ClusterVersion.V4)) {
            throw new ProblemException(
                    HttpResponseStatus.PRECONDITION_FAILED.code(),
                    "usage and limits need cluster version " + ClusterVersion.V4.getNumber());
        }
    }

    static Mutation createPut(ByteString key, Object value) {
        ByteString.Output bytes = ByteString.newOutput();
        try (OutputStream output = new DeflaterOutputStream(bytes)) {
            Json.writeLine(output, value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Mutation.Put(key, bytes.toByteString());
    }

    static <T> T decodeValue(VersionedCell cell, Class<T> type) {
        try (InputStream input = new InflaterInputStream(cell.value().newInput())) {
            return Json.parseDocument(input.readAllBytes(), type);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot decode the usage cell " + cell.key().toStringUtf8(), e);
        }
    }
}
