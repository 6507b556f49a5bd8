package dev.packtable.cluster.raft;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;

/**
 * The operation of a log entry: a serialized {@code MetadataWrite}. MicroRaft bounds its log by entry count, so the bytes
 * of an older entry are evicted from the heap, and read from the store when they are needed again.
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
