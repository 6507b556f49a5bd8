package dev.packtable.testkit.client;

import dev.packtable.testkit.pack.ObjectFormat;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Checks that a pack ends with its checksum. While the clients have idle cores, a large pack is hashed on a second thread,
 * because one thread that both receives and hashes is slower than the servers. Not thread-safe.
 */
final class TrailerVerifier implements AutoCloseable {
    private static final int MAX_PENDING_BATCHES = 2;
    private static final int PACKETS_PER_BATCH = 16;
    private static final AtomicInteger OPEN_COUNT = new AtomicInteger();

    private final boolean hasIdleCore =
            OPEN_COUNT.incrementAndGet() < Runtime.getRuntime().availableProcessors();
    private final MessageDigest digest = ObjectFormat.createDigest();

    /** The last bytes so far are withheld from the digest, since they may be the trailer. */
    private final ByteBuffer withheld = ByteBuffer.allocate(2 * ObjectFormat.ID_LENGTH);

    private final ExecutorService hashingThread = Executors.newFixedThreadPool(1);
    private final Queue<CompletableFuture<?>> pendingBatches = new ArrayDeque<>();
    private final List<ByteBuffer> batch = new ArrayList<>();

    /** Returns how many of the most recent arguments of {@link #addData} must stay valid. */
    int getRetainedPacketCount() {
        return hasIdleCore ? PACKETS_PER_BATCH * (MAX_PENDING_BATCHES + 1) : 0;
    }

    /** Takes the next result of {@link PacketReader#readSideBandData}. */
    void addData(ByteBuffer data) {
        if (!hasIdleCore) {
            hashData(data);
            return;
        }
        batch.add(data);
        if (batch.size() == PACKETS_PER_BATCH) {
            List<ByteBuffer> packets = List.copyOf(batch);
            batch.clear();
            pendingBatches.add(CompletableFuture.runAsync(() -> packets.forEach(this::hashData), hashingThread));
            if (pendingBatches.size() > MAX_PENDING_BATCHES) {
                pendingBatches.remove().join();
            }
        }
    }

    /** Must be called once, after the last data. */
    boolean isTrailerCorrect() {
        pendingBatches.forEach(CompletableFuture::join);
        batch.forEach(this::hashData);
        return withheld.flip().equals(ByteBuffer.wrap(digest.digest()));
    }

    @Override
    public void close() {
        OPEN_COUNT.decrementAndGet();
        hashingThread.shutdown();
    }

    private void hashData(ByteBuffer data) {
        if (data.remaining() >= ObjectFormat.ID_LENGTH) {
            digest.update(withheld.flip());
            withheld.clear();
            hashAllButTrailer(data);
        }
        hashAllButTrailer(withheld.put(data).flip());
        withheld.compact();
    }

    private void hashAllButTrailer(ByteBuffer data) {
        int end = data.limit();
        digest.update(data.limit(Math.max(data.position(), end - ObjectFormat.ID_LENGTH)));
        data.limit(end);
    }
}
