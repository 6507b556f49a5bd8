package dev.packtable.cluster.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.packtable.cluster.runtime.ReportableFailure;
import org.jspecify.annotations.Nullable;

/** A local store cannot be read or written. */
public final class StorageException extends RuntimeException implements ReportableFailure {
    public enum Kind {
        /** Reopening the store may help, as after a full disk. */
        IO_ERROR,
        /** The store must be rebuilt. */
        CORRUPTION,
        /** The store is readable, but has another format or owner, or has lost writes. */
        INVALID_STATE
    }

    private final Kind kind;
    private volatile boolean isReported;

    public StorageException(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    @Override
    public boolean isReported() {
        return isReported;
    }

    void markReported() {
        isReported = true;
    }

    public Kind getKind() {
        return kind;
    }

    public static <T> T parseOrThrow(Parser<T> parser, byte[] storedRecord) {
        try {
            return parser.parseFrom(storedRecord);
        } catch (InvalidProtocolBufferException e) {
            throw new StorageException(Kind.CORRUPTION, "a stored record is malformed", e);
        }
    }
}
