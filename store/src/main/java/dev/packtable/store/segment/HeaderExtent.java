package dev.packtable.store.segment;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkRange;
import dev.packtable.store.proto.HeaderPrefix;
import dev.packtable.store.proto.SegmentHeader;
import dev.packtable.store.proto.SegmentRecord;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** How much of a segment's header a reader has. Each extent includes the previous one. */
public enum HeaderExtent {
    /** The graph nodes that tell what the newest commit and its descendants reach. */
    TIP_NODES,
    /** Also the numbers, and either the entry directory or all but the trailing chunk. Enough to read most single objects. */
    OUTLINE,
    /** Also the data chunks and pages. It is one of its neighbors, depending on the segment. */
    PAGES,
    ALL;

    /** Returns the smallest extent, from this one on, that can be read by itself from the header of {@code record}. */
    public HeaderExtent roundUp(SegmentRecord record) {
        return switch (this) {
            case TIP_NODES -> record.hasTipNodes() ? this : OUTLINE.roundUp(record);
            case OUTLINE -> record.hasOutline() ? this : ALL;
            case PAGES -> record.getChunkCount() == 1 ? OUTLINE.roundUp(record) : ALL;
            case ALL -> this;
        };
    }

    /** Returns this extent of the header of {@code record} as one range, unless it has no checksum or several chunks. */
    public Optional<ChunkRange> findRange(SegmentRecord record) {
        List<ChunkAddress> parts = ChunkAddress.listParts(record.getHeader());
        if (this == ALL) {
            return parts.size() == 1 ? ChunkRange.ofWholeChunk(parts.getFirst()) : Optional.empty();
        }
        HeaderPrefix prefix = this == TIP_NODES ? record.getTipNodes() : record.getOutline();
        return Optional.of(
                new ChunkRange((ChunkAddress.Stored) parts.getFirst(), 0, prefix.getSize(), prefix.getChecksum()));
    }

    /** Returns the fields of {@code header} that each extent adds, serialized. Their concatenation parses as {@code header}. */
    static List<ByteString> encodeParts(SegmentHeader header) {
        SegmentHeader.Builder outline = header.toBuilder().clearTipNodes();
        SegmentHeader.Builder rest = SegmentHeader.newBuilder();
        if (header.hasDirectory()) {
            rest = outline.clearNumbers().clearDirectory();
            outline = SegmentHeader.newBuilder().setNumbers(header.getNumbers()).setDirectory(header.getDirectory());
        } else {
            rest.setTrailingChunk(header.getTrailingChunk());
            outline.clearTrailingChunk();
        }
        return Stream.of(SegmentHeader.newBuilder().addAllTipNodes(header.getTipNodesList()), outline, rest)
                .map(part -> part.build().toByteString())
                .toList();
    }
}
