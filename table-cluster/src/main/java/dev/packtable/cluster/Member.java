package dev.packtable.cluster;

import dev.packtable.cluster.proto.NodeRecord;
import java.util.regex.Pattern;

/**
 * A storage node as others see it.
 *
 * @param zone a failure domain; a tablet's replicas are in different zones where there are enough
 */
public record Member(String id, String zone, Address address) {
    private static final Pattern ID_FORMAT = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    public Member {
        if (!ID_FORMAT.matcher(id).matches()) {
            throw new IllegalArgumentException("node id '" + id + "' does not match " + ID_FORMAT);
        }
    }

    static Member fromRecord(NodeRecord node) {
        return new Member(node.getId(), node.getZone(), new Address(node.getHost(), node.getPort()));
    }

    NodeRecord toRecord() {
        return NodeRecord.newBuilder()
                .setId(id)
                .setZone(zone)
                .setHost(address.host())
                .setPort(address.port())
                .build();
    }
}
