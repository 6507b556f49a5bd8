package dev.packtable.frontend.affinity;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * How a front end forwards requests within its zone, and receives them.
 *
 * @param hostResolver returns the host at which other front ends reach this one; it may block and throw
 * @param port the port at which they reach it, or 0 for the one that it listens on
 * @param refreshInterval how often the front end renews its registration and reads the others
 * @param failoverTimeout how long a peer may take to accept a push or to start the response to a fetch
 */
public record AffinityConfig(
        String zone, Supplier<String> hostResolver, int port, Duration refreshInterval, Duration failoverTimeout) {
    public static AffinityConfig createDefault(String zone, Supplier<String> hostResolver, int port) {
        return new AffinityConfig(zone, hostResolver, port, Duration.ofSeconds(10), Duration.ofMillis(400));
    }
}
