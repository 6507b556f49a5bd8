package dev.packtable.store;

import java.io.InputStream;

/** A stored object. Its content is read on demand. */
public interface GitObject {
    /** Returns one of JGit's {@code Constants.OBJ_*} object types. */
    int getType();

    long getSize();

    /** Streams the content, in bounded memory. */
    InputStream openStream();

    /** Returns whether a read of the content needs neither storage nor a delta chain. */
    default boolean isResolved() {
        return true;
    }

    /** Loads what is stored of all objects that were found together with this one, with the round trips of the longest delta chain. */
    default void loadBatch() {}

    /** Resolves the content into the store's cache if it is small enough, and returns the size that it added. */
    default long resolveContent() {
        return 0;
    }
}
