package dev.packtable.cluster.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.runtime.Done;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the writes of a store and raises a {@link Watermark} before it acknowledges each. A store that is behind its
 * watermark has lost acknowledged writes: it was emptied, rolled back or truncated. So has one with a gap in its
 * {@link WriteChain}.
 *
 * <p>The numbers of a store that follows such a loss start after a gap. The watermark from before that gap can be kept, to
 * recognize the former store if it returns whole.
 *
 * <p>The key {@code 00 00} holds the format version, the sequence number and the node's ID.
 */
public final class SequencedStore implements KeyValueStore {
    /** What a store was found to be when it was opened. */
    public enum Origin {
        /** Never written, as far as this machine knows. */
        NEW,
        INTACT,
        /** The owner's first write must invalidate whatever relied on the lost writes, since it clears this state. */
        LOST_WRITES
    }

    /** Version 2 only adds fields, which a reader of version 1 would drop. The first write converts a store. */
    private static final int FORMAT_VERSION = 2;

    private static final int MIN_FORMAT_VERSION = 1;

    /** Version 3 has the same records, but its owner may have dropped those that a reader of version 2 needs. */
    private static final int FINALIZED_FORMAT_VERSION = 3;

    private static final byte[] SEQUENCE_KEY = {0, 0};
    /** A store that lost writes skips this many numbers, to pass any that a peer remembers. */
    public static final long SEQUENCE_GAP = 1L << 40;

    private final KeyValueStore store;
    private final Watermark watermark;
    private final @Nullable Watermark formerWatermark;
    private final Executor watermarkThread;
    private final WriteChain chain;
    private final byte[] nodeId;
    private final Origin origin;
    private final boolean hasReturned;
    private final long bootWatermark;
    private final long bootSequence;
    private final AtomicLong durableSequence = new AtomicLong();
    private volatile boolean finalized;
    private Consumer<CompletableFuture<Done>> writeListener = _ -> {};
    private long lastSequence;
    private Batch firstChanges = new Batch();

    public SequencedStore(FlushableStore store, Watermark watermark, String nodeId) {
        this(store, watermark, null, nodeId, Runnable::run);
    }

    /**
     * With {@code formerWatermark}, a store that returns whole after one other has replaced it is {@link Origin#INTACT}, unless a peer has objected to that one. That is safe only if
     * the owner acted under another identity meanwhile, so that nobody expects the other store's writes from this one.
     *
     * @param watermarkThread raises the watermark for one group of writes while the store syncs the next. It must keep the order of its tasks.
     */
    public SequencedStore(
            FlushableStore store,
            Watermark watermark,
            @Nullable Watermark formerWatermark,
            String nodeId,
            Executor watermarkThread) {
        this.watermarkThread = watermarkThread;
        this.formerWatermark = formerWatermark;
        this.nodeId = nodeId.getBytes(UTF_8);
        this.store = store;
        this.watermark = watermark;
        long storedSequence = readSequence(store, nodeId);
        chain = new WriteChain(store);
        if (chain.hasGap()) {
            raiseFormerWatermark(0, /* isRejected= */ true);
            watermark.raise(storedSequence + 1);
        }
        chain.resumeAt(storedSequence);
        hasReturned = isFormerStore(storedSequence);
        if (storedSequence < watermark.get()) {
            origin = hasReturned ? Origin.INTACT : Origin.LOST_WRITES;
            bootSequence = watermark.get() + SEQUENCE_GAP;
        } else {
            origin = storedSequence == 0 ? Origin.NEW : Origin.INTACT;
            bootSequence = storedSequence;
            markDurable(storedSequence);
        }
        bootWatermark = watermark.get();
        lastSequence = bootSequence;
    }

    /** The first write to the former store adds a second gap, after which no copy of it qualifies. */
    private boolean isFormerStore(long storedSequence) {
        if (formerWatermark == null || formerWatermark.get() % 2 == 1) {
            return false;
        }
        long formerSequence = formerWatermark.get() / 2;
        long gapEnd = formerSequence + SEQUENCE_GAP;
        return formerSequence > 0
                && formerSequence <= storedSequence
                && storedSequence < gapEnd
                && gapEnd < watermark.get()
                && watermark.get() < gapEnd + SEQUENCE_GAP;
    }

    /** Makes the store that this one replaces count as {@link Origin#LOST_WRITES} if it returns. Only the first call syncs. */
    private void rejectFormerStore() {
        raiseFormerWatermark(origin == Origin.LOST_WRITES ? bootWatermark : 0, /* isRejected= */ true);
    }

    /** The stored value is twice the sequence number, plus 1 once that store is rejected. */
    private void raiseFormerWatermark(long sequence, boolean isRejected) {
        if (formerWatermark != null) {
            formerWatermark.raise(Math.max(formerWatermark.get(), 2 * sequence) | (isRejected ? 1 : 0));
        }
    }

