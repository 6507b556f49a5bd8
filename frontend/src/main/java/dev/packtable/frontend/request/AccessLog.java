package dev.packtable.frontend.request;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/** Writes one event per request. The process's log encoder turns its key-value pairs into the fields of a JSON line. */
public final class AccessLog {
    private static final Logger LOG = LoggerFactory.getLogger(AccessLog.class);

    private AccessLog() {}

    static void writeLine(ActiveRequest request, long elapsedNanos, int roundTripCount) {
        RequestUsage usage = request.getUsage();
        LoggingEventBuilder event = LOG.atInfo()
                .addKeyValue("subject", usage.getSubject())
                .addKeyValue("repository", usage.getRepository())
                .addKeyValue("kind", request.getKind())
                .addKeyValue("status", request.getStatus())
                .addKeyValue("duration_ms", toMillis(elapsedNanos))
                .addKeyValue("cpu_ms", toMillis(usage.getCpuNanos()))
                .addKeyValue("sent_bytes", usage.getSentBytes())
                .addKeyValue("storage_round_trips", roundTripCount);
        if (!request.getDetail().isEmpty()) {
            event = event.addKeyValue("detail", request.getDetail());
        }
        event.log("request");
    }

    /** Keeps three decimal places. */
    private static double toMillis(long nanos) {
        return Math.round(nanos / 1e3) / 1e3;
    }
}
