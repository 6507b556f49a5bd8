package dev.packtable.cli.config;

import dev.packtable.cli.support.CommandException;
import dev.packtable.cluster.Address;
import dev.packtable.cluster.TableClientConfig;
import dev.packtable.frontend.FrontendConfig;
import dev.packtable.frontend.FrontendLimits;
import dev.packtable.store.StoreOptions;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** The configuration file of a front end. docs/configuration.md describes each key. */
public record FrontendSettings(
        Address listen,
        Path scratchDir,
        Secret adminTokenFile,
        Secret tokenSigningKeyFile,
        Optional<String> zone,
        Optional<Tls> tls,
        Optional<Boolean> allowPlaintext,
        Optional<Ssh> ssh,
        Optional<URI> preReceiveUrl,
        Optional<Duration> drainDelay,
        Optional<Duration> drainTimeout,
        Optional<ByteSize> cacheSize,
        Optional<ByteSize> maxPackSize,
        Optional<Boolean> automaticMaintenance,
        Optional<Duration> gracePeriod,
        Optional<Duration> sweepInterval,
        ClusterSettings cluster) {
    private static final Duration DEFAULT_DRAIN_TIMEOUT = Duration.ofMinutes(1);

    public record Tls(ReadableFile certificateFile, ReadableFile privateKeyFile) {}

    public record Ssh(Address listen, ReadableFile hostKeyFile) {}

    public FrontendConfig toServerConfig() {
        Duration timeout = drainTimeout.orElse(DEFAULT_DRAIN_TIMEOUT);
        return new FrontendConfig(
                Addresses.resolve(listen),
                adminTokenFile.value(),
                tokenSigningKeyFile.value(),
                tls.map(files -> new FrontendConfig.Tls(
                                files.certificateFile().path(),
                                files.privateKeyFile().path()))
                        .orElse(null),
                allowPlaintext.orElse(false),
                ssh.map(server -> new FrontendConfig.Ssh(
                                Addresses.resolve(server.listen()),
                                server.hostKeyFile().path()))
                        .orElse(null),
                preReceiveUrl.orElse(null),
                drainDelay.orElse(timeout.dividedBy(4)),
                timeout,
                FrontendLimits.createDefault());
    }

    public TableClientConfig toClientConfig() {
        return cluster.toClientConfig(Addresses.describeListener(listen), zone.orElse(""));
    }

    public StoreOptions toStoreOptions() {
        StoreOptions defaults = StoreOptions.createDefault(scratchDir);
        ByteSize heapSize = new ByteSize(Runtime.getRuntime().maxMemory());
        if (cacheSize.isPresent() && cacheSize.get().bytes() > heapSize.bytes() / 4 * 3) {
            throw new CommandException(
                    "cache_size " + cacheSize.get() + " is over three quarters of the " + heapSize + " heap");
        }
        return new StoreOptions(
                scratchDir,
                cacheSize.map(ByteSize::bytes).orElse(defaults.cacheBytes()),
                maxPackSize.map(ByteSize::bytes).orElse(defaults.maxPackBytes()),
                automaticMaintenance.orElse(defaults.isMaintenanceAutomatic()),
                gracePeriod.orElse(defaults.gracePeriod()),
                sweepInterval.orElse(defaults.sweepInterval()));
    }
}
