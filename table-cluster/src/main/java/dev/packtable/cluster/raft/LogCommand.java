package dev.packtable.cluster.raft;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.microraft.model.log.LogEntry;
import org.jspecify.annotations.Nullable;

/**
 * The operation of a log entry, a serialized {@code MetadataWrite}, or that of a snapshot chunk. Thread-safe. MicroRaft keeps its
 * log and its last snapshot, so their bytes are evicted from the heap once the store has them.
 */
final class LogCommand {
    private volatile @Nullable ByteString bytes;

    LogCommand(ByteString bytes) {
        this.bytes = bytes;
    }

    /** Returns null after the eviction. */
    @Nullable
    ByteString findBytes() {
        return bytes;
    }

    ByteString getBytesOrThrow() {
        return requireNonNull(bytes, "the command has been evicted");
    }

    void evict() {
        bytes = null;
    }

    static boolean isEvicted(LogEntry entry) {
        return entry.getOperation() instanceof LogCommand command && command.bytes == null;
    }
}
