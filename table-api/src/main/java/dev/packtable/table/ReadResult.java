package dev.packtable.table;

import java.util.List;
import java.util.Optional;

/**
 * The result of {@link MetadataTable#read}.
 *
 * @param version the read saw exactly the writes with a version up to this one
 * @param cells the cells of each query, in key order
 */
public record ReadResult(long version, List<List<VersionedCell>> cells) {
    public Optional<VersionedCell> findFirst(int queryIndex) {
        List<VersionedCell> matches = cells.get(queryIndex);
        return matches.isEmpty() ? Optional.empty() : Optional.of(matches.getFirst());
    }
}
