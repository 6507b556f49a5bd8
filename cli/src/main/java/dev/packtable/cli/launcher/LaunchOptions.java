package dev.packtable.cli.launcher;

import dev.packtable.cli.config.ByteSize;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code cluster start}. One that is not given leaves an existing cluster's setting as it is. */
public final class LaunchOptions {
    public static final String BASE_PORT_DESCRIPTION =
            "Each node gets 4 ports, counted from P. Default: the first free range from " + Ports.DEFAULT_BASE_PORT
                    + ".";

    static final int DEFAULT_STORAGE_NODE_COUNT = 3;
    static final int DEFAULT_FRONTEND_COUNT = 2;

    @Option(names = "--storage-nodes", paramLabel = "N", description = "Default: " + DEFAULT_STORAGE_NODE_COUNT + ".")
    @Nullable
    Integer storageNodeCount;

    @Option(names = "--frontends", paramLabel = "N", description = "Default: " + DEFAULT_FRONTEND_COUNT + ".")
    @Nullable
    Integer frontendCount;

    @Option(names = "--base-port", paramLabel = "P", description = BASE_PORT_DESCRIPTION)
    @Nullable
    Integer basePort;

    @Option(
            names = "--frontend-heap",
            paramLabel = "SIZE",
            description = "Such as 4GiB. Default: from the machine's memory and the node count.")
    @Nullable
    ByteSize frontendHeap;

    @Option(
            names = "--large-frontends",
            paramLabel = "N",
            description = "Give the first N front ends all cores and at least 2GiB of heap, for imports. Default: 0.")
    @Nullable
    Integer largeFrontendCount;

    @Option(names = "--tls", negatable = true, description = "Serve HTTPS, with a self-signed certificate.")
    @Nullable
    Boolean useTls;

    @Option(names = "--mutual-tls", negatable = true, description = "Use mutual TLS between nodes.")
    @Nullable
    Boolean useMutualTls;

    @Option(names = "--ssh", description = "Serve Git over SSH too, on each front end's second port.")
    boolean useSsh;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An option for every node's JVM.")
    List<String> jvmOptions = new ArrayList<>();

    @Option(names = "--frontend-cache", paramLabel = "SIZE", description = "Set cache_size on every front end.")
    @Nullable
    String frontendCache;

    @Option(names = "--grace-period", paramLabel = "DURATION", description = "Set grace_period on every front end.")
    @Nullable
    String gracePeriod;

    @Option(
            names = "--frontend-setting",
            paramLabel = "KEY=VALUE",
            description = "Set a key, such as cluster.request_timeout, on every front end.")
    Map<String, String> frontendSettings = new LinkedHashMap<>();

    @Option(names = "--storage-setting", paramLabel = "KEY=VALUE", description = "Set a key on every storage node.")
    Map<String, String> storageSettings = new LinkedHashMap<>();

    public static LaunchOptions withBasePort(@Nullable Integer basePort) {
        LaunchOptions options = new LaunchOptions();
        options.basePort = basePort;
        return options;
    }

    /** Returns the configuration keys to set, with their values as YAML. */
    Map<String, String> collectSettings(Role role) {
        if (role == Role.STORAGE) {
            return storageSettings;
        }
        Map<String, String> settings = new LinkedHashMap<>(frontendSettings);
        if (frontendCache != null) {
            settings.put("cache_size", frontendCache);
        }
        if (gracePeriod != null) {
            settings.put("grace_period", gracePeriod);
        }
        return settings;
    }

    boolean needsCertificate() {
        return Objects.equals(useTls, true) || Objects.equals(useMutualTls, true);
    }
}
