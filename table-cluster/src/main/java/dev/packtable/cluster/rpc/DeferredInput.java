package dev.packtable.cluster.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.stream.ChunkedInput;

/**
 * Loads an attachment once its connection can send it. The value is then read, encrypted and sent within one core's cache, and
 * the unsent responses of a slow caller hold no memory.
 */
final class DeferredInput implements ChunkedInput<ByteBuf> {
    private final Attachment.Deferred attachment;
    private boolean isLoaded;

    DeferredInput(Attachment.Deferred attachment) {
        this.attachment = attachment;
    }

    @Override
    public ByteBuf readChunk(ByteBufAllocator allocator) {
        isLoaded = true;
        ByteBuf buffer = allocator.directBuffer(attachment.size());
        try {
            return attachment.loader().test(buffer.nioBuffer(0, attachment.size()))
                    ? buffer.writerIndex(attachment.size()).retain()
                    : buffer.writeZero(attachment.size()).retain();
        } finally {
            buffer.release();
        }
    }

    @Deprecated
    @SuppressWarnings("InlineMeSuggester") // Netty requires this method, and never calls it.
    @Override
    public ByteBuf readChunk(ChannelHandlerContext context) {
        return readChunk(context.alloc());
    }

    @Override
    public boolean isEndOfInput() {
        return isLoaded;
    }

    @Override
    public long length() {
        return attachment.size();
    }

    @Override
    public long progress() {
        return isLoaded ? length() : 0;
    }

    @Override
    public void close() {}
}
