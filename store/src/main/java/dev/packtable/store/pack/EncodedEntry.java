package dev.packtable.store.pack;

import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Payload;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A pack entry that a response has encoded, in the form in which it is cached. Immutable.
 *
 * @param bytes the header, followed by the payload unless that is too large for the heap
 * @param mappedPayload such a payload, in scratch space
 */
record EncodedEntry(
        byte[] bytes,
        int headerLength,
        int inflatedSize,
        @Nullable ByteBuffer mappedPayload) {
    /** Bounds the scratch files of cached entries by this multiple of the cache's size. */
    private static final int SCRATCH_BYTES_PER_HEAP_BYTE = 16;

    static EncodedEntry of(EntryHeader header, Payload payload) {
        int payloadBytes = payload.deflated().remaining();
        if (payloadBytes > ScratchSpace.MAX_HEAP_BUFFER_BYTES) {
            byte[] headerBytes = ScratchSpace.toArray(header.encode());
            return new EncodedEntry(headerBytes, headerBytes.length, payload.inflatedSize(), payload.deflated());
        }
        byte[] bytes = payload.toEntry(header);
        return new EncodedEntry(bytes, bytes.length - payloadBytes, payload.inflatedSize(), null);
    }

    EntryHeader parseHeader() {
        return EntryHeader.parse(ByteBuffer.wrap(bytes)::get);
    }

    Payload getPayload() {
        return new Payload(
                mappedPayload != null ? mappedPayload : ByteBuffer.wrap(bytes).position(headerLength), inflatedSize);
    }

    List<ByteBuffer> listParts() {
        return mappedPayload == null ? List.of(ByteBuffer.wrap(bytes)) : List.of(ByteBuffer.wrap(bytes), mappedPayload);
    }

    int getSizeBytes() {
        return bytes.length + (mappedPayload == null ? 0 : mappedPayload.remaining());
    }

    int getCacheWeight() {
        return bytes.length + (mappedPayload == null ? 0 : mappedPayload.capacity() / SCRATCH_BYTES_PER_HEAP_BYTE);
    }
}
