package dev.packtable.cluster.content;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.cluster.proto.Hint;
import dev.packtable.cluster.proto.HintPage;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.PullHints;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.SequencedStore;
import dev.packtable.cluster.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * For each peer, the batches that this node applied and that the peer has not confirmed. A hint is written atomically
 * with its batch, so it survives any crash of the writer. The peer lists batch IDs, and asks for the keys of only those
 * that it did not receive itself. Thread-safe.
 *
 * <p>A hint's key is {@code 00 02}, the peer's ID, {@code 00} and the write's sequence number.
 */
public final class HintLog {
    private static final int MAX_PAGE_HINTS = 4096;
    private static final int MAX_PAGE_BYTES = 4 << 20;
    private static final int MAX_RECENT_BATCHES = 32_768;

    private final SequencedStore store;
    private final LongAdder deletedRecordBytes;
    private final Map<String, Long> lowestSequences = new ConcurrentHashMap<>();
    private final Map<String, Long> highestSequences = new ConcurrentHashMap<>();
    private final SequencedSet<Long> recentBatchIds = new LinkedHashSet<>();
    private volatile long offeredSequence;
    private long nextOfferedSequence;

    HintLog(SequencedStore store, LongAdder deletedRecordBytes) {
        this.deletedRecordBytes = deletedRecordBytes;
        this.store = store;
        this.offeredSequence = store.getDurableSequence();
        this.nextOfferedSequence = offeredSequence;
    }

    private static byte[] encodeKey(String peerId, long sequence) {
        byte[] peer = peerId.getBytes(UTF_8);
        return ByteBuffer.allocate(3 + peer.length + Long.BYTES)
                .putShort((short) 2)
                .put(peer)
                .put((byte) 0)
                .putLong(sequence)
                .array();
    }

    static byte[] encodeHint(WriteCells write, long deletionFence) {
        KeyList.Builder written = KeyList.newBuilder();
        write.getCellsList()
                .forEach(cell -> written.addKeys(cell.getKey())
                        .addValueSizes(cell.getValue().size()));
        return Hint.newBuilder()
                .setBatchId(write.getBatchId())
                .setWritten(written)
                .addAllDeletedKeys(write.getDeletedKeysList())
                .setDeletionFence(write.getDeletedKeysCount() > 0 ? deletionFence : 0)
                .build()
                .toByteArray();
    }

    void append(Batch batch, String peerId, long sequence, byte[] hint) {
        batch.put(encodeKey(peerId, sequence), hint);
        highestSequences.put(peerId, sequence);
    }

    void deleteAll(Batch batch, String peerId) {
        batch.deleteRange(encodeKey(peerId, 0), encodeKey(peerId, Long.MAX_VALUE));
    }

    synchronized void recordAppliedBatch(long batchId) {
        if (recentBatchIds.add(batchId) && recentBatchIds.size() > MAX_RECENT_BATCHES) {
            recentBatchIds.removeFirst();
        }
    }

    /** May return false for a batch that was applied long ago. */
    public synchronized boolean hasAppliedBatch(long batchId) {
        return recentBatchIds.contains(batchId);
    }

    /** Called periodically. Hints are offered after one full period, when the peer's own copy is no longer in flight. */
    public void advanceOfferedSequence() {
        offeredSequence = nextOfferedSequence;
        nextOfferedSequence = store.getDurableSequence();
    }

    /** Reads no disk, and may return true when there are none. */
    public boolean hasHints(String peerId) {
        long highestSequence = highestSequences.getOrDefault(peerId, store.getBootSequence());
        return lowestSequences.getOrDefault(peerId, 1L) <= Math.min(highestSequence, offeredSequence);
    }

    CompletableFuture<Done> deleteApplied(PullHints pull) {
        Batch batch = new Batch();
        pull.getAppliedSequencesList().forEach(sequence -> batch.delete(encodeKey(pull.getNodeId(), sequence)));
        return batch.getChanges().isEmpty() ? Done.asFuture() : store.write(batch);
    }

    HintPage readPage(PullHints pull) {
        return pull.getRequestedSequencesCount() == 0
                ? listHints(pull.getNodeId(), pull.getAfterSequence(), pull.getIncludeRecent())
                : readHints(pull);
    }

    /** A page is bounded by the full size of its hints, so the peer may ask for all their keys at once. */
    private HintPage listHints(String peerId, long afterSequence, boolean includeRecent) {
        HintPage.Builder page = HintPage.newBuilder();
        AtomicLong sizeBytes = new AtomicLong();
        long endSequence = (includeRecent ? store.getDurableSequence() : offeredSequence) + 1;
        store.scan(
                encodeKey(
                        peerId,
                        Math.max(lowestSequences.getOrDefault(peerId, 1L), Math.min(afterSequence + 1, endSequence))),
                encodeKey(peerId, endSequence),
                (key, value) -> {
                    page.addHintsBuilder()
                            .setSequence(ByteBuffer.wrap(key).getLong(key.length - Long.BYTES))
                            .setBatchId(StorageException.parseOrThrow(Hint.parser(), value)
                                    .getBatchId());
                    page.setTruncated(sizeBytes.addAndGet(value.length) >= MAX_PAGE_BYTES
                            || page.getHintsCount() >= MAX_PAGE_HINTS);
                    return !page.getTruncated();
                });
        if (afterSequence == 0) {
            lowestSequences.put(
                    peerId,
                    page.getHintsCount() == 0 ? endSequence : page.getHints(0).getSequence());
        }
        return page.build();
    }

    private HintPage readHints(PullHints pull) {
        HintPage.Builder page = HintPage.newBuilder();
        for (long sequence : pull.getRequestedSequencesList()) {
            byte[] value = store.get(encodeKey(pull.getNodeId(), sequence));
            if (value != null) {
                // It is about to be deleted. A hint that no peer asks for is deleted before it reaches a table file.
                deletedRecordBytes.add(value.length);
                page.addHints(StorageException.parseOrThrow(Hint.parser(), value));
            }
        }
        return page.build();
    }
}
