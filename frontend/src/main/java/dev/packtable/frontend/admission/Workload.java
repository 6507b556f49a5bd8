package dev.packtable.frontend.admission;

import java.time.Duration;
import java.util.Locale;

/** A class of requests with its own slots and queue, so that an excess of one class does not delay the others. */
public enum Workload {
    /** Polls, negotiation, pack planning, small packs and API calls. The timeout outlasts a leader election. */
    SMALL(Duration.ofSeconds(10)),
    /** Clones, other large responses, and maintenance. The timeout is well below the store's grace period. */
    LARGE(Duration.ofMinutes(5)),
    PUSH(Duration.ofSeconds(10));

    private final Duration queueTimeout;

    Workload(Duration queueTimeout) {
        this.queueTimeout = queueTimeout;
    }

    Duration getQueueTimeout() {
        return queueTimeout;
    }

    /** Returns the name in metrics. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
