package dev.packtable.store.layout;

import static dev.packtable.store.format.DeltaSource.NO_BASE;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Payload;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.store.support.MemoryBudget.Item;
import dev.packtable.store.support.ScratchSpace;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The entries of a push or compaction, in scratch arrays. Threads may set the attributes of distinct entries at once.
 *
 * <p>A key is the index of an entry, {@link #NO_BASE}, or a lower value that stands for an object of the pool.
 */
public final class SpooledPack implements DeltaSource, AutoCloseable {

    private static final int CONTENT_BATCH_SIZE = 1024;

    /** The SHA-256 IDs of the largest push do not fit one buffer. */
    private static final int IDS_PER_PAGE = 1 << 22;

    private static final IntBuffer NO_INTS = IntBuffer.allocate(0);
    private static final long MAX_LARGE_CONTENT_BYTES = 1 << 30;
    private static final byte[] DEFLATED_EMPTY_CONTENT = HexFormat.of().parseHex("789c030000000001");

    private final StoreServices services;

    private final MemoryBudget memory;
    private final MemoryBudget.Reservation reservation;
    private final Spool spool;
    private final ObjectFormat format;

    /** Objects in scratch files, which each stage of a push would otherwise write again. */
    private final Map<Integer, ByteBuffer> largeContents = new ConcurrentHashMap<>();

    private final AtomicLong largeContentBytes = new AtomicLong();
    private ObjectLoader loader;
    private final int maxEntryCount;
    private int entryCount;
    private int addedEmptyTreeEntry = -1;
    private LongBuffer payloadOffsets = LongBuffer.allocate(0);
    private IntBuffer payloadLengths = NO_INTS;
    private IntBuffer inflatedSizes = NO_INTS;
    private IntBuffer objectSizes = NO_INTS;
    private IntBuffer baseKeys = NO_INTS;
    private ByteBuffer types = ByteBuffer.allocate(0);
    private ByteBuffer[] idPages = {};

    /** Reserves no memory until {@link #allocateEntries} is called. */
    public SpooledPack(StoreServices services, ObjectLoader loader, MemoryBudget memory, long maxEntryCount) {
        this.services = services;
        this.memory = memory;
        memory.checkLimit(Item.OBJECT, maxEntryCount);
        this.maxEntryCount = (int) maxEntryCount;
        this.loader = loader;
        format = loader.getObjectFormat();
        spool = new Spool(services.scratch());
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

    /** Reads the pool's objects from a newer manifest. If {@code loader} is another pool, the caller must set new base keys. */
    public void setPool(ObjectLoader loader) {
        if (!loader.getPoolId().equals(this.loader.getPoolId())) {
            largeContents.keySet().removeIf(key -> key < 0);
        }
        this.loader = loader;
    }

    public ObjectFormat getObjectFormat() {
        return format;
    }

    public StoreRuntime getRuntime() {
        return services.runtime();
    }

    public ScratchSpace getScratch() {
        return services.scratch();
    }

    public MemoryBudget getMemory() {
        return memory;
    }

    public MemoryBudget.Reservation getReservation() {
        return reservation;
    }

    public Spool getSpool() {
        return spool;
    }

    public int getEntryCount() {
        return entryCount;
    }

    /** Waits for memory and allocates the arrays. {@code refDeltaCount} entries name their base by ID. */
    public void allocateEntries(int refDeltaCount) {
        reservation.awaitInitial(maxEntryCount, refDeltaCount);
        int capacity = maxEntryCount + 1; // for addEmptyTree
        ScratchSpace scratch = getScratch();
        payloadOffsets = scratch.allocateLongs(capacity);
        payloadLengths = scratch.allocateInts(capacity);
        inflatedSizes = scratch.allocateInts(capacity);
        objectSizes = scratch.allocateInts(capacity);
        baseKeys = scratch.allocateInts(capacity);
        types = scratch.allocateBytes(capacity);
        idPages = new ByteBuffer[Math.ceilDiv(capacity, IDS_PER_PAGE)];
        Arrays.setAll(
                idPages,
                page -> scratch.allocateBytes(
                                Math.min(IDS_PER_PAGE, capacity - page * IDS_PER_PAGE) * format.getIdLength())
                        .order(ByteOrder.BIG_ENDIAN));
    }

    /** Appends an entry, and returns its index. */
    public int addEntry() {
        return entryCount++;
    }

    /** Appends the empty tree to a complete pack that lacks it. */
    public void addEmptyTree() {
        if (types.capacity() == 0) { // a push without a pack
            allocateEntries(/* refDeltaCount= */ 0);
        }
        addedEmptyTreeEntry = addEntry();
        setBaseKey(addedEmptyTreeEntry, NO_BASE);
        setType(addedEmptyTreeEntry, Constants.OBJ_TREE);
        setId(addedEmptyTreeEntry, format.getEmptyTreeId());
    }

    /** Reserves memory for the attributes of the delta bases {@code numbers} of {@code loader}, and returns them by number. */
    public Int2ObjectMap<ObjectInfo> readExternalBases(ObjectLoader loader, RoaringBitmap numbers) {
        reservation.growTo(Item.EXTERNAL_BASE, numbers.getCardinality());
        return loader.readBaseInfos(numbers);
    }

    public void setPayload(int entry, long spoolOffset, int length, int inflatedSize, int objectSize) {
        payloadOffsets.put(entry, spoolOffset);
        payloadLengths.put(entry, length);
        inflatedSizes.put(entry, inflatedSize);
        objectSizes.put(entry, objectSize);
    }

    public int getObjectSize(int entry) {
        return objectSizes.get(entry);
    }

    public int getBaseKey(int entry) {
        return baseKeys.get(entry);
    }

    public void setBaseKey(int entry, int key) {
        baseKeys.put(entry, key);
    }

    /** Returns the object's type, or 0 for a delta that is not resolved yet. */
    public int getType(int entry) {
        return types.get(entry);
    }

    public void setType(int entry, int type) {
        types.put(entry, (byte) type);
    }

    public ObjectId getId(int entry) {
        byte[] id = new byte[format.getIdLength()];
        idPages[entry / IDS_PER_PAGE].get(getIdOffset(entry), id);
        return ObjectId.fromRaw(id);
    }

    /** Returns the first 4 bytes of the ID. */
    public int getIdPrefix(int entry) {
        return idPages[entry / IDS_PER_PAGE].getInt(getIdOffset(entry));
    }

    public boolean hasId(int entry, ObjectId id) {
        return getId(entry).equals(id);
    }

    public void setId(int entry, ObjectId id) {
        idPages[entry / IDS_PER_PAGE].put(getIdOffset(entry), id.toByteArray());
    }

    private int getIdOffset(int entry) {
        return entry % IDS_PER_PAGE * format.getIdLength();
    }

    public void verifyId(int entry, ByteBuffer content) {
        if (!hasId(entry, services.hasher().computeId(format, types.get(entry), content))) {
            throw new IllegalStateException(
                    "stored object " + getId(entry).name() + " does not hash to its ID; run verify");
        }
    }

    public ContentReader createReader() {
        return new ContentReader(this, getScratch());
    }

    public ContentReader createDepthFirstReader() {
        return ContentReader.createDepthFirst(this, getScratch());
    }

    /** Passes the content of each selected entry to {@code visitor}, in parallel and along the delta chains. */
    public void forEachContent(IntPredicate isSelected, ObjIntConsumer<ByteBuffer> visitor) {
        IntBuffer order = DeltaForest.computePreorder(getScratch(), entryCount, this::getBaseKey, isSelected);
        Parallel.forEachIndex(getRuntime(), order.limit(), CONTENT_BATCH_SIZE, () -> {
            ContentReader reader = createDepthFirstReader();
            return i -> visitor.accept(reader.read(order.get(i)), order.get(i));
        });
    }

    @Override
    public Entry getEntry(int entry) {
        if (entry == addedEmptyTreeEntry) {
            return new Entry(NO_BASE, new Payload(ByteBuffer.wrap(DEFLATED_EMPTY_CONTENT), 0));
        }
        return new Entry(
                baseKeys.get(entry),
                new Payload(
                        spool.slice(payloadOffsets.get(entry), payloadLengths.get(entry)), inflatedSizes.get(entry)));
    }

    @Override
    public @Nullable ByteBuffer findContent(int key) {
        ByteBuffer content = largeContents.get(key);
        if (content == null && key < 0) {
            content = loader.readContent(toNumber(key));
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
