package dev.packtable.frontend.usage;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** One front end's part of one limit: a token bucket whose rate is in proportion to its demand. Thread-safe. */
final class LimitShare {
    /** The requests of one fetch. */
    private static final int MIN_BURST = 3;

    /** The later requests of admitted commands may overdraw the bucket by this multiple of its size. */
    private static final int MAX_DEBT_MULTIPLE = 3;

    /** Demand rises at once and decays by this factor per step, so a front end without requests soon gives up its share. */
    private static final double DEMAND_DECAY_FACTOR = 0.2;

    /** The cluster's peak demand decays slowly, so a client that pauses gets no fresh start. */
    private static final double PEAK_DECAY_FACTOR = 0.9;

    private static final int MAX_IDLE_STEP_COUNT = 16;
    private static final int MAX_REMEMBERED_REPORT_COUNT = 8;
    private static final double ROUND_SECONDS = ClusterRateLimits.ROUND_INTERVAL.toMillis() / 1e3;

    private final Limit limit;
    private final long id;
    private final RandomGenerator random;

    /** Under 1 for a limit of less than one request per round, whose demand decays per permitted request instead. */
    private final double decayStepsPerRound;

    private final NavigableMap<Long, Double> reportedDemandsByVersion = new TreeMap<>();
    private double ratePerSecond;
    private double tokenCount;
    private long refillNanos;
    private long roundStartNanos;
    private int requestCount;
    private double idleStepCount = MAX_IDLE_STEP_COUNT;
    private double demand;
    private double totalDemand;
    private double peakTotalDemand;

    /** {@code id} is the version of the limit's cell. */
    LimitShare(Limit limit, long id, RandomGenerator random, long nowNanos) {
        this.limit = limit;
        this.id = id;
        this.random = random;
        roundStartNanos = nowNanos;
        decayStepsPerRound = Math.min(1, limit.requestsPerSecond() * ROUND_SECONDS);
    }

    Limit getLimit() {
        return limit;
    }

    long getId() {
        return id;
    }

    synchronized boolean tryAcquire(boolean isContinuation, long nowNanos) {
        if (limit.requestsPerSecond() == 0) {
            return false;
        }
        if (requestCount++ == 0 && idleStepCount >= MAX_IDLE_STEP_COUNT) {
            startBucket(nowNanos);
        }
        refillBucket(nowNanos);
        if (tokenCount < (isContinuation ? 1 - MAX_DEBT_MULTIPLE * getBurst() : 1)) {
            return false;
        }
        tokenCount--;
        return true;
    }

    /** Returns the recent requests per second, refused ones included, but at most the limit. It is 0 after a long pause. */
    synchronized double endRound(long nowNanos) {
        double observedRate = requestCount / Math.max(0.1, (nowNanos - roundStartNanos) / 1e9);
        idleStepCount = requestCount > 0 ? 0 : Math.min(MAX_IDLE_STEP_COUNT, idleStepCount + decayStepsPerRound);
        demand = idleStepCount >= MAX_IDLE_STEP_COUNT
                ? 0
                : Math.min(limit.requestsPerSecond(), Math.max(observedRate, applyDecay(demand, DEMAND_DECAY_FACTOR)));
        requestCount = 0;
        roundStartNanos = nowNanos;
        return demand;
    }

    /** Records that the write with {@code version} has the result of the last {@link #endRound}. */
    synchronized void recordReport(long version) {
        if (demand == 0) {
            reportedDemandsByVersion.clear();
            return;
        }
        reportedDemandsByVersion.put(version, demand);
        if (reportedDemandsByVersion.size() > MAX_REMEMBERED_REPORT_COUNT) {
            reportedDemandsByVersion.pollFirstEntry();
        }
    }

    /** Sets the rate from the sum of all front ends' demands, as their cells were at {@code version}. */
    synchronized void applyTotalDemand(double newTotalDemand, long version, long nowNanos) {
        refillBucket(nowNanos);
        if (peakTotalDemand <= limit.requestsPerSecond() && newTotalDemand > limit.requestsPerSecond()) {
            tokenCount = Math.min(tokenCount, random.nextDouble());
        }
        totalDemand = newTotalDemand;
        peakTotalDemand = Math.max(totalDemand, applyDecay(peakTotalDemand, PEAK_DECAY_FACTOR));
        var included = reportedDemandsByVersion.floorEntry(version);
        if (included != null && totalDemand >= included.getValue()) {
            ratePerSecond = computeRate(included.getValue(), totalDemand);
        } else if (demand > 0) {
            ratePerSecond = computeRate(demand, peakTotalDemand + demand);
        }
    }

    /** While the cluster's demand is under half of the limit, each front end may also use the rest. */
    private double computeRate(double ownDemand, double allDemand) {
        double limitRate = limit.requestsPerSecond();
        double spareRate = Math.max(0, limitRate - 2 * peakTotalDemand);
        return Math.min(limitRate, limitRate * ownDemand / allDemand + spareRate);
    }

    /** With 200 front ends, most see under one request per round, so a full bucket on each would multiply the limit. */
    private void startBucket(long nowNanos) {
        double assumedDemand = Math.min(limit.requestsPerSecond(), 1);
        ratePerSecond = computeRate(assumedDemand, peakTotalDemand + assumedDemand);
        refillNanos = nowNanos;
        tokenCount = peakTotalDemand <= limit.requestsPerSecond()
                ? getBurst()
                : random.nextDouble() + limit.requestsPerSecond() / peakTotalDemand;
    }

    private void refillBucket(long nowNanos) {
        tokenCount = Math.min(getBurst(), tokenCount + ratePerSecond * Math.max(0, nowNanos - refillNanos) / 1e9);
        refillNanos = nowNanos;
    }

    private double applyDecay(double value, double factorPerStep) {
        return value * Math.pow(factorPerStep, decayStepsPerRound);
    }

    private double getBurst() {
        return Math.max(MIN_BURST, ratePerSecond);
    }
}
