package dev.packtable.frontend.usage;

import dev.packtable.frontend.admission.RateLimits;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Applies the stored limits on one front end. Thread-safe. While storage is unavailable, it keeps the last limits and rates.
 * See journal/usage-accounting.md.
 *
 * <p>In each round, a front end writes its demand for each limit, and reads the total of all front ends. One that finds the
 * total unchanged since its last round adds the demands up again, so there is no leader and no lease.
 */
public final class ClusterRateLimits implements RateLimits {
    /** How often {@link #runRound} must run. A new limit takes up to four rounds to settle. */
    public static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);

    /** Requests per second, by the ID of a limit. */
    record Demand(Map<Long, Double> rates) {}

    /** @param readVersions the partition's versions at the last three additions, the newest first */
    record TotalDemand(Map<Long, Double> rates, List<Long> readVersions) {
        static final TotalDemand NONE = new TotalDemand(Map.of(), List.of(0L, 0L, 0L));
    }

    private record LimitKey(Scope scope, String key) {}

    private final MetadataTable table;
    private final String instanceId;
    private final LongSupplier nanoClock;
    private final RandomGenerator random;
    private volatile Map<LimitKey, LimitShare> shares = Map.of();
    private volatile boolean hasRepositoryLimits;
    private volatile long partitionVersion;
    private long loadedCountVersion;
    private long seenTotalVersion;

    /** {@code instanceId} must differ for each process, and {@code random} must be thread-safe. */
    public ClusterRateLimits(MetadataTable table, String instanceId, LongSupplier nanoClock, RandomGenerator random) {
        this.table = table;
        this.instanceId = instanceId;
        this.nanoClock = nanoClock;
        this.random = random;
    }

    @Override
    public void chargeRequest(Scope scope, String key, boolean isContinuation) {
        LimitShare share = shares.get(new LimitKey(scope, key));
        if (share != null && !share.tryAcquire(isContinuation, nanoClock.getAsLong())) {
            double rate = share.getLimit().requestsPerSecond();
            String target = scope == Scope.SUBJECT ? "the subject '" + key + "'" : "this repository";
            throw new ProblemException(
                    Problem.TOO_MANY_REQUESTS,
                    rate == 0
                            ? "an operator has blocked " + target
                            : "rate limit exceeded, retry later: " + target + " is limited to "
                                    + share.getLimit().formatRate()
                                    + " requests per second");
        }
    }

    @Override
    public boolean isLimited(Scope scope, String key) {
        return shares.containsKey(new LimitKey(scope, key));
    }

    @Override
    public boolean isBlocked(Scope scope, String key) {
        LimitShare share = shares.get(new LimitKey(scope, key));
        return share != null && share.getLimit().requestsPerSecond() == 0;
    }

    @Override
    public boolean hasRepositoryLimits() {
        return hasRepositoryLimits;
    }

    /** Returns the limits that this front end applies. Reads nothing. */
    public List<Limit> listLimits() {
        return shares.values().stream()
                .map(LimitShare::getLimit)
                .sorted(Comparator.comparing(Limit::scope).thenComparing(Limit::key))
                .toList();
    }

    /** Returns the version of the usage partition at the last round, or 0. */
    public long getPartitionVersion() {
        return partitionVersion;
    }

    /** Makes one read, and also one write while a limited key has requests here. Calls must not overlap. */
    public void runRound() {
        if (!table.isEnabled(ClusterVersion.V4)) {
            return;
        }
        boolean hasDemand = publishDemand();
        ReadResult cells = table.read(
                UsageCells.PARTITION,
                List.of(RangeQuery.ofKey(UsageCells.LIMIT_COUNT), RangeQuery.ofKey(UsageCells.TOTAL_DEMAND)));
        partitionVersion = cells.version();
        loadLimitsIfChanged(getVersion(cells.findFirst(0)));
        TotalDemand total = cells.findFirst(1)
                .map(cell -> UsageCells.decodeValue(cell, TotalDemand.class))
                .orElse(TotalDemand.NONE);
        boolean isStale = getVersion(cells.findFirst(1)) == seenTotalVersion;
        seenTotalVersion = getVersion(cells.findFirst(1));
        if (isStale && (hasDemand || !total.rates().isEmpty())) {
            total = updateTotalDemand(total);
        }
        long nowNanos = nanoClock.getAsLong();
        for (LimitShare share : shares.values()) {
            share.applyTotalDemand(
                    total.rates().getOrDefault(share.getId(), 0.0),
                    total.readVersions().getFirst(),
                    nowNanos);
        }
    }

    /** Applies a change that this front end has just stored, before its next round. */
    public void reloadLimits() {
        loadLimitsIfChanged(-1);
    }

    private synchronized void loadLimitsIfChanged(long countVersion) {
        if (countVersion == loadedCountVersion) {
            return;
        }
        // A read of changes omits deletions, which the count reveals, and what a recovery has undone.
        if (!tryLoadChanges(loadedCountVersion)) {
            tryLoadChanges(0);
        }
        hasRepositoryLimits = shares.keySet().stream().anyMatch(key -> key.scope() == Scope.REPOSITORY);
    }

    private synchronized boolean tryLoadChanges(long afterVersion) {
        ReadResult cells = table.read(
                UsageCells.PARTITION,
                List.of(
                        RangeQuery.ofKey(UsageCells.LIMIT_COUNT),
                        RangeQuery.ofChanges(UsageCells.LIMITS, afterVersion)));
        Map<LimitKey, LimitShare> loaded = new HashMap<>(afterVersion == 0 ? Map.of() : shares);
        for (VersionedCell cell : cells.cells().get(1)) {
            Limit limit = UsageCells.decodeValue(cell, Limit.class);
            LimitKey key = new LimitKey(limit.scope(), limit.key());
            LimitShare current = shares.get(key);
            loaded.put(
                    key,
                    current != null && current.getId() == cell.version()
                            ? current
                            : new LimitShare(limit, cell.version(), random, nanoClock.getAsLong()));
        }
        long countVersion = getVersion(cells.findFirst(0));
        if (afterVersion != 0
                && (loaded.size() != LimitStore.decodeCount(cells.findFirst(0))
                        || countVersion < afterVersion
                        || MetadataTable.getGeneration(countVersion) != MetadataTable.getGeneration(afterVersion))) {
            return false;
        }
        shares = loaded;
        loadedCountVersion = countVersion;
        return true;
    }

    private boolean publishDemand() {
        List<LimitShare> roundShares = List.copyOf(shares.values());
        Map<Long, Double> rates = new HashMap<>();
        long nowNanos = nanoClock.getAsLong();
        for (LimitShare share : roundShares) {
            double demand = share.endRound(nowNanos);
            if (demand > 0) {
                rates.put(share.getId(), demand);
            }
        }
        if (rates.isEmpty()) {
            return false;
        }
        Mutation put = UsageCells.createPut(UsageCells.getDemandKey(instanceId), new Demand(rates));
        if (table.write(UsageCells.PARTITION, List.of(), List.of(put)) instanceof WriteResult.Applied(long version)) {
            roundShares.forEach(share -> share.recordReport(version));
        }
        return true;
    }

    /** Additions are at least a round apart, so a demand that is older than three is that of an idle or stopped front end. */
    private TotalDemand updateTotalDemand(TotalDemand previous) {
        List<Long> versions = previous.readVersions();
        ReadResult demands =
                table.read(UsageCells.PARTITION, List.of(RangeQuery.ofChanges(UsageCells.DEMANDS, versions.getLast())));
        Map<Long, Double> rates = new HashMap<>();
        for (VersionedCell cell : demands.cells().getFirst()) {
            UsageCells.decodeValue(cell, Demand.class)
                    .rates()
                    .forEach((id, rate) -> rates.merge(id, rate, Double::sum));
        }
        TotalDemand total = new TotalDemand(rates, List.of(demands.version(), versions.get(0), versions.get(1)));
        WriteResult result = table.write(
                UsageCells.PARTITION,
                List.of(new Condition.VersionEquals(UsageCells.TOTAL_DEMAND, seenTotalVersion)),
                List.of(
                        UsageCells.createPut(UsageCells.TOTAL_DEMAND, total),
                        new Mutation.Delete(UsageCells.DEMANDS, versions.getLast())));
        if (result instanceof WriteResult.Applied(long version)) {
            seenTotalVersion = version;
        }
        return total;
    }

    private static long getVersion(Optional<VersionedCell> cell) {
        return cell.map(VersionedCell::version).orElse(0L);
    }
}
