package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.Response;
import dev.packtable.cluster.proto.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** A response and its attachments. */
public record Reply(Response response, List<Attachment> attachments) {
    public static final Reply OK = of(Response.newBuilder());

    /** The transport's own reply if the node runs a release that predates cluster version 3. */
    public static final Reply UNSUPPORTED_RELEASE = ofError(
            Status.NOT_SENT,
            "the peer runs release 0.1.0 or 0.2.0, which cannot run beside this release;"
                    + " stop all front ends and storage nodes of that release, and then start them with this one");

    public static Reply of(Response.Builder response) {
        return new Reply(response.build(), List.of());
    }

    public static Reply ofError(Status status, String error) {
        return of(Response.newBuilder().setStatus(status).setError(error));
    }

    public Status getStatus() {
        return response.getStatus();
    }

    public boolean isOk() {
        return getStatus() == Status.OK;
    }

    public boolean isUnsupportedRelease() {
        return equals(UNSUPPORTED_RELEASE);
    }

    /** Returns whether the node sent this reply, as opposed to the caller's own transport. */
    public boolean isFromNode() {
        return getStatus() != Status.NOT_SENT && getStatus() != Status.NO_RESPONSE;
    }

    public Response getResponseOrThrow() {
        if (!isOk()) {
            throw new RpcException(getStatus(), response.getError());
        }
        return response;
    }

    Reply copyAttachments(IntFunction<byte[]> allocator) {
        List<Attachment> copies = new ArrayList<>();
        for (int index = 0; index < attachments.size(); index++) {
            Attachment.Bytes value = getReceivedBytes(index);
            byte[] array = allocator.apply(value.size());
            System.arraycopy(value.array(), 0, array, 0, value.size());
            copies.add(new Attachment.Bytes(array, value.size()).withChecksum());
        }
        return new Reply(response, copies);
    }

    /** The value fills its array, except in the reply to {@link Transport#callBulk}. */
    public Attachment.Bytes getReceivedBytes(int attachmentIndex) {
        return (Attachment.Bytes) attachments.get(attachmentIndex);
    }
}
