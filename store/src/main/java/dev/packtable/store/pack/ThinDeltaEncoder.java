package dev.packtable.store.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Deltas;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Payload;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedCache;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes objects as new deltas against objects that the client has or has been sent, and caches the entries. Thread-safe.
 *
 * <p>An object is stored whole if it is in the tip tree or would make a chain too long, and a stored delta's base can be years
 * old or on another branch. Such objects would be most of an incremental fetch: see journal/thin-pack-deltas.md.
 */
record ThinDeltaEncoder(StoreServices services, PackPlan plan) {
    /** A {@code REF_DELTA} entry. */
    record Delta(int baseNumber, EncodedEntry entry) {}

    /** Returns null if no base gives a small delta. */
    @Nullable
    Delta encode(ObjectInfo object, IntPredicate isUsableBase) {
        if (object.type() == OBJ_COMMIT || !plan.qualifiesForNewDelta(object.size())) {
            return null;
        }
        int hint = object.baseHint();
        int base = hint != DeltaSource.NO_BASE && isUsableBase.test(hint)
                ? hint
                : plan.getClientBases().findAtSamePath(object.number());
        return base == DeltaSource.NO_BASE ? null : encodeAgainst(object.number(), base);
    }

    /** Returns null if {@code base} gives no small delta. */
    @Nullable
    Delta encodeAgainst(int number, int base) {
        ObjectLoader loader = plan.getLoader();
        // A small pack is streamed on a virtual thread, which must not compute for long.
        Supplier<Optional<EncodedEntry>> encoder = () ->
                Tasks.getResult(services.runtime(), Tasks.start(services.runtime(), () -> createEntry(number, base)));
        return services.caches()
                .bulk()
                .get(new DeltaKey(loader.getPoolId(), number, base), encoder)
                .map(entry -> new Delta(base, entry))
                .orElse(null);
    }

    private Optional<EncodedEntry> createEntry(int number, int baseNumber) {
        ObjectLoader loader = plan.getLoader();
        ObjectInfo base = loader.readInfo(baseNumber);
        ScratchSpace scratch = services.scratch();
        ContentReader reader = loader.createReader();
        ByteBuffer delta = Deltas.create(reader.read(baseNumber), reader.read(number), scratch);
        if (delta == null) {
            return Optional.empty();
        }
        Payload payload = Payload.deflate(delta, scratch);
        return Optional.of(EncodedEntry.of(EntryHeader.ofRefDelta(payload.inflatedSize(), base.id()), payload));
    }

    private record DeltaKey(PoolId pool, int number, int baseNumber)
            implements SharedCache.Key<Optional<EncodedEntry>> {
        @Override
        public int getSizeBytes(Optional<EncodedEntry> value) {
            return value.map(EncodedEntry::getCacheWeight).orElse(0);
        }
    }
}
