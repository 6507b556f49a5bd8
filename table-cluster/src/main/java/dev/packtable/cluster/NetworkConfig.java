package dev.packtable.cluster;

import dev.packtable.cluster.rpc.EventLoops;
import dev.packtable.cluster.rpc.LocalIdentity;
import dev.packtable.cluster.rpc.NettyTransport;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a process connects to storage nodes.
 *
 * @param clusterSecrets two processes can connect if they have one of these in common
 * @param dialOverrides by node ID, an address to dial instead of the advertised one, such as that of a proxy
 */
public record NetworkConfig(
        List<String> clusterSecrets, @Nullable TlsConfig tls, Map<String, Address> dialOverrides) {
    public static final int MIN_SECRET_LENGTH = 16;

    public NetworkConfig {
        clusterSecrets = List.copyOf(clusterSecrets);
        if (clusterSecrets.isEmpty()
                || clusterSecrets.stream().anyMatch(secret -> secret.length() < MIN_SECRET_LENGTH)) {
            throw new IllegalArgumentException(
                    "the cluster secret must have at least " + MIN_SECRET_LENGTH + " characters");
        }
        dialOverrides = Map.copyOf(dialOverrides);
    }

    NettyTransport createTransport(EventLoops loops, LocalIdentity identity) {
        Map<String, InetSocketAddress> addresses = new HashMap<>();
        dialOverrides.forEach((nodeId, address) ->
                addresses.put(nodeId, InetSocketAddress.createUnresolved(address.host(), address.port())));
        return new NettyTransport(loops, identity, addresses);
    }

    /** Omits the secrets. */
    @Override
    public String toString() {
        return "NetworkConfig[tls=" + tls + ", dialOverrides=" + dialOverrides + "]";
    }
}
