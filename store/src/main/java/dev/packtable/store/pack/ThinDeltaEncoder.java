package dev.packtable.store.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Deltas;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Payload;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedCache;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes objects as new deltas against objects that the client has, and caches the entries. Thread-safe.
 *
 * <p>An object is stored whole if it is in the tip tree or would make a chain too long, and a stored delta's base can be years
 * old or on another branch. Such objects would be most of an incremental fetch: see journal/thin-pack-deltas.md.
 */
record ThinDeltaEncoder(PackPlan plan) {
    private static final byte[] NO_DELTA = {};

    /** A {@code REF_DELTA} entry, whose bytes the caller must not modify. */
    record Delta(int baseNumber, ByteBuffer entry) {}

    /** Returns null if no base gives a small delta. */
    @Nullable
    Delta encode(ObjectInfo object, IntPredicate isUsableBase) {
        Pool pool = plan.getPool();
        if (object.type() == OBJ_COMMIT
                || object.size() > Deltas.MAX_ENCODABLE_BYTES
                || !plan.qualifiesForNewDelta(object.size())) {
            return null;
        }
        int hint = object.baseHint();
        int base = hint != DeltaSource.NO_BASE && isUsableBase.test(hint)
                ? hint
                : plan.getClientBases().findAtSamePath(object.number());
        if (base == DeltaSource.NO_BASE) {
            return null;
        }
        // A small pack is streamed on a virtual thread, which must not compute for long.
        Supplier<byte[]> loader = () -> Tasks.getResult(
                pool.getRuntime(), Tasks.start(pool.getRuntime(), () -> createEntry(object.number(), base)));
        byte[] bytes = pool.getCaches().bulk().get(new DeltaKey(pool.getId(), object.number(), base), loader);
        return bytes.length == 0 ? null : new Delta(base, ByteBuffer.wrap(bytes));
    }

    private byte[] createEntry(int number, int baseNumber) {
        PoolObjects objects = new PoolObjects(plan.getPool());
        ObjectInfo base = objects.readInfo(baseNumber);
        if (base.size() > Deltas.MAX_ENCODABLE_BYTES) {
            return NO_DELTA;
        }
        ScratchSpace scratch = plan.getPool().getScratch();
        ContentReader reader = objects.createReader();
        ByteBuffer delta = Deltas.create(reader.read(baseNumber), reader.read(number), scratch);
        if (delta == null) {
            return NO_DELTA;
        }
        Payload payload = Payload.deflate(delta, scratch);
        return payload.toEntry(EntryHeader.ofRefDelta(payload.inflatedSize(), base.id()));
    }

    private record DeltaKey(PoolId pool, int number, int baseNumber) implements SharedCache.Key<byte[]> {
        @Override
        public int getSizeBytes(byte[] value) {
            return value.length;
        }
    }
}
