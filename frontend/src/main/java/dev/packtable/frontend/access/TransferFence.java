package dev.packtable.frontend.access;

import com.google.protobuf.ByteString;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.VersionedCell;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes a request conditional on the version of a transfer record.
 *
 * <p>A write reads the repository, checks the version, and commits only if the repository's record is unchanged. A command that
 * replaces the transfer record and then rewrites the repository's settings has therefore stopped every write with the old version.
 */
public record TransferFence(MetadataTable table) {
    /** The HTTP request header, whose value is {@code KEY:VERSION}. */
    public static final String HEADER = "Packtable-Transfer-Record";

    public static final ByteString PARTITION = ByteString.copyFromUtf8("transfer_record");
    public static final String KEY_SYNTAX = "[a-z0-9-]{1,100}";
    private static final Pattern HEADER_SYNTAX = Pattern.compile("(" + KEY_SYNTAX + "):([0-9]{1,18})");

    public static ProblemException createConflict(long expectedVersion) {
        return new ProblemException(
                Problem.CONFLICT, "another command has changed the transfer record since version " + expectedVersion);
    }

    void checkVersion(String headerValue) {
        Matcher match = HEADER_SYNTAX.matcher(headerValue);
        if (!match.matches()) {
            throw new InvalidRequestException(HEADER + " must be KEY:VERSION");
        }
        long expectedVersion = Long.parseLong(match.group(2));
        long currentVersion = table.readCell(PARTITION, ByteString.copyFromUtf8(match.group(1)))
                .map(VersionedCell::version)
                .orElse(0L);
        if (currentVersion != expectedVersion) {
            throw createConflict(expectedVersion);
        }
    }
}
