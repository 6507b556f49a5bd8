package dev.packtable.cluster;

import java.time.Duration;
import java.util.List;

/**
 * The configuration of a {@link TableClient}.
 *
 * @param seeds storage nodes from which to fetch the first tablet map
 * @param deadline how long a call waits for a quorum
 */
public record TableClientConfig(List<Member> seeds, Duration deadline, NetworkConfig network) {
    public static final Duration DEFAULT_DEADLINE = Duration.ofSeconds(15);

    public TableClientConfig {
        seeds = List.copyOf(seeds);
        if (seeds.isEmpty()) {
            throw new IllegalArgumentException("at least one seed is required");
        }
        if (!deadline.isPositive()) {
            throw new IllegalArgumentException("deadline must be positive, got " + deadline);
        }
    }
}
