package dev.packtable.cluster.rpc;

import io.netty.buffer.ByteBuf;

/** A value that follows a frame's header, so that Protocol Buffers never copies it. */
public sealed interface Attachment {
    int size();

    /** Frees an attachment that will not be sent. */
    default void release() {}

    /** The first {@code size} bytes of {@code array}. It is the only form in which an attachment is received. */
    record Bytes(byte[] array, int size) implements Attachment {
        public Bytes(byte[] array) {
            this(array, array.length);
        }
    }

    /** Pooled direct memory, which the socket and the TLS engine read without another copy. Sending releases it. */
    record Direct(ByteBuf buffer, int size) implements Attachment {
        @Override
        public void release() {
            buffer.release();
        }
    }
}
