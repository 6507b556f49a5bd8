package dev.packtable.cluster.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import org.jspecify.annotations.Nullable;

/** A local store cannot be read or written. */
public final class StorageException extends RuntimeException {
    private final boolean corruption;

    public StorageException(String message, boolean corruption, @Nullable Throwable cause) {
        super(message, cause);
        this.corruption = corruption;
    }

    /** Returns whether the store must be rebuilt, as opposed to reopened. */
    public boolean isCorruption() {
        return corruption;
    }

    public static <T> T parseOrThrow(Parser<T> parser, byte[] storedRecord) {
        try {
            return parser.parseFrom(storedRecord);
        } catch (InvalidProtocolBufferException e) {
            throw new StorageException("a stored record is malformed", true, e);
        }
    }
}
