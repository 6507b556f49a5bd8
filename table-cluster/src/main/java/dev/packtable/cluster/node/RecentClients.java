package dev.packtable.cluster.node;

import dev.packtable.cluster.proto.ClientRecord;
import dev.packtable.cluster.proto.ClientReport;
import dev.packtable.cluster.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The front ends that have pinged this node lately. Each pings some node every 2 s, so all nodes together know them all. */
final class RecentClients {
    private static final Duration EXPIRY = Duration.ofSeconds(10);

    private record LastPing(ClientRecord client, long timeNanos) {}

    private final Scheduler scheduler;
    private final Map<String, LastPing> pingsByName = new LinkedHashMap<>();

    RecentClients(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void recordPing(ClientRecord client) {
        if (!client.getName().isEmpty()) {
            pingsByName.put(client.getName(), new LastPing(client, scheduler.getNanoTime()));
        }
    }

    List<ClientReport> createReports() {
        pingsByName.values().removeIf(ping -> scheduler.hasElapsed(ping.timeNanos(), EXPIRY));
        return pingsByName.values().stream()
                .map(ping -> ClientReport.newBuilder()
                        .setClient(ping.client())
                        .setMillisSincePing(TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - ping.timeNanos()))
                        .build())
                .toList();
    }
}
