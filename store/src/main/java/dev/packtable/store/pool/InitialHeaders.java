package dev.packtable.store.pool;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.segment.HeaderExtent;
import dev.packtable.store.segment.Segment;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/**
 * The segment headers that one request reads together, before it knows which it needs. Thread-safe. They are the member's own, and
 * those of any member if the process lacks the pool's oldest. See journal/ranged-reads.md.
 */
final class InitialHeaders {
    /** A fetch reads whole headers of the newest pushes, which embed their data, up to these sizes beyond the first. */
    private static final int MAX_COLD_WHOLE_BYTES = 16 << 10;

    private static final int MAX_WARM_WHOLE_BYTES = 128 << 10;

    private final Manifest manifest;
    private final SegmentMap segments;
    private volatile List<HeaderKey> selected = List.of();

    InitialHeaders(Manifest manifest, SegmentMap segments) {
        this.manifest = manifest;
        this.segments = segments;
    }

    /** Returns whether any header is missing. If not, the previous selection stays. */
    boolean selectHeaders(int layoutGroup, HeaderExtent minExtent) {
        boolean isCold = isCold(minExtent);
        boolean isWarm = isWarm();
        List<HeaderKey> keys = new ArrayList<>();
        long wholeBytes = 0;
        for (SegmentEntry entry : manifest.listOldestAndNewest().reversed()) {
            boolean isOwn = entry.record().hasLayoutGroup() && entry.record().getLayoutGroup() == layoutGroup;
            HeaderExtent extent = isWarm && isOwn ? HeaderExtent.ALL : minExtent;
            HeaderKey key = HeaderKey.of(entry, extent);
            // A compaction mixes members, and a prefix of its header is small.
            boolean isLikely = isCold || isOwn || (entry.isCompacted() && key.extent() != HeaderExtent.ALL);
            if (!isLikely || segments.isLoaded(entry, extent)) {
                continue;
            }
            if (extent == HeaderExtent.TIP_NODES
                    && isOwn
                    && !entry.isCompacted()
                    && !entry.equals(manifest.getSegments().getFirst())) {
                boolean isFirst = wholeBytes == 0;
                wholeBytes += ChunkAddress.getSizeBytes(entry.record().getHeader());
                if (isFirst || wholeBytes <= (isCold ? MAX_COLD_WHOLE_BYTES : MAX_WARM_WHOLE_BYTES)) {
                    key = new HeaderKey(entry, HeaderExtent.ALL);
                }
            }
            keys.add(key);
        }
        if (!keys.isEmpty()) {
            selected = keys;
            segments.scheduleHeaders(keys);
        }
        return !keys.isEmpty();
    }

    /** Returns whether this process has all of the oldest header. It then serves the pool often enough to need most of the member's data. */
    boolean isWarm() {
        return !isCold(HeaderExtent.ALL);
    }

    private boolean isCold(HeaderExtent extent) {
        return !manifest.getSegments().isEmpty()
                && !segments.isLoaded(manifest.getSegments().getFirst(), extent);
    }

    /** Loads {@code extent} of each selected header, or of the oldest and newest headers if the process is cold. */
    void loadHeaders(HeaderExtent extent) {
        segments.loadHeaders((isCold(extent)
                        ? manifest.listOldestAndNewest().stream()
                        : selected.stream().map(HeaderKey::entry))
                .map(entry -> HeaderKey.of(entry, extent))
                .toList());
    }

    /** Loads all of each header of which only the tip nodes were selected. A walk that leaves those would find them one at a time. */
    void completeTipNodeHeaders() {
        segments.loadSegments(selected.stream()
                .filter(key -> key.extent() == HeaderExtent.TIP_NODES)
                .map(HeaderKey::entry)
                .toList());
    }

    /** Returns those nodes of {@code numbers} that a loaded header repeats. */
    Int2ObjectMap<GraphNode> findTipNodes(IntList numbers) {
        Int2ObjectMap<GraphNode> nodes = new Int2ObjectOpenHashMap<>();
        if (manifest.getSparseSegments().stream()
                .anyMatch(entry -> entry.record().getIsSuperseding())) {
            return nodes;
        }
        segments.loadScheduled();
        for (int number : numbers) {
            for (SegmentEntry entry : segments.listCandidates(number)) {
                Segment header = segments.findHeader(entry, HeaderExtent.TIP_NODES);
                GraphNode node = header == null ? null : header.findTipNode(number);
                if (node != null) {
                    nodes.put(number, node);
                    break;
                }
            }
        }
        return nodes;
    }
}
