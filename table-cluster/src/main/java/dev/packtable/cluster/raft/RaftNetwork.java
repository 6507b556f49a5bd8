package dev.packtable.cluster.raft;

import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.rpc.NodeCaller;

/** How replicas reach other nodes. */
public interface RaftNetwork extends NodeCaller {
    /** Returns whether this node may exchange Raft messages with {@code nodeId}, which has found no lost writes. */
    boolean isVerifiedBy(String nodeId);

    /** Returns whether {@code nodeId} had caught up when it last answered a ping. */
    boolean isReady(String nodeId);

    /** Returns the zone of {@code nodeId}, or an empty string if the tablet map does not have that node yet. */
    String getZone(String nodeId);

    void send(String nodeId, Request request);
}
