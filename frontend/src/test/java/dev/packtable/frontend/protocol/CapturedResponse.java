package dev.packtable.frontend.protocol;

import dev.packtable.frontend.request.ResponseStream;
import io.netty.buffer.ByteBuf;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** A response that is sent to memory. */
final class CapturedResponse extends ResponseStream {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    @Override
    protected void send(ByteBuf content) throws IOException {
        content.readBytes(bytes, content.readableBytes()).release();
    }
}
