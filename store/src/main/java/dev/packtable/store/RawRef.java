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

    /** A visitor that receives most refs of a long scan in blocks, so that it can cache what it derives from them. */
    interface BlockVisitor extends Visitor {
        void visitBlock(Block block) throws IOException;
    }

    /** A few dozen consecutive refs of a scan, or fewer or none. It is valid only during the call of the {@link BlockVisitor}. */
    interface Block {
        /** Returns an immutable value that is equal only for blocks with the same refs, in any version of any repository. */
        Object getKey();

        /** Passes the refs to {@code visitor}, which must not end the scan. */
        void scanRefs(Visitor visitor) throws IOException;
    }
}
