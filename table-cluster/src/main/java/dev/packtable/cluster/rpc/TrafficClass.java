package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.Hello;
import dev.packtable.cluster.proto.Request;

/** Each traffic class has its own connections, and on a node its own threads, so that bulk bytes delay neither Raft nor metadata reads. */
public enum TrafficClass {
    CONTROL,
    CONTENT,
    /** Reads of cells with responses of megabytes. Release 0.3.0 serves such a connection as {@link #CONTENT}. */
    BULK;

    static TrafficClass of(Hello client) {
        return client.getBulkTraffic() ? BULK : client.getContentTraffic() ? CONTENT : CONTROL;
    }

    boolean accepts(Request request) {
        return !request.getBulk() && (this == BULK ? request.hasReadCells() : this == of(request));
    }

    public static TrafficClass of(Request request) {
        return switch (request.getBodyCase()) {
            case WRITE_CELLS, READ_CELLS, READ_ROWS, SCAN_KEYS, CHECK_CELLS, PULL_HINTS -> CONTENT;
            default -> CONTROL;
        };
    }
}
