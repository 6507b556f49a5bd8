package dev.packtable.store;

import java.io.InputStream;

/** A stored object. Its content is read on demand. */
public interface GitObject {
    /** Returns one of JGit's {@code Constants.OBJ_*} object types. */
    int getType();

    long getSize();

    /** Streams the content, in bounded memory. */
    InputStream openStream();
}
