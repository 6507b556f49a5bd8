package dev.packtable.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.cluster.proto.Heartbeat;
import dev.packtable.cluster.proto.Sequences;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.KeyValueStore;
import dev.packtable.cluster.storage.StorageException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The highest sequence numbers that each peer has reported as durable. They reveal a node that lost its watermark files
 * together with its data, such as a machine that was replaced or restored from an image.
 *
 * <p>A node that has not learned its cluster's ID answers the pings of any cluster, whose nodes can have the same IDs. So each
 * heartbeat is kept with its cluster's ID, and compared only within that cluster.
 */
final class PeerWatermarks {
    private static final byte KEY_PREFIX = 4;
    private static final Duration PERSIST_PERIOD = Duration.ofSeconds(10);

    /** {@code clusterId} is 0 for a heartbeat from before the cluster had an ID, or one that release 0.2.0 stored. */
    private record PeerKey(long clusterId, String nodeId) {
        PeerKey(Heartbeat heartbeat) {
            this(heartbeat.getClusterId(), heartbeat.getNodeId());
        }
    }

    private final KeyValueStore store;
    private final Scheduler scheduler;
    private final Map<PeerKey, Heartbeat> heartbeats = new HashMap<>();
    private final Set<String> unpersistedNodeIds = new TreeSet<>();
    private long persistDueNanos;

    PeerWatermarks(KeyValueStore raftStore, Scheduler scheduler) {
        this.store = raftStore;
        this.scheduler = scheduler;
        this.persistDueNanos = scheduler.getNanoTime();
        raftStore.scan(new byte[] {KEY_PREFIX}, new byte[] {KEY_PREFIX + 1}, (_, value) -> {
            Heartbeat heartbeat = StorageException.parseOrThrow(Heartbeat.parser(), value);
            heartbeats.put(new PeerKey(heartbeat), heartbeat);
            return true;
        });
    }

    private Heartbeat getLastHeartbeat(long clusterId, String nodeId) {
        return heartbeats.getOrDefault(
                new PeerKey(clusterId, nodeId),
                heartbeats.getOrDefault(new PeerKey(0, nodeId), Heartbeat.getDefaultInstance()));
    }

    /** A sender that knows no cluster ID is compared with the node of its ID in {@code ownClusterId}. */
    private Heartbeat getLastHeartbeat(Heartbeat heartbeat, long ownClusterId) {
        return getLastHeartbeat(
                heartbeat.getClusterId() != 0 ? heartbeat.getClusterId() : ownClusterId, heartbeat.getNodeId());
    }

    boolean isNewBoot(Heartbeat heartbeat, long ownClusterId) {
        return getLastHeartbeat(heartbeat, ownClusterId).getBootId() != heartbeat.getBootId();
    }

    /** Records {@code heartbeat}, unless its sender booted with less than it had before: then returns what it had. */
    Optional<Sequences> checkAndRecord(Heartbeat heartbeat, long ownClusterId) {
        Heartbeat last = getLastHeartbeat(heartbeat, ownClusterId);
        Sequences remembered = last.getDurable();
        if (isNewBoot(heartbeat, ownClusterId)
                && !takeMaximum(remembered, heartbeat.getAtBoot()).equals(heartbeat.getAtBoot())) {
            return Optional.of(remembered);
        }
        if (heartbeat.getClusterId() == 0 && ownClusterId != 0) {
            // If the sender is of another cluster, its boot ID would make the real peer look restarted.
            return Optional.empty();
        }
        Heartbeat updated = heartbeat.toBuilder()
                .setDurable(takeMaximum(remembered, heartbeat.getDurable()))
                .build();
        if (!updated.equals(last)) {
            heartbeats.put(new PeerKey(updated), updated);
            unpersistedNodeIds.add(updated.getNodeId());
            // Once an initial member has written anything, it must never bootstrap again.
            if (remembered.getRaft() == 0 || remembered.getContent() == 0) {
                persistDueNanos = scheduler.getNanoTime();
            }
        }
        return Optional.empty();
    }

    private static Sequences takeMaximum(Sequences first, Sequences second) {
        return Sequences.newBuilder()
                .setRaft(Math.max(first.getRaft(), second.getRaft()))
                .setContent(Math.max(first.getContent(), second.getContent()))
                .build();
    }

    void persistIfDue(long ownClusterId) {
        if (unpersistedNodeIds.isEmpty() || scheduler.getNanoTime() - persistDueNanos < 0) {
            return;
        }
        Batch batch = new Batch();
        unpersistedNodeIds.stream()
                .map(nodeId -> getLastHeartbeat(ownClusterId, nodeId))
                .filter(Heartbeat::hasDurable)
                .forEach(heartbeat -> batch.put(
                        ((char) KEY_PREFIX + heartbeat.getNodeId()).getBytes(UTF_8), heartbeat.toByteArray()));
        unpersistedNodeIds.clear();
        persistDueNanos = scheduler.getNanoTime() + PERSIST_PERIOD.toNanos();
        Futures.onSuccess(store.write(batch), _ -> {});
    }
}
