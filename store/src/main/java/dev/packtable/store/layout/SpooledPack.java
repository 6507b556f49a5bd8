package dev.packtable.store.layout;

import static dev.packtable.store.format.DeltaSource.NO_BASE;
import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Payload;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.NB;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a push or compaction, in primitive arrays. Threads may set the attributes of distinct entries at once.
 *
 * <p>A key is the index of an entry, {@link #NO_BASE}, or a lower value that stands for an object of the pool.
 */
public final class SpooledPack implements DeltaSource, AutoCloseable {

    private static final int CONTENT_BATCH_SIZE = 1024;
    private static final long MAX_LARGE_CONTENT_BYTES = 1 << 30;

    private final MemoryBudget memory;
    private final MemoryBudget.Reservation reservation;
    private final Spool spool;

    /** Objects in scratch files, which each stage of a push would otherwise write again. */
    private final Map<Integer, ByteBuffer> largeContents = new ConcurrentHashMap<>();

    private final AtomicLong largeContentBytes = new AtomicLong();
    private PoolObjects poolObjects;
    private final int maxEntryCount;
    private int entryCount;
    private long[] payloadOffsets = {};
    private int[] payloadLengths = {};
    private int[] inflatedSizes = {};
    private int[] objectSizes = {};
    private int[] baseKeys = {};
    private byte[] types = {};
    private byte[] ids = {};

    /** Reserves memory when the first entry is added. */
    public SpooledPack(Pool pool, MemoryBudget memory, long maxEntryCount) {
        this.memory = memory;
        memory.checkLimit(maxEntryCount);
        this.maxEntryCount = (int) maxEntryCount;
        poolObjects = new PoolObjects(pool);
        spool = new Spool(pool.getScratch());
        reservation = memory.createReservation();
    }

    /** Converts an object number to a key. Leaves {@link #NO_BASE} unchanged. */
    public static int toPoolKey(int number) {
        return -2 - number;
    }

    /** Converts a negative key to an object number. Leaves {@link #NO_BASE} unchanged. */
    public static int toNumber(int poolKey) {
        return -2 - poolKey;
    }

    /** Reads the pool's objects from a newer manifest. */
    public void setPool(Pool pool) {
        poolObjects = new PoolObjects(pool);
    }

    /** Returns whether the pool still stores every object that an entry is a delta against. */
    public boolean hasAllBases() {
        return Arrays.stream(baseKeys, 0, entryCount)
                .allMatch(key -> key >= NO_BASE || poolObjects.pool().isStored(toNumber(key)));
    }

    public StoreRuntime getRuntime() {
        return poolObjects.pool().getRuntime();
    }

    public MemoryBudget getMemory() {
        return memory;
    }

    public Spool getSpool() {
        return spool;
    }

    public int getEntryCount() {
        return entryCount;
    }

    /** Appends an entry, and returns its index. */
    public int addEntry() {
        if (entryCount == 0) {
            reservation.awaitInitial(getRuntime(), maxEntryCount);
            payloadOffsets = new long[maxEntryCount];
            payloadLengths = new int[maxEntryCount];
            inflatedSizes = new int[maxEntryCount];
            objectSizes = new int[maxEntryCount];
            baseKeys = new int[maxEntryCount];
            types = new byte[maxEntryCount];
            ids = new byte[maxEntryCount * OBJECT_ID_LENGTH];
        }
        return entryCount++;
    }

    /** Reserves memory for the graph nodes of {@code nodeCount} of the entries. */
    public void reserveNodes(int nodeCount, long nodeBytes) {
        reservation.growTo(Math.toIntExact(MemoryBudget.computeWeightedCount(maxEntryCount, nodeCount, nodeBytes)));
    }

    public void setPayload(int entry, long spoolOffset, int length, int inflatedSize, int objectSize) {
        payloadOffsets[entry] = spoolOffset;
        payloadLengths[entry] = length;
        inflatedSizes[entry] = inflatedSize;
        objectSizes[entry] = objectSize;
    }

    public int getObjectSize(int entry) {
        return objectSizes[entry];
    }

    public int getBaseKey(int entry) {
        return baseKeys[entry];
    }

    public void setBaseKey(int entry, int key) {
        baseKeys[entry] = key;
    }

    /** Returns the object's type, or 0 for a delta that is not resolved yet. */
    public int getType(int entry) {
        return types[entry];
    }

    public void setType(int entry, int type) {
        types[entry] = (byte) type;
    }

    public ObjectId getId(int entry) {
        return ObjectId.fromRaw(ids, entry * OBJECT_ID_LENGTH);
    }

    /** Returns the first 4 bytes of the ID. */
    public int getIdPrefix(int entry) {
        return NB.decodeInt32(ids, entry * OBJECT_ID_LENGTH);
    }

    public boolean hasId(int entry, ObjectId id) {
        return id.compareTo(ids, entry * OBJECT_ID_LENGTH) == 0;
    }

    public void setId(int entry, ObjectId id) {
        id.copyRawTo(ids, entry * OBJECT_ID_LENGTH);
    }

    public void verifyId(int entry, ByteBuffer content) {
        if (!hasId(entry, poolObjects.pool().getHasher().computeId(types[entry], content))) {
            throw new IllegalStateException(
                    "stored object " + getId(entry).name() + " does not hash to its ID; run verify");
        }
    }

    public ContentReader createReader() {
        return new ContentReader(this, poolObjects.pool().getScratch());
    }

    public ContentReader createDepthFirstReader() {
        return ContentReader.createDepthFirst(this, poolObjects.pool().getScratch());
    }

    /** Passes the content of each selected entry to {@code visitor}, in parallel and along the delta chains. */
    public void forEachContent(IntPredicate isSelected, ObjIntConsumer<ByteBuffer> visitor) {
        int[] order = Arrays.stream(DeltaForest.computePreorder(getEntryCount(), this::getBaseKey))
                .filter(isSelected)
                .toArray();
        Parallel.forEachIndex(getRuntime(), order.length, CONTENT_BATCH_SIZE, () -> {
            ContentReader reader = createDepthFirstReader();
            return i -> visitor.accept(reader.read(order[i]), order[i]);
        });
    }

    @Override
    public Entry getEntry(int entry) {
        return new Entry(
                baseKeys[entry],
                new Payload(spool.slice(payloadOffsets[entry], payloadLengths[entry]), inflatedSizes[entry]));
    }

    @Override
    public @Nullable ByteBuffer findContent(int key) {
        ByteBuffer content = largeContents.get(key);
        if (content == null && key < 0) {
            content = poolObjects.readContent(toNumber(key));
            offerContent(key, content);
        }
        return content;
    }

    @Override
    public void offerContent(int key, ByteBuffer content) {
        if (content.remaining() > ScratchSpace.MAX_HEAP_BUFFER_BYTES
                && largeContentBytes.addAndGet(content.remaining()) <= MAX_LARGE_CONTENT_BYTES) {
            largeContents.put(key, content);
        }
    }

    @Override
    public void close() {
        reservation.close();
        spool.close();
    }
}
