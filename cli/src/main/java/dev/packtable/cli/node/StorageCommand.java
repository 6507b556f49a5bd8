package dev.packtable.cli.node;

import dev.packtable.cli.config.ConfigReader;
import dev.packtable.cli.config.StorageSettings;
import dev.packtable.cluster.StorageNode;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code packtable storage}. */
@Command(name = "storage", description = "Run a storage node until SIGTERM.")
public final class StorageCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(StorageCommand.class);

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's YAML file.")
    private Path configFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        StorageSettings settings = ConfigReader.read(configFile, StorageSettings.class);
        PrometheusMeterRegistry registry = NodeProcess.createRegistry();
        StorageNode node = StorageNode.start(settings.toNodeConfig(), registry);
        MonitoringServer monitoring =
                new MonitoringServer(settings.resolveMonitoringAddress(), registry, node::isReady);
        node.onFatalFailure(failure -> {
            LOG.error("exiting: {}", failure.getMessage());
            System.exit(1);
        });
        LOG.info("storage node {} listens on {}", settings.id(), settings.listen());
        NodeProcess.serveUntilTerminated(monitoring, node);
        return 0;
    }
}
