package dev.packtable.store;

import java.io.IOException;

/** A ref as ranges of an array, which nobody may modify. It is valid only during the call of the {@link Visitor}. */
public interface RawRef {
    int NO_PEELED_ID = -1;

    byte[] getArray();

    int getNameOffset();

    int getNameLength();

    /** Returns a copy of the name, as in {@link Ref#name}. */
    String getName();

    /** Returns the offset of the binary object ID. */
    int getIdOffset();

    /** Returns the offset of the binary {@link Ref#peeledId}, or {@link #NO_PEELED_ID}. */
    int getPeeledIdOffset();

    /** Receives refs in name order. */
    @FunctionalInterface
    interface Visitor {
        /** Returns false to end the scan. */
        boolean visitRef(RawRef ref) throws IOException;
    }
}
