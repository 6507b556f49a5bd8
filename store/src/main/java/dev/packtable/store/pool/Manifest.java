package dev.packtable.store.pool;

import dev.packtable.store.proto.ControlRecord;
import dev.packtable.store.support.Search;
import dev.packtable.table.VersionedCell;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A pool's control cell and live segments at one version of its metadata. Immutable. */
public final class Manifest {
    public static final int FORMAT_VERSION = 1;

    private static final int SELECTED_SEGMENT_COUNT = 32;

    static final Manifest EMPTY =
            new Manifest(0, 0, ControlRecord.getDefaultInstance(), new Segments(List.of(), List.of(), List.of()));

    private final long version;
    private final long controlVersion;
    private final ControlRecord control;
    private final Segments segments;

    private Manifest(long version, long controlVersion, ControlRecord control, Segments segments) {
        this.version = version;
        this.controlVersion = controlVersion;
        this.control = control;
        this.segments = segments;
    }

    /** Returns the manifest at {@code newVersion}, given the segment cells that were put since this one. */
    Manifest advance(long newVersion, VersionedCell controlCell, List<VersionedCell> newSegmentCells) {
        ControlRecord newControl =
                controlCell.version() == controlVersion ? control : PoolCell.CONTROL.decode(controlCell);
        if (newControl.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException("the pool has format version " + newControl.getFormatVersion()
                    + ", and this release reads version " + FORMAT_VERSION);
        }
        return new Manifest(
                newVersion,
                controlCell.version(),
                newControl,
                newSegmentCells.isEmpty() ? segments : segments.add(newSegmentCells));
    }

    public long getVersion() {
        return version;
    }

    public long getControlVersion() {
        return controlVersion;
    }

    public ControlRecord getControl() {
        return control;
    }

    /** Returns the live segments by ascending rank. */
    public List<SegmentEntry> getSegments() {
        return segments.byRank();
    }

    /** Returns a bounded number of the oldest segments, which are the largest, and of the newest, by ascending rank. */
    List<SegmentEntry> listOldestAndNewest() {
        List<SegmentEntry> all = getSegments();
        return all.size() <= 2 * SELECTED_SEGMENT_COUNT
                ? all
                : Stream.concat(
                                all.stream().limit(SELECTED_SEGMENT_COUNT),
                                all.subList(all.size() - SELECTED_SEGMENT_COUNT, all.size()).stream())
                        .toList();
    }

    /** Returns the segments that are not dense, by descending rank. They take precedence over dense ones. */
    List<SegmentEntry> getSparseSegments() {
        return segments.sparse();
    }

    /** Returns the dense segments by ascending numbers. */
    List<SegmentEntry> getDenseSegments() {
        return segments.dense();
    }

    private record Segments(List<SegmentEntry> byRank, List<SegmentEntry> sparse, List<SegmentEntry> dense) {
        /** A compacted segment names the ranks that it replaces, so deleted cells need not be read. */
        Segments add(List<VersionedCell> cells) {
            Segments next = new Segments(new ArrayList<>(byRank), new ArrayList<>(sparse), new ArrayList<>(dense));
            cells.stream()
                    .map(SegmentEntry::parse)
                    .sorted(SegmentEntry.OLDEST_FIRST)
                    .forEach(next::insert);
            return next;
        }

        private void insert(SegmentEntry entry) {
            int start = Search.findFirst(byRank.size(), i -> byRank.get(i).getMinRank() >= entry.getMinRank());
            if (start < byRank.size() && entry.replaces(byRank.get(start))) {
                List.of(byRank, sparse, dense).forEach(entries -> entries.removeIf(entry::replaces));
            }
            byRank.add(start, entry);
            if (entry.isDense()) {
                insertSorted(
                        dense,
                        entry,
                        Comparator.comparingInt(other -> other.record().getMinNumber()));
            } else {
                insertSorted(sparse, entry, SegmentEntry.OLDEST_FIRST.reversed());
            }
        }

        private static void insertSorted(
                List<SegmentEntry> entries, SegmentEntry entry, Comparator<SegmentEntry> order) {
            entries.add(Search.findFirst(entries.size(), i -> order.compare(entries.get(i), entry) > 0), entry);
        }
    }
}