    private long readSequence(KeyValueStore store, String nodeId) {
        byte[] value = store.get(SEQUENCE_KEY);
        if (value == null) {
            return 0;
        }
        ByteBuffer fields = ByteBuffer.wrap(value);
        int version = fields.getInt();
        if (version < MIN_FORMAT_VERSION || version > FINALIZED_FORMAT_VERSION) {
            throw new StorageException(
                    StorageException.Kind.INVALID_STATE,
                    "the store has format version " + version + ", expected " + MIN_FORMAT_VERSION + " to "
                            + FINALIZED_FORMAT_VERSION,
                    null);
        }
        if (version == FINALIZED_FORMAT_VERSION) {
            finalized = true;
        }
        long sequence = fields.getLong();
        String ownerId = UTF_8.decode(fields).toString();
        if (!ownerId.equals(nodeId)) {
            throw new StorageException(
                    StorageException.Kind.INVALID_STATE,
                    "the store belongs to node '" + ownerId + "', not '" + nodeId + "'",
                    null);
        }
        return sequence;
    }

    /** Makes release 0.3.0 refuse this store from its next write on. It cannot be undone. */
    public void finalizeFormat() {
        finalized = true;
    }

    public boolean isFormatFinalized() {
        return finalized;
    }

    public Origin getOrigin() {
        return origin;
    }

    /** Returns whether this store is {@link Origin#INTACT} although another one has replaced it since its last boot. */
    public boolean hasReturned() {
        return hasReturned;
    }

    /** Returns the sum of the gaps before the last durable write. It is 0 until the first write that follows a gap. */
    public long getGenerationStart() {
        return toGenerationStart(getDurableSequence());
    }

    public static long toGenerationStart(long sequence) {
        return sequence - sequence % SEQUENCE_GAP;
    }

    /** Returns the last write that this machine knew of at boot. It excludes a new gap, which would hide a rolled-back watermark. */
    public long getBootWatermark() {
        return bootWatermark;
    }

    public long getBootSequence() {
        return bootSequence;
    }

    public long getDurableSequence() {
        return durableSequence.get();
    }

    /** If this store booted behind what a peer had seen before, makes the next boot find {@link Origin#LOST_WRITES}. */
    public synchronized void recordPeerWatermark(long rememberedSequence) {
        if (rememberedSequence > bootWatermark) {
            rejectFormerStore();
            watermark.raise(Math.max(rememberedSequence, lastSequence) + SEQUENCE_GAP);
        }
    }

    /** Makes the next boot find {@link Origin#LOST_WRITES}. */
    public void markWritesLost() {
        recordPeerWatermark(bootSequence + 1);
    }

    /**
     * Puts {@code batch} at the start of this boot's first write, which must not have begun. That write changes what the
     * next boot finds for {@link #getOrigin} and {@link #hasReturned}.
     */
    public synchronized void includeInFirstWrite(Batch batch) {
        if (lastSequence != bootSequence) {
            throw new IllegalStateException("the store has been written since its boot at sequence " + bootSequence);
        }
        firstChanges = batch;
    }

    @Override
    public CompletableFuture<Done> write(Batch batch) {
        return writeNumbered(_ -> batch);
    }

    /** Writes the batch that {@code batchFactory} returns for the write's sequence number. */
    public synchronized CompletableFuture<Done> writeNumbered(LongFunction<Batch> batchFactory) {
        long sequence = ++lastSequence;
        byte[] value = ByteBuffer.allocate(Integer.BYTES + Long.BYTES + nodeId.length)
                .putInt(finalized ? FINALIZED_FORMAT_VERSION : FORMAT_VERSION)
                .putLong(sequence)
                .put(nodeId)
                .array();
        Batch batch = batchFactory.apply(sequence);
        if (sequence == bootSequence + 1) {
            batch = firstChanges.addAll(batch);
            firstChanges = new Batch();
        }
        CompletableFuture<Done> durable = store.write(chain.addMarker(batch.put(SEQUENCE_KEY, value), sequence))
                .thenApplyAsync(
                        done -> {
                            markDurable(sequence);
                            return done;
                        },
                        watermarkThread);
        writeListener.accept(durable);
        return durable;
    }

    /** {@code listener} gets the result of each later write when that write starts. It must not block. */
    public synchronized void setWriteListener(Consumer<CompletableFuture<Done>> listener) {
        writeListener = listener;
    }

    private void markDurable(long sequence) {
        if (watermark.get() < sequence) {
            if (origin == Origin.LOST_WRITES && watermark.get() < bootSequence) {
                raiseFormerWatermark(bootWatermark, /* isRejected= */ false);
            }
            // The stored number covers all writes that shared this one's fsync, so they share the watermark's too.
            watermark.raise(readSequence(store, new String(nodeId, UTF_8)));
        }
        durableSequence.accumulateAndGet(sequence, Math::max);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return store.get(key);
    }

    @Override
    public void scan(byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
        store.scan(start, end, visitor);
    }

    @Override
    public StoreView openView() {
        return store.openView();
    }

    @Override
    public void scanPrefixes(List<ByteString> prefixes, PrefixVisitor visitor) {
        store.scanPrefixes(prefixes, visitor);
    }

    @Override
    public long estimateBytes(byte[] start, byte[] end) {
        return store.estimateBytes(start, end);
    }

    @Override
    public void reclaimSpace(long deletedBytes, double maxGarbageRatio) {
        store.reclaimSpace(deletedBytes, maxGarbageRatio);
    }
}
