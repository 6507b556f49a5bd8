package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.FrameHeader;
import dev.packtable.cluster.proto.Request;
import java.util.List;

/** One message on a connection: a 4-byte header size, the header, and the attachments whose sizes the header lists. */
record Frame(FrameHeader header, List<Attachment> attachments) {
    /** A server echoes this frame at once, however long its queues are. */
    static final Frame KEEPALIVE = new Frame(FrameHeader.getDefaultInstance(), List.of());

    static Frame ofRequest(long callId, Request request) {
        return new Frame(
                FrameHeader.newBuilder().setCallId(callId).setRequest(request).build(), List.of());
    }

    static Frame ofReply(long callId, Reply reply) {
        FrameHeader.Builder header = FrameHeader.newBuilder().setCallId(callId).setResponse(reply.response());
        reply.attachments().forEach(attachment -> header.addAttachmentSizes(attachment.size()));
        return new Frame(header.build(), reply.attachments());
    }
}
