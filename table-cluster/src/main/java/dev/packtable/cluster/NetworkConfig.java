package dev.packtable.cluster;

import dev.packtable.cluster.proto.Hello;
import dev.packtable.cluster.rpc.Credentials;
import dev.packtable.cluster.rpc.EventLoops;
import dev.packtable.cluster.rpc.LocalIdentity;
import dev.packtable.cluster.rpc.NettyTransport;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * How a process connects to storage nodes.
 *
 * @param dialOverrides by node ID, an address to dial instead of the advertised one, such as that of a proxy
 */
public record NetworkConfig(String clusterSecret, @Nullable TlsConfig tls, Map<String, Address> dialOverrides) {
    public static final int MIN_SECRET_LENGTH = 16;

    public NetworkConfig {
        if (clusterSecret.length() < MIN_SECRET_LENGTH) {
            throw new IllegalArgumentException(
                    "the cluster secret must have at least " + MIN_SECRET_LENGTH + " characters");
        }
        dialOverrides = Map.copyOf(dialOverrides);
    }

    /** {@code nodeId} is empty for a client. */
    LocalIdentity loadIdentity(String nodeId) {
        Credentials credentials = loadCredentials();
        return new LocalIdentity(Hello.newBuilder().setNodeId(nodeId).build(), () -> credentials);
    }

    private Credentials loadCredentials() {
        try {
            return tls == null
                    ? new Credentials(List.of(clusterSecret), null, null)
                    : new Credentials(List.of(clusterSecret), tls.createClientContext(), tls.createServerContext());
        } catch (SSLException e) {
            throw new IllegalArgumentException("cannot use " + tls + ": " + e.getMessage(), e);
        }
    }

    NettyTransport createTransport(EventLoops loops, LocalIdentity identity) {
        Map<String, InetSocketAddress> addresses = new HashMap<>();
        dialOverrides.forEach((nodeId, address) ->
                addresses.put(nodeId, InetSocketAddress.createUnresolved(address.host(), address.port())));
        return new NettyTransport(loops, identity, addresses);
    }

    /** Omits the secret. */
    @Override
    public String toString() {
        return "NetworkConfig[tls=" + tls + ", dialOverrides=" + dialOverrides + "]";
    }
}
