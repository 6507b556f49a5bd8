package dev.packtable.bench.load;

import dev.packtable.bench.workload.RequestKind;
import picocli.CommandLine.Option;

/** The limits within which a rate of the hosting mix counts as sustained. */
public final class ServiceLimits {
    public static final double MAX_REFUSED_FRACTION = 0.001;

    @Option(names = "--poll-limit", paramLabel = "MS", description = "The limit on the p99 of a ref poll.")
    private double pollMillis = 100;

    @Option(
            names = "--fetch-limit",
            paramLabel = "MS",
            description = "The limit on the p99 of an incremental fetch, and of a push.")
    private double fetchMillis = 500;

    @Option(
            names = "--first-byte-limit",
            paramLabel = "MS",
            description = "The limit on the p99 of a clone's first pack byte.")
    private double firstByteMillis = 1000;

    @Option(
            names = "--clone-rate-limit",
            paramLabel = "MB_PER_S",
            description = "The lowest allowed rate of any full clone.")
    public double minCloneMegabytesPerSecond = 100;

    public double getLimitMillis(RequestKind kind) {
        return kind.isClone() ? firstByteMillis : kind == RequestKind.POLL ? pollMillis : fetchMillis;
    }
}
