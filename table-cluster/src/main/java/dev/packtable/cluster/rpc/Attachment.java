package dev.packtable.cluster.rpc;

import dev.packtable.table.ValueChecksum;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/** A value that follows a frame's header, so that Protocol Buffers never copies it. */
public sealed interface Attachment {
    int size();

    /** Frees an attachment that will not be sent. */
    default void release() {}

    /** The first {@code size} bytes of {@code array}. It is the only form in which an attachment is received. Only a received attachment of {@link TrafficClass#BULK} has a {@code checksum}. */
    record Bytes(byte[] array, int size, long checksum) implements Attachment {
        Bytes(byte[] array, int size) {
            this(array, size, 0);
        }

        public Bytes(byte[] array) {
            this(array, array.length);
        }

        public ByteBuffer toBuffer() {
            return ByteBuffer.wrap(array, 0, size);
        }

        Bytes withChecksum() {
            return new Bytes(array, size, ValueChecksum.compute(toBuffer()));
        }
    }

    /**
     * A value that {@code loader} copies into a buffer of its size, on the network thread. It is sent as zeros if {@code loader}
     * returns false, and so fails its checksum. Only a response to a bulk request may have one.
     */
    record Deferred(int size, Predicate<ByteBuffer> loader) implements Attachment {}

    /** Pooled direct memory, which the socket and the TLS engine read without another copy. Sending releases it. */
    record Direct(ByteBuf buffer, int size) implements Attachment {
        @Override
        public void release() {
            buffer.release();
        }
    }
}
