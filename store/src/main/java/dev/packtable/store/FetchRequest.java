package dev.packtable.store;

import java.util.List;

/**
 * What a client asks of upload-pack.
 *
 * @param shallowIds the commits whose parents the client lacks
 * @param isThin whether a delta may have a base that only the client has
 * @param useOffsetDeltas whether the client understands {@code OFS_DELTA} entries
 * @param includeTags whether to add the annotated tags of the objects sent
 * @param mayOmitShallowIds whether the client can be shallow although {@code shallowIds} is empty
 */
public record FetchRequest(
        List<ObjectId> wants,
        List<ObjectId> haves,
        List<ObjectId> shallowIds,
        Deepen deepen,
        ObjectFilter filter,
        boolean isThin,
        boolean useOffsetDeltas,
        boolean includeTags,
        boolean mayOmitShallowIds) {
    public FetchRequest(
            List<ObjectId> wants,
            List<ObjectId> haves,
            List<ObjectId> shallowIds,
            Deepen deepen,
            ObjectFilter filter,
            boolean isThin,
            boolean useOffsetDeltas,
            boolean includeTags) {
        this(wants, haves, shallowIds, deepen, filter, isThin, useOffsetDeltas, includeTags, false);
    }
}
