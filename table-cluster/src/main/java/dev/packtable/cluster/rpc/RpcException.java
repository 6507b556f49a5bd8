package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.Status;

/** An expected failure of a request. It has no stack trace, because a busy node throws many. */
public final class RpcException extends RuntimeException {
    private final Status status;

    public RpcException(Status status, String message) {
        super(message, null, false, false);
        this.status = status;
    }

    public static RpcException ofRefusal(String message) {
        return new RpcException(Status.REFUSED, message);
    }

    public Status getStatus() {
        return status;
    }
}
