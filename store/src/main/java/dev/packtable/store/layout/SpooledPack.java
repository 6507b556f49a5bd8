package dev.packtable.store.layout;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Payload;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.store.support.Parallel;
import java.nio.ByteBuffer;
import java.util.Arrays;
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

    private final MemoryBudget.Reservation reservation;
    private final Spool spool;
    private final long[] payloadOffsets;
    private final int[] payloadLengths;
    private final int[] inflatedSizes;
    private final int[] objectSizes;
    private final int[] baseKeys;
    private final byte[] types;
    private final byte[] ids;
    private PoolObjects poolObjects;

    /** Reserves memory for {@code entryCount} entries until {@link #close}. */
    public SpooledPack(Pool pool, long entryCount) {
        poolObjects = new PoolObjects(pool);
        spool = new Spool(pool.getContext().scratch());
        reservation = pool.getContext().memory().reserve(entryCount);
        int count = (int) entryCount;
        payloadOffsets = new long[count];
        payloadLengths = new int[count];
        inflatedSizes = new int[count];
        objectSizes = new int[count];
        baseKeys = new int[count];
        types = new byte[count];
        ids = new byte[count * OBJECT_ID_LENGTH];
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

    public Spool getSpool() {
        return spool;
    }

    public int getEntryCount() {
        return types.length;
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

    public ContentReader createReader() {
        return new ContentReader(this, poolObjects.pool().getContext().scratch());
    }

    /** Passes the content of each selected entry to {@code visitor}, in parallel and along the delta chains. */
    public void forEachContent(IntPredicate isSelected, ObjIntConsumer<ByteBuffer> visitor) {
        int[] order = Arrays.stream(DeltaForest.computePreorder(getEntryCount(), this::getBaseKey))
                .filter(isSelected)
                .toArray();
        Parallel.forEachIndex(order.length, CONTENT_BATCH_SIZE, () -> {
            ContentReader reader = createReader();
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
        return key < 0 ? poolObjects.readContent(toNumber(key)) : null;
    }

    @Override
    public void close() {
        reservation.close();
        spool.close();
    }
}
