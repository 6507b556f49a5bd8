package dev.packtable.bench.result;

import java.util.List;

/**
 * What all client processes of one run must agree on.
 *
 * @param workload its name and sizes
 * @param pushLimitMillis the limit on the p99 of a push
 */
public record RunDescription(
        String workload,
        long startMillis,
        List<Phase> phases,
        int driverCount,
        int agentCount,
        boolean reusesConnections,
        double pushLimitMillis) {}
