package dev.packtable.cluster.placement;

import dev.packtable.cluster.proto.MapRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which cluster a process without a cluster ID joins, since a seed's address may have passed to another cluster
 * with the same secret. Thread-safe.
 */
public final class SeedVote {
    private static final Logger LOG = LoggerFactory.getLogger(SeedVote.class);

    private final Set<String> seedIds;
    private final Map<String, Long> clusterIdsBySeed = new TreeMap<>();
    private final Map<Long, MapRecord> mapsByClusterId = new TreeMap<>();

    public SeedVote(Collection<String> seedIds) {
        this.seedIds = Set.copyOf(seedIds);
    }

    /** {@code clusterId} is 0 if the node failed to answer or knows none. That does not cancel an earlier answer. */
    public synchronized void recordAnswer(String nodeId, long clusterId) {
        if (!seedIds.contains(nodeId)) {
            return;
        }
        long previousId = clusterIdsBySeed.getOrDefault(nodeId, 0L);
        clusterIdsBySeed.put(nodeId, clusterId == 0 ? previousId : clusterId);
        if (clusterId != 0 && clusterId != previousId && countRivalVotes(clusterId) > 0) {
            LOG.warn("the addresses of the seed nodes lead to different clusters: {}", describeAnswers());
        }
    }

    /** Keeps {@code map}, which any node may have sent, and returns the newest map of the accepted cluster. */
    public synchronized Optional<MapRecord> selectMap(MapRecord map) {
        if (map.getEpoch() > 0) {
            mapsByClusterId.merge(map.getClusterId(), map, (kept, _) -> kept.getEpoch() < map.getEpoch() ? map : kept);
        }
        return mapsByClusterId.values().stream()
                .filter(kept -> isAccepted(kept.getClusterId()))
                .max(Comparator.comparingLong(MapRecord::getEpoch));
    }

    /** Returns whether maps have arrived, but none has been accepted. */
    public synchronized boolean isUndecided() {
        return !mapsByClusterId.isEmpty() && mapsByClusterId.keySet().stream().noneMatch(this::isAccepted);
    }

    /** Returns whether most seeds name {@code clusterId}, or all have been asked and no other ID has as many votes. */
    private boolean isAccepted(long clusterId) {
        int voteCount = clusterId == 0 ? 0 : Collections.frequency(clusterIdsBySeed.values(), clusterId);
        int rivalCount = countRivalVotes(clusterId);
        return 2 * voteCount > seedIds.size()
                || (clusterIdsBySeed.size() == seedIds.size() && (rivalCount == 0 || voteCount > rivalCount));
    }

    private int countRivalVotes(long clusterId) {
        return clusterIdsBySeed.values().stream()
                .filter(otherId -> otherId != 0 && otherId != clusterId)
                .mapToInt(otherId -> Collections.frequency(clusterIdsBySeed.values(), otherId))
                .max()
                .orElse(0);
    }

    public synchronized String describeAnswers() {
        return clusterIdsBySeed.entrySet().stream()
                .filter(answer -> answer.getValue() != 0)
                .map(answer -> "%s is in cluster %016x".formatted(answer.getKey(), answer.getValue()))
                .collect(Collectors.joining(", "));
    }
}
