package dev.packtable.store.pool;

import dev.packtable.store.segment.ChunkSlice;
import dev.packtable.store.segment.ObjectLocation;
import org.jspecify.annotations.Nullable;

/**
 * Where the bytes of an object's entry can be read.
 *
 * @param slice the part of the location's chunk that suffices, if a directory has named it
 * @param chainBase the number at which the entry's delta chain leaves its chunk. {@link DeltaSource#NO_BASE} is certain only with a slice.
 */
record EntryAddress(ObjectLocation location, @Nullable ChunkSlice slice, int chainBase) {
    static EntryAddress of(ObjectLocation location) {
        return new EntryAddress(location, null, location.chunk().findChainBase(location.entry()));
    }
}
