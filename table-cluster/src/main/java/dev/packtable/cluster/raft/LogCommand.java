package dev.packtable.cluster.raft;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;

/**
 * The operation of a log entry, a serialized {@code MetadataWrite}, or that of a snapshot chunk. MicroRaft keeps its log and
 * its last snapshot, so their bytes are evicted from the heap, and read from the store when they are needed again.
 */
final class LogCommand {
    private Supplier<ByteString> source;

    LogCommand(ByteString bytes) {
        source = () -> bytes;
    }

    ByteString loadBytes() {
        return source.get();
    }

    void evict(Supplier<ByteString> storeReader) {
        source = storeReader;
    }
}
