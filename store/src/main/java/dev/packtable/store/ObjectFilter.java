package dev.packtable.store;

/**
 * A partial clone filter. Explicitly wanted objects are always sent.
 *
 * @param blobSizeLimit omits blobs of this many bytes or more; 0 is {@code blob:none}
 * @param treeDepthLimit omits trees and blobs at this depth or more, as {@code tree:N}; a root tree has depth 0
 */
public record ObjectFilter(long blobSizeLimit, int treeDepthLimit) {
    public static final ObjectFilter NONE = new ObjectFilter(Long.MAX_VALUE, Integer.MAX_VALUE);

    /** Returns the filter that omits what either filter omits, as {@code combine:}. */
    public ObjectFilter combineWith(ObjectFilter other) {
        return new ObjectFilter(
                Math.min(blobSizeLimit, other.blobSizeLimit), Math.min(treeDepthLimit, other.treeDepthLimit));
    }
}
