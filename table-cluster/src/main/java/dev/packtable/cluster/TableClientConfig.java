package dev.packtable.cluster;

import java.time.Duration;
import java.util.List;

/**
 * The configuration of a {@link TableClient}.
 *
 * @param name what the cluster's status calls this process, or empty to leave it out
 * @param zone the zone whose replicas reads prefer, or empty
 * @param seeds storage nodes from which to fetch the first tablet map
 * @param requestTimeout how long a call waits for a quorum
 */
public record TableClientConfig(
        String name, String zone, List<Member> seeds, Duration requestTimeout, NetworkConfig network) {
    public static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(15);

    public TableClientConfig {
        seeds = List.copyOf(seeds);
        if (seeds.isEmpty()) {
            throw new IllegalArgumentException("at least one seed is required");
        }
        if (!requestTimeout.isPositive()) {
            throw new IllegalArgumentException("the request timeout must be positive, got " + requestTimeout);
        }
    }
}
