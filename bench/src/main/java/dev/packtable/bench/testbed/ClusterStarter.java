package dev.packtable.bench.testbed;

import dev.packtable.bench.host.DelayProxy;
import dev.packtable.testkit.cluster.LocalCluster;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Starts packtable with the memory and the network of the {@link Settings}, and stops it on close. */
public final class ClusterStarter implements Closeable {
    /** The share of a machine that {@code bin/packtable frontend} gives to the heap. */
    private static final int HEAP_PERCENT = 30;

    private static final int MIN_HEAP_MEBIBYTES = 512;

    private final Settings settings;
    private final LocalCluster cluster;
    private final int basePort;
    private final Map<String, DelayProxy> proxiesByNodeId = new TreeMap<>();

    ClusterStarter(Settings settings, LocalCluster cluster, int basePort) {
        this.settings = settings;
        this.cluster = cluster;
        this.basePort = basePort;
    }

    int getDefaultHeapMebibytes() {
        return Objects.requireNonNullElse(settings.frontendHeapMebibytes, getHeapMebibytes(settings.frontendMebibytes));
    }

    /** Returns the heap of a front end on a machine with {@code memoryMebibytes}. */
    public static int getHeapMebibytes(int memoryMebibytes) {
        return Math.max(MIN_HEAP_MEBIBYTES, memoryMebibytes * HEAP_PERCENT / 100);
    }

    void startCluster() throws IOException {
        startNodes(getDefaultHeapMebibytes());
        if (settings.roundTripMillis > 0) {
            for (LocalCluster.Node node : cluster.getStorageNodes()) {
                int rpcPort = node.endpoint().url().getPort() + 1;
                proxiesByNodeId.put(node.id(), new DelayProxy(rpcPort, Duration.ofMillis(settings.roundTripMillis)));
            }
            restartCluster(getDefaultHeapMebibytes());
        }
    }

    void restartCluster(int frontendHeapMebibytes) throws IOException {
        cluster.close();
        startNodes(frontendHeapMebibytes);
    }

    @Override
    public void close() throws IOException {
        cluster.close();
        for (DelayProxy proxy : proxiesByNodeId.values()) {
            proxy.close();
        }
    }

    private void startNodes(int frontendHeapMebibytes) throws IOException {
        String dialOverrides = proxiesByNodeId.entrySet().stream()
                .map(proxy -> "%s: '127.0.0.1:%d'"
                        .formatted(proxy.getKey(), proxy.getValue().getPort()))
                .collect(Collectors.joining(", ", "cluster.dial_overrides={", "}"));
        List<String> options = new ArrayList<>(List.of(
                "--storage-nodes=" + settings.storageNodeCount,
                "--frontends=" + settings.frontendCount,
                "--base-port=" + basePort,
                settings.useTls ? "--tls" : "--no-tls",
                settings.useTls ? "--mutual-tls" : "--no-mutual-tls",
                "--frontend-heap=" + frontendHeapMebibytes + "MiB",
                "--frontend-setting=memory_limit=" + settings.frontendMebibytes + "MiB",
                "--frontend-setting=grace_period=" + settings.graceSeconds + "s",
                "--frontend-setting=" + dialOverrides,
                "--storage-setting=" + dialOverrides,
                // A killed node must stay a missing replica for the whole measurement.
                "--storage-setting=dead_node_timeout=24h"));
        options.addAll(settings.clusterOptions);
        cluster.startCluster(options.toArray());
    }
}
