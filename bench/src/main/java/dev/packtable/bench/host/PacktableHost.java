package dev.packtable.bench.host;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.usage.ProcessUsage;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.cluster.RestClient;
import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import javax.net.SocketFactory;

/** A local packtable cluster as a system under test. */
public record PacktableHost(LocalCluster cluster, SocketFactory socketFactory) implements RestGitHost {
    public static final int REPLICA_COUNT = 3;
    public static final String WRITTEN_BYTES_METRIC = "packtable_chunk_written_bytes_total";

    /** Returns the host of a running {@code cluster}. With TLS, each of its clients' connections has a full handshake. */
    public static PacktableHost connectToCluster(LocalCluster cluster) throws IOException {
        JsonNode manifest = new ObjectMapper()
                .readTree(cluster.getDirectory().resolve("cluster.json").toFile());
        return new PacktableHost(
                cluster,
                manifest.hasNonNull("ca_file")
                        ? new FullHandshakeSocketFactory(
                                Path.of(manifest.get("ca_file").asText()))
                        : SocketFactory.getDefault());
    }

    @Override
    public String getName() {
        return Report.SUBJECT;
    }

    @Override
    public List<Endpoint> getEndpoints() {
        return cluster.getFrontends().stream()
                .map(node -> new Endpoint(node.endpoint().url(), node.endpoint().token(), socketFactory))
                .toList();
    }

    @Override
    public List<Long> getProcessIds() {
        return cluster.getNodes().stream()
                .filter(node -> cluster.isRunning(node.id()))
                .map(LocalCluster.Node::pid)
                .toList();
    }

    @Override
    public GitHost getImportHost() {
        return cluster.getLargeFrontendCount() == 0 ? this : new LargeFrontends(this);
    }

    public double readPeakFrontendMebibytes() throws IOException {
        long peakBytes = 0;
        for (LocalCluster.Node node : cluster.getFrontends()) {
            peakBytes = Math.max(peakBytes, ProcessUsage.readPeakResidentBytes(node.pid()));
        }
        return (double) peakBytes / (1 << 20);
    }

    /** Returns the sum of a metric over the front ends. */
    public double readFrontendMetric(String name) throws IOException {
        Double sum = LocalCluster.sumMetrics(cluster.getFrontends()).get(name);
        if (sum == null) {
            throw new IOException("the front ends have no metric " + name);
        }
        return sum;
    }

    public long measureDiskBytes() throws IOException {
        long byteCount = 0;
        for (LocalCluster.Node node : cluster.getStorageNodes()) {
            byteCount += Directories.measureDiskBytes(node.dataDirectory());
        }
        return byteCount;
    }

    public long readDiskWrittenBytes() throws IOException {
        long byteCount = 0;
        for (LocalCluster.Node node : cluster.getStorageNodes()) {
            byteCount += ProcessUsage.readWrittenBytes(node.pid());
        }
        return byteCount;
    }

    /** Makes the front ends cold. They keep their compiled code. */
    public void clearFrontendCaches() throws IOException {
        Parallel.forEach(getEndpoints(), endpoint -> new RestClient(endpoint).sendRequest("DELETE", "/cache", null));
    }

    /** Kills the last storage node, and returns its ID. */
    public String killStorageNode() throws IOException {
        String id = cluster.getStorageNodes().getLast().id();
        cluster.killNode(id);
        return id;
    }

    /** Runs {@code task} with one storage node killed, then restarts the node and waits until it has caught up. */
    public void runWithNodeDown(Parallel.Task task) throws IOException {
        String id = killStorageNode();
        try {
            task.run();
        } finally {
            cluster.startNode(id);
        }
        cluster.waitUntilReady(id);
    }
}
