package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.Request;

/** Each traffic class has its own connections, and on a node its own threads, so that bulk bytes delay neither Raft nor metadata reads. */
public enum TrafficClass {
    CONTROL,
    CONTENT;

    public static TrafficClass of(Request request) {
        return switch (request.getBodyCase()) {
            case WRITE_CELLS, READ_CELLS, READ_ROWS, SCAN_KEYS, CHECK_CELLS, PULL_HINTS -> CONTENT;
            default -> CONTROL;
        };
    }
}
