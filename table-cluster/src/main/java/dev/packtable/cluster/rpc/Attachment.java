package dev.packtable.cluster.rpc;

/** A value that follows a frame's header, so that Protocol Buffers never copies it. */
public sealed interface Attachment {
    int size();

    /** The only form in which an attachment is received. */
    record Bytes(byte[] array) implements Attachment {
        @Override
        public int size() {
            return array.length;
        }
    }
}
