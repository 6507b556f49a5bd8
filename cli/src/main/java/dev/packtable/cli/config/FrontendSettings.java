package dev.packtable.cli.config;

import com.sun.management.OperatingSystemMXBean;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cluster.Address;
import dev.packtable.cluster.TableClientConfig;
import dev.packtable.frontend.FrontendConfig;
import dev.packtable.frontend.FrontendLimits;
import dev.packtable.frontend.access.ForgeUrls;
import dev.packtable.frontend.affinity.AffinityConfig;
import dev.packtable.store.MemoryLayout;
import dev.packtable.store.StoreOptions;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The configuration file of a front end. docs/configuration.md describes each key. */
public record FrontendSettings(
        Address listen,
        Path scratchDir,
        Secret adminTokenFile,
        Secret tokenSigningKeyFile,
        Optional<String> zone,
        Optional<Address> advertise,
        Optional<Boolean> affinity,
        Optional<Tls> tls,
        Optional<Boolean> allowPlaintext,
        Optional<Ssh> ssh,
        Optional<URI> preReceiveUrl,
        Optional<URI> lfsUrl,
        Optional<URI> sshAuthorizationUrl,
        Optional<URI> packBaseUrl,
        Optional<Boolean> accessLog,
        Optional<Duration> warmUpTime,
        Optional<Duration> drainDelay,
        Optional<Duration> drainTimeout,
        Optional<ByteSize> memoryLimit,
        Optional<ByteSize> cacheSize,
        Optional<ByteSize> maxPackSize,
        Optional<Boolean> automaticMaintenance,
        Optional<Duration> gracePeriod,
        Optional<Duration> sweepInterval,
        Optional<Duration> retentionPeriod,
        ClusterSettings cluster) {
    /** The system property by which the local launcher gives each front end its share of the machine. */
    public static final String MEMORY_SHARE_PROPERTY = "packtable.memoryShareBytes";

    private static final Duration DEFAULT_WARM_UP_TIME = Duration.ofSeconds(45);
    private static final Duration DEFAULT_DRAIN_TIMEOUT = Duration.ofMinutes(1);

    /** The warm-up touches most of such a heap anyway. A larger one would delay the start by up to 2.4 CPU seconds per GiB. */
    private static final long MAX_PRE_TOUCHED_HEAP_BYTES = 4L << 30;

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
                new ForgeUrls(preReceiveUrl.orElse(null), lfsUrl.orElse(null), sshAuthorizationUrl.orElse(null)),
                packBaseUrl.orElse(null),
                drainDelay.orElse(timeout.dividedBy(4)),
                timeout,
                accessLog.orElse(true),
                FrontendLimits.createDefault(),
                affinity.orElse(true) ? toAffinityConfig() : null);
    }

    private AffinityConfig toAffinityConfig() {
        Address storageAddress = cluster.initialMembers().getFirst().address();
        return AffinityConfig.createDefault(
                zone.orElse(""),
                () -> advertise.map(Address::host).orElseGet(() -> Addresses.findLocalHost(listen, storageAddress)),
                advertise.orElse(listen).port());
    }

    public TableClientConfig toClientConfig() {
        return cluster.toClientConfig(Addresses.describeListener(listen), zone.orElse(""));
    }

    public Duration getWarmUpTime() {
        return warmUpTime.orElse(DEFAULT_WARM_UP_TIME);
    }

    /** Returns the options of the JVM that is to run this front end. */
    public List<String> listJvmOptions() {
        long limitBytes = getMemoryLimitBytes();
        if (limitBytes < MemoryLayout.MIN_LIMIT_BYTES) {
            throw new CommandException(
                    "a front end needs at least %s of memory, and memory_limit or the machine allows %s"
                            .formatted(new ByteSize(MemoryLayout.MIN_LIMIT_BYTES), new ByteSize(limitBytes)));
        }
        long heapBytes = MemoryLayout.forLimit(limitBytes).heapBytes();
        return List.of(
                shouldPreTouchHeap(heapBytes) ? "-XX:+AlwaysPreTouch" : "-XX:-AlwaysPreTouch",
                // Unlike -Xms, these yield to an operator's smaller -Xmx.
                "-XX:MaxRAM=" + heapBytes,
                "-XX:InitialRAMPercentage=100",
                "-XX:MinRAMPercentage=100",
                "-XX:MaxRAMPercentage=100",
                // G1 would shrink the heap after its first marking, and then mark all the time instead of growing it.
                "-XX:MaxHeapFreeRatio=100");
    }

    /** Page faults can triple a GC pause that copies into unused regions. See journal/first-requests.md. */
    boolean shouldPreTouchHeap(long heapBytes) {
        return !getWarmUpTime().isZero() && heapBytes <= MAX_PRE_TOUCHED_HEAP_BYTES;
    }

    /** Returns the layout of this process, whose heap an operator may have sized. */
    public MemoryLayout computeMemoryLayout() {
        return getDefaultLayout().withHeapCacheBytes(computeCacheSizes().heapBytes());
    }

    public CacheSizes computeCacheSizes() {
        MemoryLayout layout = getDefaultLayout();
        return cacheSize.map(size -> CacheSizes.divide(size, layout)).orElse(CacheSizes.computeDefault(layout));
    }

    private MemoryLayout getDefaultLayout() {
        return new MemoryLayout(
                getMemoryLimitBytes(), MemoryLayout.forCurrentHeap().heapBytes());
    }

    private long getMemoryLimitBytes() {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.min(
                machineBytes,
                memoryLimit.map(ByteSize::bytes).orElse(Long.getLong(MEMORY_SHARE_PROPERTY, machineBytes)));
    }

    public Duration getRetentionPeriod() {
        return retentionPeriod.orElse(StoreOptions.DEFAULT_RETENTION_PERIOD);
    }

    public StoreOptions toStoreOptions() {
        StoreOptions defaults = StoreOptions.createDefault(scratchDir);

        return new StoreOptions(
                scratchDir,
                computeCacheSizes().heapBytes(),
                maxPackSize.map(ByteSize::bytes).orElse(defaults.maxPackBytes()),
                automaticMaintenance.orElse(defaults.isMaintenanceAutomatic()),
                gracePeriod.orElse(defaults.gracePeriod()),
                sweepInterval.orElse(defaults.sweepInterval()),
                getRetentionPeriod());
    }
}
