package dev.packtable.cluster.rpc;

import com.google.protobuf.WireFormat;
import dev.packtable.cluster.proto.FrameHeader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes {@link Frame}s. Received bytes are copied once, from the socket buffer into the array that the
 * caller keeps. Netty's own frame decoder would first accumulate them in a second buffer.
 *
 * <p>The size and the header have a checksum each. An attachment is the value of a cell, which its reader verifies.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught through the void promise.
final class FrameCodec extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int MAX_PART_BYTES = 256 << 20;
    private static final int MAX_FRAMES_PER_FLUSH = 64;

    private static final int CHECKSUMS_TAG = (FrameHeader.CHECKSUMS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_FIXED64;
    private static final int SIZE_CHECKSUM_OFFSET = Integer.BYTES + 1;
    private static final int HEADER_CHECKSUM_OFFSET = SIZE_CHECKSUM_OFFSET + Integer.BYTES;
    private static final int CHECKED_PREFIX_BYTES = HEADER_CHECKSUM_OFFSET + Integer.BYTES;

    /** Returns an array of at least {@code sizeBytes}, for an attachment of the frame with {@code callId}. */
    interface AttachmentAllocator {
        byte[] allocateArray(long callId, int sizeBytes);
    }

    private final AttachmentAllocator allocator;
    private final boolean computesValueChecksums;

    /** Includes the checksums. */
    private final byte[] sizePrefix = new byte[CHECKED_PREFIX_BYTES];

    private Attachment.Bytes part;
    private boolean atFrameStart = true;
    private int filledBytes;
    private @Nullable FrameHeader header;
    private final List<Attachment> attachments = new ArrayList<>();

    private FrameCodec(AttachmentAllocator allocator, boolean computesValueChecksums) {
        this.computesValueChecksums = computesValueChecksums;
        this.allocator = allocator;

        part = new Attachment.Bytes(sizePrefix);
    }

    /** Makes an authenticated {@code channel} deliver frames to {@code frameHandler}. */
    static void install(Channel channel, ChannelHandler frameHandler) {
        install(channel, (_, sizeBytes) -> new byte[sizeBytes], /* computesValueChecksums= */ false, frameHandler);
    }

    static void install(
            Channel channel,
            AttachmentAllocator allocator,
            boolean computesValueChecksums,
            ChannelHandler frameHandler) {
        channel.pipeline()
                .addLast(
                        new FlushConsolidationHandler(MAX_FRAMES_PER_FLUSH, true),
                        new FrameCodec(allocator, computesValueChecksums),
                        frameHandler);
    }

    /** Must be called on the channel's event loop, so that the parts of two frames do not interleave. */
    static void write(Channel channel, Frame frame) {
        channel.write(encodeHeader(channel, frame.header()), channel.voidPromise());
        for (Attachment attachment : frame.attachments()) {
            channel.write(toMessage(attachment), channel.voidPromise());
        }
        channel.flush();
    }

    private static Object toMessage(Attachment attachment) {
        return switch (attachment) {
            case Attachment.Bytes bytes -> Unpooled.wrappedBuffer(bytes.array(), 0, bytes.size());
            case Attachment.Direct direct -> direct.buffer();
            case Attachment.Deferred deferred -> new DeferredInput(deferred);
        };
    }

    private static ByteBuf encodeHeader(Channel channel, FrameHeader header) {
        // Protocol Buffers writes to an array several times faster than to direct memory.
        byte[] fields = header.toByteArray();
        ByteBuffer prefix = ByteBuffer.allocate(CHECKED_PREFIX_BYTES)
                .putInt(CHECKED_PREFIX_BYTES - Integer.BYTES + fields.length)
                .put((byte) CHECKSUMS_TAG);
        prefix.putInt(computeChecksum(prefix.slice(0, SIZE_CHECKSUM_OFFSET)))
                .putInt(computeChecksum(ByteBuffer.wrap(fields)));
        return channel.alloc()
                .directBuffer(CHECKED_PREFIX_BYTES + fields.length)
                .writeBytes(prefix.array())
                .writeBytes(fields);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) throws IOException {
        while (input.isReadable()) {
            int count = Math.min(input.readableBytes(), part.size() - filledBytes);
            input.readBytes(part.array(), filledBytes, count);
            filledBytes += count;
            while (filledBytes == part.size()) {
                part = finishPart(context);
                filledBytes = 0;
            }
        }
    }

    /** Consumes the filled part and returns the array for the next one. */
    private Attachment.Bytes finishPart(ChannelHandlerContext context) throws IOException {
        if (atFrameStart) {
            verifyChecksum(ByteBuffer.wrap(sizePrefix, 0, SIZE_CHECKSUM_OFFSET), SIZE_CHECKSUM_OFFSET);
            atFrameStart = false;
            int headerBytes = ByteBuffer.wrap(sizePrefix).getInt() - (sizePrefix.length - Integer.BYTES);
            return new Attachment.Bytes(new byte[checkPartSize(headerBytes)]);
        }
        if (header == null) {
            verifyChecksum(ByteBuffer.wrap(part.array()), HEADER_CHECKSUM_OFFSET);
            header = FrameHeader.parseFrom(part.array());
        } else {
            attachments.add(computesValueChecksums ? part.withChecksum() : part);
        }
        if (attachments.size() < header.getAttachmentSizesCount()) {
            int sizeBytes = checkPartSize(header.getAttachmentSizes(attachments.size()));
            return new Attachment.Bytes(allocator.allocateArray(header.getCallId(), sizeBytes), sizeBytes);
        }
        Frame frame = new Frame(header, List.copyOf(attachments));
        header = null;
        attachments.clear();
        atFrameStart = true;
        context.fireChannelRead(frame);
        return new Attachment.Bytes(sizePrefix);
    }

    private void verifyChecksum(ByteBuffer bytes, int checksumOffset) throws IOException {
        if (computeChecksum(bytes) != ByteBuffer.wrap(sizePrefix).getInt(checksumOffset)) {
            throw new IOException("a frame does not match its checksum");
        }
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    private static int checkPartSize(int size) throws IOException {
        if (size < 0 || size > MAX_PART_BYTES) {
            throw new IOException("frame part of " + size + " bytes exceeds the limit of " + MAX_PART_BYTES);
        }
        return size;
    }
}
