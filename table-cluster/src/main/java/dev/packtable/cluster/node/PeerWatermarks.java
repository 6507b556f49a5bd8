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
import java.util.TreeMap;

/**
 * The highest sequence numbers that each peer has reported as durable. They reveal a node that lost its watermark files
 * together with its data, such as a machine that was replaced or restored from an image.
 */
final class PeerWatermarks {
    private static final byte KEY_PREFIX = 4;
    private static final Duration PERSIST_PERIOD = Duration.ofSeconds(10);

    private final KeyValueStore store;
    private final Scheduler scheduler;
    private final Map<String, Heartbeat> heartbeats = new HashMap<>();
    private final Map<String, Heartbeat> unpersisted = new TreeMap<>();
    private long persistDueNanos;

    PeerWatermarks(KeyValueStore raftStore, Scheduler scheduler) {
        this.store = raftStore;
        this.scheduler = scheduler;
        this.persistDueNanos = scheduler.getNanoTime();
        raftStore.scan(new byte[] {KEY_PREFIX}, new byte[] {KEY_PREFIX + 1}, (_, value) -> {
            Heartbeat heartbeat = StorageException.parseOrThrow(Heartbeat.parser(), value);
            heartbeats.put(heartbeat.getNodeId(), heartbeat);
            return true;
        });
    }

    private Heartbeat getLastHeartbeat(String nodeId) {
        return heartbeats.getOrDefault(nodeId, Heartbeat.getDefaultInstance());
    }

    boolean isNewBoot(Heartbeat heartbeat) {
        return getLastHeartbeat(heartbeat.getNodeId()).getBootId() != heartbeat.getBootId();
    }

    /** Records {@code heartbeat}, unless its sender booted with less than it had before: then returns what it had. */
    Optional<Sequences> checkAndRecord(Heartbeat heartbeat) {
        Heartbeat last = getLastHeartbeat(heartbeat.getNodeId());
        Sequences remembered = last.getDurable();
        if (isNewBoot(heartbeat)
                && !takeMaximum(remembered, heartbeat.getAtBoot()).equals(heartbeat.getAtBoot())) {
            return Optional.of(remembered);
        }
        Heartbeat updated = heartbeat.toBuilder()
                .setDurable(takeMaximum(remembered, heartbeat.getDurable()))
                .build();
        if (!updated.equals(last)) {
            heartbeats.put(updated.getNodeId(), updated);
            unpersisted.put(updated.getNodeId(), updated);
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

    void persistIfDue() {
        if (unpersisted.isEmpty() || scheduler.getNanoTime() - persistDueNanos < 0) {
            return;
        }
        Batch batch = new Batch();
        unpersisted.forEach((nodeId, heartbeat) ->
                batch.put(((char) KEY_PREFIX + nodeId).getBytes(UTF_8), heartbeat.toByteArray()));
        unpersisted.clear();
        persistDueNanos = scheduler.getNanoTime() + PERSIST_PERIOD.toNanos();
        Futures.onSuccess(store.write(batch), _ -> {});
    }
}
