package dev.packtable.cli.admin;

import dev.packtable.cli.config.ConfigReader;
import dev.packtable.cli.config.FrontendSettings;
import dev.packtable.cli.launcher.LocalCluster;
import dev.packtable.cluster.TableClient;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of commands that need the cluster's own secrets. Exactly one is given. */
final class ClusterOptions {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "A local cluster.")
    private @Nullable Path directory;

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "A front end's YAML file.")
    private @Nullable Path configFile;

    Optional<LocalCluster> findLocalCluster() throws IOException {
        return directory == null ? Optional.empty() : Optional.of(LocalCluster.open(directory));
    }

    FrontendSettings readSettings() throws IOException {
        Path file = configFile == null ? findLocalCluster().orElseThrow().getFrontendConfigFile() : configFile;
        return ConfigReader.read(file, FrontendSettings.class);
    }

    TableClient connectClient() throws IOException {
        return TableClient.connect(readSettings().cluster().toClientConfig(), new SimpleMeterRegistry());
    }
}
