package dev.packtable.frontend.admission;

import java.time.Duration;
import java.util.Locale;

/** A class of requests with its own slots and queue, so that an excess of one class does not delay the others. */
public enum Workload {
    /** Polls, negotiation, small packs and cheap API calls. The timeout outlasts a leader election. */
    SMALL(Duration.ofSeconds(10)),
    /** Large packs of a whole history. The timeout is well below the store's grace period. */
    LARGE(Duration.ofMinutes(5)),
    /** Large shallow or incremental packs. */
    FETCH(Duration.ofMinutes(5)),
    PUSH(Duration.ofSeconds(10)),

    /** Small pushes that only wait for their commit. One that finds no free slot here keeps that of {@link #PUSH}. */
    COMMIT(Duration.ZERO),
    /** API calls that read commits, trees and files. */
    BROWSE(Duration.ofSeconds(10)),
    /** The reads of pre-receive callbacks, for which pushes wait. */
    CALLBACK(Duration.ofSeconds(10)),
    /** Archives and large files. */
    DOWNLOAD(Duration.ofMinutes(5)),
    MAINTENANCE(Duration.ofMinutes(5));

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
