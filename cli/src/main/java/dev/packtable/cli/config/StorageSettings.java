package dev.packtable.cli.config;

import dev.packtable.cluster.Address;
import dev.packtable.cluster.Member;
import dev.packtable.cluster.StorageNodeConfig;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** The configuration file of a storage node. docs/configuration.md describes each key. */
public record StorageSettings(
        String id,
        String zone,
        Address listen,
        Optional<Address> advertise,
        Address monitoringListen,
        Path dataDir,
        Path stateDir,
        Optional<ByteSize> memoryBudget,
        Optional<ByteSize> minFreeDisk,
        Optional<ByteSize> tabletSplitSize,
        Optional<Duration> deadNodeTimeout,
        Optional<Boolean> allowPlaintext,
        ClusterSettings cluster) {

    public StorageSettings {
        InetAddress listenHost = Addresses.resolve(listen).getAddress();
        if (!listenHost.isLoopbackAddress() && cluster.tls().isEmpty() && !allowPlaintext.orElse(false)) {
            throw new IllegalArgumentException("listen address " + listen
                    + " is not loopback; set cluster.tls, or allow_plaintext: true on a trusted network");
        }
        if (listenHost.isAnyLocalAddress() && advertise.isEmpty()) {
            throw new IllegalArgumentException("listen address " + listen
                    + " is a wildcard; set advertise to the address that other nodes connect to");
        }
    }

    public InetSocketAddress resolveMonitoringAddress() {
        return Addresses.resolve(monitoringListen);
    }

    public StorageNodeConfig toNodeConfig() {
        long defaultMemoryBudget = Math.max(
                StorageNodeConfig.MIN_MEMORY_BUDGET_BYTES, Runtime.getRuntime().maxMemory() / 2);
        return new StorageNodeConfig(
                new Member(id, zone, advertise.orElse(listen)),
                listen,
                cluster.initialMembers(),
                dataDir,
                stateDir,
                memoryBudget.map(ByteSize::bytes).orElse(defaultMemoryBudget),
                deadNodeTimeout.orElse(StorageNodeConfig.DEFAULT_DEAD_NODE_TIMEOUT),
                minFreeDisk.map(ByteSize::bytes).orElse(StorageNodeConfig.DEFAULT_MIN_FREE_DISK_BYTES),
                tabletSplitSize.map(ByteSize::bytes).orElse(StorageNodeConfig.DEFAULT_TABLET_SPLIT_BYTES),
                cluster.toNetworkConfig());
    }
}
