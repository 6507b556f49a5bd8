package dev.packtable.cluster.metadata;

/** A read needs more cells on the heap than the node allows. The state is intact. */
public final class ReadTooLargeException extends IllegalArgumentException {
    ReadTooLargeException(long maxBytes) {
        super("the metadata read needs more than " + maxBytes
                + " bytes of the storage node's heap; give its queries a limit");
    }
}
