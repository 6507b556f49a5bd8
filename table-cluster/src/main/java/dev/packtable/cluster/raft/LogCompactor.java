package dev.packtable.cluster.raft;

import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.storage.Batch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Decides what one replica keeps in the store besides its checkpoint: the log that a follower may still need, and a snapshot.
 *
 * <p>Until the store's format is finalized, release 0.3.0 must be able to start from it. That release knows no checkpoints, so one
 * of them per snapshot interval is also stored as a snapshot, and the log after that snapshot is kept. Afterward, a
 * snapshot exists only between its receipt and its import.
 */
final class LogCompactor {
    /** A follower that lacks more than this fraction of the state's size gets a snapshot. */
    private static final int STATE_BYTES_PER_RETAINED_LOG_BYTE = 4;

    /** The log that is kept for a follower that is catching up may reach this multiple of the usual size. */
    private static final int MAX_RETENTION_RATIO = 256;

    /** The entries between two checkpoints. */
    private record Segment(LogPosition end, long sizeBytes) {}

    private final RaftContext context;
    private final RaftLogStore log;
    private final LogLimits limits;
    private final BatchWriter writer;
    private final Consumer<Throwable> onFailure;
    private final Queue<Segment> segments = new ArrayDeque<>();
    private long segmentBytes;
    private long checkpointIndex;
    private long snapshotIndex;
    private boolean storingSnapshot;

    LogCompactor(
            StoredReplica stored,
            RaftContext context,
            RaftLogStore log,
            BatchWriter writer,
            Consumer<Throwable> onFailure) {
        this.context = context;
        this.log = log;
        this.writer = writer;
        this.onFailure = onFailure;
        long groupId = stored.record().getGroupId();
        limits = LogLimits.forGroup(groupId, context.limits());
        snapshotIndex = stored.snapshot().getIndex();
        checkpointIndex = stored.checkpoint().getIndex();
        for (SnapshotChunkRecord header : List.of(stored.snapshot(), stored.checkpoint())) {
            long startIndex = segments.isEmpty() ? stored.logStart().index() : snapshotIndex;
            if (header.getIndex() > startIndex) {
                addSegment(
                        header,
                        context.store()
                                .estimateBytes(
                                        RaftKeys.ofEntry(groupId, startIndex),
                                        RaftKeys.ofEntry(groupId, header.getIndex())));
            }
        }
    }

    /** Returns the index of the state from which a restart would apply the log, with any release that may run. */
    long getRestartIndex() {
        return context.store().isFormatFinalized() ? Math.max(checkpointIndex, snapshotIndex) : snapshotIndex;
    }

    /** The checkpoint must be durable. */
    void recordCheckpoint(SnapshotChunkRecord header, long logBytes) {
        if (header.getIndex() > Math.max(checkpointIndex, log.getStart().index())) {
            addSegment(header, logBytes);
        }
        checkpointIndex = header.getIndex();
    }

    private void addSegment(SnapshotChunkRecord header, long sizeBytes) {
        segments.add(new Segment(LogPosition.ofHeader(header), sizeBytes));
        segmentBytes += sizeBytes;
    }

    /** All chunks of {@code snapshot} must have been written. */
    void recordReceivedSnapshot(SnapshotChunkRecord snapshot) {
        snapshotIndex = snapshot.getIndex();
        segments.clear();
        segmentBytes = 0;
        log.truncateUntil(LogPosition.ofHeader(snapshot));
        log.deleteSnapshots(0, snapshotIndex);
    }

    /** {@code followerIndex} is the lowest log index that a live follower is known to have. */
    void compact(long stateBytes, long followerIndex) {
        if (context.store().isFormatFinalized()) {
            deleteImportedSnapshot();
        } else if (!storingSnapshot && limits.crossesInterval(snapshotIndex, checkpointIndex)) {
            storeSnapshot();
        }
        long minBytes = context.limits().minRetainedLogBytes();
        long usualBytes = Math.max(minBytes, stateBytes / STATE_BYTES_PER_RETAINED_LOG_BYTE);
        long maxBytes = MAX_RETENTION_RATIO * minBytes + 2 * stateBytes;
        // Each truncation leaves a range tombstone, which slows all reads down, so it waits for a quarter of the log.
        if (segmentBytes < usualBytes + usualBytes / 4) {
            return;
        }
        LogPosition start = log.getStart();
        while (!segments.isEmpty()
                && segments.element().end().index() <= getRestartIndex()
                && segmentBytes - segments.element().sizeBytes()
                        >= (segments.element().end().index() <= followerIndex ? usualBytes : maxBytes)) {
            Segment oldest = segments.remove();
            segmentBytes -= oldest.sizeBytes();
            start = oldest.end();
        }
        if (start.index() > log.getStart().index()) {
            log.truncateUntil(start);
            log.flush();
        }
    }

    private void deleteImportedSnapshot() {
        if (!storingSnapshot && snapshotIndex > 0 && checkpointIndex >= snapshotIndex) {
            log.deleteSnapshots(0, snapshotIndex + 1);
            log.flush();
            snapshotIndex = 0;
        }
    }

    private void storeSnapshot() {
        storingSnapshot = true;
        CheckpointReader reader = new CheckpointReader(context, log.getRecord());
        context.scheduler()
                .onCompletion(
                        reader.getHeader()
                                .thenComposeAsync(
                                        header -> {
                                            if (header.getIndex() <= snapshotIndex) {
                                                // A received snapshot has overtaken this one.
                                                reader.close();
                                                return CompletableFuture.completedFuture(header);
                                            }
                                            log.beginLocalSnapshot(header.getIndex());
                                            return reader.storeSnapshot(writer, new Batch());
                                        },
                                        context.scheduler()),
                        header -> {
                            storingSnapshot = false;
                            snapshotIndex = Math.max(snapshotIndex, header.getIndex());
                        },
                        onFailure);
    }
}
