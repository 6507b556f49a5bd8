package dev.packtable.cluster.raft;

import dev.packtable.cluster.proto.SnapshotChunkRecord;

/** Identifies a log entry. */
record LogPosition(long index, int term) {
    static LogPosition ofHeader(SnapshotChunkRecord header) {
        return new LogPosition(header.getIndex(), header.getTerm());
    }
}
