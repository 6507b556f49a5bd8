package dev.packtable.cluster.raft;

import dev.packtable.cluster.proto.EndpointRecord;
import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;

/** One membership of a node in a group. Initial members have the token 0, and every later membership has a random one. */
record Endpoint(String nodeId, long token) implements RaftEndpoint {
    static final long INITIAL_MEMBER_TOKEN = 0;

    static long createToken(RandomGenerator random) {
        return random.nextLong(1, Long.MAX_VALUE);
    }

    static Endpoint of(EndpointRecord record) {
        return new Endpoint(record.getNodeId(), record.getToken());
    }

    static List<Endpoint> castAll(Collection<RaftEndpoint> endpoints) {
        return endpoints.stream().map(Endpoint.class::cast).toList();
    }

    static EndpointRecord encode(RaftEndpoint raftEndpoint) {
        Endpoint endpoint = (Endpoint) raftEndpoint;
        return EndpointRecord.newBuilder()
                .setNodeId(endpoint.nodeId)
                .setToken(endpoint.token)
                .build();
    }

    @Override
    public Object getId() {
        return this;
    }

    @Override
    public String toString() {
        return nodeId + "/" + Long.toHexString(token);
    }
}
