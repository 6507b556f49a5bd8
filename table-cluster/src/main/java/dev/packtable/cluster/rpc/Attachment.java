package dev.packtable.cluster.rpc;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** A value that follows a frame's header, so that Protocol Buffers never copies it. */
public sealed interface Attachment {
    int size();

    byte[] readBytes() throws IOException;

    /** The only form in which an attachment is received. */
    record Bytes(byte[] array) implements Attachment {
        @Override
        public int size() {
            return array.length;
        }

        @Override
        public byte[] readBytes() {
            return array;
        }
    }

    /** Sent with sendfile, unless the connection has TLS. Sending does not close {@code file}. */
    record FileRange(FileChannel file, long offset, int size) implements Attachment {
        @Override
        public byte[] readBytes() throws IOException {
            ByteBuffer buffer = ByteBuffer.allocate(size);
            while (buffer.hasRemaining()) {
                if (file.read(buffer, offset + buffer.position()) < 0) {
                    throw new EOFException("the file ends before offset " + (offset + size));
                }
            }
            return buffer.array();
        }
    }
}
