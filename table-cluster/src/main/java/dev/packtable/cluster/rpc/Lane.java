package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.Request;

/** Each lane has its own connections and threads, so that bulk bytes delay neither Raft nor metadata reads. */
public enum Lane {
    CONTROL,
    CONTENT;

    public static Lane of(Request request) {
        return switch (request.getBodyCase()) {
            case WRITE_CELLS, READ_CELLS, READ_ROWS, SCAN_KEYS, CHECK_CELLS, PULL_HINTS -> CONTENT;
            default -> CONTROL;
        };
    }
}
